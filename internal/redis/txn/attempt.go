package txn

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// attempt is one try at a job. It visits every shard, and then either decides, or checks that what it has read is unchanged.
// No step is ever submitted twice under its id: only the router repeats one, and that applies once.
type attempt struct {
	*job
	locking bool
	// step has what all its steps share.
	step wire.Step
	// visits line up with the plan's parts.
	visits []visit
	// over means that it will never be decided, or has been.
	over bool
	// stalled means that it is over, and that the job goes on when its call to the home ends.
	stalled bool
	// homeSlow means that the prepare that is on its way to the home has taken long.
	homeSlow   bool
	replyBytes int
}

// visit is an attempt's dealings with one shard.
type visit struct {
	// locked means that the shard may hold its locks, and busy that a prepare is on its way there.
	locked, busy bool
	replies      [][]byte
	versions     command.Versions
}

// ask is a call that has yet to be submitted, and what to do with its result.
type ask struct {
	router.Call
	// prepares is the part for which it is a prepare, or nil.
	prepares *part
	take     func(router.Result)
	ticket   router.Ticket
}

func (j *job) attempt(first *part) {
	a := &attempt{job: j, locking: j.write || j.locks, visits: make([]visit, len(j.plan.parts))}
	a.step = j.stream.c.newAttempt(j.plan.parts[0].shard)
	j.rank = cmp.Or(j.rank, a.step.Rank)
	a.step.Rank = j.rank
	if j.plan.all != nil {
		a.compute(first)
	} else {
		a.visitAll(first, a.begin, a.visited)
	}
}

// visitAll makes the first call to every shard. It waits for one part alone before the others, unless that is nil.
func (a *attempt) visitAll(first *part, begin func(p *part, alone bool) ask, then func()) {
	visitRest := func() {
		var asks []ask
		for _, p := range a.plan.parts {
			if p != first {
				asks = append(asks, begin(p, false))
			}
		}
		a.round(asks, then)
	}
	if first == nil {
		visitRest()
	} else {
		a.round([]ask{begin(first, true)}, visitRest)
	}
}

// round submits calls, and goes on once all have ended, unless the attempt is over by then.
func (a *attempt) round(asks []ask, then func()) {
	a.tickets = a.tickets[:0]
	a.stream.submit(asks, a.window(), func(q *ask) bool {
		if !q.Write || q.prepares != nil {
			q.Ticket, a.tickets = &q.ticket, append(a.tickets, &q.ticket)
		}
		if q.Within = a.within(); a.isConvoy() && q.Fencing != router.Unfenced {
			q.Slow = func() { a.stream.enter(func() { a.heldUp(q.Shard) }) }
		}
		if a.pace(q); q.prepares != nil && !a.over {
			a.visits[q.prepares.index].busy = true
		}
		return !a.over
	}, func() {
		if !a.over {
			then()
		}
	})
}

// submit has at most a window of calls in flight, and leaves out those that are no longer wanted when their turn comes.
func (s *Stream) submit(asks []ask, window int, wanted func(*ask) bool, then func()) {
	flying := 0
	var fill func()
	fill = func() {
		var calls []router.Call
		for ; len(asks) > 0 && flying < window; asks = asks[1:] {
			if q := &asks[0]; wanted(q) {
				q.Done = func(r router.Result) {
					s.enter(func() {
						flying--
						q.take(r)
						fill()
					})
				}
				calls, flying = append(calls, q.Call), flying+1
			}
		}
		if len(calls) > 0 {
			s.c.backend.Submit(calls...)
		} else if flying == 0 {
			then()
		}
	}
	fill()
}

// begin returns the first call to a part's shard.
func (a *attempt) begin(p *part, alone bool) ask {
	share := p.share
	share.ReplyLimit = a.replyLimit()
	return a.visit(p, &share, alone, func(replies [][]byte) {
		for _, reply := range replies {
			a.replyBytes += len(reply)
		}
		if a.visits[p.index].replies = replies; a.replyBytes > command.MaxReplyBytes {
			a.end()
			a.declinedWith(command.ErrReplySize)
		}
	})
}

// visit returns a call that prepares or reads a share. Take gets its replies, if the attempt goes on.
func (a *attempt) visit(p *part, share *command.Share, alone bool, take func([][]byte)) ask {
	proto := a.items[0].Proto
	evaluated := func(reply []byte) {
		replies, versions, ok := share.Replies(reply)
		if !ok {
			a.failedWhole(reply, share.ReplyLimit != 0)
			return
		}
		v := &a.visits[p.index]
		v.versions = append(v.versions, versions...)
		take(replies)
	}
	if !a.locking {
		return a.read(p, share.ReadBody(proto), evaluated)
	}
	return a.prepare(p, share.PrepareBody(proto), alone, evaluated)
}

