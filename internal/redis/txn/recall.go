package txn

import (
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// Once all its tries are on their way, the shards may commit an attempt without its gateway. So giving it up takes
// a shard that has refused its try, or has given it back. Only then may the job fail, or try again.

var errSettled = &router.Error{Outcome: router.ErrUnknown, Reason: "the transaction took so long that its shards settled it"}

// tryState is what is known of an attempt's try in one shard.
type tryState uint8

const (
	// noTry means that it was not sent, was refused, or has been recalled.
	noTry tryState = iota
	trySent
	trySaved
	// tryLost means that it, or its recall, has ended as router.ErrUnknown.
	tryLost
)

// retreat is how an attempt is being given up.
type retreat struct {
	// over means that it goes no further. Instead is what its job does once it cannot commit, and is nil after that.
	over    bool
	instead func()
	// flawed means that it lacks some replies. Otherwise it was only slow.
	flawed bool
	// stalled means that its job waits for the calls that are still out.
	stalled bool
	recalls int
	failed  failures
	// detained are the members of a carrier that still wait for those calls.
	detained []*job
}

// end gives up an attempt that has sent no try.
func (a *attempt) end() { a.giveUp(nil) }

// giveUp ends an attempt that has gone wrong. Only the first reason counts.
func (a *attempt) giveUp(instead func()) {
	a.flawed = true
	a.callOff(instead)
}

func (a *attempt) callOff(instead func()) {
	if !a.over {
		a.over, a.instead = true, instead
		a.unwind()
	}
}

func (a *attempt) anyTry(state tryState) bool {
	return slices.ContainsFunc(a.visits, func(v visit) bool { return !v.unlogged && v.try == state })
}

// unwind goes on with giving up, after any news.
func (a *attempt) unwind() {
	if a.anyTry(noTry) {
		a.release()
		if instead := a.instead; instead != nil && (!a.stalled || !a.inRound) {
			a.instead = nil
			a.run.holders = a.run.holders.With(a.failed.holders())
			instead()
		}
		return
	}
	switch a.recall(); {
	case a.inRound || a.recalls > 0:
	case a.anyTry(tryLost):
		a.disarm() // and the locks stay until the shards have settled it
		a.run.holders = a.run.holders.With(a.failed.holders())
		a.refused(a.failed[0].shard, withOutcome(a.failed[0].err, router.ErrUnknown))
	case a.flawed:
		a.commit()
		a.salvage()
	default:
		a.retreat = retreat{}
		a.next()
	}
}

// recall asks for the tries that have arrived. Any one will do.
func (a *attempt) recall() {
	var asks []ask
	for i, p := range a.plan.parts {
		v := &a.visits[i]
		if v.try < trySaved || v.recalled || !a.mayRecall(p) {
			continue
		}
		v.recalled, v.busy = true, true
		q := a.settling(wire.Recall, p.shard, nil, func(r router.Result) {
			a.recalls, v.busy = a.recalls-1, false
			if errors.Is(r.Err, router.ErrUnknown) {
				a.failed.note(p.shard, r.Err)
				v.try = tryLost
			} else if a.decode(r, nil).Outcome == wire.StepDone {
				v.try, v.locked = noTry, false
			}
			a.unwind()
		})
		q.Deadline = a.settlingDeadline()
		asks = append(asks, q)
	}
	a.recalls += len(asks)
	a.stream.submit(asks, settlingWindow, always, func() {})
}

// release ends the locks and marks in every shard that has no step on its way. The shards settle what this fails to.
func (a *attempt) release() {
	var asks []ask
	for i := range a.visits {
		switch v, p := &a.visits[i], a.plan.parts[i]; {
		case v.busy:
		case v.locked:
			v.locked, v.marked = false, false
			asks = append(asks, a.settling(wire.Release, p.shard, nil, func(router.Result) {}))
		case v.marked && v.calls == 0:
			v.marked = false
			asks = append(asks, a.mark(p, nil))
		}
	}
	a.disarm()
	a.stream.submit(asks, settlingWindow, always, func() {})
}

// settlingWindow is how many steps that end one attempt may be in flight.
const settlingWindow = 4096

func always(*ask) bool { return true }

func (a *attempt) settling(kind wire.StepKind, to cluster.ShardID, shards []cluster.ShardID, take func(router.Result)) ask {
	return ask{Call: a.stream.c.settlingCall(to, &wire.Step{Kind: kind, ID: a.step.ID, Home: a.step.Home, Cut: a.step.Cut, Shards: shards}), take: take}
}

// salvage ends an attempt that has committed though it lacks some replies, or has reads that are not proved. Only those requests fail.
func (a *attempt) salvage() {
	if a.plan.all != nil {
		a.fail(errSettled)
		return
	}
	lacking := map[cluster.ShardID]bool{}
	for i, p := range a.plan.parts {
		if v := &a.visits[i]; v.unlogged || v.replies == nil {
			lacking[p.shard], v.replies = true, slices.Repeat([][]byte{[]byte("-\r\n")}, p.share.Len())
		}
	}
	a.handOut(a.replies())
	for _, it := range a.items {
		if slices.ContainsFunc(it.shards, func(shard cluster.ShardID) bool { return lacking[shard] }) {
			it.fail(errSettled)
		}
	}
	a.succeed()
}

// arm has an attempt looked at after some time, unless it has ended. The timer does not keep it in memory.
func (a *attempt) arm(after time.Duration) {
	s, alarm := a.stream, new(a)
	a.alarm = alarm
	s.c.options.After(after, func() {
		s.enter(func() {
			if a := *alarm; a != nil {
				a.checkPace()
			}
		})
	})
}

func (a *attempt) disarm() { *a.alarm = nil }

// repliesApart is how long after one reply of a slow round the rest may still be coming in. A recall would cost a whole round more.
const repliesApart = time.Millisecond

// checkPace keeps an attempt whose round is slow from holding up others. It frees its keys before the shards' patience is over, since
// they could then only ask the one that does not answer.
func (a *attempt) checkPace() {
	c := a.stream.c
	if a.heardAt != 0 && c.mono()-a.heardAt < repliesApart {
		a.arm(repliesApart)
		return
	}
	took, period := a.roundAge(), c.tempo.alarm()
	if a.arm(period - took%period); took < period {
		return
	}
	a.leaveYard() // it waits for something such as an election, which must not hold up the others
	holding := slices.ContainsFunc(a.visits, func(v visit) bool { return (v.locked || v.marked) && v.calls == 0 })
	stepping := !a.anyTry(noTry) || slices.ContainsFunc(a.visits, func(v visit) bool { return v.busy || (v.marked && !v.locked) })
	if a.over || (!a.isCarrier() && (!holding || !stepping || took+period <= a.patience)) {
		return
	}
	for i, p := range a.plan.parts {
		if a.visits[i].calls == 0 {
			continue
		}
		c.away.keep(p.shard, c.mono()+awayFor)
		if !a.marking { // a mark has no part of a request, so none can be the cause
			a.blame(p.shard)
		}
	}
	a.noteJam()
	if a.isCarrier() {
		a.callOff(func() {
			a.detainRisky()
			a.stream.finish(a.run)
		})
		return
	}
	a.stalled = true
	a.callOff(func() {
		a.patience = min(2*a.patience, wire.MaxPatience)
		a.goOn(a.failed, a.arrive)
	})
}
