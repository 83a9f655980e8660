package conn

import (
	"errors"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Several libraries take a failed read for a missing key. So the failure of a read that is alone on its connection is
// withheld, and the read is tried again in its turn. It gets that failure once it would hold up another command, once
// its client has closed, or at the end of a hold that the operator has set. journal/lone-reads-wait.md has the options.
// A patient command waits in the same way, in any company: see workers.go.

// A try follows a failure after an eighth of the time that its read has waited, within these.
const leastRest, mostRest = 20 * time.Millisecond, time.Second

// vigil is a lone read's wait, from one failure to the end of its next try.
type vigil struct {
	failure  error
	failedAt time.Duration
	// seat is nil unless it waits for a sign that its shard serves. Ping is the call that asks for one.
	seat *seat
	ping router.Ticket
	// resting means that the try has yet to begin. tryAt is when that or a ping will, or zero until the seat is called.
	resting bool
	tryAt   time.Duration
	// cut means that the try has been given up.
	cut bool
}

// mayPass reports whether trying a read again could end differently, and would do no harm.
func mayPass(err error) bool {
	if cause, ok := errors.AsType[*router.Error](err); ok {
		return cause.Blame != router.OnRequest
	}
	coded, _ := errors.AsType[resp.Error](err)
	return coded == errSurveys
}

// timeToWait returns how long the connection's first command may still wait.
func (p *pipeline) timeToWait() time.Duration {
	o := p.ops.Front()
	if !o.mayWait || p.hungUp || (!o.patient && (p.ops.Len() > 1 || p.company > 1 || p.followed)) {
		return 0
	} else if o.doubt != nil {
		return max(o.doubt.until-p.now, 0)
	}
	return max(min(p.shared.longestWait-(p.now-o.came), Never-p.now), 0)
}

// waits reports whether an op is the read that has a vigil.
func (p *pipeline) waits(o *op) bool { return p.vigil != nil && o == p.ops.Front() }

// awaitsTry reports whether a command that could otherwise start is between its tries, or has had its last.
func (p *pipeline) awaitsTry(o *op) bool {
	if p.waits(o) && (p.vigil.resting || p.timeToWait() == 0) {
		return true
	}
	return o.patient && p.retries.detains(o)
}

// withholds takes in that a batch's first command has failed, and reports whether that concerns only its vigil.
func (p *pipeline) withholds(o *op, err error) bool {
	if p.waits(o) && p.vigil.cut && (!o.write || o.mayRepeat(err)) {
		p.yield()
		return true
	}
	// Large lone reads wait only in a share of the memory, so that they keep no other shard's large commands out. For patient commands, see room.go.
	crowds := !o.patient && p.held > leastBytes && p.shared.held.Load() > int64(p.shared.Memory.Commands)/waitingShare
	if o != p.ops.Front() || p.timeToWait() <= leastRest || !o.mayRepeat(err) || crowds {
		return false
	}
	p.vigil = &vigil{failure: err, failedAt: p.now, resting: true}
	// A call that was never sent needs no line, since another reaches no node until there is room.
	if cause, ok := errors.AsType[*router.Error](err); ok && cause.Blame == router.OnShard {
		p.vigil.seat = p.shared.room.enter(cause.Shard, p.host.Wake)
	}
	if o.stalls != nil {
		o.stalls(false)
	}
	return true
}

func (p *pipeline) endVigil() {
	if v := p.vigil; v.seat != nil {
		p.shared.room.leave(v.seat, false)
		p.shared.Backend.GiveUp(&v.ping)
	}
	p.retries.rest()
	p.vigil = nil
}

// pingShard is for a read whose seat has been called. The read itself would hold up the line whenever it failed for another reason, such as another shard.
func (p *pipeline) pingShard() {
	v, room := p.vigil, &p.shared.room
	shard := v.seat.line.shard
	v.tryAt = Never
	take := func(served bool) {
		if p.vigil != v {
			return
		}
		room.leave(v.seat, served)
		if v.seat, v.tryAt = nil, p.now; !served {
			v.seat, v.tryAt = room.enter(shard, p.host.Wake), 0
		}
	}
	p.shared.Backend.Submit(router.Call{To: p.shared.Backend.Map().Start(shard), Ticket: &v.ping, Body: command.Body(command.Words("ping")), Done: func(r router.Result) {
		p.host.Post(func() { take(r.Err == nil) })
	}})
}

// yield gives the read the failure that was withheld. The commands behind it have not waited, so they go on.
func (p *pipeline) yield() { p.refuse(p.ops.Front(), readFailure(p.vigil.failure)) }

// keepVigil begins the next try of a read that waits, or has it get its failure.
func (p *pipeline) keepVigil() {
	v := p.vigil
	o, over := p.ops.Front(), p.timeToWait() == 0
	if o.patient {
		p.retries.sound()
	}
	if v.resting && v.tryAt == 0 {
		switch rest := min(max((p.now-o.came)/8, leastRest), mostRest); {
		case v.seat == nil || v.seat.call.Load() == calledAfterFailure:
			v.tryAt = p.now + rest
		case v.seat.call.Load() == calledAfterSuccess:
			v.tryAt = v.failedAt + rest
		}
	}
	switch {
	case over && o.batch == nil:
		p.yield()
		p.spreadBans()
		p.send()
	case over && !v.cut:
		v.cut = true
		p.giveUpCalls(true)
		o.batch.stream.GiveUp()
	case !v.resting || p.now < orNever(v.tryAt):
	case v.seat != nil:
		p.pingShard()
	case o.patient && (p.retries.distrusts(o) || p.host.Traffic().Unheard > heardWithin):
		v.tryAt = p.now + heardWithin/5
		if o.stalls != nil && p.retries.pause.hidesClose(p.now) {
			o.stalls(true)
		}
	default:
		v.resting = false
		p.send()
	}
}

func (p *pipeline) vigilWake() time.Duration {
	switch v := p.vigil; {
	case v == nil || v.cut:
		return Never
	case v.resting:
		return min(orNever(v.tryAt), p.now+p.timeToWait())
	}
	return p.now + p.timeToWait()
}
