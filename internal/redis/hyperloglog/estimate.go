package hyperloglog

import (
	"encoding/binary"
	"math"
)

// Count estimates how many elements the sketch has. It is the improved estimator of Otmar Ertl's
// "New cardinality estimation algorithms for HyperLogLog sketches", which Valkey uses too, so the two agree exactly.
// The conversions keep a compiler from fusing a product with a sum, which would round otherwise.
func (s *Sketch) Count() int64 {
	const m = float64(registerCount)
	histogram := s.histogram()
	denominator := m * tau(1-float64(histogram[maxRegister])/m)
	for value := maxRegister - 1; value >= 1; value-- {
		denominator = (denominator + float64(histogram[value])) / 2
	}
	denominator += float64(m * sigma(float64(histogram[0])/m))
	estimate := math.Round(m * m / (2 * math.Ln2) / denominator)
	if estimate >= math.MaxInt64 { // only registers that were made up are so high
		return math.MaxInt64
	}
	return int64(estimate)
}

// histogram counts the registers of each value.
func (s *Sketch) histogram() (counts [registerMask + 1]int) {
	// Neighbours count in separate tables, so that an increment does not wait for the one before.
	var lanes [8][registerMask + 1]int32
	for index := 0; index < registerCount; index += len(lanes) {
		eight := binary.LittleEndian.Uint64(s.registers[index:])
		if eight == 0 {
			counts[0] += len(lanes)
			continue
		}
		for lane := range lanes {
			lanes[lane][eight&registerMask]++
			eight >>= 8
		}
	}
	for lane := range lanes {
		for value, n := range &lanes[lane] {
			counts[value] += int(n)
		}
	}
	return counts
}

// sigma corrects for the share x of registers that are zero. It is x plus the sum of x^(2^k) * 2^(k-1) over k from 1.
func sigma(x float64) float64 {
	if x == 1 {
		return math.Inf(1)
	}
	sum := x
	for weight := 1.0; ; weight *= 2 {
		x *= x
		next := sum + float64(x*weight)
		if next == sum {
			return sum
		}
		sum = next
	}
}

// tau corrects for the share x of registers that are not at their maximum.
// It is a third of 1 - x less the sum of (1 - x^(2^-k))^2 * 2^-k over k from 1.
func tau(x float64) float64 {
	if x == 0 || x == 1 {
		return 0
	}
	sum := 1 - x
	for weight := 0.5; ; weight /= 2 {
		x = math.Sqrt(x)
		next := sum - float64((1-x)*(1-x)*weight)
		if next == sum {
			return sum / 3
		}
		sum = next
	}
}
