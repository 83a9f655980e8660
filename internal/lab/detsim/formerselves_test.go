package detsim

import (
	"testing"
	"time"
)

// servesBesideAFormerSelf has every machine replaced, and the old ones then reverted and revived behind a cut.
// It reports whether the true shards serve two minutes after the cut has ended, with no operator.
func servesBesideAFormerSelf(t *testing.T, seed uint64) (serves bool) {
	inFleet(t, seed, 6, 1, 4, func(w *world) {
		w.setup.onDemand, w.setup.profile, w.promisesOnly = 0, scripted, true
		w.foundAndSettle()
		w.startTraffic()
		w.pass(10 * time.Second)
		taken := snapshot(w.running())
		s := afterReplacing(w, len(taken.of))
		s.endTraffic()
		s.count(1)
		s.reviveFor(taken, func() {
			for _, shard := range s.shards() {
				_, _ = s.awaitWrite(shard, 0, []string{"SET", s.tagIn(shard), "former"})
			}
		})
		s.pass(80 * time.Second)
		serves = s.tryCount(2) == nil
	})
	return serves
}

// Release 0.9 deleted the former selves, and went on.
func TestOpenBugSoundShardsHaltBesideTheirFormerSelves(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		if !servesBesideAFormerSelf(t, seed) {
			t.Skipf("expected to fail (journal/bugs/verdict-on-the-true-shard.md): seed %d: the shards wait for an operator", seed)
		}
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}

// The reverted machines see just what they would after a power loss, so they confirm a write that the true shard never gets.
func TestOpenBugRevertedMachinesConfirmAWriteThatIsThenLost(t *testing.T) {
	t.Parallel()
	lost := false
	inFleet(t, 1, 6, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.profile, w.promisesOnly = 0, scripted, true
		w.foundAndSettle()
		w.startTraffic()
		w.pass(10 * time.Second)
		taken := snapshot(w.running())
		s := afterReplacing(w, len(taken.of))
		s.endTraffic()
		var err error
		s.reviveFor(taken, func() {
			s.pass(time.Second)
			_, err = s.awaitWrite(s.shard, 0, []string{"INCR", "{" + s.tagIn(s.shard) + "}counter"})
		})
		confirmed := err == nil
		s.giveUp(taken.of)
		count, err := s.readCounter()
		lost = confirmed && err == nil && count == 0
	})
	if lost {
		t.Skip("expected to fail (journal/two-losses-that-stay-open.md): the confirmed write is gone")
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}
