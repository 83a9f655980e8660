package detsim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
)

// calmSeeds are the first seeds of each storm, on which it must keep every limit.
const calmSeeds = 2

// playStorm returns the checks that did not hold on a seed.
func playStorm(storm Storm, seed uint64) []Failure {
	failures := RunStorm(storm, SmallCell, seed, traced()).Failures
	for i := range failures {
		failures[i].Detail += fmt.Sprintf("\nreplay: go run ./cmd/detsim -storm %s -seed %d", storm.Name, seed)
	}
	return failures
}

func TestABusyCellReturnsToCalm(t *testing.T) {
	costly(t)
	for _, storm := range Storms {
		if storm.Name == "burst" {
			continue // it shows an open bug, and is played below
		}
		for seed := uint64(1); seed <= seeds(calmSeeds); seed++ {
			t.Run(fmt.Sprint(storm.Name, "/", seed), func(t *testing.T) {
				if storm.Name != "loss" {
					onlyWithAllSeeds(t)
				}
				t.Parallel()
				for _, f := range playStorm(storm, seed) {
					t.Errorf("%s: %s", f.Check, f.Detail)
				}
			})
		}
	}
}

// stormSeeds is how many seeds of a storm are played at once.
const stormSeeds = 8

// playStorms returns the checks that did not hold, for each of some seeds.
func playStorms(t *testing.T, name string, first, last uint64) [][]Failure {
	storms, err := StormsNamed([]string{name})
	if err != nil {
		t.Fatal(err)
	}
	var players sync.WaitGroup
	results := make([][]Failure, last-first+1)
	for i := range results {
		players.Go(func() { results[i] = playStorm(storms[0], first+uint64(i)) })
	}
	players.Wait()
	return results
}

// About one seed in eight shows it. The first eight must keep every other limit, and three of them all.
func TestOpenBugAnOverloadedCellTakesALiveMachineForDead(t *testing.T) {
	onlyWithAllSeeds(t)
	t.Parallel()
	shows := func(f Failure) bool { return f.Check == falseDeaths }
	results := playStorms(t, "burst", 1, stormSeeds)
	failures := slices.Concat(results...)
	for _, f := range slices.DeleteFunc(slices.Clone(failures), shows) {
		t.Errorf("%s: %s", f.Check, f.Detail)
	}
	if kept := slices.DeleteFunc(results, func(failures []Failure) bool { return len(failures) > 0 }); len(kept) < 3 {
		t.Errorf("only %d of %d seeds keep every limit", len(kept), stormSeeds)
	}
	for last := uint64(stormSeeds); !slices.ContainsFunc(failures, shows); last += stormSeeds {
		if last >= 10*stormSeeds {
			t.Fatal("the bug no longer shows: make this an ordinary test")
		}
		failures = slices.Concat(playStorms(t, "burst", last+1, last+stormSeeds)...)
	}
	t.Skipf("expected to fail (journal/bugs/false-verdicts-in-a-burst.md): %s", failures[slices.IndexFunc(failures, shows)].Detail)
}

func TestStarvedMachinesAreSeldomTakenForDead(t *testing.T) {
	onlyWithAllSeeds(t)
	for _, name := range []string{"starved-pools", "starved-boxes"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, f := range slices.Concat(playStorms(t, name, calmSeeds+1, stormSeeds)...) {
				t.Errorf("%s: %s", f.Check, f.Detail)
			}
		})
	}
}
