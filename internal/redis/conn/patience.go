package conn

import (
	"errors"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Several libraries take a failed read for a missing key. So the failure of a read that is alone on its connection is
// withheld, and the read is tried again in its turn. It gets that failure once it would hold up another command, once
// its client has closed, or at the end of a hold that the operator has set. journal/lone-reads-wait.md has the options.

// A try follows a failure after an eighth of the time that its read has waited, within these.
const leastRest, mostRest = 20 * time.Millisecond, time.Second

// vigil is a lone read's wait, from one failure to the end of its next try.
type vigil struct {
	failure error
	seat    *seat
	lane    *lane
	// resting means that the try has yet to begin, and tryAt when it will, or zero until the seat is called.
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
	if !o.patient || p.hungUp || p.ops.Len() > 1 || p.company > 1 || p.followed {
		return 0
	}
	return max(min(p.shared.longestWait-(p.now-o.came), Never-p.now), 0)
}

// waits reports whether an op is the read that has a vigil.
func (p *pipeline) waits(o *op) bool { return p.vigil != nil && o == p.ops.Front() }

// withholds takes in that a lane's call, batch or job has failed, and reports whether that concerns only a read's vigil.
func (p *pipeline) withholds(l *lane, err error) bool {
	if p.waits(l.ops[0]) && p.vigil.cut {
		p.yield()
		return true
	} else if p.timeToWait() <= leastRest || !mayPass(err) {
		return false
	}
	p.endVigil(false)
	p.vigil = &vigil{failure: err, lane: l, resting: true, seat: p.shared.room.enter(err, p.host.Wake)}
	p.noteEnd()
	return true
}

func (p *pipeline) endVigil(served bool) {
	if p.vigil != nil {
		p.shared.room.leave(p.vigil.seat, served)
		p.vigil = nil
	}
}

// yield ends a try, and gives the read the failure that was withheld. The commands behind it have not waited, so they go on.
func (p *pipeline) yield() {
	l := p.vigil.lane
	p.refuse(l.ops[0], readFailure(p.vigil.failure))
	p.endCall(l)
}

// keepVigil begins the next try of a read that waits, or has it get its failure.
func (p *pipeline) keepVigil() {
	v := p.vigil
	l, over := v.lane, p.timeToWait() == 0
	if v.resting && v.tryAt == 0 {
		switch v.seat.call.Load() {
		case calledAfterSuccess:
			v.tryAt = p.now
		case calledAfterFailure:
			v.tryAt = p.now + min(max((p.now-l.ops[0].came)/8, leastRest), mostRest)
		}
	}
	switch {
	case over && (v.resting || l.sent == 0):
		l.sent = 1
		p.inFlight++
		p.yield()
	case l.sent > 1: // it shares a call, and its fate
		p.endVigil(false)
	case over && !v.cut:
		v.cut = true
		p.giveUpCalls(true)
		if p.shared.Backend.GiveUp(&l.ticket); p.batched {
			p.stream.GiveUp()
		}
	case v.resting && v.tryAt != 0 && p.now >= v.tryAt:
		v.resting, l.sent = false, 0
		p.schedule(l)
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
