package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// InMemory gives the examples a cluster.
func InMemory() *Client { return newClient(commandtest.NewCluster(8), 0) }

func TestAnEndedContextSaysWhatMayHaveHappened(t *testing.T) {
	held := commandtest.NewCluster(1)
	submitted := make(chan struct{})
	held.Intercept = func(_ router.Call, apply func() router.Result) router.Result {
		submitted <- struct{}{}
		<-t.Context().Done()
		return apply()
	}
	c := newClient(held, 0)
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
	c := newClient(down, 0)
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
		{"WRONGTYPE", []string{"smove", "s", "b", "m"}},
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

func TestACallWhoseContextEndsIsGivenUp(t *testing.T) {
	b := &givingUp{Cluster: commandtest.NewCluster(1)}
	for _, words := range [][]string{{"incr", "{t}a"}, {"get", "{t}b"}} {
		ctx, cancel := context.WithCancel(t.Context())
		b.submitted = cancel
		_, _ = (newClient(b, 0)).Do(ctx, words...)
	}
	write, read := b.calls[0], b.calls[1]
	if len(b.tickets) != 2 || b.tickets[0] != write.Ticket || b.tickets[1] != read.Ticket || write.Tag == 0 || write.Tag != read.Tag {
		t.Errorf("gave up %v, after calls %+v", b.tickets, b.calls)
	}
}

func TestKeysOfAnyTagsOnceTheClusterHasFormat3(t *testing.T) {
	backend := commandtest.NewCluster(8)
	c := newClient(backend, 0)
	watch, err := c.Watch(t.Context(), "a", "b", "c")
	if err != nil {
		t.Fatal(err)
	}
	replies, err := watch.Commit(t.Context(), []string{"mset", "a", "1", "b", "2"}, []string{"rename", "a", "c"}, []string{"mget", "a", "b", "c"})
	if got := fmt.Sprint(replies, err); got != "[OK OK [<nil> 2 1]] <nil>" {
		t.Errorf("got %s", got)
	}
	if _, err := watch.Commit(t.Context(), []string{"del", "b", "c"}); !errors.Is(err, ErrConflict) {
		t.Errorf("got %v after the watched keys changed", err)
	}
}

func TestATransactionWithACommandThatOldNodesLackIsRefused(t *testing.T) {
	backend := commandtest.NewCluster(1)
	backend.Shard(0).Format = cluster.Format7
	c := newClient(backend, 0)
	_, err := c.Transaction(t.Context(), []string{"set", "order", "paid"}, []string{"setbit", "flags", "7", "1"})
	if err == nil || !strings.Contains(err.Error(), "every node is upgraded") || backend.Shard(0).Keys != 0 {
		t.Errorf("got %v, and %d keys", err, backend.Shard(0).Keys)
	}
}
