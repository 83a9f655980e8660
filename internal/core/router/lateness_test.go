package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestPollsPassOverAVoterWhoseAnswersLag(t *testing.T) {
	w := newWorld(t, 1)
	hedgedIn := func(d time.Duration) uint64 {
		before := w.router.counts.Hedged
		for end := w.now + d; w.now < end; w.run(20 * ms) {
			w.poll()
		}
		return w.router.counts.Hedged - before
	}
	hedgedIn(time.Second)
	usual := w.router.votersByPreference(0, nil)[1]
	w.lag = map[cluster.NodeID]time.Duration{usual.ID: 15 * ms}
	if hedged := hedgedIn(3 * time.Second); hedged > 5 {
		t.Errorf("%d polls needed a second try", hedged)
	}
	w.lag = nil
	hedgedIn(2 * time.Second)
	if w.now-usual.heard > 50*ms {
		t.Errorf("it is prompt again, and was last asked %v ago", w.now-usual.heard)
	}
}

func TestAVoterThatOnlyLagsComesBeforeASlowOne(t *testing.T) {
	w := newWorld(t, 1)
	voters := w.router.votersByPreference(0, nil)
	slow, lagging := voters[1], voters[2]
	slow.Slow = true
	lagging.lateness.Observe(20*ms, w.router.now.Mono)
	voters = w.router.votersByPreference(0, nil)
	if voters[3] != lagging || voters[4] != slow {
		t.Errorf("the last two are %d and %d, want %d and %d", voters[3].ID, voters[4].ID, lagging.ID, slow.ID)
	}
}

func TestASlowMachineMayBeQuietForLonger(t *testing.T) {
	w := newWorldWithRolls(t)
	leader := w.router.fleet.byID[1]
	w.machines[0].Slow, leader.Slow = true, true
	w.dead[1] = true
	w.call(true)
	w.run(800 * ms)
	if leader.silent {
		t.Error("it was taken for dead within a second")
	}
	w.run(time.Second)
	if !leader.silent {
		t.Error("it is never taken for dead")
	}
}

func TestAVoterThatIsTardyForTheRollIsNotUrged(t *testing.T) {
	w := newWorldWithRolls(t)
	w.dead[1], w.dead[5] = true, true
	w.lag = map[cluster.NodeID]time.Duration{2: 15 * ms}
	w.call(true)
	if w.leader != 3 {
		t.Errorf("node %d leads, want 3", w.leader)
	}
}
