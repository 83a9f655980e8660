package txn

import (
	"errors"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// Nodes before cluster.Format6 take no tries. An attempt then sends prepares in their place, and ends as a two-phase commit.

// decide is needed even if nothing is staged: only it shows that no lock was lost before the last was taken.
func (a *attempt) decide(replies [][]byte) {
	if err := a.obstacle(); err != nil {
		a.giveUp(func() { a.fail(err) })
		return
	}
	home, others := a.plan.parts[0], a.others()
	q := a.settling(wire.Decide, home.shard, others, func(r router.Result) {
		switch reply := a.decode(r, nil); {
		case errors.Is(r.Err, router.ErrUnknown):
			a.refused(home.shard, r.Err) // and the locks stay until the shards have settled it
		case r.Err != nil:
			a.giveUp(func() { a.refused(home.shard, r.Err) })
		case reply.Outcome == wire.StepDone:
			a.commitOthers(others)
			a.answer(replies)
		default:
			a.turnedAway(home, reply.Outcome)
		}
	})
	q.part, q.Slow = home, func() { a.stream.enter(a.stepAside) }
	a.disarm()
	a.round([]ask{q}, func() {})
}

// commitOthers tells the other shards of the decision, and then the home which of them have saved it.
func (a *attempt) commitOthers(others []cluster.ShardID) {
	c := a.stream.c
	c.update(func() { c.counts.Committed++ })
	var done []cluster.ShardID
	asks := make([]ask, len(others))
	for i, shard := range others {
		asks[i] = a.settling(wire.Commit, shard, nil, func(r router.Result) {
			if a.decode(r, nil).Outcome == wire.StepDone {
				done = append(done, shard)
			}
		})
	}
	a.stream.submit(asks, settlingWindow, always, func() {
		if len(done) > 0 {
			a.stream.submit([]ask{a.settling(wire.Forget, a.step.Home, done, func(router.Result) {})}, 1, always, func() {})
		}
	})
}

// thinOut has a stream whose keys are crowded send its requests one by one for a while. Those take no locks, and so knock out no other gateway's batch.
func (j *job) thinOut() {
	j.stream.growAt = j.stream.c.mono() + remembered
	j.breakUp(1, remembered)
}
