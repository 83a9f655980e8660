package detsim

import (
	"fmt"
	"testing"
)

func TestSeedsThatBeginOnTheLastReleasesFormat(t *testing.T) {
	for seed := uint64(1); seed <= seeds(60); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := traced()
			options.Upgrade = true
			f := Run(seed, options).Failure
			if f != nil {
				t.Errorf("%s\n%s\nreplay: go run ./cmd/detsim -upgrade -seed %d", f.Check, f.Detail, seed)
			}
		})
	}
}
