package conn

import (
	"bytes"
	"errors"
	"slices"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

var (
	errReplyDropped = &router.Error{Outcome: router.ErrUnknown, Reason: "the gateway had no memory for the reply"}
	errReadDropped  = &router.Error{Outcome: router.ErrNotApplied, Reason: string(errOverloaded[len(notApplied):])}
)

// finish takes in the results of a batch's first commands. A command that gets no reply here stays in the queue, and goes again in its turn.
func (p *pipeline) finish(b *batch, results []txn.Result) {
	p.retire(b)
	p.endIntake(b, results)
	b.keepHolders(results)
	first := b.ops[0]
	if len(results) == 0 { // the first reply is large
		if first == p.ops.Front() && p.shared.pressed() && !p.shared.finishes(lightBytes) {
			results = []txn.Result{{Err: errReadDropped}}
		} else {
			first.large = true
		}
	}

	lastApplied := lastApplied(b.ops, results)
	var behindFailure, withheld bool
	var failed *op // the last command that has got a failure
	var failure error
	for i, result := range results {
		o := b.ops[i]
		if o.isHeldBack(result.Err) {
			break // and none behind it has had any effect
		}
		if p.lacksRoom(o, result.Reply) {
			if !b.write && o != p.ops.Front() {
				o.large = true
				break // since the reads behind it must not take effect before it
			}
			result = txn.Result{Err: errReadDropped}
		}
		p.retries.noteTry(o, result.Err, b.began)
		switch {
		case !result.Ran():
		case b.patient && behindFailure && i > lastApplied: // it has had no effect, and must not pass a command that goes again
		case result.Err != nil && i == 0 && p.withholds(o, result.Err):
			withheld = true
		case result.Err != nil && i > 0 && o.patient && o.mayRepeat(result.Err):
		case result.Err == nil && o.inquiring():
			p.retries.takeVerdict(o, result.Reply)
		case i == len(results)-1 && p.retries.dropsToken(o, result.Reply):
		default:
			p.takeResult(o, result)
			if result.Err != nil {
				failed, failure = o, result.Err
			}
		}
		behindFailure = behindFailure || result.Err != nil
	}

	if !withheld {
		if p.waits(first) {
			p.endVigil()
		}
		p.haste.note(p, b, failed != nil)
	}
	if failed != nil && errors.Is(failure, router.ErrOverloaded) {
		p.refuseOverload(failed)
	}
	if p.hungUp || b.began < p.stoodStillAt {
		p.refuseLate()
	}
	p.spreadBans()
	p.tags.offer(first)
	if b.oneTag {
		clear(results) // or the stream would pin the replies
	}
	p.recycle(b)
	p.noteEnd()
	p.send()
}

// keepHolders has the commands of a batch that has not wholly succeeded bring its router.Holders to their next try.
func (b *batch) keepHolders(results []txn.Result) {
	succeeded := len(results) == len(b.ops) && !slices.ContainsFunc(results, func(r txn.Result) bool { return r.Err != nil })
	if succeeded || len(b.requests) == 0 { // the second has not used its stream
		return
	}
	holders := b.stream.Holders()
	for _, o := range b.ops {
		o.holders = o.holders.With(holders)
	}
}

// lastApplied returns the index of the last write that has applied or may have, or else -1.
func lastApplied(ops []*op, results []txn.Result) int {
	for i := len(results) - 1; i >= 0; i-- {
		if ops[i].write && results[i].Ran() && !errors.Is(results[i].Err, router.ErrNotApplied) {
			return i
		}
	}
	return -1
}

// refuseOverload is for a command that an overloaded cell has had no room for. The queued commands for that cell have
// waited about as long, so they are refused with it. Each would otherwise wait for a verdict of its own.
func (p *pipeline) refuseOverload(refused *op) {
	owners := p.shared.Backend.Map()
	cell := owners.At(refused.hash).Cell
	for o := range p.ops.Iter() {
		if o.isQueued() && !o.patient && !p.waits(o) && owners.At(o.hash).Cell == cell {
			p.takeResult(o, txn.Result{Err: router.ErrOverloaded})
		}
	}
}

// lacksRoom reports whether there is no memory for a read's reply. Otherwise it claims that memory.
func (p *pipeline) lacksRoom(o *op, reply []byte) bool {
	return len(reply) > opBytes && !o.write && !p.claimRoom(p.held+len(reply), len(reply))
}

// takeResult answers a command.
func (p *pipeline) takeResult(o *op, result txn.Result) {
	size := len(result.Reply)
	switch {
	case result.Err != nil && o.write:
		p.refuse(o, result.Err)
	case result.Err != nil:
		p.refuse(o, readFailure(result.Err))
	case size > opBytes && o.write && !o.patient && !p.claimRoom(0, size):
		p.refuse(o, errReplyDropped)
	case !p.shared.pressed():
		p.answer(o, result.Reply)
	case size <= command.PrefixReplyBytes:
		p.answer(o, bytes.Clone(result.Reply)) // or it would pin its whole frame
	default:
		p.answer(o, result.Reply)
	}
}
