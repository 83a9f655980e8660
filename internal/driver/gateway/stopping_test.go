package gateway

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestOnlyAMovableClientIsSentToTheSuccessor(t *testing.T) {
	for name, moves := range map[string]bool{"shop": false, "movable:shop": false, "shop:movable": true} {
		addr, stop := start(t, commandtest.NewCluster(1), Options{Successor: "127.0.0.1:1"})
		p := dial(t, addr)
		p.do("hello", "3")
		p.do("client", "maint_notifications", "on")
		p.do("client", "setinfo", "lib-name", "go-redis")
		p.named(name)
		stop()
		if n, _ := p.Read(make([]byte, 100)); (n > 0) != moves {
			t.Errorf("%q got %d bytes", name, n)
		}
		p.Close()
	}
}

// go-redis gives up its move if the successor refuses that request.
func TestAGatewayWithoutASuccessorTakesMoversAndSendsThemNowhere(t *testing.T) {
	addr, stop := start(t, commandtest.NewCluster(1), Options{})
	p := dial(t, addr)
	p.do("hello", "3")
	if err := p.do("client", "maint_notifications", "on").Err(); err != nil {
		t.Fatal(err)
	}
	p.named("movable")
	stop()
	p.expectClosed()
}

// unanswering ends a call only once it is given up, and not even then if it is a step of a transaction.
type unanswering struct {
	Backend
	mu    sync.Mutex
	calls map[*router.Ticket]router.Call
}

func (b *unanswering) Submit(calls ...router.Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, call := range calls {
		b.calls[call.Ticket] = call
	}
}

func (b *unanswering) GiveUp(t *router.Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if call, held := b.calls[t]; held {
		delete(b.calls, t)
		go call.Done(failed(router.ErrNotApplied))
	}
}

// servePipesOver starts a gateway, and returns a way to dial it, and one to stop it and wait.
func servePipesOver(t *testing.T, backend Backend, o Options) (dial func() *peer, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	l := &pipes{make(chan net.Conn), ctx}
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := Serve(ctx, l, backend, o); err != nil {
			t.Error(err)
		}
	})
	return func() *peer {
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close() })
		l.conns <- far
		return &peer{t: t, Conn: near}
	}, func() { cancel(); serving.Wait() }
}

func TestAGatewayStopsInTimeWhateverItsHold(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		backend := &unanswering{Backend: commandtest.NewCluster(4), calls: map[*router.Ticket]router.Call{}}
		dial, stop := servePipesOver(t, backend, Options{Hold: time.Hour})
		var clients sync.WaitGroup
		for _, command := range []string{"get k", "set k v", "watch k", "dbsize", "script exists " + strings.Repeat("a", 40)} {
			p := dial()
			p.send(command)
			clients.Go(func() { p.expect("-NOTAPPLIED") })
		}
		synctest.Wait()
		began := time.Now()
		if stop(); time.Since(began) > 15*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		clients.Wait()
	})
}

// lapsing notes from when no leader takes its writes.
type lapsing struct {
	Backend
	at atomic.Pointer[time.Time]
}

func (b *lapsing) LapseWritesIn(left time.Duration) {
	b.at.Store(new(time.Now().Add(max(left, router.AttemptLife))))
}

func TestAStoppingGatewayFailsAWriteOnlyOnceItsAttemptsHaveLapsed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		backend := &lapsing{Backend: &unanswering{Backend: commandtest.NewCluster(1), calls: map[*router.Ticket]router.Call{}}}
		dial, stop := servePipesOver(t, backend, Options{Hold: time.Minute})
		p := dial()
		defer p.Close()
		p.send("set k v")
		synctest.Wait()
		go stop()
		p.read()
		if at := backend.at.Load(); at == nil || !time.Now().After(*at) {
			t.Error("a leader could still take it")
		}
	})
}

// Django takes a read that crosses the close for a missing session.
func TestAStoppingGatewayClosesBehindAReply(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, commandtest.NewCluster(1), Options{})
		busy, idle := dial().named("busy"), dial().named("idle")
		go stop()
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		busy.block("incr cart").expect("1")
		busy.block("get cart").expect("$1")
		if busy.expectClosed(); time.Since(began) > 500*time.Millisecond {
			t.Errorf("the close came after %v", time.Since(began))
		}
		idle.expectClosed()
	})
}
