package conn

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// The executor takes batches from a connection's queue, and has a txn.Stream run each. A single command is the simplest batch.
// Commands take effect in the order sent because a batch starts only at the front of the queue, so one runs at a time.
// An unordered connection also starts a batch at the first command on each tag: see unordered.go.
//
// Until it is in a batch, a command waits nowhere but in the queue. Two questions decide when it leaves:
//
//   - pick asks which commands may go with the first. It minds other connections' fences, a wait between tries, and room for replies.
//   - mayStart asks whether the client is still there (blind.go).
//
// journal/one-executor.md has the options and figures.

const (
	// tagOps and tagBytes bound a batch on one tag, and batchBytes any other. A batch of one command may be larger.
	tagOps, tagBytes = 256, 256 << 10
	batchBytes       = 4 << 20
	// batchGrace is how long a batch on several tags may go on after its client has closed its end. A client that
	// only ended its input, as `nc -N` does, is then still served.
	batchGrace = 100 * time.Millisecond
)

// batch is commands that run together, in order.
type batch struct {
	ops []*op
	// oneTag means that its commands share a tag, so that it is one call. Write and patient mean that one of its commands is.
	oneTag, write, patient bool
	began                  time.Duration
	// inIntake means that its commands count there as running.
	inIntake bool
	// place is its index in pipeline.running.
	place int

	// The rest is kept from one use to the next.
	stream   txn.Stream
	requests []txn.Request
	// done is pipeline.finish for this batch.
	done func([]txn.Result)
	// These are the room for ops and requests, until it has had several commands.
	singleOp      [1]*op
	singleRequest [1]txn.Request
}

// calls estimates how many calls it has in flight.
func (b *batch) calls() int64 {
	if b.oneTag {
		return 1
	}
	return int64(len(b.ops))
}

// ordered reports whether the connection's next command must take effect after all before it.
func (c *session) ordered() bool { return !c.wishes.unordered && !c.shared.Unordered }

// send passes on the replies whose turn has come, and starts the batches that may start.
func (p *pipeline) send() {
	p.advance()
	p.tags.link(&p.ops)
	if p.ops.Len() == 0 || (p.ops.Front().batch != nil && len(p.tags.ready) == 0) {
		return
	}
	p.recheck()
	if p.mayStart() {
		p.startBatches()
	}
}

// eachBatch visits the commands of every batch that could start now, the front's first.
func (p *pipeline) eachBatch(visit func([]*op)) {
	if p.ops.Len() == 0 {
		return
	}
	front := p.ops.Front()
	p.fenceWait.waiting = false
	if ops := p.pick(front); len(ops) > 0 {
		visit(ops)
	}
	for _, o := range p.tags.ready {
		if o == front || !o.leadsTag() {
			continue
		}
		if ops := p.pick(o); len(ops) > 0 {
			visit(ops)
		}
	}
}

// startBatches starts all that can. Their calls are submitted together, and so share frames.
func (p *pipeline) startBatches() {
	p.eachBatch(p.start)
	p.tags.prune()
	p.submitCalls()
}

// startFirst starts only the command that is next to be answered, though its client may have closed.
func (p *pipeline) startFirst() {
	if ops := p.pick(p.ops.Front()); len(ops) > 0 {
		p.startRoaming(ops[:1], p.sight.roamsUnfenced) // the fence has other commands' tags too, which others may have used before it stood
		p.tags.prune()
		p.submitCalls()
	}
}

func (p *pipeline) submitCalls() {
	if len(p.calls) > 0 {
		p.shared.Backend.Submit(p.calls...)
		clear(p.calls)
		p.calls = p.calls[:0]
	}
}

// mayBeWhole reports whether a command may get a reply of any size. Only the next to be answered may, or a client could ask for gigabytes with one packet.
func (p *pipeline) mayBeWhole(o *op) bool { return o == p.ops.Front() && !p.backedUp() }

