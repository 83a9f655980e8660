package command_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// splittingKeyspace has some keys in one shard. After some calls a shard splits just before every third, up to a dozen times.
func splittingKeyspace(keys int, calm int32) command.Keyspace {
	c := commandtest.NewCluster(1)
	for i := range keys {
		c.Shard(0).Evaluate(1, true, command.Body(command.Words("set", fmt.Sprint("key", i), "v", "pxat", "99999999999999")))
	}
	var calls atomic.Int32
	return command.Keyspace{Map: c.Map, Ask: func(to cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		if n := calls.Add(1) - calm; n%3 == 2 && n < 36 {
			c.Split(to.Last)
		}
		done := make(chan router.Result, 1)
		c.Submit(router.Call{To: to, Write: write, Body: command.Body(args), Done: func(r router.Result) { done <- r }})
		r := <-done
		if r.Err != nil {
			return resp.Value{}, r.Err
		}
		return command.Reply(r.Body)
	}}
}

func TestCommandsOverAllShardsMeetEachKeyOnceWhileTheySplit(t *testing.T) {
	const keys = 5000
	k := splittingKeyspace(keys, 8) // by when the cursor is in the upper half
	var all command.Args
	for cursor, more := uint64(0), true; more; more = cursor != 0 {
		next, page, err := k.Scan(command.Words(strconv.FormatUint(cursor, 10), "count", "400"))
		if cursor, all = next, append(all, page...); err != nil {
			t.Fatal(err)
		}
	}
	if slices.SortFunc(all, bytes.Compare); len(all) != keys || len(slices.CompactFunc(all, bytes.Equal)) != keys || k.Map().Len() < 3 {
		t.Errorf("a scan of %d shards has %d keys", k.Map().Len(), len(all))
	}
	if census, err := splittingKeyspace(keys, 0).Census(true); err != nil || census[0].Keys != keys || census[0].Expiring != keys {
		t.Errorf("the census is %+v: %v", census[0], err)
	}
	if key, err := splittingKeyspace(3, 0).RandomKey(rand.New(rand.NewPCG(1, 2))); err != nil || key == nil {
		t.Errorf("it draws %q: %v", key, err)
	}
	k = splittingKeyspace(keys, 0)
	err := k.Flush()
	if left, _ := k.Count(); err != nil || left != 0 {
		t.Errorf("a flush leaves %d keys: %v", left, err)
	}
	k = splittingKeyspace(0, 0)
	_, _ = k.EventKinds() // so that the next call meets a split
	err = k.SetEventKinds(7)
	for i := range uint64(64) {
		if v, _ := k.Ask(cluster.Point(i<<58), false, command.Words("_notifying")); err != nil || v.Int != 7 {
			t.Fatalf("a shard has the setting %d: %v", v.Int, err)
		}
	}
}
