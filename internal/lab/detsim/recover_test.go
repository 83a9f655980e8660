package detsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// playOnEachSeed plays a story on a healthy cluster of one shard and ten machines.
// It must reach its hazard and pass the usual checks, whatever the seed draws.
func playOnEachSeed(t *testing.T, hazard string, story func(w *world)) {
	t.Helper()
	play := func(w *world) (failure *Failure) {
		defer func() {
			if cause := recover(); cause != nil {
				failure = asFailure(cause)
			}
		}()
		w.setup = w.drawSetup()
		w.setup.profile, w.setup.shards, w.setup.cells, w.setup.pools, w.setup.spot, w.setup.onDemand = scripted, 1, 1, 7, 9, 1
		w.found()
		w.startTraffic()
		w.pass(time.Second)
		story(w)
		w.heal()
		w.useEveryKey()
		w.checkHistory()
		return nil
	}
	// A seed that misses the hazard is judged too, but another takes its place.
	const wanted, mostSeeds = 4, 8
	reached := 0
	for seed := uint64(0); seed < mostSeeds && reached < wanted; seed++ {
		w := newWorld(seed, traced())
		if f := play(w); f != nil {
			t.Fatalf("seed %d: %s\n%s", seed, f.Check, f.Detail)
		}
		reached += min(w.reached[hazard], 1)
	}
	if reached < wanted {
		t.Errorf("only %d of %d seeds reached %q", reached, mostSeeds, hazard)
	}
}

func TestRecoveryKeepsTheCopiesThatItDidNotChoose(t *testing.T) {
	playOnEachSeed(t, lossAfterRecovery, func(w *world) {
		w.loseForGood(0, w.voters(0)[:3]...)
		w.recoverAndLoseTheCopy(0)
	})
}

func TestRecoveryCanBeRepeated(t *testing.T) {
	playOnEachSeed(t, repeatedRecovery, func(w *world) {
		w.loseForGood(0, w.voters(0)[:3]...)
		w.recoverAndLoseAll(0)
	})
}

// The leader commits nothing, so the recovery has taken its shard for lost. It stays in office, since a voter awaits a snapshot.
func TestALeaderThatCommitsNothingGivesWayToARecovery(t *testing.T) {
	inCradle(t, func(c *cradle) {
		c.setup.profile = beyond
		replan, lacking := c.silencePlanner(), c.followers[3]
		mend := c.sever(&lacking.host)
		for range 100 {
			c.do(parent, "SET "+c.keyIn(parent, 0)+" "+strings.Repeat("v", 20<<10))
		}
		for _, m := range c.followers[:3] { // so that their logs begin after its end
			c.restartNow(m)
			c.pass(3 * time.Second)
		}
		defer c.ensnare(func(_, to *host, f *wire.Frame) bool {
			isOldAppend := func(m wire.ShardMessage) bool { return m.Kind == wire.Append && m.Term < cluster.RecoveryLeap }
			isOldOrder := func(m wire.Control) bool { o, ok := m.(*wire.Fetch); return ok && o.Replica < cluster.RecoveryLeap }
			return (to != &lacking.host && slices.ContainsFunc(f.Shard, isOldAppend)) || slices.ContainsFunc(f.Control, isOldOrder)
		})(false)
		mend()
		c.restartNow(c.lead)
		leads := func(m *machine) bool { return m.replicas[parent] != nil && m.replicas[parent].replica.Leads() }
		if !c.await(10*time.Second, func() bool { return slices.ContainsFunc(c.running(), leads) }) {
			t.Fatal("nobody was elected")
		}
		m := c.followers[slices.IndexFunc(c.followers, func(m *machine) bool { return !leads(m) })]
		term := m.replicas[parent].replica.Term()
		if c.pass(5 * time.Second); m.replicas[parent].replica.Term() != term {
			t.Fatal("the leader has not stayed in office")
		}
		facts := m.replicas[parent].replica.Facts()
		c.ledger(parent).rebuilds = []uint64{facts.Config.Version}
		c.order(m, &wire.Rebuild{Replica: facts, Term: facts.Term, Version: facts.Config.Version, NextID: facts.Config.NextID, Unseen: facts.Config.NextID})
		replan(false)
		c.awaitHealth("after a recovery", time.Minute)
	})
}