// pick returns the longest batch that can start now with some command, or nothing. The next pick overwrites it.
func (p *pipeline) pick(first *op) []*op {
	switch {
	case !first.isQueued():
		return nil
	case !p.mayLeave(first) || p.awaitsTry(first):
		return nil
	case first.large && !p.mayBeWhole(first):
		return nil
	}
	p.picked = append(p.picked[:0], first)
	goesAlone := first.job != nil || first.large || (p.waits(first) && !first.patient)
	if !goesAlone && !p.pickFollowers(first) {
		return nil
	}
	ops := companions(p.picked)
	onTag := leadingOnTag(ops)
	// The replies of several tags are of unknown size, so they are not asked for together while memory is short.
	if onTag == len(ops) || onTag == tagOps || !p.shared.finishes(lightBytes) {
		ops = withinBytes(ops[:max(onTag, 1)], tagBytes)
	} else {
		ops = withinBytes(ops, batchBytes)
	}
	if len(ops) > onTag && (!p.mayBeWhole(first) || p.awaitsTurn(ops)) {
		return nil
	}
	return ops
}

// mayLeave reports whether a command is past other connections' fences and, if it needs that, behind its own connection's.
func (p *pipeline) mayLeave(o *op) bool {
	unfenced := o.write && p.fence != nil && o.ownFence != p.fence && !p.hungUp
	return !unfenced && p.passesFences(o)
}

// pickFollowers adds the commands that follow the first to p.picked. It reports false if the batch should wait for more.
func (p *pipeline) pickFollowers(first *op) bool {
	if first.linked {
		for o := first.nextOnTag; o != nil && len(p.picked) < tagOps && p.mayLeave(o); o = o.nextOnTag {
			p.picked = append(p.picked, o)
		}
		return true
	}
	oneTag := !first.spans()
	for i := 1; i < p.ops.Len() && len(p.picked) < window; i++ {
		o := p.ops.At(i)
		switch {
		case o.answered():
			continue
		case oneTag && len(p.picked) == tagOps:
			return true
		case !p.mayLeave(o):
			return !p.awaitsBriefly(o)
		}
		oneTag = oneTag && o.sharesTag(first)
		p.picked = append(p.picked, o)
	}
	return true
}

// leadingOnTag returns how many of the first commands can share a call, as far as their tags go.
func leadingOnTag(ops []*op) int {
	n := 0
	for n < min(len(ops), tagOps) && ops[n].sharesTag(ops[0]) {
		n++
	}
	return n
}

// withinBytes returns the first of some commands, and as many more as fit in a size.
func withinBytes(ops []*op, most int) []*op {
	size := len(ops[0].body)
	for i := 1; i < len(ops); i++ {
		size += len(ops[i].body)
		if size > most {
			return ops[:i]
		}
	}
	return ops
}

// start runs some commands as a batch. It may leave a call in p.calls.
func (p *pipeline) start(ops []*op) {
	if p.fence != nil {
		p.startRoaming(ops, p.sight.roaming(p.fence))
	} else {
		p.startRoaming(ops, p.sight.roamsUnfenced)
	}
}

// startRoaming is start, with the txn.Request.Roams of the batch.
func (p *pipeline) startRoaming(ops []*op, roams func(tags []uint64) error) {
	b := p.newBatch()
	b.ops = append(b.ops, ops...)
	b.oneTag = leadingOnTag(ops) == len(ops)
	b.began = p.now
	for _, o := range ops {
		o.batch = b
		b.write = b.write || o.write
		b.patient = b.patient || o.patient
	}
	b.place = len(p.running)
	p.running = append(p.running, b)
	p.shared.calls.Add(b.calls())

	first := ops[0]
	deadline := p.deadlineInTurn(first, b.write || first.job != nil)
	if first.job != nil {
		p.startJob(b, deadline)
		return
	}
	if since := p.entry.since; since != 0 && !b.patient {
		b.began = since // so that a long wait counts as a stall for the commands behind it
		deadline = min(deadline, since+p.holdOf(b.write))
	}
	if p.turnsAway(b) {
		return
	}
	shared := txn.Request{Deadline: deadline, Patience: p.patienceOf(first), Newcomer: p.isNewcomer(first), Roams: roams}
	shared.SmallReply = !p.mayBeWhole(first) || (!first.large && !p.shared.finishes(lightBytes))
	if !b.oneTag {
		b.requests = nil // since the stream keeps these
	}
	b.requests = slices.Grow(b.requests, len(ops))
	for _, o := range ops {
		b.requests = append(b.requests, shared)
		p.describe(o, &b.requests[len(b.requests)-1])
	}
	p.calls = b.stream.Begin(p.calls, b.requests, b.done)
}

