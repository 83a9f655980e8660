package conn

import (
	"cmp"
	"slices"
	"time"
)

// A client that sends a pipeline and ends its input, as `nc -N` does, looks like one that has closed. They differ only once they are
// sent something, which a closed socket answers with a reset. So an end that comes right behind the input makes a connection
// half-closed, and blind from then on: each batch of its writes is fenced, and starts only after a reply has drawn no reset.
//
// A proxy may pass a close on as an end, and take replies for a while. So no write starts on a tag that another connection can have used
// since the end. The first write has no reply before it, and goes alone if it is small and new, and takes no job.
// Otherwise, and if a batch stalls, the client counts as gone.

// halfClose is what is known of a client that has ended its input.
type halfClose struct {
	// aliveAt is the latest time at which the client is known to have been there, or zero unless it is half-closed.
	aliveAt time.Duration
}

func (p *pipeline) isHalfClosed() bool { return p.half.aliveAt != 0 && !p.hungUp }

// noteClose is for a socket that has been closed or has ended its input.
func (p *pipeline) noteClose(t Traffic) {
	switch {
	case p.hungUp, p.isHalfClosed() && t.InputEnded:
	case t.InputEnded && p.mayBeHalfClosed(t):
		p.beginHalfClose(t)
	default:
		p.hangUp()
	}
}

// mayBeHalfClosed reports whether there is more to serve, and the end of the input is no client's timeout.
func (p *pipeline) mayBeHalfClosed(t Traffic) bool {
	if t.Quiet >= FreshFor || p.shared.CatchingUp() || p.vigil != nil {
		return false
	}
	// A client with a short timeout closes just as soon, and its write in flight must not be tried again.
	// Behind a backlog it would be anyway. So would a long pipeline's batch on several tags, for batchGrace.
	goesOn := p.ops.Len() >= window && !slices.ContainsFunc(p.running, func(b *batch) bool { return b.oneTag })
	if len(p.running) > 0 && !p.sight.blind.Load() && !goesOn {
		return false
	}
	return t.Unread > 0 || p.in.lentAt != 0 || p.in.pending() || p.ops.Index((*op).isQueued) >= 0
}

func (p *pipeline) beginHalfClose(t Traffic) {
	p.half.aliveAt = max(p.now-t.Quiet, 1)
	p.volley.noteEnd(p)
	// What others sent before it was accepted, or while it had a backlog, is in unseenSince already.
	mayHaveClosedAt := max(p.half.aliveAt-kernelTick, p.labels.Load().opened)
	p.goBlind()
	p.sight.unseenSince = min(p.sight.unseenSince, mayHaveClosedAt)
	p.sight.calmAt = 0
	p.send()
}

// halfCloseEnds returns when a half-closed connection's batch will have stalled.
func (p *pipeline) halfCloseEnds() time.Duration {
	switch {
	case !p.isHalfClosed():
		return Never
	case p.vigil != nil:
		return p.now
	case len(p.running) == 0:
		return Never
	}
	return slices.MinFunc(p.running, func(a, b *batch) int { return cmp.Compare(a.began, b.began) }).began + stallTime
}

// mayGoBeforeReply reports whether the first command of a half-closed connection may start, though no reply can show that its client is there.
func (p *pipeline) mayGoBeforeReply() bool {
	first := p.ops.Front()
	return p.now-p.half.aliveAt < FreshFor && !first.takes && len(first.body) < BacklogBytes && p.mayGoUnseen(first)
}

// followsOthers reports whether a write that is fenced could land after a command that another connection has sent since the end of the input.
func (p *pipeline) followsOthers() bool {
	return p.ops.Index(func(o *op) bool { return o.isQueued() && o.ownFence == p.fence && !p.mayGoUnseen(o) }) >= 0
}
