package conn

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// A connection is blind from when its socket is seen with a backlog until its input is calm. In between, its client
// may have closed it, with the close still behind input in the client's own kernel. An empty socket does not rule that out:
// the sender takes a round trip to hear that there is room.
//
// A blind connection's writes in flight are fenced. Further ones are fenced first, and start once a probe has shown that
// the client was there after that. So another connection's command either waits for a write, or came before its client left.
// journal/given-up-writes.md has the options.

const (
	// BacklogBytes is well below what a socket takes before it holds its sender back, and what a sender gets through in two round trips.
	BacklogBytes = 16 << 10
	// FreshFor is how long a look at a socket holds, and how old the input of a client that has only ended its input may be.
	// After longer, the gateway may have stood still while its client gave up and went on through another.
	FreshFor = 100 * time.Millisecond
	// probeSlack is how long a reset or more input may take beyond two round trips.
	probeSlack = time.Millisecond
)

// sight is what is known of a connection's close.
type sight struct {
	// blind may be read outside the turns.
	blind atomic.Bool
	// unseenSince is from when its close may have been hidden, or zero.
	unseenSince time.Duration
	// calmAt is when its input will be calm unless much more than calmFrom has come, or zero if its socket was not empty.
	calmAt   time.Duration
	calmFrom uint64
	// streams means that more input has come where it might have been calm, since it last was.
	streams bool
	// checked is when its socket was last looked at.
	checked time.Duration
	// keep is how many bytes at the end of the output are for later probes.
	keep int
	// roamsUnfenced is the txn.Request.Roams of a batch that is behind no fence of its own connection.
	roamsUnfenced func(tags []uint64) error
}

func (t Traffic) patience() time.Duration { return 2*t.RoundTrip + probeSlack }

// mayHideClose reports whether a close can be behind the input that has yet to be read.
func (t Traffic) mayHideClose() bool { return t.Unread >= BacklogBytes || t.EndsLikeAlert }

// recheck looks at the connection's own socket before calls start, unless that was done just now.
// A look may have spared a client that has closed, so it never counts for a command that takes a job.
func (p *pipeline) recheck() {
	p.readClock()
	if p.takers > 0 || p.now-p.sight.checked >= FreshFor {
		p.checkSocket()
	}
}

func (p *pipeline) checkSocket() {
	if p.hungUp {
		return
	}
	p.sight.checked = p.now
	t := p.host.Traffic()
	if t.Closed {
		p.noteClose(t)
	} else if t.mayHideClose() {
		p.goBlind()
	}
}

func (p *pipeline) goBlind() {
	if !p.sight.blind.Load() && !p.hungUp {
		for _, b := range p.running {
			p.fenceOps(b.ops)
		}
		p.sight.unseenSince = cmp.Or(p.sight.unseenSince, p.now)
		p.sight.blind.Store(true)
		p.watchForCalm()
	}
}

// watchForCalm is for whenever the socket may have been emptied. Any unread input can pin a large packet's memory, and so hold the sender back.
func (p *pipeline) watchForCalm() {
	if s := &p.sight; s.blind.Load() && s.calmAt == 0 && !p.isHalfClosed() {
		if t := p.host.Traffic(); t.Unread == 0 {
			s.calmAt, s.calmFrom = p.shared.Mono()+t.patience(), t.Received
		}
	}
}

// checkCalm ends blindness if little has come since the socket was empty.
func (p *pipeline) checkCalm() {
	s := &p.sight
	s.calmAt = 0
	s.blind.Store(false) // before it looks, since the driver passes over a new backlog on a connection that is blind
	t := p.host.Traffic()
	if t.Closed {
		s.blind.Store(true) // which decides what the close means
		p.noteClose(t)
		if p.isHalfClosed() {
			return
		}
		s.blind.Store(false)
	}
	if t.Received-s.calmFrom >= BacklogBytes || t.mayHideClose() {
		s.blind.Store(true)
		s.streams = true
		p.watchForCalm()
		p.send()
		return
	}
	s.streams = false
	if s.unseenSince, p.probe.due = 0, p.now; !p.hungUp {
		p.liftFence()
	}
	p.bans.sealReported(p.host)
	p.send()
}

// mayStart is the one question about hidden closes: may the next batches start? If they write, and the connection is blind, it fences
// them and starts a probe instead, which starts them. A fence is lifted only once nothing is under way, so that no batch starts beside it.
func (p *pipeline) mayStart() bool {
	switch {
	case p.hungUp:
		return true
	case p.fence != nil || p.probe.stage != idle:
		return false
	case !p.sight.blind.Load():
		p.sight.unseenSince = 0
		return true
	case len(p.running) > 0 || p.ops.Len() == 0:
		return false
	}
	var next []*op
	p.eachBatch(func(ops []*op) { next = append(next, ops...) })
	switch {
	case len(next) == 0 || next[0] != p.ops.Front():
		return false // no reply could follow, so probes would follow each other without end
	case !slices.ContainsFunc(next, func(o *op) bool { return o.write || o.roamed != nil }):
		return true
	case p.sight.calmAt != 0 && !p.sight.streams:
		return false // a pipeline that has come whole is calm as soon as a probe could end, and so need hold up nobody
	}
	p.fenceOps(next)
	p.probe.start(p)
	return false
}

// windowFull reports whether enough commands have been added for now. A blind connection adds
// a second window behind the calls in flight, for the next probe to fence, and none during that probe.
func (p *pipeline) windowFull() bool {
	if p.sight.blind.Load() && p.busy() {
		return p.probe.stage != idle || p.ops.Len() >= 2*window
	}
	return p.ops.Len() >= window
}
