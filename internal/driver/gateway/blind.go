package gateway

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
// The end of its latest reply is kept back to probe with, so as a rule only its first writes need a probe for more input.
// Without memory for that, one command goes alone, and its reply is the probe. If another connection may have used that
// one's tags meanwhile, it waits for room instead: see reserve.go.
// journal/given-up-writes.md has the options.

const (
	// backlogBytes is well below what a socket takes before it holds its sender back, and what a sender gets through in two round trips.
	backlogBytes = 16 << 10
	// senderBytes is more than a kernel keeps of what a process has written to a socket, by default.
	senderBytes = 5 << 20
	// probeSlack is how long a reset or more input may take beyond two round trips, and probeStep how often a probe looks.
	probeSlack, probeStep = time.Millisecond, 100 * time.Microsecond
	// probeSteps bounds a probe that has no reply to send, on a link too slow to bring senderBytes. Unlike time, steps do not pass during a stall.
	probeSteps = 2000
	// keptBytes are those of the shortest reply. Each can be a probe, and not every probe leads to another reply.
	keptBytes = 3
)

// sight is what is known of a connection's close. The pipeline's lock guards it.
type sight struct {
	// blind may also be read without the lock.
	blind atomic.Bool
	// watching means that awaitCalm is running, and probing that probe is.
	watching, probing bool
	// unseenSince is from when its close may have been hidden, since the server started, or zero.
	unseenSince time.Duration
	// keep is how many bytes at the end of the output are for later probes.
	keep int
	// next is how many of the queue's commands nextOps last returned.
	next int
	// checked is when its socket was last looked at, since the server started. It needs no lock.
	checked atomic.Int64
}

// traffic is what the kernel knows of a connection. It is zero if that does not say.
type traffic struct {
	known, closed          bool
	unread, unacknowledged int // bytes
	received               uint64
	// segment is the payload of the largest packet that it has offered to take.
	segment int
	// roundTrip is the least seen, and quiet the time since input last came.
	roundTrip, quiet time.Duration
}

func (t traffic) patience() time.Duration { return 2*t.roundTrip + probeSlack }

func (p *pipeline) goBlind() {
	if !p.sight.blind.Load() && !p.hungUp {
		p.fenceWrites()
		p.sight.unseenSince = cmp.Or(p.sight.unseenSince, time.Since(p.server.started))
		p.sight.blind.Store(true)
		p.watchForCalm()
	}
}

// watchForCalm is for whenever the socket may have been emptied.
func (p *pipeline) watchForCalm() {
	if p.sight.blind.Load() && !p.sight.watching {
		p.sight.watching = true
		go p.awaitCalm()
	}
}

// awaitCalm ends blindness once the socket has been empty, and little has come for a while since. It gives up at any
// unread input: that can pin a large packet's memory, and so hold the sender back.
func (p *pipeline) awaitCalm() {
	socket := p.session.socket
	p.mu.Lock()
	defer p.mu.Unlock()
	for before := trafficOf(socket); before.unread == 0 && p.sight.blind.Load(); before = trafficOf(socket) {
		p.mu.Unlock()
		time.Sleep(before.patience())
		if trafficOf(socket).received-before.received < backlogBytes {
			p.server.look(nil, p.regainSight)
		}
		p.mu.Lock()
	}
	p.sight.watching = false
}

// regainSight must end a look, since those pass over a new backlog on a connection that is blind.
func (p *pipeline) regainSight() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if unreadBytes(p.session.socket) >= backlogBytes {
		return
	}
	p.sight.blind.Store(false)
	p.sight.unseenSince = 0
	p.output.Signal() // see keptBack
	if !p.hungUp {
		p.liftFence()
	}
	p.bans.sealReported(&p.session.meter)
}

// mustWait reports whether calls may not start yet. A fence is lifted only once no call is in flight,
// so that none starts beside it. A probe counts as one.
func (p *pipeline) mustWait() bool {
	switch {
	case p.hungUp:
		return false
	case p.fence != nil || p.sight.probing:
		return true
	case !p.sight.blind.Load():
		p.sight.unseenSince = 0
		return false
	case p.inFlight > 0:
		return true
	}
	if p.fenceOps(p.nextOps); p.fence == nil {
		return false // they only read
	}
	p.sight.probing = true
	p.inFlight++
	go p.probe(p.fence, p.releaseReply(), p.mayGoUnseen(p.ops.Front()))
	return true
}

// releaseReply has the writer send some output for a probe, and reports whether there is any.
// Replies that it has already taken may have been read, with a close just after.
func (p *pipeline) releaseReply() bool {
	p.sight.keep = max(min(p.sight.keep, len(p.out)-1), 0)
	p.output.Signal()
	return len(p.out) > 0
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
	used := func(tag uint64) bool { return p.server.uses.byOthers(tag, p.session.id, p.sight.unseenSince) }
	return !o.write || (!used(anyTag) && !used(o.hash) && !slices.ContainsFunc(o.others, used))
}

// nextOps returns the commands of a lane that may be in its next call. Fencing all of a queue that goes
// one by one would make every other connection wait, when many are blind.
func (p *pipeline) nextOps(l *lane) []*op {
	if l != &p.queue {
		return l.ops
	}
	n := len(l.ops)
	if n > 0 && l.ops[0].queues() && p.batchLen() == 0 {
		for n = 1; n < len(l.ops) && l.ops[n].sharesTag(l.ops[0]); {
			n++
		}
	}
	p.sight.next = n
	return l.ops[:n]
}

// windowFull reports whether the reader has added enough commands for now. On a blind connection it adds
// a second window behind the calls in flight, for the next probe to fence, and none during that probe.
func (p *pipeline) windowFull() bool {
	if p.sight.blind.Load() && p.inFlight > 0 {
		return p.sight.probing || p.ops.Len() >= 2*window
	}
	return p.ops.Len() >= window
}

// probe waits for a sign that the client is there, and then starts the calls that a fence was raised for.
func (p *pipeline) probe(f *fence, byReplies, firstMayGo bool) {
	began := time.Since(p.server.started)
	noRoom := p.awaitSign(f, byReplies)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.in.place.wanted = false
	switch { // calls start before the probe ends, which would lift the fence
	case p.fence != f:
	case !noRoom || p.hungUp:
		p.sight.unseenSince = began
		p.startCalls(false)
	case firstMayGo:
		p.startCalls(true)
	case !p.awaitRoom() && !p.hungUp:
		first := p.ops.Front()
		p.refuse(first, errOverloaded)
		first.lane.ops = slices.DeleteFunc(first.lane.ops, (*op).answered)
		p.spreadBans()
	}
	p.sight.probing = false
	p.noteEnd()
	if p.send(); !p.sight.probing {
		p.in.place.wanted = false
	}
	p.leavePlace()
}

// onAnyKey runs a function whose calls may write any key, as one write: they are fenced together, and need one probe.
// It is for the reader of a pipeline that is settled.
func (p *pipeline) onAnyKey(write func() error) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.awaitFences(anyTag, nil)
	p.inFlight++
	for p.recheck(); err == nil && p.sight.blind.Load() && !p.hungUp; {
		p.writesAnyKey = true
		p.fenceWrites()
		f, byReplies, noRoom := p.fence, p.releaseReply(), false
		if p.unlocked(func() { noRoom = p.awaitSign(f, byReplies) }); !noRoom {
			break
		}
		if p.writesAnyKey = false; !p.awaitRoom() {
			err = errOverloaded
		}
	}
	p.in.place.wanted = false
	if p.leavePlace(); err == nil {
		p.writesAnyKey = true
		p.unlocked(func() { err = write() })
	}
	p.writesAnyKey = false
	p.noteEnd()
	return err
}

// awaitSign returns once a close from before a fence would have been noticed, or there is no memory to find that out.
func (p *pipeline) awaitSign(f *fence, byReplies bool) (noRoom bool) {
	defer p.server.look(nil, nil)
	if byReplies {
		p.awaitDelivery()
		return false
	}
	return p.awaitMoreInput(f)
}

// awaitDelivery waits until the latest replies have reached the client, whose kernel answers for a closed connection with a reset.
func (p *pipeline) awaitDelivery() {
	for sent := time.Now(); ; time.Sleep(probeStep) {
		p.mu.Lock()
		unwritten := len(p.out)-p.keptBack()+p.writing > 0 && !p.broken
		p.mu.Unlock()
		t := trafficOf(p.session.socket)
		if unwritten && t.known && (t.unacknowledged == 0 || p.session.writeBegan.Load() == 0) {
			sent = time.Now()
		} else if t.unacknowledged == 0 || time.Since(sent) > t.patience() {
			return // a client that leaves replies unread resets the connection as it closes
		}
	}
}

// awaitMoreInput waits until input is calm, which lifts the fence, or more has come than a closed socket could have held.
// It reports whether it has ended sooner, for want of memory.
func (p *pipeline) awaitMoreInput(f *fence) (noRoom bool) {
	socket := p.session.socket
	enough := trafficOf(socket).received + senderBytes
	p.mu.Lock()
	defer p.mu.Unlock()
	p.in.probes++
	for range probeSteps {
		t := trafficOf(socket)
		known := p.fence != f || p.hungUp || t.received >= enough
		if noRoom = !known && t.unread > 0 && !p.roomAhead(); known || noRoom {
			break
		}
		p.readAhead()
		p.mu.Unlock()
		select {
		case <-f.lifted:
		case <-time.After(probeStep):
		}
		p.mu.Lock()
	}
	p.in.probes--
	return noRoom
}
