package detsim

import (
	"fmt"
	"io"
	"slices"
	"testing"
)

// TestSeeds also requires the seeds to reach every hazard, so that a change
// which blunts a fault does not pass unseen.
func TestSeeds(t *testing.T) {
	results := make([]Result, 300)
	if testing.Short() {
		results = results[:20]
	}
	t.Run("seed", func(t *testing.T) {
		for i := range results {
			seed := uint64(i + 1)
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				results[i] = Run(seed, Options{})
				if f := results[i].Failure; f != nil {
					t.Errorf("%s\n%s\nreplay: go run ./cmd/detsim -seed %d -trace", f.Check, f.Detail, seed)
				}
			})
		}
	})
	if testing.Short() || slices.ContainsFunc(results, func(r Result) bool { return r.Seed == 0 }) {
		return // only some seeds were run
	}
	for _, hazard := range hazards {
		if !slices.ContainsFunc(results, func(r Result) bool { return r.Reached[hazard] > 0 }) {
			t.Errorf("no seed reached %q", hazard)
		}
	}
}

// The second run is traced, since a trace is of no use if it changes the run.
func TestSeedReplaysExactly(t *testing.T) {
	for seed := uint64(1); seed <= 12; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, second := Run(seed, Options{}), Run(seed, Options{Trace: Trace{To: io.Discard, Messages: true, Shard: "0"}})
			if first.Hash != second.Hash || first.Elapsed != second.Elapsed {
				t.Errorf("hash %x after %v, then %x after %v", first.Hash, first.Elapsed, second.Hash, second.Elapsed)
			}
		})
	}
}

var hazards = []string{
	lateConfirmation, readAtFreshLeader, lateHandover, readDuring + string(install), readDuring + string(deletion), copyOutlivedSource,
	campaignFarBehind, commitUnannounced, removedCampaigns, orderToDeposed, removalAmidFaults, forgetfulVoter, secondCandidate,
	crashDuring + string(checkpoint), crashDuring + string(install), crashDuring + string(deletion),
	crashAfter + string(checkpoint), crashAfter + string(install), installedAfterRemoval, copyOverDivergence, deposedInHandover,
	healedUnderLoad, successorsLagged, copyOutlivedLog, idleFailover, idleEvacuation, leaderDiskHung, retryAtNewLeader,
	loneVoterRolledBack, staleWitness, lastCopyRolledBack, expiryBeforeSetback, sidesGaveUp, poolAndOneLost, lastingCut,
	largeValueCarried, servedByDetour, disksFilled,
	onDemandReplaced, addressesSwapped,
	lossAfterRecovery, repeatedRecovery, expiryUnderOverload, lifetimeAtWakening, expiryUnderSlew,
	twinStarted, twinGaveWay, processKilled, gracefulStop,
	"state: unsynced records lost", "state: a node set its data aside", "state: cold election", "state: parked",
	"fault: damaged log", "fault: damaged store", "fault: old disk", "fault: empty disk", "fault: power loss on three members",
}

// Each of these seeds is about one in 100,000, and failed before a fix.
func TestRareSeeds(t *testing.T) {
	for _, seed := range []uint64{207838, 364911, 367397, 380903, 396794, 621275, 683309} {
		if f := Run(seed, Options{}).Failure; f != nil {
			t.Errorf("seed %d: %s\n%s", seed, f.Check, f.Detail)
		}
	}
}
