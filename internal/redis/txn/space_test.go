package txn

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A machine that is down to its last room goes by StoredBytes.
func TestStagedChangesTellARemovalFromAnOverwrite(t *testing.T) {
	inFewCalls(t, func(w *world, a, b string) {
		stored := func(call string) (bytes int64) {
			w.want(one("eval", "for _, k in ipairs(KEYS) do redis.call("+call+") end return 1", "2", a, b), "1")
			time.Sleep(time.Second)
			for id := range cluster.ShardID(4) {
				if last := w.cluster.Shard(id).Last; len(last.Tx.Changes()) > 0 {
					bytes += last.StoredBytes
				}
			}
			return bytes
		}
		stored("'HSET', k, 'kept', 1, 'gone', 1")
		if overwrite, removal := stored("'HSET', k, 'kept', 2"), stored("'HDEL', k, 'gone'"); overwrite == 0 || removal != 0 {
			t.Errorf("an overwrite stores %d bytes, and a removal %d", overwrite, removal)
		}
	})
}

func TestADeletionDoesNotShareTheFateOfAWriteToAFullShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		w.value(one("mset", "{t}old", "v", "{t}older", "v"))
		w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
			if bytes.Contains(call.Body, []byte("{t}new")) {
				return false, &router.Error{Outcome: router.ErrNotApplied, Reason: "full", Blame: router.OnShard, Full: true}
			}
			return false, nil
		}
		var requests []Request
		for _, words := range [][]string{{"del", "{t}old"}, {"set", "{t}new", "v"}, {"del", "{t}older"}} {
			requests = append(requests, Request{Proto: resp.RESP2, Body: command.Body(words), Tag: cluster.Hash([]byte("t")), Write: true})
		}
		s, done := w.NewStream(), make(chan []Result)
		var got []string
		for len(got) < len(requests) {
			s.Run(requests[len(got):], func(some []Result) { done <- slices.Clone(some) })
			for _, r := range <-done {
				got = append(got, fmt.Sprintf("%q %v", r.Reply, r.Err))
			}
		}
		if want := []string{`":1\r\n" <nil>`, `"" not applied: full`, `":1\r\n" <nil>`}; !slices.Equal(got, want) {
			t.Errorf("got %s", got)
		}
	})
}
