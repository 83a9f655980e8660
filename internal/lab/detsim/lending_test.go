package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// One voter sees its notice first. The rest see theirs just before its replica's copy ends, which so is never promoted.
// The only machine that stays joins later, in the pool of that copy.
func TestADoomedLearnerGivesUpItsPool(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.profile, w.setup.clients, w.setup.copyTime = 0, 6, scripted, 0, 20*time.Millisecond
		w.foundAndSettle()
		w.startTraffic()
		w.loadBallast()
		w.setup.copyRate = shardBytes
		s := &stage{world: w}
		learner, voters := s.idleMachine(), w.voters(0)
		w.watchRescues()
		deadline := w.now + shortNotice
		w.evict(voters[0], shortNotice, w.takeAway)
		w.pass(500 * time.Millisecond)
		for _, m := range voters[1:] {
			w.evict(m, deadline-w.now, w.takeAway)
		}
		w.pass(100 * time.Millisecond)
		w.evict(learner, deadline-w.now-100*time.Millisecond, w.takeAway)
		w.pass(2 * time.Second)
		if member := w.ledger(0).newest().On(learner.id); member == nil || member.Role != cluster.Learner {
			t.Fatalf("%s is no learner: %s", learner.name, configText(w.ledger(0).newest()))
		}
		w.replace(learner)
		if w.pass(shortNotice); w.leader(0) == nil {
			t.Errorf("the shard has no leader: %s", configText(w.ledger(0).newest()))
		}
	})
}
