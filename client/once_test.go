package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestAWriteWithATokenMayBeRepeatedAfterErrUnknown(t *testing.T) {
	shards, lost := commandtest.NewCluster(8), false
	shards.Intercept = func(_ router.Call, apply func() router.Result) router.Result {
		if result := apply(); lost {
			return result
		}
		lost = true
		return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
	}
	c := newClient(shards, 0).Once("order", time.Hour)
	if _, err := c.IncrBy(t.Context(), "n", 5); !errors.Is(err, ErrUnknown) {
		t.Fatal(err)
	}
	if n, err := c.IncrBy(t.Context(), "n", 5); n != 5 || err != nil {
		t.Errorf("the repeat got %d, %v", n, err)
	}
	_, err := c.IncrBy(t.Context(), "n", 6)
	if refusal, ok := errors.AsType[*CommandError](err); !ok || refusal.Code != "TOKENUSED" {
		t.Errorf("another write got %v", err)
	}
	if n, err := c.Get(t.Context(), "n"); n != "5" || err != nil {
		t.Errorf("the key holds %s, %v", n, err)
	}
}

func TestACommitWithATokenGetsItsFirstReplies(t *testing.T) {
	for _, other := range []string{"{a}2", "b"} {
		w, err := InMemory().Once("order", 0).Watch(t.Context(), "a", other)
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if replies, err := w.Commit(t.Context(), []string{"incr", "a"}, []string{"incrby", other, "2"}); fmt.Sprint(replies) != "[1 2]" || err != nil {
				t.Errorf("with %s: %v, %v", other, replies, err)
			}
		}
	}
}

func TestATransactionOfReadsCarriesNoToken(t *testing.T) {
	c := InMemory().Once("order", 0)
	if _, err := c.Transaction(t.Context(), []string{"get", "n"}); err != nil {
		t.Fatal(err)
	}
	if n, err := c.IncrBy(t.Context(), "n", 5); n != 5 || err != nil {
		t.Errorf("the write got %d, %v", n, err)
	}
	if replies, err := c.Transaction(t.Context(), []string{"get", "n"}); fmt.Sprint(replies) != "[5]" || err != nil {
		t.Errorf("the second read got %v, %v", replies, err)
	}
}
