package txn

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Each connection counts in one key after another, and reads them in the opposite order. So no key may be ahead of an earlier one.
func TestCrowdedPipelinesGoTogetherInOrderAndFailAlone(t *testing.T) {
	const connections, rounds, counters = 8, 40, 6
	w := newWorld(t, 16)
	k := w.keysApart(counters + 1)
	w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
		if call.Shard == w.shardOf(k[counters]) {
			return false, errRefused
		}
		return false, nil
	}
	var requests []Request
	for _, key := range k[:counters] {
		requests = append(requests, one("incr", key))
	}
	for _, key := range slices.Backward(k[:counters]) {
		requests = append(requests, one("get", key))
	}
	var group sync.WaitGroup
	for connection := range connections {
		group.Go(func() {
			for round := range rounds {
				own := slices.Clone(requests)
				if connection == 0 && round%10 == 9 {
					own = append(own, one("incr", k[counters]))
				}
				later := int64(0)
				for i, r := range w.pipeline(own...) {
					if errors.Is(r.Err, router.ErrNotApplied) != (i == len(requests)) {
						t.Errorf("request %d: %q, %v", i, r.Reply, r.Err)
					} else if v, _, _ := resp.Parse(r.Reply); v.Kind == resp.Bulk {
						n, _ := resp.ParseInt(v.Text)
						if n < later {
							t.Errorf("a counter is at %d, and a later one was at %d", n, later)
						}
						later = n
					}
				}
			}
		})
	}
	group.Wait()
	for _, key := range k[:counters] {
		w.want(one("incrby", key, "0"), strconv.Itoa(connections*rounds))
	}
	if w.Counts().Convoys == 0 {
		t.Errorf("%+v", w.Counts())
	}
	w.checkTotals()
}

func TestOnlyStreamsThatStillShareKeysStayWithTheConvoys(t *testing.T) {
	const untouched = time.Hour
	w := newWorld(t, 16)
	k := w.keysApart(14)
	w.convoy.running = true // so that all three wait for the same one
	var streams []*Stream
	var group sync.WaitGroup
	for _, keys := range [][]string{k[:5], k[4:9], k[9:]} {
		var requests []Request
		for _, key := range keys {
			requests = append(requests, one("incr", key))
		}
		s := w.NewStream()
		s.crowdedUntil, streams = untouched, append(streams, s)
		group.Add(1)
		s.Run(requests, func([]Result) { group.Done() })
	}
	w.startConvoy()
	group.Wait()
	for i, s := range streams {
		if renewed := s.crowdedUntil != untouched; renewed != (i < 2) {
			t.Errorf("stream %d is crowded until %v", i, s.crowdedUntil)
		}
	}
}

func TestAFewRequestsGoOneByOneWithoutLocks(t *testing.T) {
	w := newWorld(t, 16)
	k := w.keysApart(4)
	w.pipeline(one("set", k[0], "v"), one("get", k[1]), one("set", k[2], "v"), one("get", k[3]))
	if w.calls.Load() != 4 || w.Counts() != (Counts{}) {
		t.Errorf("%d calls, %+v", w.calls.Load(), w.Counts())
	}
}

func TestBatchesGrowAgainSoonAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 16)
		var requests []Request
		for _, key := range w.keysApart(12) {
			requests = append(requests, one("incr", key))
		}
		back := time.Now().Add(2 * time.Second)
		w.fault = func(router.Call, *wire.Step) (bool, error) {
			if stall := time.Until(back); stall > 0 {
				time.Sleep(stall)
				return false, errRefused
			}
			return false, nil
		}
		s, served := w.NewStream(), make(chan int)
		run := func() int {
			s.Run(requests, func(results []Result) { served <- len(results) })
			return <-served
		}
		s.crowdedUntil = time.Hour
		if n := run(); n != 1 {
			t.Fatalf("the batch was not broken up: %d requests were served", n)
		}
		time.Sleep(time.Until(back) + remembered)
		for range 4 {
			run()
		}
		if n := run(); n < len(requests) {
			t.Errorf("a second after the stall, batches have %d requests", n)
		}
		w.settled()
	})
}
