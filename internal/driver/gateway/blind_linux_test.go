package gateway

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// unserved returns a session whose reader never gets a processor, and its client.
func unserved(t *testing.T) (*session, *peer, *heldBackend) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	watch, err := newHangups(listener)
	if err != nil {
		t.Fatal(err)
	}
	backend := &heldBackend{Cluster: commandtest.NewCluster(1)}
	s := &server{
		Options: Options{MaxClients: 1, Unordered: true, SlowlogOver: time.Hour, WriteHold: time.Hour, Memory: budget.ForGateway(DefaultMemory)},
		backend: backend, owners: backend.Map(), hangups: watch, sessions: map[int64]*session{}, started: time.Now(), counts: newCommandCounts(),
	}
	s.reserve = &reserve{places: make(chan struct{}, 1)}
	s.Log = slog.New(slog.DiscardHandler)
	s.registerMetrics()
	t.Cleanup(func() { s.look(nil, watch.close) })
	client := dial(t, listener.Addr().String())
	c, err := s.accept(listener)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.socket.Close() })
	return c, client, backend
}

func (c *session) queueWrite() {
	c.submit(op{hash: cluster.Hash([]byte("k")), write: true}, command.Words("del", "k"))
}

func (c *session) awaitBacklog(t *testing.T, client *peer) {
	client.write(make([]byte, 2*backlogBytes))
	eventually(t, "a backlog", func() bool { return unreadBytes(c.socket) == 2*backlogBytes })
}

func (c *session) fenced() bool {
	return len(c.server.fences.on(cluster.Hash([]byte("k")), nil, nil)) > 0
}

func TestAnotherReaderFencesTheWritesInFlightAheadOfABacklog(t *testing.T) {
	c, client, backend := unserved(t)
	c.queueWrite()
	c.pipe.flush()
	if c.server.look(nil, nil); backend.count() != 1 || c.fenced() {
		t.Fatal("the write is not simply in flight")
	}
	c.awaitBacklog(t, client)
	if c.server.look(nil, nil); !c.fenced() {
		t.Fatal("a later command could overtake a write whose close may be hidden")
	}
	if _, err := io.ReadFull(&c.pipe, make([]byte, 2*backlogBytes)); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the fence lifted", func() bool { return !c.fenced() })
}

func TestNoWriteStartsUntilTheClientIsKnownToBeThere(t *testing.T) {
	for _, closes := range []bool{false, true} {
		c, client, backend := unserved(t)
		c.awaitBacklog(t, client)
		c.server.look(nil, nil)
		c.queueWrite()
		// Holding the looks back stands for the round trip in which a sender refills an empty socket.
		c.server.lookout.Lock()
		if _, err := io.ReadFull(&c.pipe, make([]byte, 2*backlogBytes)); err != nil {
			t.Fatal(err)
		}
		if c.pipe.flush(); backend.count() > 0 || !c.fenced() {
			t.Error("an empty socket was taken for the end of a pipeline")
		}
		if closes {
			client.Close()
			eventually(t, "the close", func() bool { return trafficOf(c.socket).closed })
		}
		c.server.lookout.Unlock()
		eventually(t, "the fence lifted", func() bool { return !c.fenced() })
		if !closes {
			eventually(t, "the write", func() bool { return backend.count() == 1 })
		} else if backend.count() > 0 {
			t.Error("the write started after the close")
		}
	}
}

func TestABacklogHoldsWritesBackUntilInputIsCalm(t *testing.T) {
	c, client, backend := unserved(t)
	c.awaitBacklog(t, client)
	c.server.look(nil, nil)
	c.queueWrite()
	began := time.Now()
	c.pipe.flush()
	time.Sleep(20 * probeSlack)
	if backend.count() > 0 && time.Since(began) < probeSteps*probeStep {
		t.Fatal("a write started with no sign of its client")
	}
	began = time.Now()
	if _, err := io.ReadFull(&c.pipe, make([]byte, 2*backlogBytes)); err != nil {
		t.Fatal(err)
	}
	for c.pipe.sight.blind.Load() {
		runtime.Gosched()
	}
	if took := time.Since(began); took < probeSlack {
		t.Errorf("input was taken to be calm after %v", took)
	}
}

// shortOfMemory returns a blind connection with two writes and no room to read ahead. Another has written a key since its client may have closed.
func shortOfMemory(t *testing.T, otherKey string) (*session, *peer, *heldBackend) {
	c, client, backend := unserved(t)
	c.server.held.Store(int64(c.server.Memory.Commands) * 3 / 8)
	c.awaitBacklog(t, client)
	c.server.look(nil, nil)
	newSession(c.server, c.id+1, c.socket).submit(op{hash: cluster.Hash([]byte(otherKey)), write: true}, command.Words("del", otherKey))
	c.queueWrite()
	c.submit(op{hash: cluster.Hash([]byte("elsewhere")), write: true}, command.Words("del", "elsewhere"))
	return c, client, backend
}

func TestWithoutMemoryOneWriteGoesFirstIfNobodyElseHasUsedItsKey(t *testing.T) {
	c, _, backend := shortOfMemory(t, "elsewhere")
	c.server.reserve.places <- struct{}{}
	c.pipe.flush()
	if eventually(t, "a start", func() bool { return backend.count() > 0 }); backend.count() != 1 {
		t.Errorf("%d writes started with no sign of their client", backend.count())
	}
}

