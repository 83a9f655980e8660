package detsim

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
)

// A storm's limits are on times and counts, which any change of the code moves a little, and some seed then past its limit.
// So a storm that misses a limit on one of its first seeds is judged on all of stormSeeds.
const (
	stormSeeds = 8
	// Each limit must hold on most of them.
	toleratedMisses = 3
	// Those of openStormBugs are missed on about a quarter of all seeds, and must hold on three of these.
	toleratedMissesOfABug = 5
)

// openStormBugs are described in journal/bugs/false-verdicts-in-a-burst.md.
var openStormBugs = []string{falseDeaths, starvedAsDead}

// stormLimits are the checks that a seed may miss. Any other, such as a failed request, fails the storm at once.
var stormLimits = []string{
	neverCalm, stayedStormy, stalledLong, servedLess, costMore, refusedLate, falseDeaths, starvedAsDead, feltStarved, refusedInRoom,
}

// stormMisses lists, for each check, the seeds that did not hold it and why.
type stormMisses map[string][]string

func (m stormMisses) play(storm Storm, from, to uint64) {
	var players sync.WaitGroup
	results := make([]StormResult, to+1)
	for seed := from; seed <= to; seed++ {
		players.Go(func() { results[seed] = RunStorm(storm, SmallCell, seed, traced()) })
	}
	players.Wait()
	for seed, r := range results {
		for _, f := range slices.CompactFunc(r.Failures, func(a, b Failure) bool { return a.Check == b.Check }) {
			m[f.Check] = append(m[f.Check], fmt.Sprintf("go run ./cmd/detsim -storm %s -seed %d: %s", storm.Name, seed, f.Detail))
		}
	}
}

func (m stormMisses) judge(t *testing.T) {
	for check, misses := range m {
		tolerated := 0
		if slices.Contains(openStormBugs, check) {
			tolerated = toleratedMissesOfABug
		} else if slices.Contains(stormLimits, check) {
			tolerated = toleratedMisses
		}
		report := t.Logf
		if len(misses) > tolerated {
			report = t.Errorf
		}
		report("%s, in %d of %d seeds:\n%s", check, len(misses), stormSeeds, strings.Join(misses, "\n"))
	}
}

func TestABusyCellReturnsToCalm(t *testing.T) {
	costly(t)
	for _, storm := range Storms {
		if storm.Name == "burst" {
			continue // it shows an open bug, and is played below
		}
		t.Run(storm.Name, func(t *testing.T) {
			if storm.Name != "loss" {
				onlyWithAllSeeds(t)
			}
			t.Parallel()
			misses, first := stormMisses{}, seeds(2)
			misses.play(storm, 1, first)
			if len(misses) > 0 {
				misses.play(storm, first+1, stormSeeds)
			}
			misses.judge(t)
		})
	}
}

func TestOpenBugAnOverloadedCellTakesALiveMachineForDead(t *testing.T) {
	onlyWithAllSeeds(t)
	t.Parallel()
	burst, err := StormsNamed([]string{"burst"})
	if err != nil {
		t.Fatal(err)
	}
	misses := stormMisses{}
	misses.play(burst[0], 1, stormSeeds)
	misses.judge(t)
	if len(misses[falseDeaths]) > 0 && !t.Failed() {
		t.Skipf("expected to fail: %s (journal/bugs/false-verdicts-in-a-burst.md)", falseDeaths)
	}
}
