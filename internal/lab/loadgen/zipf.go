package loadgen

import (
	"math"
	"math/rand/v2"
)

// skew is YCSB's. The standard library's Zipf takes only exponents above one.
const skew = 0.99

// Zipf draws ranks from 0, the most popular, by the method of Gray and others,
// "Quickly Generating Billion-Record Synthetic Databases".
type Zipf struct {
	n, sum, firstTwo, eta float64
}

// NewZipf returns the distribution over n ranks.
func NewZipf(n int) Zipf {
	z := Zipf{n: float64(n), firstTwo: 1 + math.Pow(2, -skew)}
	for rank := range n {
		z.sum += math.Pow(float64(rank+1), -skew)
	}
	z.eta = (1 - math.Pow(2/z.n, 1-skew)) / (1 - z.firstTwo/z.sum)
	return z
}

// Draw returns a rank.
func (z Zipf) Draw(rng *rand.Rand) int {
	u := rng.Float64()
	switch weight := u * z.sum; {
	case weight < 1:
		return 0
	case weight < z.firstTwo:
		return 1
	}
	return int(min(z.n*math.Pow(z.eta*(u-1)+1, 1/(1-skew)), z.n-1))
}

// Popularity returns a way to draw one of n keys: by Zipf, or all equally often.
func Popularity(n int, uniform bool) func(*rand.Rand) int {
	if uniform {
		return func(rng *rand.Rand) int { return rng.IntN(n) }
	}
	return NewZipf(n).Draw
}

// NewRand returns a source of choices that no run repeats.
func NewRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }
