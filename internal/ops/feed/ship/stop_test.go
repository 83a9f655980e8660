package ship

import (
	"errors"
	"testing"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
)

// shardFeeds is a cluster whose shards say for which feed they keep changes. A shard without an entry is down.
type shardFeeds map[cluster.ShardID]change.FeedID

func (shardFeeds) Spec() cluster.Spec     { return cluster.Spec{Shards: 3, Cells: 1} }
func (c shardFeeds) Map() cluster.Map     { return c.Spec().FoundingMap() }
func (shardFeeds) Format() cluster.Format { return cluster.BuildFormats.Newest }

func (c shardFeeds) Submit(calls ...router.Call) {
	for _, call := range calls {
		id, up := c[c.Map().ShardOf(call.To.First)]
		if up {
			call.Done(router.Result{Body: (&change.Page{Feed: id}).AppendHeader(nil)})
		} else {
			call.Done(router.Result{Err: errors.New("the shard is down")})
		}
	}
}

func TestAnyShardShowsThatAClusterIsStillTheFeeds(t *testing.T) {
	for name, c := range map[string]struct {
		shards       shardFeeds
		keeps, fails bool
	}{
		"the first is down":      {shards: shardFeeds{1: 7, 2: 7}, keeps: true},
		"the first is recreated": {shards: shardFeeds{0: 0, 1: 0, 2: 7}, keeps: true},
		"it has moved on":        {shards: shardFeeds{0: 9, 1: 9, 2: 9}},
		"it cannot be told":      {shards: shardFeeds{0: 0, 1: 0}, fails: true},
	} {
		keeps, err := anyKeepsChangesFor(t.Context(), c.shards, 7)
		if keeps != c.keeps || (err != nil) != c.fails {
			t.Errorf("%s: %t, %v", name, keeps, err)
		}
	}
}
