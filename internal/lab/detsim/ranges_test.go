package detsim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// These tests are of what gateways and commands make of splits.

// splitEvery orders splits of the shards that a function names, until there have been so many more.
func (w *world) splitEvery(pause time.Duration, count int, next func() cluster.ShardID) {
	w.splits.left = count
	var order func()
	order = func() {
		if w.splits.left > 0 {
			w.orderSplit(next())
			w.after(w.between(0, 2*pause), order)
		}
	}
	order()
}

func TestBackupsTileWhileShardsSplit(t *testing.T) {
	acrossShards(t, 20, func(t *testing.T, w *world) {
		tellUntil(t, w, func(s *stage) {
			s.splits.left = 3
			s.backUpAmidTransfers()
			s.splits.left = 0
		}, copiedWithParent, copiedApart)
	})
}

// A steady run allows no error, and no call over 2 s.
func TestWorkAcrossShardsMeetsSplitsWithoutAnError(t *testing.T) {
	acrossShards(t, 20, func(_ *testing.T, w *world) {
		w.setup.profile, w.setup.thinkTime = steady, 30*time.Millisecond
		w.splitEvery(200*time.Millisecond, 12, w.shardToSplit)
		if !w.await(time.Minute, func() bool { return w.splits.left <= 0 }) {
			fail("a healthy shard does not split", "%d are left", w.splits.left)
		}
	})
}

func TestPipelinesKeepTheirOrderThroughSplits(t *testing.T) {
	acrossShards(t, 20, func(_ *testing.T, w *world) {
		for range 3 {
			w.tell(func(s *stage) {
				s.splitEvery(10*time.Millisecond, 5, func() cluster.ShardID { return pick(w, w.shards()...) })
				s.crowdOneGateway()
				s.splits.left = 0
			})
		}
	})
}

// The reply to a write is lost. Before the repeat, its key goes to a child, and its gateway hears of that.
func TestAWriteWhoseReplyIsLostAppliesOnceAcrossASplit(t *testing.T) {
	inCradle(t, func(c *cradle) {
		g, key := c.near, c.keyIn(child, 0)
		var result *router.Result
		release := c.ensnare(func(_, to *host, f *wire.Frame) bool {
			return to == &g.host && slices.ContainsFunc(f.Replies, func(r wire.Reply) bool { return string(r.Body) == ":1\r\n" })
		})
		coordinated{g.router, g.process}.Submit(router.Call{Tag: cluster.Hash([]byte(key)), Write: true, Body: body("INCR " + key), Done: func(r router.Result) { result = &r }})
		c.pass(10 * c.roundTrip())
		c.split()
		_, _ = c.keyspaceOf(g).Keys([]byte("*"))
		c.pass(time.Second)
		release(false)
		if c.await(hold, func() bool { return result != nil }); result == nil || string(result.Body) != ":1\r\n" {
			fail("a write applies twice across a split", "%+v", result)
		}
	})
}

// keyspaceOf serves only those commands that make one call at a time.
func (w *world) keyspaceOf(g *gateway) command.Keyspace {
	return command.Keyspace{Map: g.router.Map, Ask: func(to cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		var result *router.Result
		coordinated{g.router, g.process}.Submit(router.Call{To: to, Write: write, Body: command.Body(args), Done: func(r router.Result) { result = &r }})
		if w.await(2*hold, func() bool { return result != nil }); result.Err != nil {
			return resp.Value{}, result.Err
		}
		return command.Reply(result.Body)
	}}
}

