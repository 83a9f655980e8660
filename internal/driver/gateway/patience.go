package gateway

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

// A try follows a failure after an eighth of the time that its read has waited, within these.
const leastRest, mostRest = 20 * time.Millisecond, time.Second

// vigil is a lone read's wait, from one failure to the end of its next try.
type vigil struct {
	failure error
	seat    *seat
	timer   *time.Timer
	// lane is the read's, or nil if the reader runs it. resting means that the try has yet to begin.
	lane    *lane
	resting bool
}

// mayPass reports whether trying a read again could end differently, and would do no harm.
func mayPass(err error) bool {
	if cause, ok := errors.AsType[*router.Error](err); ok {
		return cause.Blame != router.OnRequest
	}
	coded, _ := errors.AsType[resp.Error](err)
	return coded == errSurveys
}

// timeToWait returns how long the connection's one command may still wait, or zero if it has others.
func (p *pipeline) timeToWait() time.Duration {
	if p.hungUp || p.impatient || p.company > 1 {
		return 0
	}
	return max(p.server.longestWait-(time.Since(p.server.started)-p.came), 0)
}

// beginVigil takes in that a try at a read has failed, and reports whether another follows.
func (p *pipeline) beginVigil(l *lane, err error) bool {
	left, came, began := p.timeToWait(), p.came, time.Now()
	if left <= leastRest || !mayPass(err) {
		return false
	}
	p.endVigil(false)
	v := &vigil{failure: err, lane: l, resting: true}
	v.timer = time.AfterFunc(left, func() { p.endRest(v) })
	v.seat = p.server.room.enter(err, func(served bool) {
		rest := min(max((time.Since(p.server.started)-came)/8, leastRest), mostRest)
		if served {
			rest = 0
		}
		v.timer.Reset(min(rest, left-time.Since(began)))
	})
	p.vigil = v
	return true
}

func (p *pipeline) endVigil(served bool) {
	if v := p.vigil; v != nil {
		p.server.room.leave(v.seat, served)
		v.timer.Stop()
		p.vigil = nil
	}
}

func (p *pipeline) endRest(v *vigil) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.vigil != v || !v.resting:
	case v.lane == nil:
		v.resting = false
		p.progress.Signal()
	case p.timeToWait() == 0:
		p.cutVigil()
	default:
		v.resting, v.lane.sent = false, 0
		p.schedule(v.lane)
		p.send()
	}
}

// withholds reports whether the failure of a lane's call or batch is kept from the client for now.
func (p *pipeline) withholds(l *lane, err error) bool {
	if l.write || p.ops.Len() > 1 || !p.beginVigil(l, err) {
		return false
	}
	p.noteEnd()
	return true
}

// firstCause returns the failure to report for a read, whose last try may have been cut short.
func (p *pipeline) firstCause(l *lane, err error) error {
	if v := p.vigil; v != nil && v.lane == l && mayPass(err) {
		return v.failure
	}
	return err
}

// cutVigil has a lane's read that is waiting, if any, get its failure.
func (p *pipeline) cutVigil() {
	switch v := p.vigil; {
	case v == nil || v.lane == nil:
	case v.resting || v.lane.sent == 0:
		v.lane.sent = 1
		p.inFlight++
		p.fail(v.lane, v.failure)
		p.endCall(v.lane)
	case p.batch != nil:
		p.stream.GiveUp()
	default:
		p.server.backend.GiveUp(&v.lane.ticket)
	}
}

// patiently runs a read that the reader carries out itself, again and again for as long as it is alone and fails.
func (c *session) patiently(read func() ([]byte, error)) (reply []byte, err error) {
	p := &c.pipe
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteCompany()
	alone := func() bool { return !c.reader.Midway() && p.in.bytes == 0 && !p.in.failed && p.timeToWait() > 0 }
	for waits := p.company == 1; ; {
		p.mu.Unlock()
		reply, err = read()
		p.mu.Lock()
		if err == nil || !waits || !alone() || !p.beginVigil(nil, err) {
			break
		}
		if p.await(func() bool { return p.vigil.resting && alone() }); !alone() {
			break
		}
	}
	if p.vigil != nil && p.vigil.lane == nil {
		p.endVigil(err == nil)
	}
	if p.company, p.ownRead = 0, false; err != nil {
		return nil, readFailure(err)
	}
	return reply, nil
}

// reading is for a handler that only reads.
func reading(h handler) handler {
	return func(c *session, args command.Args) ([]byte, error) {
		return c.patiently(func() ([]byte, error) { return h(c, args) })
	}
}

// noteCompany takes in a command for the shards.
func (p *pipeline) noteCompany() {
	p.ownRead = true
	if p.company++; p.company == 1 {
		p.came = p.session.came.at
	}
	p.cutVigil()
}
