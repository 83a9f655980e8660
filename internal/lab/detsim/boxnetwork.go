package detsim

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// hop is a packet's time between two boxes, besides their queues.
	hop = 500 * time.Microsecond
	// A queue drops a packet that would wait for longer than queueLength.
	queueLength = 100 * time.Millisecond
	// bytesPerPacketTime is the payload that costs a queue as much as one more packet.
	bytesPerPacketTime = 8 << 10
	// TCP sends a lost packet again after firstTimeout, and then ever more slowly.
	// The transport closes a connection that has got nothing through for stuckTimeout.
	firstTimeout = 200 * time.Millisecond
	stuckTimeout = 2 * time.Second
	// handshakePackets go to and fro before a connection carries a frame: TCP's, the preambles and TLS's.
	handshakePackets = 6
	// routesPerMessage cost a processor as much as one message.
	routesPerMessage = 8
)

// packetQueue is the one queue through which all of a box's packets pass, in and out.
type packetQueue struct {
	// packetTime is how long it takes over one. Zero is no limit.
	packetTime time.Duration
	emptyAt    time.Duration
	// used is the time that it has worked.
	used    time.Duration
	dropped int
}

// enqueue calls passed once a packet is through the box's queue, or lost at once if that is full.
func (b *box) enqueue(bytes int, extra time.Duration, passed, lost func()) {
	q, now := &b.queue, b.w.now
	if q.emptyAt-now > queueLength {
		q.dropped++
		lost()
		return
	}
	cost := q.packetTime + q.packetTime*time.Duration(bytes)/bytesPerPacketTime
	q.emptyAt, q.used = max(q.emptyAt, now)+cost, q.used+cost
	b.w.after(q.emptyAt-now+extra, passed)
}

// flow is one direction of a connection between processes on boxes. As in TCP, frames
// arrive in order, so one whose packet is dropped holds up the rest until it is sent again.
type flow struct {
	from, to *process
	peer     cluster.NodeID
	open     bool
	// segments have not been delivered yet.
	segments []*segment
	// waiting means that new frames stay behind, for a handshake or a retransmission.
	waiting bool
	// stuckSince is when the first of a run of lost packets was sent, or zero.
	stuckSince time.Duration
}

type segment struct {
	encoded []byte
	arrived bool
}

// processingCost is what a frame's messages cost its sender, and again its receiver.
func processingCost(f *wire.Frame) time.Duration {
	n := len(f.Shard) + len(f.Control) + len(f.Requests) + len(f.Replies)
	for _, c := range f.Control {
		switch c := c.(type) {
		case *wire.MapReply:
			n += len(c.Routes) / routesPerMessage
		case *wire.Report:
			n += len(c.Unpacked().Shards)
		}
	}
	return time.Duration(n) * messageCost
}

// sendFromBox is Send for a process on a box.
func (p *process) sendFromBox(to cluster.Contact, f *wire.Frame) {
	p.task.owed += sendCost + processingCost(f)
	flow := p.flows[to.ID]
	if flow == nil || (flow.to != nil && !flow.to.alive() && flow.to.host.process != nil) {
		flow = p.newFlow(to)
	}
	if flow.to == nil && to.Addr == "" {
		return // its connection has ended, and it cannot be dialled
	}
	s := &segment{encoded: f.Append(make([]byte, 0, 128))}
	p.task.departures = append(p.task.departures, departure{p.task.owed, func() { flow.send(s) }})
}

// newFlow leads nowhere if no process is there. A peer that has connected needs no handshake.
func (p *process) newFlow(to cluster.Contact) *flow {
	f := &flow{from: p, peer: to.ID}
	if h := p.resolve(to); h != nil && h.box != nil {
		f.to, f.open = h.process, p.callers[to.ID] != nil
	}
	if to.ID != 0 && (f.to != nil || to.Addr != "") {
		p.flows[to.ID] = f
	}
	return f
}

func (f *flow) send(s *segment) {
	switch f.segments = append(f.segments, s); {
	case f.waiting:
	case f.open:
		f.transmit([]*segment{s}, false)
	default:
		f.waiting = true
		f.shakeHands(0)
	}
}

// shakeHands sends the nth packet of a handshake.
func (f *flow) shakeHands(n int) {
	from, to := f.from, f.to
	switch {
	case n == handshakePackets:
		from.task.owed, to.task.owed = from.task.owed+handshakeCost, to.task.owed+handshakeCost
		f.open, f.stuckSince = true, 0
		f.transmitRest()
		return
	case n%2 == 1:
		from, to = to, from
	}
	carry(from, to, 0, func() { f.shakeHands(n + 1) }, func() { f.retry(func() { f.shakeHands(n) }) })
}

// transmit sends some segments as one packet. If new frames wait behind it, they follow once it has arrived.
func (f *flow) transmit(segments []*segment, awaited bool) {
	bytes := 0
	for _, s := range segments {
		bytes += len(s.encoded)
	}
	counts := f.from.host.packets.to(f.peer)
	if counts.Sent++; f.stuckSince != 0 {
		counts.Lost++
	}
	carry(f.from, f.to, bytes, func() {
		for _, s := range segments {
			s.arrived = true
		}
		if f.deliver(); awaited {
			f.stuckSince = 0
			f.transmitRest()
		}
	}, func() {
		if awaited || !f.waiting {
			f.waiting = true
			f.retry(func() { f.transmit(f.missing(), true) })
		}
	})
}

func (f *flow) missing() []*segment {
	return slices.DeleteFunc(slices.Clone(f.segments), func(s *segment) bool { return s.arrived })
}

func (f *flow) transmitRest() {
	if f.waiting = false; len(f.segments) > 0 {
		f.transmit(f.missing(), false)
	}
}

// retry follows a lost packet. Each wait is as long as all before it and one timeout, so they double.
func (f *flow) retry(again func()) {
	w := f.from.w
	if f.stuckSince == 0 {
		f.stuckSince = w.now
	}
	left := f.stuckSince + stuckTimeout - w.now
	if wait := w.now - f.stuckSince + firstTimeout; wait < left {
		w.after(wait, again)
		return
	}
	w.after(max(left, 0), func() { f.segments, f.open, f.waiting, f.stuckSince = nil, false, false, 0 })
}

func (f *flow) deliver() {
	for ; len(f.segments) > 0 && f.segments[0].arrived; f.segments = f.segments[1:] {
		encoded, to := f.segments[0].encoded, f.to
		to.post(func() {
			frame := decode(encoded)
			to.task.owed += receiveCost + processingCost(frame)
			to.callers[frame.From] = f.from
			to.w.traceFrame(f.from.host, to.host, frame, "")
			to.logic.Receive(frame)
		})
	}
}

// carry takes a packet through the queues of both boxes. The receiver may be nil.
func carry(from, to *process, bytes int, arrived, lost func()) {
	if !from.alive() {
		lost()
		return
	}
	from.host.box.enqueue(bytes, hop+from.host.stalls.delay(), func() {
		if to == nil || !to.alive() {
			lost()
		} else {
			to.host.box.enqueue(bytes, 0, arrived, lost)
		}
	}, lost)
}
