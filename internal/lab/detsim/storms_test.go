package detsim

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
)

// calmSeeds are the first seeds of each storm, on which it must keep every limit.
const calmSeeds = 2

// stormBug is an open bug: limits that a storm misses on some seeds. Its other checks must hold on them all.
type stormBug struct {
	storm  string
	limits []string
	// It is played on the seeds from first to last, and must keep every limit on leastKept of them.
	first, last uint64
	leastKept   int
}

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

// show plays the bug's seeds, and skips the test if any of them misses one of its limits.
func (b stormBug) show(t *testing.T) {
	onlyWithAllSeeds(t)
	t.Parallel()
	storms, err := StormsNamed([]string{b.storm})
	if err != nil {
		t.Fatal(err)
	}
	var players sync.WaitGroup
	results := make([][]Failure, b.last-b.first+1)
	for i := range results {
		players.Go(func() { results[i] = playStorm(storms[0], b.first+uint64(i)) })
	}
	players.Wait()

	var misses []string
	kept := 0
	for _, failures := range results {
		if len(failures) == 0 {
			kept++
		}
		for _, f := range failures {
			if slices.Contains(b.limits, f.Check) {
				misses = append(misses, f.Check+": "+f.Detail)
			} else {
				t.Errorf("%s: %s", f.Check, f.Detail)
			}
		}
	}
	if kept < b.leastKept {
		t.Errorf("only %d of %d seeds keep every limit, and %d must", kept, len(results), b.leastKept)
	}
	if len(misses) > 0 {
		t.Skipf("expected to fail (journal/bugs/false-verdicts-in-a-burst.md):\n%s", strings.Join(misses, "\n"))
	}
}

func TestOpenBugAnOverloadedCellTakesALiveMachineForDead(t *testing.T) {
	stormBug{storm: "burst", limits: []string{falseDeaths}, first: 1, last: 8, leastKept: 3}.show(t)
}

func TestOpenBugStarvedPoolsAreTakenForDeadAndStallRequests(t *testing.T) {
	stormBug{storm: "starved-pools", limits: []string{starvedAsDead, stalledLong}, first: calmSeeds + 1, last: 8, leastKept: 2}.show(t)
}

func TestOpenBugStarvedBoxesAreTakenForDead(t *testing.T) {
	stormBug{storm: "starved-boxes", limits: []string{starvedAsDead}, first: calmSeeds + 1, last: 8, leastKept: 2}.show(t)
}
