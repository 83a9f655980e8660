package detsim

import (
	"fmt"
	"testing"
)

func TestABusyCellReturnsToCalm(t *testing.T) {
	costly(t)
	for _, storm := range Storms {
		for seed := uint64(1); seed <= seeds(2); seed++ {
			if storm.Name == "burst" && seed == 1 {
				continue // it shows an open bug, and is played below
			}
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

// About one seed in four shows it. Every other check of the storm must hold on them all.
func TestOpenBugAnOverloadedCellTakesALiveMachineForDead(t *testing.T) {
	onlyWithAllSeeds(t)
	burst, err := StormsNamed([]string{"burst"})
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range []uint64{1, 3, 4, 5, 6, 7, 8} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			failures := RunStorm(burst[0], SmallCell, seed, Options{}).Failures
			for _, f := range failures {
				if f.Check != falseDeaths {
					t.Fatalf("%s: %s\nreplay: go run ./cmd/detsim -storm burst -seed %d", f.Check, f.Detail, seed)
				}
			}
			if len(failures) > 0 {
				t.Skipf("expected to fail: %s: %s (journal/bugs/false-verdicts-in-a-burst.md)", falseDeaths, failures[0].Detail)
			}
		})
	}
}
