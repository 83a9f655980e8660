package detsim

import (
	"fmt"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestSeedsThatBeginOnTheOldestFormat(t *testing.T) { playUpgrades(t, cluster.Format7) }

func TestSeedsThatBeginOnTheLastReleasesFormat(t *testing.T) { playUpgrades(t, cluster.Format8) }

func playUpgrades(t *testing.T, from cluster.Format) {
	for seed := uint64(1); seed <= seeds(60); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := traced()
			options.Upgrade, options.OldFormat = true, from
			f := Run(seed, options).Failure
			if f != nil {
				t.Errorf("%s\n%s\nreplay: go run ./cmd/detsim -upgrade -old-format %d -seed %d", f.Check, f.Detail, from, seed)
			}
		})
	}
}