// describe fills in what a command's request has of its own.
func (p *pipeline) describe(o *op, r *txn.Request) {
	r.Proto, r.Body = o.proto, o.body
	r.Write = o.write
	if !o.spans() {
		r.Tag = o.hash
	}
	r.Persists, r.InTurn = o.patient, o.inTurn
	if o.turn != nil {
		r.Turn = *o.turn
		o.turn = nil // a later try may follow one that has applied
	}
	r.Holders = o.holders
	r.Fenced = p.fencesOnUndeclared(o)
	if !o.lone && !p.waits(o) {
		r.Waited = p.now - o.queued
	}
}

// patienceOf returns how long a batch may wait for an overloaded cell, by its first command.
func (p *pipeline) patienceOf(first *op) router.Patience {
	switch {
	case p.waits(first):
		return router.Overdue
	case first.lone && p.ops.Len() == 1:
		return router.Impatient
	}
	return router.Patient
}

func (p *pipeline) newBatch() *batch {
	b := reuse(&p.spareBatches)
	if b.done == nil {
		p.shared.coordinator.OpenStream(&b.stream, p.host.Post)
		b.done = func(results []txn.Result) { p.finish(b, results) }
		b.ops, b.requests = b.singleOp[:0], b.singleRequest[:0]
	}
	return b
}

// retire takes a batch out of the running ones. Its commands are in the queue as before.
func (p *pipeline) retire(b *batch) {
	last := len(p.running) - 1
	p.running[b.place] = p.running[last]
	p.running[b.place].place = b.place
	p.running[last] = nil
	p.running = p.running[:last]
	p.shared.calls.Add(-b.calls())
	if !b.oneTag {
		p.giveUpAt = 0
	}
	for _, o := range b.ops {
		o.batch = nil
	}
}

// recycle keeps a batch that has ended for another use. It keeps only one that has grown large.
func (p *pipeline) recycle(b *batch) {
	if b.oneTag {
		clear(b.requests)
		b.requests = b.requests[:0]
	} else {
		b.requests = b.singleRequest[:0]
	}
	b.ops = b.ops[:0]
	b.write, b.patient = false, false
	if cap(b.ops) <= leanOps || len(p.spareBatches) == 0 {
		keep(&p.spareBatches, b)
	}
}

// busy reports whether a batch or a probe is under way.
func (p *pipeline) busy() bool { return len(p.running) > 0 || p.probe.stage != idle }

// giveUp gives up every batch, and every call of a job.
func (p *pipeline) giveUp() {
	p.giveUpAt = 0
	p.giveUpCalls(true)
	for _, b := range p.running {
		b.stream.GiveUp()
	}
}

// abandon is for a client that has closed. No write of it may land after another connection's later command.
// A call on one tag is given up, which has the router see to that. A batch on several tags may share a transaction with other
// connections' batches, so it is fenced, and gets batchGrace to end by itself.
func (p *pipeline) abandon() {
	p.giveUpCalls(p.over)
	for _, b := range p.running {
		switch {
		case !b.write && !p.over:
		case b.oneTag:
			b.stream.GiveUp()
		case p.giveUpAt == 0:
			p.fenceOps(b.ops)
			p.giveUpAt = p.now + batchGrace
			b.stream.Leave()
		}
	}
}
