package detsim

import (
	"math"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// unwatch is for machines with too many replicas to check at each step.
func unwatch(machines []*machine) {
	for _, m := range machines {
		m.process.sent, m.process.stepped = nil, nil
	}
}

func foundUnwatched(w *world) []*machine {
	w.setup.onDemand, w.setup.memoryBytes, w.setup.checkpointBytes, w.maxEvents = 0, 256<<20, 16<<20, math.MaxInt
	w.setup.copyTime = 200 * time.Millisecond
	w.gather()
	unwatch(w.machines)
	w.create()
	w.pass(10 * time.Second)
	return w.running()
}

func addThreeUnwatched(w *world) {
	for pool := range 3 {
		w.addMachine(spotMachine(pool))
	}
	unwatch(w.machines[len(w.machines)-3:])
}

// lostOnThinLinks has a wave take all six holders of many empty shards, beside three new machines. It returns how many have no copy then.
func lostOnThinLinks(t *testing.T, linkRate int, wave func(w *world, holders []*machine)) (lost int) {
	const shards = 400
	inFleet(t, 1, 6, 1, shards, func(w *world) {
		holders := foundUnwatched(w)
		addThreeUnwatched(w)
		w.pass(time.Second)
		w.limitLinks(linkRate)
		wave(w, holders)
		w.pass(shortNotice)
		kept := map[cluster.ShardID]bool{}
		for _, m := range w.machines[len(holders):] {
			for shard := range m.image.States {
				kept[shard] = true
			}
		}
		lost = shards - len(kept)
	})
	return lost
}

// takeHolders is a wave in which some crash, and the rest have notice.
func takeHolders(crashed int) func(*world, []*machine) {
	return func(w *world, holders []*machine) {
		for _, m := range holders[:crashed] {
			w.crash(m)
		}
		for _, m := range holders[crashed:] {
			w.doom(m, shortNotice)
		}
	}
}

func mustKeepAllOnThinLinks(t *testing.T, crashed int, linkRates ...int) {
	costly(t)
	t.Parallel()
	for _, linkRate := range linkRates {
		if lost := lostOnThinLinks(t, linkRate, takeHolders(crashed)); lost > 0 {
			t.Fatalf("at %d bytes a second, %d shards have no copy", linkRate, lost)
		}
	}
}

func TestOffersDoNotJamTheRescue(t *testing.T) {
	mustKeepAllOnThinLinks(t, 0, 200_000, 150_000, 100_000)
}

// Leaders keep the three machines at work for all of this time.
func TestAMachineThatTakesNoOfferGetsFew(t *testing.T) {
	costly(t)
	t.Parallel()
	offers := 0
	lostOnThinLinks(t, 150_000, func(w *world, holders []*machine) {
		began := w.now
		for _, m := range holders {
			w.doom(m, shortNotice)
			m.process.sent = func(f *wire.Frame) {
				for _, c := range f.Control {
					if order, ok := c.(*wire.Fetch); ok && order.Led && w.now-began > 2*time.Second && w.now-began < 6*time.Second {
						offers++
					}
				}
			}
		}
	})
	if t.Log(offers, "offers"); offers > 3500 {
		t.Error("every replica asks for itself")
	}
}

func TestOrdersDoNotJamTheSalvage(t *testing.T) {
	mustKeepAllOnThinLinks(t, 4, 100_000, 60_000, 40_000, 25_000)
}

// The leaders never stop moving shards, and reach about half of them.
func TestShardsThatLeadersWillNotReachAreSalvaged(t *testing.T) {
	mustKeepAllOnThinLinks(t, 0, 50_000, 60_000)
}

// Leaders had nowhere to move a shard for a third of the notice, which says nothing of their pace.
func TestLeadersGetTheFirstUseOfLateReplacements(t *testing.T) {
	costly(t)
	t.Parallel()
	inFleet(t, 1, 6, 1, 200, func(w *world) {
		carried := map[cluster.ShardID]bool{}
		for _, m := range foundUnwatched(w) {
			w.doom(m, shortNotice)
			m.process.sent = func(f *wire.Frame) {
				for _, s := range f.Shard {
					if s.Kind == wire.Carried {
						carried[s.Shard] = true
					}
				}
			}
		}
		w.pass(shortNotice / 3)
		addThreeUnwatched(w)
		if w.pass(shortNotice / 2); len(carried) > 0 {
			t.Errorf("%d shards stopped their writes for a needless salvage", len(carried))
		}
	})
}

// Unpaced, the pre-votes, reports and word of carried shards would fill such links.
func TestRepeatsDoNotCrowdOutTheSalvageOnTheThinnestLinks(t *testing.T) {
	mustKeepAllOnThinLinks(t, 0, 20_000)
}

// bytesInWave returns the bytes in one kind of control message while the holders go, on links of some rate.
func bytesInWave[C wire.Control](t *testing.T, linkRate int) (bytes int) {
	costly(t)
	t.Parallel()
	count := func(f *wire.Frame) {
		for _, c := range f.Control {
			if _, ok := c.(C); ok {
				bytes += len((&wire.Frame{Control: []wire.Control{c}}).Append(nil))
			}
		}
	}
	lostOnThinLinks(t, linkRate, func(w *world, holders []*machine) {
		takeHolders(0)(w, holders)
		for _, m := range w.running() {
			m.process.sent = count
		}
	})
	t.Log(bytes, "bytes")
	return bytes
}

// Pings are so late that the machines hear too few of their cell. Each then asks the others for their tables every second.
func TestTablesDoNotJamTheSalvage(t *testing.T) {
	const linkRate, links = 8_000, 9
	if bytesInWave[*wire.Welcome](t, linkRate) > links*linkRate*int(shortNotice/time.Second)/4 {
		t.Error("the tables take over a quarter of all links")
	}
}

// The planner's machine is one of the three that stay, and every report names hundreds of shards.
func TestReportsDoNotQueueBeforeThePlanner(t *testing.T) {
	const linkRate = 15_000
	if bytesInWave[*wire.Report](t, linkRate) > linkRate*int(shortNotice/time.Second)/2 {
		t.Error("the reports take over half of the planner's link")
	}
}

// A voter that stays makes sure of its quiet leaders, thousands at a time, and every round trip takes about 100 ms.
func TestQuestionsToLeadersDoNotWaitForTheWindow(t *testing.T) {
	costly(t)
	t.Parallel()
	inFleet(t, 1, 5, 1, 3000, func(w *world) {
		machines := foundUnwatched(w)
		w.setup.networkDelay = 80 * time.Millisecond
		w.pass(3 * time.Second)
		preVotes := 0
		machines[0].process.sent = func(f *wire.Frame) {
			for _, m := range f.Shard {
				if m.Kind == wire.PreVote {
					preVotes++
				}
			}
		}
		for _, m := range machines[1:] {
			w.doom(m, 2*time.Minute)
		}
		w.pass(10 * time.Second)
		if preVotes > 0 {
			t.Errorf("%d needless pre-votes", preVotes)
		}
	})
}
