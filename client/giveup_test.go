package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// sleepy is a context that has ended, though its goroutine has yet to wake.
type sleepy struct {
	context.Context //nolint:containedctx // it is one
	ended           atomic.Bool
}

func (c *sleepy) Err() error {
	if c.ended.Load() {
		return context.Canceled
	}
	return nil
}

// overtaking holds the first call, and notes whether another came before that was given up.
type overtaking struct {
	*commandtest.Cluster
	mu                 sync.Mutex
	first              chan router.Call
	held               *router.Ticket
	givenUp, overtaken bool
}

func (b *overtaking) Submit(calls ...router.Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held == nil {
		b.held = calls[0].Ticket
		b.first <- calls[0]
		return
	}
	b.overtaken = b.overtaken || !b.givenUp
	b.Cluster.Submit(calls...)
}

func (b *overtaking) GiveUp(t *router.Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.givenUp = b.givenUp || t == b.held
}

func TestNoCallOvertakesAWriteWhoseContextHasEnded(t *testing.T) {
	for _, pair := range [][2][]string{
		{{"set", "k", "old"}, {"set", "k", "new"}},
		{{"set", "k", "old"}, {"get", "k"}},
		{{"set", "k", "old"}, {"mset", "other", "new", "k", "new"}},
		{{"mset", "other", "old", "k", "old"}, {"set", "k", "new"}},
	} {
		backend := &overtaking{Cluster: commandtest.NewCluster(1), first: make(chan router.Call, 1)}
		c, ctx, result := newClient(backend, 0), &sleepy{Context: t.Context()}, make(chan error)
		go func() { _, err := c.Do(ctx, pair[0]...); result <- err }()
		old := <-backend.first
		ctx.ended.Store(true)
		if _, err := c.Do(t.Context(), pair[1]...); err != nil || backend.overtaken {
			t.Errorf("%q got %v, and overtook %q: %v", pair[1], err, pair[0], backend.overtaken)
		}
		old.Done(router.Result{Err: &router.Error{Outcome: router.ErrUnknown}})
		if err := <-result; !errors.Is(err, ErrUnknown) || !errors.Is(err, context.Canceled) {
			t.Errorf("%q got %v", pair[0], err)
		}
	}
}

func TestAScanWaitsForTheGivenUpWritesOfEveryTag(t *testing.T) {
	backend := commandtest.NewCluster(1)
	calls := 0
	backend.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		if calls++; call.Fencing != router.AllTags {
			t.Errorf("a page has the fencing %d", call.Fencing)
		}
		return apply()
	}
	for _, err := range newClient(backend, 0).Scan(t.Context(), "*") {
		t.Error(err)
	}
	if calls == 0 {
		t.Error("no page was asked for")
	}
}
