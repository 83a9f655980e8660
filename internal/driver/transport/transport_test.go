package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const testTimeout = 20 * time.Second

// end is a transport and the frames that it has received.
type end struct {
	*Transport
	contact  cluster.Contact
	frames   chan *wire.Frame
	arriving atomic.Int64
}

// newEnd listens if it is given an address. Its bulk connections echo.
func newEnd(t testing.TB, id cluster.NodeID, addr, secretFile string) *end {
	e := &end{contact: cluster.Contact{ID: id}, frames: make(chan *wire.Frame, 64)}
	onFrame := func(f *wire.Frame) {
		if f.Arriving {
			e.arriving.Add(1)
			return
		}
		select {
		case e.frames <- f:
		case <-t.Context().Done():
		}
	}
	var err error
	if addr == "" {
		e.Transport, err = New(Options{SecretFile: secretFile}, onFrame)
	} else if e.Transport, err = Listen(addr, Options{SecretFile: secretFile}, onFrame, func(c net.Conn) { _, _ = io.Copy(c, c) }); err == nil {
		e.contact.Addr = e.Addr().String()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { e.Close() })
	return e
}

func (e *end) say(to cluster.Contact, seq uint64, body []byte) {
	e.Send(to, &wire.Frame{Header: wire.Header{From: e.contact.ID, To: to.ID}, Replies: []wire.Reply{{Seq: seq, Body: body}}})
}

func (e *end) hear(t testing.TB) wire.Reply {
	t.Helper()
	return e.next(t).Replies[0]
}

func (e *end) next(t testing.TB) *wire.Frame {
	t.Helper()
	select {
	case f := <-e.frames:
		return f
	case <-time.After(testTimeout):
		t.Fatal("no frame came")
		panic("unreachable")
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > testTimeout {
			t.Fatal("never happened: " + what)
		}
	}
}

func secretFile(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "secret")
	if err := WriteSecret(path); err != nil {
		t.Fatal(err)
	}
	return path
}

func plainAndSecured[T interface {
	testing.TB
	Run(string, func(T)) bool
}](t T, run func(t T, secret string)) {
	t.Run("plain", func(t T) { run(t, "") })
	t.Run("tls", func(t T) { run(t, secretFile(t)) })
}

func TestFramesThatAreHandedOffKeepTheirPlace(t *testing.T) {
	plainAndSecured(t, func(t *testing.T, secret string) {
		node, gateway := newEnd(t, 1, "127.0.0.1:0", secret), newEnd(t, 2, "", secret)
		const frames = 1000
		for seq := range uint64(frames) {
			send := gateway.Send
			if seq%7 < 3 {
				send = gateway.HandOff
			}
			send(node.contact, &wire.Frame{Header: wire.Header{From: 2, To: 1}, Replies: []wire.Reply{{Seq: seq}}})
			if seq == 0 {
				node.hear(t)
			}
		}
		for seq := uint64(1); seq < frames; seq++ {
			if got := node.hear(t).Seq; got != seq {
				t.Fatalf("frame %d came in place of %d", got, seq)
			}
		}
	})
}

func TestAShardsAppendsOfEverySizeArriveInOrder(t *testing.T) {
	plainAndSecured(t, func(t *testing.T, secret string) {
		node, gateway := newEnd(t, 1, "127.0.0.1:0", secret), newEnd(t, 2, "", secret)
		gateway.say(cluster.Contact{Addr: node.contact.Addr}, 0, nil)
		node.hear(t)
		sizes := []int{1, 20 << 10, 9 << 20, 3, 256 << 10, wire.MaxFrameBytes - 100}
		for i, size := range sizes {
			entry := &raftpb.Entry{Data: bytes.Repeat([]byte{byte(i)}, size)}
			node.Send(gateway.contact, &wire.Frame{Header: wire.Header{From: 1, To: 2}, Shard: []wire.ShardMessage{{Kind: wire.Append, Entries: []*raftpb.Entry{entry}}}})
		}
		for i, size := range sizes {
			if got := gateway.next(t).Shard[0].Entries[0].Data; len(got) != size || bytes.Count(got, []byte{byte(i)}) != size {
				t.Fatalf("frame %d: got %d bytes", i, len(got))
			}
		}
		if gateway.arriving.Load() == 0 {
			t.Error("nothing said that the large ones were arriving")
		}
		// The seed is now known by its id, on the same connection.
		gateway.say(cluster.Contact{ID: 1}, 7, nil)
		if got := node.hear(t); got.Seq != 7 {
			t.Fatalf("got %+v", got)
		}
	})
}

