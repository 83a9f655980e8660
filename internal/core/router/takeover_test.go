package router

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// newWorldWithRolls returns a world whose nodes answer roll calls, and whose router knows the leader.
func newWorldWithRolls(t *testing.T) *world {
	w := newWorld(t, 1)
	w.router.fleet.cells[0].format = cluster.Format8
	for range 20 {
		w.call(true)
	}
	w.requests = nil
	return w
}

// answerRoll is a model voter's part. One that is urged wins at once.
func (w *world) answerRoll(id cluster.NodeID, q *wire.Request) *wire.Reply {
	if q.EndsTerm == w.term {
		w.leader, w.term = id, w.term+1
	}
	if id == w.leader {
		return &wire.Reply{Status: wire.Leading, Term: w.term, Leader: id}
	}
	reply := &wire.Reply{Status: wire.Present, Term: w.term, Index: 9, Presence: wire.Presence{LogTerm: 1}}
	if slices.Contains(w.lagging, id) {
		reply.Index--
	}
	return reply
}

func (w *world) rollCalls() (n int) {
	for _, q := range w.requests {
		if q.Poll.Want == wire.WantPresence {
			n++
		}
	}
	return n
}

func TestOneRollServesAllOfAShardsCalls(t *testing.T) {
	w := newWorldWithRolls(t)
	w.dead[1] = true
	var calls []*ended
	for i := range 50 {
		calls = append(calls, w.submit(0, i%2 == 0))
	}
	w.run(20 * ms)
	for _, e := range calls {
		e.want(t, nil, 12*ms)
	}
	if w.term != 2 || w.rollCalls() != cluster.ReplicationFactor+1 {
		t.Errorf("it is term %d after %d questions, want one roll and one urge", w.term, w.rollCalls())
	}
}

func TestACallThatWaitsForALockAsksOnlyItsLeaderAndEverLessOften(t *testing.T) {
	w := newWorldWithRolls(t)
	w.script(lost)
	w.submit(0, true)
	w.run(250 * ms)
	if w.term != 1 || w.rollCalls() == 0 || w.rollCalls() > 10 {
		t.Errorf("it is term %d after %d questions", w.term, w.rollCalls())
	}
}

func TestTwoVotersTakeNothingOver(t *testing.T) {
	w := newWorldWithRolls(t)
	w.dead[1], w.dead[2], w.dead[3] = true, true, true
	w.submit(0, true)
	w.run(70 * ms)
	if w.term != 1 || w.rollCalls() != cluster.ReplicationFactor {
		t.Errorf("it is term %d after %d questions, want one roll", w.term, w.rollCalls())
	}
}

func TestAWriteThatWasTakenOverMayHaveApplied(t *testing.T) {
	w := newWorldWithRolls(t)
	w.dead[1] = true
	w.script(wire.Parked)
	w.call(true).want(t, ErrUnknown, DefaultHold+time.Second)
}

func TestWhoIsUrged(t *testing.T) {
	anchor, doomed := cluster.Machine{OnDemand: true}, cluster.Machine{Deadline: 1 << 60}
	for name, c := range map[string]struct {
		facts   map[cluster.NodeID]cluster.Machine
		lagging []cluster.NodeID
		dead    cluster.NodeID
		want    cluster.NodeID
	}{
		"the first of the team":             {want: 2},
		"the longest log":                   {lagging: []cluster.NodeID{2, 3, 5}, want: 4},
		"a spot machine before an anchor":   {facts: map[cluster.NodeID]cluster.Machine{2: anchor}, lagging: []cluster.NodeID{3, 4, 5}, want: 3},
		"an anchor before a doomed machine": {facts: map[cluster.NodeID]cluster.Machine{2: doomed, 3: doomed, 4: anchor, 5: doomed}, want: 4},
		"an anchor if no other can win":     {facts: map[cluster.NodeID]cluster.Machine{2: anchor}, lagging: []cluster.NodeID{3, 4}, dead: 5, want: 2},
	} {
		w := newWorldWithRolls(t)
		for id, facts := range c.facts {
			p := w.router.fleet.byID[id]
			p.OnDemand, p.Deadline = facts.OnDemand, facts.Deadline
		}
		w.dead[1], w.dead[c.dead], w.lagging = true, true, c.lagging
		w.call(true)
		if w.leader != c.want {
			t.Errorf("%s: node %d leads, want %d", name, w.leader, c.want)
		}
	}
}

func TestALeaderOfAnEarlierTermKeepsNoCalls(t *testing.T) {
	var l roll
	deposed, follower := &peer{Machine: cluster.Machine{ID: 1}}, &peer{Machine: cluster.Machine{ID: 2}}
	l.take(deposed, 0, &wire.Reply{Status: wire.Leading, Term: 4, Leader: 1}, 0)
	l.take(follower, 1, &wire.Reply{Status: wire.Present, Term: 5}, 0)
	l.take(deposed, 0, &wire.Reply{Status: wire.Leading, Term: 4, Leader: 1}, 0)
	if l.chair != nil {
		t.Error("it does")
	}
}
