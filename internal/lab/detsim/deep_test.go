package detsim

import (
	"fmt"
	"testing"
)

func TestDeepPipelinesKeepTheirOrderThroughFaults(t *testing.T) {
	for seed := uint64(1); seed <= 2*seeds(16); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := traced()
			options.Deep = true
			r := Run(seed, options)
			if f := r.Failure; f != nil {
				t.Errorf("%s\n%s\nreplay: go run ./cmd/detsim -deep -seed %d -trace", f.Check, f.Detail, seed)
			}
		})
	}
}