func TestBulkConnection(t *testing.T) {
	plainAndSecured(t, func(t *testing.T, secret string) {
		c, err := newEnd(t, 2, "", secret).DialBulk(t.Context(), newEnd(t, 1, "127.0.0.1:0", secret).contact.Addr)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		sent, echo := bytes.Repeat([]byte("copy"), 2<<20), make([]byte, 8<<20)
		go func() { _, _ = c.Write(sent) }()
		if _, err := io.ReadFull(c, echo); err != nil || !bytes.Equal(echo, sent) {
			t.Fatalf("the echo differs: %v", err)
		}
	})
}

func TestCrossedDialsSettleOnOneConnection(t *testing.T) {
	a, b := newEnd(t, 1, "127.0.0.1:0", ""), newEnd(t, 2, "127.0.0.1:0", "")
	eventually(t, "one connection is left", func() bool {
		for range 3 {
			a.say(b.contact, 0, nil)
			b.say(a.contact, 0, nil)
			a.hear(t)
			b.hear(t)
		}
		a.sweep()
		a.mu.RLock()
		defer a.mu.RUnlock()
		return len(a.conns) == 1
	})
}

func TestRedialsARestartedPeerAndForgetsADeadOne(t *testing.T) {
	old, sender := newEnd(t, 1, "127.0.0.1:0", ""), newEnd(t, 2, "", "")
	sender.say(old.contact, 0, nil)
	old.hear(t)
	old.Close()
	restarted := newEnd(t, 1, old.contact.Addr, "")
	eventually(t, "a frame reaches the new process", func() bool {
		sender.say(old.contact, 0, nil)
		return len(restarted.frames) > 0
	})
	restarted.Close()
	sender.say(old.contact, 0, nil)
	eventually(t, "the peer is forgotten", func() bool {
		sender.mu.RLock()
		defer sender.mu.RUnlock()
		return len(sender.routes)+len(sender.conns) == 0
	})
}

func TestFollowsANodeWhoseOldAddressWasTaken(t *testing.T) {
	squatter, moved, sender := newEnd(t, 3, "127.0.0.1:0", ""), newEnd(t, 1, "127.0.0.1:0", ""), newEnd(t, 2, "", "")
	sender.say(cluster.Contact{ID: 1, Addr: squatter.contact.Addr}, 0, nil)
	squatter.hear(t)
	sender.say(moved.contact, 5, nil)
	if got := moved.hear(t); got.Seq != 5 {
		t.Fatalf("got %+v", got)
	}
}

func TestNewerConnectionReplacesOlder(t *testing.T) {
	node, older, newer := newEnd(t, 1, "127.0.0.1:0", ""), newEnd(t, 2, "", ""), newEnd(t, 2, "", "")
	for _, e := range []*end{older, newer, older} {
		e.say(node.contact, 0, nil)
		node.hear(t)
	}
	node.say(newer.contact, 5, nil)
	if got := newer.hear(t); got.Seq != 5 {
		t.Fatalf("got %+v", got)
	}
}

func TestPeerThatNeverReadsCostsBoundedMemory(t *testing.T) {
	deaf, sender := newEnd(t, 1, "127.0.0.1:0", ""), newEnd(t, 2, "", "")
	for range cap(deaf.frames) + 1 {
		sender.say(deaf.contact, 0, nil)
	}
	eventually(t, "its handler blocks", func() bool { return len(deaf.frames) == cap(deaf.frames) })
	sender.mu.RLock()
	c := sender.routes[cluster.Contact{ID: 1}]
	sender.mu.RUnlock()
	body := make([]byte, 1<<20)
	for seq := range uint64(200) {
		sender.say(deaf.contact, seq, body)
	}
	c.mu.Lock()
	queued, _ := c.out.Backlog()
	c.mu.Unlock()
	if queued > maxQueuedBytes+2<<20 {
		t.Fatalf("%d bytes are queued", queued)
	}
	if runtime.GOOS == "linux" {
		eventually(t, "the stuck connection is dropped", func() bool {
			sender.mu.RLock()
			defer sender.mu.RUnlock()
			return sender.routes[cluster.Contact{ID: 1}] != c
		})
		if closes, held := sender.Closes(), sender.sending.used.Load(); closes["stuck"] != 1 || held != 0 {
			t.Errorf("closes are %v, and %d bytes are still counted", closes, held)
		}
	}
}

