package gateway

import (
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// givingUp notes whether a slow write had been given up when a call on "later" came.
type givingUp struct {
	Backend
	mu      sync.Mutex
	slow    *router.Ticket
	givenUp bool
	first   atomic.Bool
}

func (b *givingUp) Submit(calls ...router.Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, call := range calls {
		if mentions(call, "slow") {
			b.slow = call.Ticket
		} else if mentions(call, "later") {
			b.first.Store(b.givenUp)
		}
	}
	b.Backend.Submit(calls...)
}

func (b *givingUp) GiveUp(t *router.Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.givenUp = b.givenUp || t == b.slow
}

func TestAClosedConnectionsWritesAreGivenUpBeforeItsReaderKnows(t *testing.T) {
	// In each case the reader waits for the slow write, and so does not see the end of its input.
	for name, commands := range map[string][]string{
		"in a lane":             {"set {k}slow 1", "dbsize"},
		"outside the lanes":     {"multi", "select 1", "set {k}slow 1", "exec"},
		"a window that is full": slices.Concat([]string{"set {k}slow 1"}, slices.Repeat([]string{"ping"}, window)),
	} {
		t.Run(name, func(t *testing.T) {
			cluster, arrived, release := gated()
			backend := &givingUp{Backend: cluster}
			addr, _ := start(t, backend, Options{})
			old, fresh := dial(t, addr), dial(t, addr)
			old.send(slices.Concat(commands, []string{"set {k}unsent 1", "get {k}unsent"})...)
			<-arrived
			if err := old.Conn.(*net.TCPConn).CloseWrite(); err != nil {
				t.Fatal(err)
			}
			fresh.send("set {k}later 1")
			fresh.expect("+OK")
			close(release)
			if !backend.first.Load() {
				t.Error("a later command came before the write was given up")
			}
			for range commands {
				old.read()
			}
			old.expect("-NOTAPPLIED the connection was closed", "nil")
		})
	}
}

// The kernel hides a close for as long as one of the gateway's threads is in a system call on
// that socket. To the gateway, the later command then comes first, as it does here.
func TestAWriteFromAClosedConnectionDoesNotFollowAnothersCommand(t *testing.T) {
	cluster, arrived, release := gated()
	addr, _ := start(t, cluster, Options{})
	old, fresh := dial(t, addr), dial(t, addr)
	old.send("get slow", "dbsize")
	<-arrived
	old.send("set k late")
	fresh.send("get k")
	fresh.expect("nil")
	if err := old.Conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	close(release)
	old.expect("nil", "0", "-NOTAPPLIED the connection was closed")
}

func TestAClientThatOnlyEndsItsInputIsServed(t *testing.T) {
	addr := target(t)
	for served, tries := 0, 0; served < 50; tries++ {
		if tries == 100 {
			t.Fatalf("only %d of %d were served", served, tries)
		}
		p, began := dial(t, addr), time.Now()
		p.send("incr n")
		p.endInput()
		reply := p.read()
		if reply.Int == int64(served+1) {
			served++
		} else if !strings.Contains(reply.String(), "NOTAPPLIED") || time.Since(began) < freshFor/2 { // the kernel's ages are coarse
			t.Fatalf("got %s after %d", reply, served)
		}
	}
}

// keeping holds every call, and fails those that are given up.
type keeping struct {
	Backend
	mu    sync.Mutex
	calls map[*router.Ticket]router.Call
	made  int
	// spared is how many writes it first lets through.
	spared int
}

func (b *keeping) Submit(calls ...router.Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, call := range calls {
		if !call.Write {
			b.Backend.Submit(call)
			continue
		} else if b.spared > 0 {
			b.spared--
			b.Backend.Submit(call)
			continue
		}
		if earlier, shared := b.calls[call.Ticket]; shared {
			go earlier.Done(failed(router.ErrUnknown))
		}
		b.calls[call.Ticket] = call
		b.made++
	}
}

func (b *keeping) GiveUp(t *router.Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if call, held := b.calls[t]; held {
		delete(b.calls, t)
		go call.Done(failed(router.ErrUnknown))
	}
}

func (b *keeping) counts() (made, held int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.made, len(b.calls)
}

func TestEveryCallOfAFlushIsGivenUp(t *testing.T) {
	const shards = 4
	// A flush begins with one shard alone, and then calls the others together.
	backend := &keeping{Backend: commandtest.NewCluster(1 + shards), calls: map[*router.Ticket]router.Call{}, spared: 1}
	addr, _ := start(t, backend, Options{AllowFlush: true})
	old, fresh := dial(t, addr), dial(t, addr)
	old.send("flushall")
	eventually(t, "a call to each shard", func() bool { made, _ := backend.counts(); return made == shards })
	if _, held := backend.counts(); held != shards {
		t.Errorf("%d calls have %d tickets", shards, held)
	}
	old.Close()
	fresh.do("get", "k")
	if _, held := backend.counts(); held > 0 {
		t.Errorf("%d calls were not given up", held)
	}
}
