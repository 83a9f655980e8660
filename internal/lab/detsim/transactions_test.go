package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// acrossShards plays a test on four shards, in one cell or two, with clients that use several keys at once.
func acrossShards(t *testing.T, count uint64, play func(*testing.T, *world)) {
	for seed := range 2 * seeds(count/2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 7, 1+int(seed%2), 4, func(w *world) {
				w.setup.profile, w.setup.copyTime, w.setup.checkpointBytes = scripted, 100*time.Millisecond, 1<<10
				w.foundAndSettle()
				w.startTraffic()
				w.startCrossTraffic()
				play(t, w)
				w.heal()
				w.useEveryKey()
				w.readEveryGroup()
				w.checkHistory()
				w.awaitSettled()
			})
		})
	}
}

// tellUntil repeats a story until it has reached some hazards.
func tellUntil(t *testing.T, w *world, story func(*stage), hazards ...string) {
	for told := 0; len(hazards) > 0; told++ {
		if told == 100 {
			t.Fatalf("the story never reached %q", hazards[0])
		}
		for w.tell(story); len(hazards) > 0 && w.reached[hazards[0]] > 0; {
			hazards = hazards[1:]
		}
	}
}

func TestNoLockOutlivesItsGateway(t *testing.T) {
	acrossShards(t, 40, func(t *testing.T, w *world) {
		tellUntil(t, w, (*stage).stopGatewayHoldingLocks, orphanedPrepare, orphanedDecision)
	})
}

func TestUpsetTransactionsStayWhole(t *testing.T) {
	acrossShards(t, 160, func(_ *testing.T, w *world) {
		for range 5 {
			w.tell((*stage).upsetTransactions)
		}
	})
}

func TestTrainsKeepEachPipelineInOrder(t *testing.T) {
	acrossShards(t, 60, func(t *testing.T, w *world) { tellUntil(t, w, (*stage).crowdOneGateway, merged) })
}

// The atlas goes on listing them, and errands between cells go by the atlas.
func TestNoLockOutlivesItsGatewayBesideDeadMachines(t *testing.T) {
	acrossShards(t, 200, func(_ *testing.T, w *world) {
		if w.spec.Cells > 1 {
			w.replaceOnDemand()
			for range 3 {
				w.tell((*stage).stopGatewayHoldingLocks)
			}
		}
	})
}

func TestBackupHasWholeTransactions(t *testing.T) {
	acrossShards(t, 40, func(t *testing.T, w *world) {
		tellUntil(t, w, (*stage).backUpAmidTransfers, committedInCopy, droppedFromCopy)
	})
}

// Every client sends its next call as soon as the last is answered, all on the same few keys.
func TestContentionStarvesNobody(t *testing.T) {
	acrossShards(t, 20, func(_ *testing.T, w *world) {
		w.setup.profile, w.traffic.resting = steady, true // which allows no error, and no call over 2 s
		w.awaitAnswers()
		end := w.now + 5*time.Second
		for _, c := range w.cross.clients {
			var next func()
			next = func() {
				if w.now < end {
					w.sendAny(c, next)
				}
			}
			c.impatient = false
			next()
		}
		w.pass(end - w.now)
	})
}

// No commit arrives until the shard has parked, so some of its transactions are decided by then.
func TestNoLockOutlastsParking(t *testing.T) {
	acrossShards(t, 20, func(t *testing.T, w *world) {
		w.pass(2 * time.Second)
		s := &stage{world: w}
		s.holdCopies()
		for _, m := range w.voters(0)[2:] {
			s.announce(m, 5*time.Second)
		}
		var accounts []string
		for i := range 200 {
			accounts = append(accounts, fmt.Sprint("account", i))
		}
		w.pass(1700 * time.Millisecond)
		stop := w.keepTransferring(accounts)
		release := w.ensnare(func(_, _ *host, f *wire.Frame) bool {
			return slices.ContainsFunc(f.Control, is[*wire.Errand]) || slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return isStep(q.Body, wire.Commit) })
		})
		w.pass(2 * time.Second)
		release(false)
		stop()
		w.traffic.resting = true
		w.pass(3 * time.Second)
		if m := w.leader(0); m == nil || !w.ledger(0).newest().Sealed {
			t.Errorf("the shard is not sealed: %s", configText(w.ledger(0).newest()))
		} else if m.replicas[0].replica.Transactions().Locks() != nil {
			t.Error("the parked shard still has locks")
		}
		w.traffic.resting = false
		w.stopFaults()
	})
}