// read returns a read of a part's keys. Take gets its reply, if the attempt goes on.
func (a *attempt) read(p *part, body []byte, take func([]byte)) ask {
	q := ask{Call: router.Call{Shard: p.shard, Tag: p.tags.only(), Waited: a.waited(), Body: body}}
	if p.tags.many {
		q.Fencing, q.Tags = router.AllTags, p.tags.all
	}
	if a.holdsLocks() {
		q.Patience, q.Fencing = router.Exempt, router.Unfenced
	}
	q.take = func(r router.Result) {
		switch {
		case a.over:
		case r.Err != nil:
			a.end()
			a.refused(p.shard, r.Err)
		default:
			take(r.Body)
		}
	}
	return q
}

func (a *attempt) holdsLocks() bool {
	return a.locking && slices.ContainsFunc(a.visits, func(v visit) bool { return v.locked })
}

// prepare returns a prepare. Take gets the reply of its evaluation, if the attempt goes on.
func (a *attempt) prepare(p *part, body []byte, alone bool, take func([]byte)) ask {
	step := a.step
	step.Kind, step.Alone, step.Patience, step.Body = wire.Prepare, alone, a.patience, body
	q := ask{Call: router.Call{Shard: p.shard, Write: true, Tag: p.tags.only(), Fencing: router.AwaitsOnly, Waited: a.waited(), Body: step.Append(nil)}, prepares: p}
	if a.visits[p.index].locked {
		q.Patience = router.Exempt
	}
	if !a.isConvoy() && p.index == 0 && a.patience < 2*leastPatience {
		q.Slow = func() {
			a.stream.enter(func() {
				a.homeSlow = a.visits[0].busy
				a.stall()
			})
		}
	}
	q.take = func(r router.Result) {
		v, reply := &a.visits[p.index], a.decode(r)
		v.busy, v.locked = false, v.locked || reply.Outcome == wire.StepDone || reply.Outcome == wire.StepRepeated || errors.Is(r.Err, router.ErrUnknown)
		a.homeSlow = a.homeSlow && p.index != 0
		switch {
		case a.over:
			a.release()
			if a.stalled && p.index == 0 {
				a.resume(r.Err)
			}
		case r.Err != nil && !a.write:
			a.end()
			a.locks, a.locksRefused = false, true // a parked shard still serves reads
			a.retry(nil)
		case r.Err != nil:
			a.end()
			a.refused(p.shard, asNotApplied(r.Err))
		case reply.Outcome == wire.StepDone:
			take(reply.Body)
			a.stall()
		case reply.Outcome == wire.StepDeclined:
			a.failedWhole(reply.Body, a.plan.all == nil && a.replyLimit() != 0)
		default:
			a.turnedAway(p, reply.Outcome)
		}
	}
	return q
}

// decode reads the reply to a step, which is StepUnsupported if the call failed.
func (a *attempt) decode(r router.Result) wire.StepReply {
	reply := wire.DecodeStepReply(r.Body)
	if a.step.Cut = max(a.step.Cut, reply.Cut); reply.Outcome != wire.StepUnsupported {
		a.stream.c.learn(&reply)
	}
	return reply
}

// stall frees the other shards' keys while the home does not answer, since they could not ask it either.
func (a *attempt) stall() {
	if !a.over && a.homeSlow && a.holdsLocks() {
		a.stalled = true
		a.end()
	}
}

// heldUp dissolves a convoy, whose other connections must not wait for one's shard or key.
func (a *attempt) heldUp(shard cluster.ShardID) {
	if !a.over {
		a.end()
		a.refused(shard, notApplied("a shard is slow"))
	}
}

// resume goes on after a stall, given how the call to the home has ended.
func (a *attempt) resume(err error) {
	if a.stalled = false; err != nil {
		a.refused(a.step.Home, asNotApplied(err))
	} else {
		a.patience *= 2
		a.retry(a.plan.parts[0])
	}
}

// turnedAway ends an attempt that a shard has answered with anything but its commands' replies.
func (a *attempt) turnedAway(p *part, outcome wire.Outcome) {
	a.end()
	switch c := a.stream.c; outcome {
	case wire.StepConflict:
		c.update(func() { c.counts.Conflicts++ })
		if len(a.items) == 1 {
			a.contendFor(p.names...)
		}
		a.gaveWay(p)
	case wire.StepAborted, wire.StepRepeated:
		c.update(func() { c.counts.Aborted++ })
		a.patience = min(2*a.patience, wire.MaxPatience)
		a.retry(nil)
	default:
		a.refused(p.shard, errNotUnderstood)
	}
}

