package transport

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// polled is a node and a gateway that have a connection.
type polled struct {
	*testing.T
	node, gateway *end
	seq           uint64
}

// newPolledNode listens on a port that is free for UDP too. The kernel chooses it by TCP alone.
func newPolledNode(t *testing.T, id cluster.NodeID, secret string) (e *end) {
	eventually(t, "a node opens its UDP port", func() bool {
		e = newEnd(t, id, "127.0.0.1:0", secret)
		return e.datagrams.socket != nil
	})
	return e
}

func newPolled(t *testing.T, secret string) *polled {
	p := &polled{T: t, node: newPolledNode(t, 1, secret), gateway: newEnd(t, 2, "", secret)}
	p.gateway.say(p.node.contact, 0, nil)
	p.node.hear(t)
	p.node.say(p.gateway.contact, 0, nil)
	p.gateway.hear(t)
	return p
}

func (p *polled) nextPoll() *wire.Frame {
	p.seq++
	return &wire.Frame{Header: wire.Header{From: p.gateway.contact.ID, To: p.node.contact.ID}, Requests: []wire.Request{{Seq: p.seq, Poll: wire.Poll{Want: wire.WantValue}}}}
}

func (p *polled) ask() { p.gateway.Send(p.node.contact, p.nextPoll()) }

// poll has the node answer every poll that it gets until the gateway has the value.
func (p *polled) poll(value []byte) {
	p.Helper()
	p.ask()
	eventually(p.T, "the poll is answered", func() bool {
		select {
		case f := <-p.node.frames:
			p.node.say(p.gateway.contact, f.Requests[0].Seq, value)
		case f := <-p.gateway.frames:
			return f.Replies[0].Seq == p.seq && bytes.Equal(f.Replies[0].Body, value)
		default:
		}
		return false
	})
}

// sent returns the datagrams that an end has sealed, and whether it may send another.
func (e *end) sent() (datagrams uint64, open bool) {
	e.datagrams.mu.Lock()
	defer e.datagrams.mu.Unlock()
	for _, c := range e.datagrams.byID {
		datagrams, open = c.shortcut.envelope.sent, c.shortcut.open
	}
	return datagrams, open
}

// awaitForEver keeps an end from taking a datagram for lost, as it would when a busy machine holds up the answer.
func (e *end) awaitForEver() {
	e.datagrams.mu.Lock()
	defer e.datagrams.mu.Unlock()
	e.datagrams.checking = true
}

func (p *polled) openShortcut() {
	eventually(p.T, "a probe is echoed", func() bool {
		p.poll(nil)
		_, open := p.gateway.sent()
		return open
	})
}

func TestAPollAndItsAnswerNeedNoConnectionButItsKey(t *testing.T) {
	plainAndSecured(t, func(t *testing.T, secret string) {
		p := newPolled(t, secret)
		p.gateway.awaitForEver()
		p.openShortcut()
		p.poll(make([]byte, 2*datagramBytes)) // this answer takes the connection
		p.node.control(t, dropAll)
		p.gateway.control(t, dropAll)
		for range 3 {
			p.poll(make([]byte, 1024))
		}
	})
}

func TestOnlyOneDatagramAwaitsItsAnswer(t *testing.T) {
	p := newPolled(t, "")
	p.openShortcut()
	before, _ := p.gateway.sent()
	for range 10 {
		p.ask()
	}
	if after, _ := p.gateway.sent(); after != before+1 {
		t.Errorf("%d of 10 polls were datagrams", after-before)
	}
	for seen := map[uint64]bool{}; len(seen) < 10; {
		seen[p.node.next(t).Requests[0].Seq] = true
	}
}

func TestPollsGetThroughWhereDatagramsDoNot(t *testing.T) {
	for _, blocked := range []string{"from the start", "at the node", "at the gateway"} {
		t.Run(blocked, func(t *testing.T) {
			p := newPolled(t, secretFile(t))
			deaf := p.node
			if blocked != "from the start" {
				p.openShortcut()
			}
			if blocked == "at the gateway" {
				deaf = p.gateway
			}
			deaf.datagrams.mu.Lock()
			deaf.datagrams.socket.close()
			deaf.datagrams.mu.Unlock()
			before, _ := p.node.sent()
			for range 20 {
				p.poll([]byte("value"))
			}
			if after, _ := p.node.sent(); after != before {
				t.Errorf("the node sent %d datagrams", after-before)
			}
		})
	}
}

