package detsim

import (
	"fmt"
	"testing"
)

func TestABusyCellReturnsToCalm(t *testing.T) {
	costly(t)
	for _, storm := range Storms {
		for seed := uint64(1); seed <= seeds(2); seed++ {
			t.Run(fmt.Sprint(storm.Name, "/", seed), func(t *testing.T) {
				if storm.Name != "loss" {
					onlyWithAllSeeds(t)
				}
				t.Parallel()
				for _, f := range RunStorm(storm, SmallCell, seed, Options{}).Failures {
					t.Errorf("%s: %s\nreplay: go run ./cmd/detsim -storm %s -seed %d", f.Check, f.Detail, storm.Name, seed)
				}
			})
		}
	}
}
