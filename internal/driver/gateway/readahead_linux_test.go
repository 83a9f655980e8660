package gateway

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// stalling holds the calls that mention "old" until it is released, so that later calls overtake them.
// As with a router, one that is given up lands before any later call.
type stalling struct {
	*commandtest.Cluster
	mu       sync.Mutex
	released bool
	held     []router.Call
}

func (b *stalling) Submit(calls ...router.Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, call := range calls {
		if !b.released && mentions(call, "old") {
			b.held = append(b.held, call)
		} else {
			b.Cluster.Submit(call)
		}
	}
}

func (b *stalling) GiveUp(t *router.Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.held, func(c router.Call) bool { return c.Ticket == t }); i >= 0 {
		go b.held[i].Done(failed(router.ErrNotApplied))
		b.held = slices.Delete(b.held, i, i+1)
	}
}

func (b *stalling) release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.released = true
	b.Cluster.Submit(b.held...)
	b.held = nil
}

// writeUntilStuck returns what the gateway has not taken once it takes no more.
func (p *peer) writeUntilStuck(b []byte) []byte {
	for n := 1; n > 0; b = b[n:] {
		_ = p.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		var err error
		if n, err = p.Write(b); err != nil && !os.IsTimeout(err) {
			p.t.Fatal(err)
		}
	}
	return b
}

func inBothOrders(t *testing.T, test func(*testing.T, Options)) {
	t.Run("ordered", func(t *testing.T) { test(t, Options{}) })
	t.Run("unordered", func(t *testing.T) { test(t, Options{Unordered: true}) })
}

func TestNoWriteOfAClosedPipelineFollowsALaterOne(t *testing.T) {
	for name, tt := range map[string]struct{ size, keys int }{
		"that is read ahead":                        {aheadBytes / 2, 2 * window},
		"that is longer":                            {16 * aheadBytes, 2 * window},
		"with writes queued behind those in flight": {16 * aheadBytes, 1},
	} {
		t.Run(name, func(t *testing.T) {
			inBothOrders(t, func(t *testing.T, o Options) { closeAPipeline(t, o, tt.size, tt.keys) })
		})
	}
}

func closeAPipeline(t *testing.T, o Options, size, keys int) {
	backend := &stalling{Cluster: commandtest.NewCluster(16)}
	addr, _ := start(t, backend, o)
	old, fresh, other := dial(t, addr), dial(t, addr), dial(t, addr)
	var pipeline []byte
	for i := 0; len(pipeline) < size; i++ {
		pipeline = resp.AppendCommand(pipeline, "set", fmt.Sprint("k", i%keys), strings.Repeat("old", 100))
	}
	old.writeUntilStuck(pipeline)
	old.Close()
	var sets []string
	for i := range keys {
		sets = append(sets, fmt.Sprint("set k", i, " new"))
	}
	fresh.send(sets...)
	time.Sleep(200 * time.Millisecond) // in which they land, unless they wait for the old writes
	other.send("set unrelated 1")
	other.expect("+OK")
	backend.release()
	fresh.expect(slices.Repeat([]string{"+OK"}, keys)...)
	eventually(t, "the old connection's end", func() bool { return fresh.infoField("connected_clients") == 2 })
	for i := range keys {
		if got := fresh.do("get", fmt.Sprint("k", i)); string(got.Text) != "new" {
			t.Fatalf("k%d is %.20s", i, got)
		}
	}
}

// preempted is as if the gateway lost its processor just as it began the first old write after the stall.
type preempted struct {
	stalling
	armed           atomic.Bool
	reached, resume chan struct{}
}

func (b *preempted) Submit(calls ...router.Call) {
	if slices.ContainsFunc(calls, func(c router.Call) bool { return mentions(c, "old") }) && b.armed.Swap(false) {
		close(b.reached)
		<-b.resume
	}
	b.stalling.Submit(calls...)
}

// No reset answers such a close, which is hidden behind the rest of the pipeline.
func TestAClientMayCloseAsSoonAsItHasReadTheLatestReplies(t *testing.T) {
	inBothOrders(t, func(t *testing.T, o Options) {
		const keys = 40
		backend := &preempted{stalling: stalling{Cluster: commandtest.NewCluster(16)}, reached: make(chan struct{}), resume: make(chan struct{})}
		addr, _ := start(t, backend, o)
		old, fresh := dial(t, addr), dial(t, addr)
		var pipeline []byte
		for i := 0; len(pipeline) < 16*aheadBytes; i++ {
			pipeline = resp.AppendCommand(pipeline, "set", fmt.Sprint("k", i%keys), strings.Repeat("old", 100))
		}
		old.writeUntilStuck(pipeline)
		backend.armed.Store(true)
		backend.release()
		<-backend.reached
		_ = old.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
		_, _ = io.Copy(io.Discard, old)
		old.Close()
		fresh.send(numbered(keys, "set k%d new")...)
		time.Sleep(200 * time.Millisecond) // in which they land, unless they wait for the old writes
		close(backend.resume)
		fresh.expect(slices.Repeat([]string{"+OK"}, keys)...)
		eventually(t, "the old connection's end", func() bool { return fresh.infoField("connected_clients") == 1 })
		fresh.send(numbered(keys, "get k%d")...)
		fresh.expect(slices.Repeat([]string{"$new"}, keys)...)
	})
}

// Its replies fill the sockets long before the client reads any.
func TestAPipelineOfAnyLengthIsServed(t *testing.T) {
	inBothOrders(t, func(t *testing.T, o Options) {
		const commands, valueBytes = 8 * aheadBytes / 500, 500
		backend := &stalling{Cluster: commandtest.NewCluster(16)}
		addr, _ := start(t, backend, o)
		p, value := dial(t, addr), strings.Repeat("v", valueBytes)
		if err := p.Conn.(*net.TCPConn).SetReadBuffer(64 << 10); err != nil {
			t.Fatal(err)
		}
		pipeline := resp.AppendCommand(nil, "set", "first", "old")
		for i := range commands {
			pipeline = resp.AppendCommand(pipeline, "set", fmt.Sprint("k", i%100), value, "get")
		}
		pipeline = p.writeUntilStuck(pipeline)
		backend.release()
		p.write(pipeline)
		p.expect("+OK")
		for i := range commands {
			if v := p.read(); v.Err() != nil || (i >= 100 && len(v.Text) != valueBytes) {
				t.Fatalf("reply %d is %.100s", i, v)
			}
		}
	})
}

func TestABatchOfAClientThatOnlyEndsItsInputIsServed(t *testing.T) {
	addr, _ := start(t, intercepted(func(_ router.Call, apply applyFunc) router.Result {
		time.Sleep(time.Millisecond) // so that the end is seen first
		return apply()
	}), Options{})
	// One may be late for its grace, and one may be over before its client has ended the input.
	served := 0
	eventually(t, "five batches in a row that are served", func() bool {
		p := dial(t, addr)
		p.send("mset a 1 b 2 c 3 d 4")
		if err := p.Conn.(*net.TCPConn).CloseWrite(); err != nil {
			t.Fatal(err)
		}
		if served++; p.read().Err() != nil {
			served = 0
		}
		return served == 5
	})
}