func TestBadInputClosesTheConnection(t *testing.T) {
	node := newEnd(t, 1, "127.0.0.1:0", "")
	greeting := magic + string([]byte{wire.Spoken.Newest, forFrames, 0, wire.Spoken.Oldest})
	good := new(wire.Sender).Append(nil, &wire.Frame{Replies: []wire.Reply{{Seq: 1}}}, nil)
	good[len(good)-1] ^= 1
	for name, input := range map[string]string{
		"other protocol": "GET / HTTP/1.1\r\n\r\n",
		"later version":  magic + string([]byte{wire.Spoken.Newest + 1, forFrames, 0, wire.Spoken.Newest + 1}),
		"first release":  magic + "\x01F\x00",
		"other purpose":  magic + string([]byte{wire.Spoken.Newest, 'X', 0, wire.Spoken.Oldest}),
		"oversized":      greeting + "\xff\xff\xff\xff\x00\x00\x00\x00",
		"empty frame":    greeting + "\x00\x00\x00\x00\x00\x00\x00\x00",
		"flipped bit":    greeting + string(good),
	} {
		c, err := net.Dial("tcp", node.contact.Addr)
		if err != nil {
			t.Fatal(err)
		}
		_ = c.SetDeadline(time.Now().Add(testTimeout))
		_, _ = io.WriteString(c, input)
		if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) || len(node.frames) > 0 {
			t.Errorf("%s: the connection stayed open, or a frame was delivered", name)
		}
		c.Close()
	}
}

func TestASmallFramePassesALargeOne(t *testing.T) {
	plainAndSecured(t, func(t *testing.T, secret string) {
		node, gateway := newEnd(t, 1, "127.0.0.1:0", secret), newEnd(t, 2, "", secret)
		// The node reads nothing more until all is queued, as if its link were slow.
		for range cap(node.frames) + 1 {
			gateway.say(node.contact, 0, nil)
		}
		eventually(t, "its handler blocks", func() bool { return len(node.frames) == cap(node.frames) })
		gateway.say(node.contact, 1, make([]byte, 24<<20))
		gateway.say(node.contact, 2, make([]byte, 100<<10))
		gateway.say(node.contact, 3, nil)
		for range cap(node.frames) + 1 {
			node.hear(t)
		}
		if order := []uint64{node.hear(t).Seq, node.hear(t).Seq, node.hear(t).Seq}; order[2] != 1 {
			t.Fatalf("they came in the order %v", order)
		}
		if sending, receiving := gateway.sending.used.Load(), node.receiving.used.Load(); sending != 0 || receiving != 0 {
			t.Errorf("%d and %d bytes are still counted", sending, receiving)
		}
	})
}

func TestAMessageThatStopsArrivingGivesUpItsRoom(t *testing.T) {
	node := newEnd(t, 1, "127.0.0.1:0", "")
	c, err := net.Dial("tcp", node.contact.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var out wire.Sender
	b := append([]byte(magic), wire.Spoken.Newest, forFrames, 0, wire.Spoken.Oldest)
	b = out.Append(b, &wire.Frame{Header: wire.Header{From: 2}, Replies: []wire.Reply{{Body: make([]byte, 1<<20)}}}, func(int) bool { return true })
	_, _ = c.Write(out.AppendPieces(b, 1))
	eventually(t, "it begins to arrive", func() bool { return node.arriving.Load() > 0 && node.receiving.used.Load() > 0 })
	node.sweep()
	node.sweep()
	eventually(t, "it is given up", func() bool { return node.Closes()["stuck"] == 1 && node.receiving.used.Load() == 0 })
}

func BenchmarkRoundTrip(b *testing.B) {
	plainAndSecured(b, func(b *testing.B, secret string) {
		node, gateway := newEnd(b, 1, "127.0.0.1:0", secret), newEnd(b, 2, "", secret)
		body := make([]byte, 200)
		b.ReportAllocs()
		for b.Loop() {
			gateway.say(node.contact, 0, body)
			<-node.frames
			node.say(gateway.contact, 0, body)
			<-gateway.frames
		}
	})
}
