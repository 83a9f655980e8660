package resp

import (
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"strings"
	"sync"
)

// AppendDouble appends a number that is not NaN, which in RESP2 is a string.
func (p Proto) AppendDouble(dst []byte, n float64) []byte {
	if n == 0 && math.Signbit(n) {
		return p.AppendNumeral(dst, Double, "-0")
	}
	return p.AppendNumeral(dst, Double, FormatDouble(n))
}

// FormatDouble spells a number that is not NaN as Valkey does.
func FormatDouble(n float64) string {
	if math.IsInf(n, 1) {
		return "inf"
	}
	if n == math.Trunc(n) && math.Abs(n) <= 1<<62 {
		return strconv.FormatInt(int64(n), 10)
	}
	if n < 0 {
		return "-" + FormatDouble(-n)
	}
	digits, scale := grisu2(n)
	point := len(digits) + scale
	switch exponent := point - 1; {
	case scale >= 0 && scale < 8:
		return digits + strings.Repeat("0", scale)
	case scale < 0 && (scale > -7 || max(exponent, -exponent) < 4):
		if point <= 0 {
			return "0." + strings.Repeat("0", -point) + digits
		}
		return digits[:point] + "." + digits[point:]
	case exponent < 0:
		return withPoint(digits) + "e" + strconv.Itoa(exponent)
	default:
		return withPoint(digits) + "e+" + strconv.Itoa(exponent)
	}
}

func withPoint(digits string) string { return strings.TrimSuffix(digits[:1]+"."+digits[1:], ".") }

// power is 10^decimal, as a fraction of 64 bits times 2^binary.
type power struct {
	fraction        uint64
	binary, decimal int
}

var powersOfTen = sync.OnceValue(func() (powers []power) {
	for decimal := -348; decimal <= 340; decimal += 8 {
		exact, _, _ := big.ParseFloat("1e"+strconv.Itoa(decimal), 10, 64, big.ToNearestEven)
		binary := exact.MantExp(exact) - 64
		fraction, _ := exact.SetMantExp(exact, 64).Uint64()
		powers = append(powers, power{fraction, binary, decimal})
	}
	return powers
})

// grisu2 returns digits and a power of ten that read back as n, which is
// positive. It is Loitsch's algorithm, as Valkey uses it. For about one number
// in a thousand it gives other digits than strconv's, which are the shortest.
func grisu2(n float64) (string, int) {
	const hidden = 1 << 52
	raw := math.Float64bits(n)
	mantissa, exponent := raw%hidden, max(int(raw/hidden), 1)-1075
	if raw >= hidden {
		mantissa += hidden
	}
	// n and the midpoints to its neighbours, in quarters of its last place, and then shifted to the top.
	middle, high, low := 4*mantissa, 4*mantissa+2, 4*mantissa-2
	if mantissa == hidden {
		low++
	}
	shift := bits.LeadingZeros64(high)
	exponent -= 2 + shift

	powers := powersOfTen()
	i := (int(-float64(exponent+len(powers))*math.Log10E*math.Ln2) - powers[0].decimal) / 8
	for exponent+powers[i].binary+64 < -60 {
		i++
	}
	for exponent+powers[i].binary+64 > -32 {
		i--
	}
	scaled := func(x uint64) uint64 {
		top, bottom := bits.Mul64(x<<shift, powers[i].fraction)
		return top + bottom>>63
	}
	high = scaled(high) - 1
	room, excess := high-scaled(low)-1, high-scaled(middle)

	// Digits of high are taken until what is left lies within the room.
	point := -(exponent + powers[i].binary + 64)
	var taken uint64
	left, unit, scale := high, uint64(1)<<point, -powers[i].decimal
	for left/10 >= unit {
		unit, scale = 10*unit, scale+1
	}
	for {
		taken, left = 10*taken+left/unit, left%unit
		if left < room || (left == room && scale >= -powers[i].decimal) {
			break
		}
		if scale--; unit > 1<<point {
			unit /= 10
		} else {
			left, room, excess = 10*left, 10*room, 10*excess
		}
	}
	for left < excess && room-left >= unit && (left+unit < excess || excess-left > left+unit-excess) {
		taken, left = taken-1, left+unit
	}
	return strconv.FormatUint(taken, 10), scale
}
