package detsim

import (
	"bytes"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// links limits how fast each host sends and receives. Frames then take the transport's own
// way, as packets on ordered connections that share their host's link in turns. Cuts, snares
// and weather do not act on them.
type links struct {
	// rate is in bytes a second, each way.
	rate  int
	ports map[*host]*port
	// carried counts the bytes of pieces.
	carried int
	// carriedTo has the same for each receiver.
	carriedTo map[*host]int
}

// port is one host's end of its link.
type port struct {
	connections map[*process]*connection
	// waiting are the connections with something to send, the next first.
	waiting []*connection
	sending bool
	// receivedBy is when all that is on its way to the host will have arrived.
	receivedBy time.Duration
}

// connection is one direction between two processes.
type connection struct {
	from, to *process
	ready    []byte
	out      wire.Sender
	in       wire.Receiver
}

// amplyRoomy is a wire.Room that never runs out.
type amplyRoomy struct{}

func (amplyRoomy) Take(int) bool { return true }
func (amplyRoomy) Give(int)      {}

// limitLinks lasts until lift. What is on its way then still arrives.
func (w *world) limitLinks(rate int) (l *links, lift func()) {
	w.note("fault: limited links", "%d bytes a second", rate)
	w.network.links = &links{rate: rate, ports: map[*host]*port{}, carriedTo: map[*host]int{}}
	return w.network.links, func() { w.network.links = nil }
}

func (l *links) port(h *host) *port {
	if l.ports[h] == nil {
		l.ports[h] = &port{connections: map[*process]*connection{}}
	}
	return l.ports[h]
}

func (l *links) send(from, to *process, f *wire.Frame) {
	p := l.port(from.host)
	c := p.connections[to]
	if c == nil || c.from != from {
		c = &connection{from: from, to: to, in: wire.Receiver{Room: amplyRoomy{}}}
		p.connections[to] = c
	}
	c.ready = c.out.Append(c.ready, f, func(int) bool { return true })
	if !slices.Contains(p.waiting, c) {
		p.waiting = append(p.waiting, c)
	}
	if !p.sending {
		l.takeTurn(from.w, p)
	}
}

// takeTurn sends one connection's small frames, and a piece.
func (l *links) takeTurn(w *world, p *port) {
	if p.sending = len(p.waiting) > 0; !p.sending {
		return
	}
	c := p.waiting[0]
	packets := c.out.AppendPieces(c.ready, 1)
	l.carried += len(packets) - len(c.ready)
	l.carriedTo[c.to.host] += len(packets) - len(c.ready)
	c.ready, p.waiting = nil, p.waiting[1:]
	if queued, _ := c.out.Backlog(); queued > 0 {
		p.waiting = append(p.waiting, c)
	}
	takes, far := time.Duration(len(packets))*time.Second/time.Duration(l.rate), l.port(c.to.host)
	far.receivedBy = max(far.receivedBy, w.now+w.setup.networkDelay/2) + takes + 1
	w.after(far.receivedBy-w.now, func() { c.receive(packets) })
	w.after(takes, func() { l.takeTurn(w, p) })
}

func (c *connection) receive(packets []byte) {
	for in := bytes.NewBuffer(packets); in.Len() > 0; {
		f, err := c.in.Next(in)
		if err != nil {
			fail("a packet does not decode", "%v", err)
		}
		if f.Arriving || !f.Empty() {
			c.from.deliver(c.to, f, "")
		}
	}
}
