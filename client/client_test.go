package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// InMemory gives the examples a cluster.
func InMemory() *Client { return &Client{backend: commandtest.NewCluster(8)} }

func TestAnEndedContextSaysWhatMayHaveHappened(t *testing.T) {
	held := commandtest.NewCluster(1)
	submitted := make(chan struct{})
	held.Intercept = func(_ router.Call, apply func() router.Result) router.Result {
		submitted <- struct{}{}
		<-t.Context().Done()
		return apply()
	}
	c := &Client{backend: held}
	for name, want := range map[string]error{"incr": ErrUnknown, "get": ErrNotApplied} {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { <-submitted; cancel() }()
		if _, err := c.Do(ctx, name, "k"); !errors.Is(err, want) || !errors.Is(err, context.Canceled) {
			t.Errorf("%s in flight: got %v, want %v", name, err, want)
		}
		if _, err := c.Do(ctx, name, "k"); !errors.Is(err, ErrNotApplied) {
			t.Errorf("%s never sent: got %v", name, err)
		}
	}
}

func TestAFailedReadIsNotAMissingKey(t *testing.T) {
	down := commandtest.NewCluster(1)
	down.Intercept = func(router.Call, func() router.Result) router.Result {
		return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied}}
	}
	c := &Client{backend: down}
	if _, err := c.Get(t.Context(), "k"); !errors.Is(err, ErrNotApplied) || errors.Is(err, ErrNotFound) {
		t.Errorf("Get: %v", err)
	}
	if cart, err := c.HGetAll(t.Context(), "k"); err == nil || cart != nil {
		t.Errorf("HGetAll: %v, %v", cart, err)
	}
}

func TestRefusalsAreCommandErrors(t *testing.T) {
	c := InMemory()
	if err := c.Set(t.Context(), "s", "text", time.Hour); err != nil {
		t.Fatal(err)
	}
	for _, tt := range []struct {
		code  string
		words []string
	}{
		{"WRONGTYPE", []string{"hget", "s", "f"}},
		{"CROSSSLOT", []string{"mget", "a", "b"}},
		{"ERR", nil},
		{"ERR", []string{"multi"}},
		{"ERR", []string{"select", "1"}},
		{"ERR", []string{"blpop", "l", "0"}},
		{"ERR", []string{"_flush", ""}},
		{"ERR", []string{"set", "k", strings.Repeat("v", command.MaxValueBytes+1)}},
	} {
		_, err := c.Do(t.Context(), tt.words...)
		if refusal, ok := errors.AsType[*CommandError](err); !ok || refusal.Code != tt.code {
			t.Errorf("%.20q: got %v, want %s", tt.words, err, tt.code)
		}
	}
}

// givingUp keeps the calls that it gets, and the tickets that are given up.
type givingUp struct {
	*commandtest.Cluster
	submitted func()
	calls     []router.Call
	tickets   []*router.Ticket
}

func (b *givingUp) Submit(calls ...router.Call) {
	b.calls = append(b.calls, calls...)
	b.submitted()
}

func (b *givingUp) GiveUp(t *router.Ticket) { b.tickets = append(b.tickets, t) }

func TestAWriteWhoseContextEndsIsGivenUp(t *testing.T) {
	b := &givingUp{Cluster: commandtest.NewCluster(1)}
	for _, words := range [][]string{{"incr", "{t}a"}, {"get", "{t}b"}} {
		ctx, cancel := context.WithCancel(t.Context())
		b.submitted = cancel
		_, _ = (&Client{backend: b}).Do(ctx, words...)
	}
	write, read := b.calls[0], b.calls[1]
	if len(b.tickets) != 1 || b.tickets[0] != write.Ticket || write.Tag == 0 || write.Tag != read.Tag {
		t.Errorf("gave up %v, after calls %+v", b.tickets, b.calls)
	}
}
