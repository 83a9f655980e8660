package ship

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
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

// slowSwitch is a cluster of one shard, whose feed comes on only some time after it is asked to.
type slowSwitch struct {
	Door
	feed atomic.Uint64
}

func (*slowSwitch) Spec() cluster.Spec     { return cluster.Spec{ID: 1, Shards: 1, Cells: 1} }
func (c *slowSwitch) Map() cluster.Map     { return c.Spec().FoundingMap() }
func (*slowSwitch) Format() cluster.Format { return cluster.BuildFormats.Newest }

func (*slowSwitch) Retirement(context.Context) (uint64, *feed.Ending, error) { return 0, nil, nil }

func (*slowSwitch) Forgetful(context.Context) (bool, error) { return false, nil }

func (c *slowSwitch) Submit(calls ...router.Call) {
	for _, call := range calls {
		if change.IsFetch(call.Body) {
			call.Done(router.Result{Body: (&change.Page{Feed: change.FeedID(c.feed.Load())}).AppendHeader(nil)})
			continue
		}
		_, args := command.First(call.Body)
		if !command.Is(args[0], "_feed") {
			call.Done(router.Result{Body: resp.AppendBulk(nil, "")})
			continue
		}
		id, _ := binary.Uvarint(args[1])
		time.AfterFunc(time.Duration(min(id, 1))*time.Minute, func() {
			c.feed.Store(id)
			call.Done(router.Result{Body: []byte(resp.OK)})
		})
	}
}

// Another shipper ends the feed and releases the shard, just after this one has read the place.
func TestALateShipperLeavesNoFeedOnAfterTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, place, c := t.Context(), &feedtest.Memory{}, &slowSwitch{}
		_, err := feed.Claim(ctx, place, c.Spec().ID)
		other := feed.At(place, 1)
		err = errors.Join(err, other.Write(ctx, &feed.Segment{Header: feed.Header{Cluster: 1, CursorsIn: 1, GapIn: 1}}))
		ended := make(chan error)
		s := &Shipper{Cluster: c, Door: c, Store: place, Passing: func(error) bool { return false }, Log: slog.New(slog.DiscardHandler)}
		go func() { ended <- s.Run(ctx) }()
		synctest.Wait()
		last, unread := feed.Last(ctx, place)
		end := &feed.Segment{Header: last.Successor()}
		end.End = true
		other = feed.At(place, last.Number)
		_, unseen := other.ReadHeader(ctx)
		err = errors.Join(err, unread, unseen, other.Write(ctx, end), <-ended)
		time.Sleep(time.Hour)
		if err != nil || c.feed.Load() != 0 {
			t.Errorf("the shard keeps changes for feed %d: %v", c.feed.Load(), err)
		}
	})
}
