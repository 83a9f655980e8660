package detsim

import (
	"fmt"
	"io"
	"testing"
)

func TestSeeds(t *testing.T) {
	seeds := uint64(200)
	if testing.Short() {
		seeds = 20
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if f := Run(seed, Trace{}).Failure; f != nil {
				t.Errorf("%s\n%s\nreplay: go run ./cmd/detsim -seed %d -trace", f.Check, f.Detail, seed)
			}
		})
	}
}

// The second run is traced, since a trace is of no use if it changes the run.
func TestSeedReplaysExactly(t *testing.T) {
	for seed := uint64(1); seed <= 12; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, second := Run(seed, Trace{}), Run(seed, Trace{To: io.Discard, Messages: true, Shard: "0"})
			if first.Hash != second.Hash || first.Elapsed != second.Elapsed {
				t.Errorf("hash %x after %v, then %x after %v", first.Hash, first.Elapsed, second.Hash, second.Elapsed)
			}
		})
	}
}
