package latency

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestMergedQuantilesMatchSorting(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var (
		parts [3]Histogram
		whole Histogram
		all   []time.Duration
	)
	for i := range 30_000 {
		d := time.Duration(math.Pow(10, 3+rng.Float64()*float64(3+2*(i%3))))
		parts[i%3].Add(d)
		all = append(all, d)
	}
	for i := range parts {
		whole.Merge(&parts[i])
	}
	slices.Sort(all)
	for _, q := range []float64{0.01, 0.25, 0.5, 0.99, 0.999, 1} {
		exact := all[int(math.Ceil(q*float64(len(all))))-1]
		if got := whole.Quantile(q); got < exact || got > exact+exact/64+time.Microsecond {
			t.Errorf("quantile %v is %v, but exactly %v", q, got, exact)
		}
	}
}