func TestWithoutMemoryAWriteBehindAnotherWaitsForRoomWithNoFence(t *testing.T) {
	for _, closes := range []bool{false, true} {
		c, client, backend := shortOfMemory(t, "k")
		c.server.reserve.places <- struct{}{}
		c.pipe.flush()
		if eventually(t, "the fence lifted", func() bool { return !c.fenced() || backend.count() > 0 }); backend.count() > 0 {
			t.Fatal("a write started with no sign of its client")
		}
		if closes {
			client.Close()
			eventually(t, "the close", func() bool { return trafficOf(c.socket).closed })
		}
		<-c.server.reserve.places
		if closes {
			if c.pipe.settle(); backend.count() > 0 {
				t.Error("a write started after the close")
			}
		} else {
			c.pipe.mu.Lock()
			c.pipe.beginWait()
			c.pipe.mu.Unlock()
			eventually(t, "the writes", func() bool { return backend.count() == 2 })
			if _, err := io.ReadFull(&c.pipe, make([]byte, 2*backlogBytes)); err != nil {
				t.Fatal(err)
			}
		}
		client.Close()
		backend.release()
		c.pipe.end()
		eventually(t, "a free place", func() bool { return len(c.server.reserve.places) == 0 })
	}
}

func TestWithoutMemoryAWriteIsRefusedIfTheReserveStandsStill(t *testing.T) {
	c, _, backend := shortOfMemory(t, "k")
	c.server.WriteHold = roomCheck
	c.server.reserve.places <- struct{}{}
	c.pipe.flush()
	if out := c.pipe.takeOutput(nil); !bytes.HasPrefix(out, []byte("-NOTAPPLIED")) || backend.count() > 0 {
		t.Errorf("got %q, and %d writes started", out, backend.count())
	}
	c.pipe.abandon(true)
}

func TestWithoutMemoryAFlushWaitsForASignOfItsClient(t *testing.T) {
	c, client, _ := unserved(t)
	c.server.held.Store(int64(c.server.Memory.Commands) * 3 / 8)
	c.awaitBacklog(t, client)
	c.server.look(nil, nil)
	err := c.pipe.onAnyKey(func() error {
		if unreadBytes(c.socket) > 0 {
			t.Error("it started with a close that could be hidden")
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestABlindConnectionKeepsTheEndOfAReplyForItsNextProbe(t *testing.T) {
	c, client, backend := unserved(t)
	c.server.held.Store(int64(c.server.Memory.Commands) * 3 / 8)
	c.awaitBacklog(t, client)
	c.server.look(nil, nil)
	go c.writeReplies()
	defer c.pipe.end()
	defer backend.release()
	c.pipe.add(op{reply: []byte("+PONG\r\n")})
	c.pipe.flush()
	if _, err := io.ReadFull(client, make([]byte, len("+PON"))); err != nil {
		t.Fatal(err)
	}
	if c.pipe.mu.Lock(); string(c.pipe.out) != "G\r\n" {
		t.Errorf("%q is left to probe with", c.pipe.out)
	}
	c.pipe.mu.Unlock()
	newSession(c.server, c.id+1, c.socket).queueWrite()
	c.server.reserve.places <- struct{}{}
	c.queueWrite()
	c.pipe.flush()
	eventually(t, "a write that needs no room", func() bool { return backend.count() == 1 })
	if _, err := io.ReadFull(&c.pipe, make([]byte, 2*backlogBytes)); err != nil {
		t.Fatal(err)
	}
	client.unread = []byte("+PON")
	client.expect("+PONG")
}

func TestWithoutMemoryLongPipelinesOnSharedKeysAreServed(t *testing.T) {
	inBothOrders(t, func(t *testing.T, o Options) {
		const clients, rounds, keys = 4, 300, 50
		o.Memory, o.WriteHold = budget.Gateway{Heap: 16 << 20, Connections: 16 << 20, Commands: 4 << 20}, patient
		addr, _ := start(t, commandtest.NewCluster(16), o)
		var round []byte
		for _, c := range numbered(keys, "set k%d "+strings.Repeat("v", 1000)) {
			round = resp.AppendCommand(round, strings.Fields(c)...)
		}
		var peers []*peer
		for range clients {
			p := dial(t, addr)
			peers = append(peers, p)
			_ = p.SetDeadline(time.Now().Add(patient))
			go func() { _, _ = p.Write(bytes.Repeat(round, rounds)) }() // on failure, so will a read
		}
		for _, p := range peers {
			p.expect(slices.Repeat([]string{"+OK"}, rounds*keys)...)
		}
	})
}

func TestWithoutMemoryAPipelineOnKeysOfItsOwnIsServed(t *testing.T) {
	inBothOrders(t, func(t *testing.T, o Options) {
		const commands = 8 * window
		o.Memory = budget.Gateway{Heap: 16 << 20, Connections: 16 << 20, Commands: 1 << 20}
		addr, _ := start(t, commandtest.NewCluster(16), o)
		p := dial(t, addr)
		p.send(numbered(commands, "set k%d "+strings.Repeat("v", 500))...)
		p.expect(slices.Repeat([]string{"+OK"}, commands)...)
	})
}

// A few unread bytes can pin a packet's memory, and so keep the sender's window shut.
func TestASocketThatIsNotEmptyIsNotCalm(t *testing.T) {
	c, client, _ := unserved(t)
	c.awaitBacklog(t, client)
	c.server.look(nil, nil)
	for _, size := range []int{2*backlogBytes - 100, 100} {
		if time.Sleep(50 * probeSlack); !c.pipe.sight.blind.Load() {
			t.Fatalf("it was calm with %d bytes unread", unreadBytes(c.socket))
		}
		if _, err := io.ReadFull(&c.pipe, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "calm", func() bool { return !c.pipe.sight.blind.Load() })
}