// The cursor goes from gateway to gateway, each of which has heard of other splits.
func TestAScanAndACountMeetEachKeyOnceWhileShardsSplit(t *testing.T) {
	acrossShards(t, 20, func(_ *testing.T, w *world) {
		const keys, db = 60, command.DB(9)
		for i := range keys {
			key := fmt.Sprint("listed", i)
			w.saveAt(cluster.Point(cluster.Hash([]byte(key))), command.Body(db.In(command.Words("SET", key, "v"))))
		}
		w.splitEvery(50*time.Millisecond, 16, func() cluster.ShardID { return w.shardOf(fmt.Sprint("listed", w.rand.IntN(keys))) })
		for end := w.now + time.Minute; w.splits.left > 0 && w.now < end; {
			var listed []string
			for cursor, more := uint64(0), true; more; more = cursor != 0 {
				k := w.keyspaceOf(pick(w, w.gateways...))
				k.DB = db
				next, page, err := k.Scan(command.Words(strconv.FormatUint(cursor, 10), "match", "listed*"))
				if cursor = next; err != nil {
					fail("a scan fails for a split", "%v", err)
				}
				for _, key := range page {
					listed = append(listed, string(key))
				}
			}
			k, counted := w.keyspaceOf(pick(w, w.gateways...)), 0
			err := cluster.Cover(k.Map, cluster.AllHashes, func(shard cluster.Range) error {
				v, err := k.Ask(shard.HashRange, false, db.In(command.Words("_scan", "", "count", "1000", "match", "listed*")))
				if err == nil {
					counted += len(v.Items[2].Items)
				}
				return err
			})
			if slices.Sort(listed); err != nil || counted != keys || len(listed) != keys || len(slices.Compact(listed)) != keys {
				fail("the answers do not tile the hashes", "%d keys are listed and %d counted: %v", len(listed), counted, err)
			}
		}
	})
}

// Before the faults, and under traffic, both queues and two exchanges go to children.
func TestWaitersAndSubscribersFollowSplits(t *testing.T) {
	t.Parallel()
	for seed := range max(*waiterSeeds, 2*seeds(10)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &depot{world: newWorld(seed, traced()), fronts: map[*process]*front{}}
			s.struck = func() {
				tags := slices.Concat(depotQueues, []string{"(exchange 0)", "(exchange 1)"})
				atRoot := func(tag string) bool { return s.shardOf(tag) < cluster.ShardID(s.spec.Shards) }
				if !s.await(healTime, func() bool {
					tags = slices.DeleteFunc(tags, func(tag string) bool { return !atRoot(tag) })
					for _, tag := range tags {
						s.orderSplit(s.shardOf(tag))
					}
					s.pass(time.Second / 2)
					return len(tags) == 0
				}) {
					fail("a healthy shard does not split", "%q", tags)
				}
			}
			s.judged(t, s.play)
			t.Logf("%d splits, %d jobs, %d messages heard", len(s.splits.children), len(s.jobs), s.heard)
		})
	}
}

func (w *world) splitRoot() {
	if !w.await(healTime, func() bool {
		w.orderSplit(parent)
		return w.await(time.Second, func() bool { return w.leader(child) != nil })
	}) {
		fail("a healthy shard does not split", "")
	}
}

// The one survivor has the split in its log, and never hears that it has committed.
func TestARecoveryFindsAChildInItsParentsOldCopy(t *testing.T) {
	playOnEachSeed(t, unbornRecovered, func(w *world) {
		w.awaitHealth("before a story", healTime)
		w.awaitStandbys()
		var survivor *machine
		followers := slices.DeleteFunc(w.voters(parent), func(m *machine) bool { return m == w.leader(parent) })
		hasSplit := func(c cluster.Config) bool { return c.Depth > 0 }
		release := w.ensnare(func(_, to *host, _ *wire.Frame) bool {
			if m := w.machineAt(to); survivor == nil && slices.Contains(followers, m) && m.replicas[parent] != nil && slices.ContainsFunc(m.replicas[parent].replica.Facts().Later, hasSplit) {
				survivor = m
			}
			return survivor != nil && to == &survivor.host
		})
		w.splitRoot()
		w.pass(time.Second / 4)
		lost := slices.DeleteFunc(w.members(parent), func(m *machine) bool { return m == survivor })
		for _, m := range lost {
			w.destroy(m)
		}
		release(false)
		w.loseForGood(parent)
		w.recoverCells()
	})
}
