package txn

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A queue of hundreds of gateways can be longer than a request's hold. A carrier keeps its place all the same: it takes on
// the jobs that come, and refuses those whose time runs out. So every turn serves all of a gateway's requests that can still use it.

// isHeld reports whether an attempt's round is one that the leaders may keep for wire.TurnWait.
func (a *attempt) isHeld() bool { return a.marking && a.step.Ticket != 0 }

// lapses reports whether an attempt that has waited for long leaves its mark in a shard to run out. It is not waiting for that shard.
func (a *attempt) lapses(p *part) bool {
	v := &a.visits[p.index]
	return a.drewAt != 0 && a.stream.c.mono()-a.drewAt > 2*wire.TurnWait && v.first
}

// keepPlace follows a round in which an attempt's turn has not come near.
// A carrier takes on no more once a train waits for it that cannot come along. So that one waits for a hold at most.
func (a *attempt) keepPlace() {
	c := a.stream.c
	if a.holdups < 2 { // the first may be of a train that has only just come
		a.board(a.sharesMap)
	}
	if c.yard.idle(a.trains) {
		a.holdups++
	} else {
		a.holdups = 0
	}
	a.shed(c.tempo.patience())
}

// shed refuses the members of a carrier that have no more than some time left. It ends the attempt if that is all of them.
func (a *attempt) shed(needed time.Duration) {
	c := a.stream.c
	var kept, late []*job
	for _, member := range a.run.members {
		if member.run.deadline-c.mono() > needed {
			kept = append(kept, member)
		} else {
			late = append(late, member)
		}
	}
	if late == nil {
		return
	}
	c.update(func() { c.counts.Refused += uint64(len(late)) })
	if kept == nil {
		a.giveUp(func() { a.failAll(errCrowded) })
		return
	}
	a.run.members = kept
	a.replan()
	c.options.After(0, func() { // since the carrier's lock is held
		for _, member := range late {
			member.stream.enter(func() {
				member.run.carrier.Store(nil)
				member.fail(errCrowded)
			})
		}
	})
}

// replan has a carrier that holds no lock go on with the members that it has now. It takes its marks from the shards that only the others used.
func (a *attempt) replan() {
	was, visits := a.plan, a.visits
	a.items = nil
	for _, member := range a.run.members {
		a.items = append(a.items, member.items...)
	}
	a.plan = newPlan(was.owners, a.stream.c.backend.Format(), a.items)
	a.job.plan = a.plan
	a.visits = make([]visit, len(a.plan.parts))
	var unmark []ask
	for i, p := range was.parts {
		if same := a.plan.byShard[p.shard]; same != nil {
			a.visits[same.index] = visits[i]
		} else if visits[i].marked {
			unmark = append(unmark, a.mark(p, nil))
		}
	}
	a.stream.submit(unmark, settlingWindow, always, func() {})
	a.chooseLogged()
}