func TestOnlyAFreshDatagramFromThePeerIsOpened(t *testing.T) {
	envelopes := func() (gateway, node envelope) {
		p := newPolled(t, secretFile(t))
		return p.gateway.envelope(), p.node.envelope()
	}
	gateway, node := envelopes()
	other, _ := envelopes()
	other.id, other.sent = gateway.id, 10
	node.sent = 10
	good := gateway.seal(nil, []byte("a secret"))
	flipped, recounted := bytes.Clone(good), bytes.Clone(good)
	flipped[len(good)-tagBytes-1] ^= 1
	recounted[idBytes] = 1
	for name, bad := range map[string][]byte{
		"a flipped bit": flipped, "another count": recounted, "its own": node.seal(nil, nil), "another connection's": other.seal(nil, nil),
	} {
		if _, ok := node.open(bad); ok {
			t.Errorf("opened %s", name)
		}
	}
	if frame, _ := node.open(bytes.Clone(good)); string(frame) != "a secret" || bytes.Contains(good, frame) || idOf(good) != node.id {
		t.Errorf("%q opens as %q", good, frame)
	}
	if _, ok := node.open(good); ok {
		t.Error("opened it twice")
	}
	if idOf(good[:envelopeBytes-1]) == node.id {
		t.Error("one that is cut short names its connection")
	}
}

// Polls that are answered make the node look well, so nothing else would try the connection again for a while.
func TestPollsFindAStuckConnection(t *testing.T) {
	p := newPolled(t, "")
	p.openShortcut()
	for _, e := range []*end{p.node, p.gateway} {
		e.control(t, dropAll)
		e.control(t, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0) })
	}
	p.gateway.say(p.node.contact, 0, nil)
	eventually(t, "it dials again", func() bool {
		p.ask()
		select {
		case f := <-p.node.frames:
			p.node.say(p.gateway.contact, f.Requests[0].Seq, nil)
			eventually(t, "the answer comes", func() bool { return len(p.gateway.frames) > 0 || p.gateway.Dials() > 1 })
		case <-time.After(testTimeout):
		}
		for len(p.gateway.frames) > 0 {
			<-p.gateway.frames
		}
		return p.gateway.Dials() > 1
	})
}

// Whoever sees a datagram on its way could send it first, from a victim's address.
func TestAnswersGoOnlyToTheConnectionsHost(t *testing.T) {
	p := newPolled(t, secretFile(t))
	host, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	sealer := p.gateway.envelope()
	forged := sockaddrOf(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), host.LocalAddr().(*net.UDPAddr).AddrPort().Port()))
	p.node.takeDatagram(sealer.seal(nil, nil), &forged, 0)
	_ = host.SetReadDeadline(time.Now().Add(testTimeout))
	if _, err := host.Read(make([]byte, datagramBytes)); err != nil {
		t.Errorf("the echo went elsewhere: %v", err)
	}
}

// envelope returns a copy of that of an end's one connection.
func (e *end) envelope() (own envelope) {
	e.datagrams.mu.Lock()
	defer e.datagrams.mu.Unlock()
	for _, c := range e.datagrams.byID {
		own = *c.shortcut.envelope
	}
	return own
}

func TestADatagramKeepsItsHeaderWithoutRepeatingIt(t *testing.T) {
	node, gateway := newPolledNode(t, 1<<63, ""), newEnd(t, 1<<62, "", "")
	header := wire.Header{Cluster: 1 << 61, From: gateway.contact.ID, To: node.contact.ID, Wall: 1 << 41}
	seq := uint64(0)
	poll := func() {
		seq++
		sent := &wire.Frame{Header: header, Requests: []wire.Request{{Seq: seq, Poll: wire.Poll{Want: wire.WantValue}}}}
		gateway.Send(node.contact, sent)
		for f := node.next(t); ; f = node.next(t) {
			if f.Requests[0].Seq < seq {
				continue
			} else if header.Sent, header.Tick = sent.Sent, sent.Tick; f.Header != header {
				t.Fatalf("sent %+v, and got %+v", header, f.Header)
			}
			break
		}
		node.say(gateway.contact, seq, nil)
		gateway.hear(t)
	}
	eventually(t, "some polls are datagrams", func() bool {
		header.Wall++
		poll()
		sent, _ := gateway.sent()
		return sent > 3
	})
	gateway.datagrams.mu.Lock()
	for _, c := range gateway.datagrams.byID {
		if size := len(c.shortcut.unanswered); size > 10 {
			t.Errorf("a poll without a body takes %d bytes", size)
		}
	}
	gateway.datagrams.mu.Unlock()
	header.Boot, header.To, header.Wall = 7, 0, 5
	poll()
}

func TestGatheredPollsLeaveAsDatagramsAtTheFlush(t *testing.T) {
	gateway := newEnd(t, 100, "", "")
	gateway.awaitForEver()
	var pairs []*polled
	for id := range cluster.NodeID(batchDatagrams + 3) {
		p := &polled{T: t, node: newPolledNode(t, 1+id, ""), gateway: gateway}
		eventually(t, "polls are datagrams", func() bool {
			p.poll(nil)
			sent, _ := p.node.sent()
			return sent > 1
		})
		pairs = append(pairs, p)
	}
	for _, p := range pairs {
		p.node.control(t, dropAll)
	}
	for _, p := range pairs {
		gateway.Gather(p.node.contact, p.nextPoll())
	}
	gateway.Flush()
	for _, p := range pairs {
		eventually(t, "the poll arrives", func() bool { return p.node.next(t).Requests[0].Seq == p.seq })
	}
}