// failedWhole ends an attempt for which a shard has one reply in place of its commands'.
func (a *attempt) failedWhole(reply []byte, limited bool) {
	a.end()
	switch {
	case command.Changed(reply):
		a.changed()
	case limited && len(a.items) == 1 && bytes.Equal(reply, resp.AppendError(nil, command.ErrReplySize)):
		a.largeReplies = true
		a.retry(nil)
	default:
		a.declined(reply)
	}
}

// unlockedTries is how often a read is tried before it takes locks, which hold up other reads too.
const unlockedTries = 5

// changed ends an attempt whose keys are no longer as it has read them.
func (a *attempt) changed() {
	a.end()
	c := a.stream.c
	c.update(func() { c.counts.Conflicts++ })
	a.locks = !a.locksRefused && a.conflicts+1 >= unlockedTries
	a.gaveWay(nil)
}

// end gives the attempt up.
func (a *attempt) end() {
	a.over = true
	a.release()
}

// release ends the locks in every shard that has no prepare on its way. The shards settle what this fails to.
func (a *attempt) release() {
	var asks []ask
	for i := range a.visits {
		if v := &a.visits[i]; v.locked && !v.busy {
			v.locked = false
			asks = append(asks, a.settling(wire.Release, a.plan.parts[i].shard, nil, func(router.Result) {}))
		}
	}
	a.stream.submit(asks, settlingWindow, always, func() {})
}

// settlingWindow is how many commits or releases of one attempt may be in flight.
const settlingWindow = 4096

func always(*ask) bool { return true }

// settling returns a step that others may be waiting for.
func (a *attempt) settling(kind wire.StepKind, to cluster.ShardID, shards []cluster.ShardID, take func(router.Result)) ask {
	step := wire.Step{Kind: kind, ID: a.step.ID, Home: a.step.Home, Cut: a.step.Cut, Shards: shards}
	return ask{Call: router.Call{Shard: to, Write: true, Patience: router.Exempt, Fencing: router.Unfenced, Body: step.Append(nil)}, take: take}
}

// visited goes on once every shard has answered.
func (a *attempt) visited() {
	ofParts := make([][][]byte, len(a.visits))
	for i := range a.visits {
		ofParts[i] = a.visits[i].replies
	}
	a.conclude(a.plan.replies(ofParts), &command.Computed{})
}

// conclude makes replies final. They hold if each shard's time is within the bounds that the commands relied on.
func (a *attempt) conclude(replies [][]byte, c *command.Computed) {
	if a.locking {
		a.decide(replies)
		return
	}
	var asks []ask
	for i, p := range a.plan.parts {
		asks = append(asks, a.read(p, command.CheckBody(a.visits[i].versions, a.timeIn(p, c, c.Expired), a.timeIn(p, c, c.Unexpired)), func(reply []byte) {
			if v, _ := command.Reply(reply); v.Int != 1 {
				a.changed()
			}
		}))
	}
	a.round(asks, func() {
		c := a.stream.c
		c.update(func() { c.counts.Read++ })
		a.over = true
		a.answer(replies)
	})
}

// decide is needed even if nothing is staged: only it shows that no lock was lost before the last was taken.
func (a *attempt) decide(replies [][]byte) {
	if err := a.obstacle(); err != nil {
		a.end()
		a.fail(err)
		return
	}
	home, others := a.plan.parts[0], make([]cluster.ShardID, 0, len(a.plan.parts))
	for _, p := range a.plan.parts[1:] {
		others = append(others, p.shard)
	}
	a.round([]ask{a.settling(wire.Decide, home.shard, others, func(r router.Result) {
		switch reply := a.decode(r); {
		case errors.Is(r.Err, router.ErrUnknown):
			a.over = true // and the locks stay until the shards have settled it
			a.refused(home.shard, r.Err)
		case r.Err != nil:
			a.end()
			a.refused(home.shard, r.Err)
		case reply.Outcome == wire.StepDone:
			a.over = true
			a.commit(others)
			a.answer(replies)
		default:
			a.turnedAway(home, reply.Outcome)
		}
	})}, func() {})
}

// commit tells the other shards of the decision, and then the home which of them have saved it.
func (a *attempt) commit(others []cluster.ShardID) {
	c := a.stream.c
	c.update(func() { c.counts.Committed++ })
	var done []cluster.ShardID
	asks := make([]ask, len(others))
	for i, shard := range others {
		asks[i] = a.settling(wire.Commit, shard, nil, func(r router.Result) {
			if a.decode(r).Outcome == wire.StepDone {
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
