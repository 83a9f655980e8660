package transport

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// nodeTicks has the gateway believe that, which no test could arrange for only one end of its process.
func (p *polled) nodeTicks() {
	p.gateway.datagrams.mu.Lock()
	defer p.gateway.datagrams.mu.Unlock()
	for _, c := range p.gateway.datagrams.byID {
		c.shortcut.ticks = true
	}
}

// write sends an attempt at one, and reports whether that was a datagram.
func (p *polled) write(attempt uint32) bool {
	f := p.nextPoll()
	f.Requests[0] = wire.Request{Seq: p.seq, Write: true, Attempt: attempt}
	before, _ := p.gateway.sent()
	p.gateway.Send(p.node.contact, f)
	after, _ := p.gateway.sent()
	return after > before
}

func TestOnlyAFirstAttemptToANodeThatTicksIsADatagram(t *testing.T) {
	p := newPolled(t, "")
	if p.openShortcut(); p.write(1) {
		t.Error("a write to a node that does not tick was one")
	}
	if p.nodeTicks(); p.write(2) {
		t.Error("a second attempt was one")
	}
	eventually(t, "a first attempt is one", func() bool { p.nodeTicks(); return p.write(1) })
}

// A node that had refused the first copy could apply the second.
func TestAWriteThatWasADatagramIsNeverRepeated(t *testing.T) {
	p := newPolled(t, "")
	p.openShortcut()
	eventually(t, "a write is a datagram", func() bool { p.nodeTicks(); return p.write(1) })
	written := p.seq
	for p.node.next(t).Requests[0].Seq != written {
		continue
	}
	p.gateway.resendLost()
	p.gateway.resendLost()
	p.ask() // on the connection, behind any repeat
	for seq := uint64(0); seq != p.seq; {
		if seq = p.node.next(t).Requests[0].Seq; seq == written {
			t.Error("the node got the attempt 2 times")
		}
	}
}

func TestCarriedAnswersFillADatagramUpToTheMTU(t *testing.T) {
	for _, c := range []struct {
		mtu     int
		carried bool
		want    uint64
	}{{DefaultMTU, true, 0}, {9001, false, 0}, {9001, true, 1}} {
		p := newPolled(t, "")
		p.node.datagrams.mtu = c.mtu
		p.openShortcut()
		for p.ask(); p.node.next(t).Requests[0].Seq != p.seq; {
			continue
		}
		f := &wire.Frame{Header: wire.Header{From: p.node.contact.ID, To: p.gateway.contact.ID}, Replies: []wire.Reply{{Seq: p.seq, Body: make([]byte, 2*datagramBytes)}}}
		if c.carried {
			f.Replies = append(f.Replies, wire.Reply{Seq: p.seq, From: 3})
		}
		before, _ := p.node.sent()
		p.node.Send(p.gateway.contact, f)
		if after, _ := p.node.sent(); after-before != c.want {
			t.Errorf("%+v: it took %d datagrams", c, after-before)
		}
		for len(p.gateway.next(t).Replies[0].Body) != 2*datagramBytes {
			continue
		}
	}
}
