package gateway

import (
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
	// backlogBytes is well below what a socket takes before it holds its sender back, and what a sender gets through in two round trips.
	backlogBytes = 16 << 10
	// senderBytes is more than a kernel keeps of what a process has written to a socket, by default.
	senderBytes = 5 << 20
	// probeSlack is how long a reset or more input may take beyond two round trips, and probeStep how often a probe looks.
	probeSlack, probeStep = time.Millisecond, 100 * time.Microsecond
	// probeSteps bounds a probe that has no reply to send, on a link too slow to bring senderBytes. Unlike time, steps do not pass during a stall.
	probeSteps = 2000
)

// sight is what is known of a connection's close. The pipeline's lock guards it.
type sight struct {
	// blind may also be read without the lock.
	blind atomic.Bool
	// watching means that awaitCalm is running, and probing that probe is.
	watching, probing bool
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
		return false
	case p.inFlight > 0:
		return true
	}
	if p.fenceOps(p.nextOps); p.fence == nil {
		return false // they only read
	}
	p.sight.probing = true
	p.inFlight++
	// Replies that the writer has already taken may have been read, with a close just after.
	go p.probe(p.fence, len(p.out) > 0)
	return true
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
func (p *pipeline) probe(f *fence, byReplies bool) {
	if byReplies {
		p.awaitDelivery()
	} else {
		p.awaitMoreInput(f)
	}
	p.server.look(nil, nil)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sight.probing = false; p.fence == f {
		p.startCalls() // before the probe ends, which would lift the fence
	}
	p.noteEnd()
	p.send()
}

// awaitDelivery waits until the latest replies have reached the client, whose kernel answers for a closed connection with a reset.
func (p *pipeline) awaitDelivery() {
	for sent := time.Now(); ; time.Sleep(probeStep) {
		p.mu.Lock()
		unwritten := len(p.out)+p.writing > 0 && !p.broken
		p.mu.Unlock()
		t := trafficOf(p.session.socket)
		if t.unacknowledged == 0 && unwritten && t.known {
			sent = time.Now()
		} else if t.unacknowledged == 0 || time.Since(sent) > t.patience() {
			return // a client that leaves replies unread resets the connection as it closes
		}
	}
}

// awaitMoreInput waits until input is calm, which lifts the fence, or more has come than a closed socket could have held.
func (p *pipeline) awaitMoreInput(f *fence) {
	socket := p.session.socket
	enough := trafficOf(socket).received + senderBytes
	p.mu.Lock()
	defer p.mu.Unlock()
	p.in.probes++
	for range probeSteps {
		t := trafficOf(socket)
		if p.fence != f || p.hungUp || t.received >= enough || (t.unread > 0 && !p.roomAhead()) {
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
}
