package txn

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// One cluster gets each request once and plain. The other gets it with a token, and again later.
func TestRepeatsAcrossShardsAnswerAsOnePlainRequestDoes(t *testing.T) {
	random, plain, sharded := rand.New(rand.NewPCG(1, 2)), newWorld(t, 1), newWorld(t, 16)
	var sent []Request
	var replies [][]byte
	for i := 0; i < 400 && !t.Failed(); i++ {
		words, token := drawCommand(random), []string{"once", strconv.Itoa(i)}
		if !command.Lookup([]byte(words[0])).Has(command.Write) {
			continue
		}
		bare, carrying := one(words...), one(slices.Concat(token, words)...)
		if random.IntN(2) == 0 {
			more := command.Words(drawCommand(random)...)
			bare = Request{Proto: resp.RESP2, Exec: true, Commands: []command.Args{command.Words("unwatch"), bare.Commands[0], more}}
			carrying = Request{Proto: resp.RESP2, Exec: true, Commands: []command.Args{command.Words(token...), bare.Commands[1], more}}
		}
		bare.DB = command.DB(random.IntN(2))
		carrying.DB = bare.DB
		sent, replies = append(sent, carrying), append(replies, plain.pipeline(bare)[0].Reply)
		order := []int{len(sent) - 1, random.IntN(len(sent)), len(sent) - 1}
		for n, got := range sharded.pipeline(sent[order[0]], sent[order[1]], sent[order[2]]) {
			if want := replies[order[n]]; got.Err != nil || !bytes.Equal(got.Reply, want) {
				t.Errorf("%.60q\ngot  %.200q, %v\nwant %.200q", sent[order[n]].Commands, got.Reply, got.Err, want)
			}
		}
	}
	if got, want := sharded.checkTotals(), plain.checkTotals(); got != want {
		t.Errorf("%d keys, want %d", got, want)
	}
}

func TestARepeatAfterALostDecisionGetsTheFirstReplyDespiteItsWatch(t *testing.T) {
	w := newWorld(t, 8)
	k := w.keysApart(3)
	r := multi("once order", "incr "+k[0], "incr "+k[1])
	r.Watches = w.watch(k[2])
	w.value(one("set", k[2], "changed"))
	w.want(r, "nil")
	w.settled()
	r.Watches = w.watch(k...)
	w.fault = func(_ router.Call, step *wire.Step) (bool, error) {
		if step != nil && (step.Kind == wire.Try || step.Kind == wire.Recall) {
			return step.Kind == wire.Try, errLost
		}
		return false, nil
	}
	if err := w.pipeline(r)[0].Err; !errors.Is(err, router.ErrUnknown) {
		t.Fatal(err)
	}
	w.settled()
	w.fault = nil
	w.want(r, `*[+"OK" 1 1]`)
	w.want(one("mget", k[0], k[1]), `*[$"1" $"1"]`)
}

func TestOfRacingRequestsWithOneTokenOnlyOneApplies(t *testing.T) {
	w := newWorld(t, 8)
	k := w.keysApart(2)
	const rounds = 100
	var group sync.WaitGroup
	for worker := range 4 {
		group.Go(func() {
			// They share tags, in either order, and no key.
			first, second := fmt.Sprintf("{%s}%d", k[worker%2], worker), fmt.Sprintf("{%s}%d", k[1-worker%2], worker)
			for i := range rounds {
				w.value(multi(fmt.Sprint("once ", i), "incr "+first, "incr "+second))
			}
		})
	}
	group.Wait()
	var total int64
	for worker := range 4 {
		total += w.value(one("incrby", fmt.Sprintf("{%s}%d", k[0], worker), "0")).Int
	}
	if total != rounds {
		t.Errorf("%d tokens applied %d times", rounds, total)
	}
}

func TestTheSweepIsToldOfATokenThatATransactionCommits(t *testing.T) {
	w := newWorld(t, 8)
	k := w.keysApart(2)
	w.want(one("once", "t", "del", k[0], k[1]), "0")
	w.settled()
	if due := w.cluster.Shard(w.shardOf(k[0])).Last.NextExpiry; due <= cluster.Millis(time.Now().UnixMilli()) {
		t.Errorf("the next expiry is %d", due)
	}
}

func TestTheRepeatOfALargeOrderGetsItsFirstReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, order := newWorld(t, 8), multi("once t")
		for _, key := range w.keysApart(3) {
			order.Commands = append(order.Commands, [][]byte{[]byte("set"), []byte(key), make([]byte, 7<<19)})
		}
		for range 2 {
			w.want(order, `*[+"OK" +"OK" +"OK" +"OK"]`)
		}
		order.Commands[0] = multi("once other").Commands[0]
		if w.value(order).Err() == nil {
			t.Error("a new order has read more than the limit")
		}
		w.settled()
	})
}

func TestATokenAcrossCellsLastsByItsOwnShardsTime(t *testing.T) {
	for ahead := range 2 {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 2)
			k := w.keysApart(2)
			w.cluster.Shard(w.shardOf(k[ahead])).Skew = time.Hour
			order := one("once", "order", "ex", "60", "eval", "redis.call('incr', KEYS[1]) return redis.call('incr', KEYS[2])", "2", k[0], k[1])
			w.want(order, "1")
			time.Sleep(50 * time.Second)
			w.want(order, "1")
			time.Sleep(20 * time.Second)
			w.want(order, "2")
			w.settled()
		})
	}
}
