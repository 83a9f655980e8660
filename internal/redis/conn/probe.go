package conn

import (
	"slices"
	"time"
)

// A probe waits for a sign that a blind connection's client is there. As a rule that is a reply which has drawn no reset, and
// the end of the latest is kept back for this. Without one, it is more input than a closed socket could have held.
// Without memory for that, one command goes alone, and its reply is the next probe. If another connection may have used that
// one's tags meanwhile, it waits for room instead: see reserve.go.

const (
	// senderBytes is more than a kernel keeps of what a process has written to a socket, by default.
	senderBytes = 5 << 20
	// probeStep is how often a probe looks.
	probeStep = 100 * time.Microsecond
	// probeSteps bounds a probe that has no reply to send, on a link too slow to bring senderBytes. Unlike time, steps do not pass during a stall.
	probeSteps = 2000
	// keptBytes are those of the shortest reply. Each can be a probe, and not every probe leads to another reply.
	keptBytes = 3
)

type probeStage uint8

const (
	idle probeStage = iota
	awaitingDelivery
	awaitingInput
	awaitingRoom
)

type probe struct {
	stage probeStage
	// fence is on the writes that it is for. If that has been lifted, they wait for another.
	fence      *fence
	began, due time.Duration
	// sent is when its replies were last seen unwritten.
	sent time.Duration
	// enough is the place in the input that is a sign.
	enough uint64
	// received is how much input had come when it began. TLS's close can be anywhere in that.
	received   uint64
	steps      int
	firstMayGo bool
}

func (b *probe) start(p *pipeline) {
	*b = probe{stage: awaitingDelivery, fence: p.fence, began: p.now, due: p.now + probeStep, sent: p.now, received: p.host.Traffic().Received}
	// Replies that the writer has already taken may have been read, with a close just after.
	if p.sight.keep = max(min(p.sight.keep, len(p.out)-1), 0); len(p.out) == 0 {
		b.stage, b.enough, b.firstMayGo = awaitingInput, b.received+senderBytes, p.mayGoUnseen(p.ops.Front())
	}
}

// keptBack returns how much of the output the writer must leave for now. A connection that
// has a place in the reserve may go blind again before there is room in that for another probe.
func (p *pipeline) keptBack() int {
	if p.hungUp || p.ended || (!p.sight.blind.Load() && !p.in.place.taken) {
		return 0
	}
	return min(p.sight.keep, len(p.out))
}

// mayGoUnseen reports whether a command that is fenced would do no harm even if its client had closed.
func (p *pipeline) mayGoUnseen(o *op) bool {
	if p.fence != nil && p.isHalfClosed() {
		p.fence.halfClosed.Store(true) // first, so that a script which comes to its tags is either found here or finds it
	}
	used := func(tag uint64) bool { return p.shared.uses.byOthers(tag, p.id, p.now, p.sight.unseenSince) }
	return !o.write || (o.hash != anyTag && o.roamed == nil && !used(anyTag) && !used(o.hash) && !slices.ContainsFunc(o.others, used))
}

// step looks for the sign, and starts the calls that waited for it. They start before the probe ends, which would lift the fence.
func (b *probe) step(p *pipeline) {
	t := p.host.Traffic()
	if b.due = p.now + probeStep; t.Closed {
		p.noteClose(t)
	}
	switch {
	case p.hungUp:
	case p.isHalfClosed() && b.stage != awaitingDelivery && (p.fence != b.fence || p.ops.Len() == 0):
	case p.isHalfClosed() && b.stage != awaitingDelivery:
		if p.mayGoBeforeReply() {
			p.startFirst()
		} else {
			p.hangUp()
		}
	case b.stage == awaitingRoom:
		if !p.seekRoom() {
			return
		}
	case p.fence != b.fence || p.ops.Len() == 0:
	case b.hasSign(p, t):
		p.startAfterSign(b.began)
	case b.stage == awaitingDelivery || t.Unread == 0 || p.roomAhead():
		return
	case b.firstMayGo:
		p.startFirst()
	default:
		p.liftFence() // since a connection that has a place may wait for it
		b.stage, b.began, b.due = awaitingRoom, p.now, p.now
		return
	}
	p.in.place.wanted = p.in.place.wanted && b.stage == awaitingRoom
	p.probe = probe{}
	p.noteEnd()
	p.send()
	p.in.place.wanted = p.in.place.wanted && p.probe.stage != idle
	p.leavePlace()
}

// startAfterSign starts the calls that waited for a probe, which has shown that the client was there at some time.
func (p *pipeline) startAfterSign(at time.Duration) {
	switch {
	case !p.isHalfClosed():
		p.sight.unseenSince = at
	case p.followsOthers():
		p.hangUp()
		return
	default:
		p.half.aliveAt = at
		p.volley.noteAlive(p)
	}
	p.startBatches()
}

// hasSign reports whether a close from before the probe would have shown by now. A client's kernel answers replies with
// a reset if it has closed the connection, and one that leaves replies unread resets it as it closes.
func (b *probe) hasSign(p *pipeline, t Traffic) bool {
	readsOn := !p.in.over && !p.in.closed && p.roomAhead()
	if t.Deciphered < b.received && readsOn {
		return false
	}
	if b.stage == awaitingInput {
		b.steps++
		return t.Received >= b.enough || b.steps >= probeSteps
	}
	if unwritten := len(p.out)-p.keptBack()+p.writing > 0; unwritten && t.Known && (t.Unacknowledged == 0 || t.WriteBegan == 0) {
		b.sent = p.now
		return false
	}
	return t.Unacknowledged == 0 || p.now-b.sent > t.patience()
}
