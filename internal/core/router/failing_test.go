package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// leaderlessWorld has a shard that has had no leader for a whole hold, and a planner that never says more.
func leaderlessWorld(t *testing.T) *world {
	w := newWorld(t, 4)
	w.leader, w.planner = 0, 0
	w.call(true).want(t, ErrNotApplied, DefaultHold)
	return w
}

func TestALeaderlessShardFailsFast(t *testing.T) {
	w := leaderlessWorld(t)
	w.call(true).want(t, ErrNotApplied, ms)
	w.run(5 * time.Second)
	w.call(true).want(t, ErrNotApplied, 100*ms)
}

func TestOneVotersIgnoranceFailsNoCall(t *testing.T) {
	for leader := cluster.NodeID(1); leader <= 5; leader++ {
		w := leaderlessWorld(t)
		w.run(5 * time.Second)
		w.leader, w.term, w.unaware = leader, w.term+1, true
		w.call(true).want(t, nil, 200*ms)
	}
}

func TestVotersThatAreBackAreAskedBeforeACallFails(t *testing.T) {
	w := newWorld(t, 4)
	w.planner = 0
	w.script(wire.NotLeader)
	for id := cluster.NodeID(2); id <= 6; id++ {
		w.dead[id] = true
	}
	w.call(true).want(t, ErrUnknown, DefaultHold)
	clear(w.dead)
	w.leader, w.term, w.unaware, w.answer = 4, w.term+1, true, nil
	w.run(300 * ms)
	w.call(true).want(t, nil, 200*ms)
}

func TestAFailingShardsRouteIsCheckedAfterAPause(t *testing.T) {
	for _, rebuilt := range []bool{false, true} {
		w := newWorld(t, 1)
		w.planner = 6
		w.run(5 * time.Second)
		for id := cluster.NodeID(1); id <= 5; id++ {
			w.dead[id] = true
		}
		w.call(true)
		w.call(true).want(t, ErrNotApplied, ms)
		if w.run(5 * time.Second); !rebuilt {
			w.call(true).want(t, ErrNotApplied, 100*ms)
			continue
		}
		w.leader, w.term = 6, w.term+1
		w.call(true).want(t, nil, wire.MapInterval)
	}
}
