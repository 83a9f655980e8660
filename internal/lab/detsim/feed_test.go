package detsim

import (
	"fmt"
	"testing"
)

func TestTheFeedRebuildsEveryShard(t *testing.T) {
	for seed := uint64(1); seed <= 4*seeds(12); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := traced()
			options.Feed = true
			r := Run(seed, options)
			if f := r.Failure; f != nil {
				t.Errorf("%s\n%s\nreplay: go run ./cmd/detsim -feed -seed %d -trace", f.Check, f.Detail, seed)
			}
		})
	}
}
