package txn

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Each connection counts in one key after another, and reads them in the opposite order. So no key may be ahead of an earlier one.
func TestCrowdedPipelinesGoTogetherInOrderAndFailAlone(t *testing.T) {
	const connections, rounds, counters = 8, 40, 8
	w := newWorld(t, 16)
	k := w.keysApart(counters + 1)
	w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
		if w.cluster.ShardOf(call) == w.shardOf(k[counters]) {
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
	if w.Counts().Trains == 0 {
		t.Errorf("%+v", w.Counts())
	}
	w.checkTotals()
}
