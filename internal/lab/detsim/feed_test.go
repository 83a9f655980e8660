package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/scheduler"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

func TestTheFeedRebuildsEveryShard(t *testing.T) {
	for seed := uint64(1); seed <= 4*seeds(12); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := traced()
			options.Feed = true
			r := Run(seed, options)
			if f := r.Failure; f != nil {
				t.Errorf("%s\n%s\nreplay: go run ./cmd/detsim -feed -seed %d -trace", f.Check, f.Detail, seed)
			}
		})
	}
}

// withFeed tells a story of a quiet cell whose shipper has no faults of its own.
func withFeed(t *testing.T, story func(*stage)) { withFeedOf(t, 4, story) }

func withFeedOf(t *testing.T, shards int, story func(*stage)) {
	t.Parallel()
	inFleet(t, 1, 6, 1, shards, func(w *world) {
		w.setup.onDemand, w.setup.profile, w.setup.copyTime, w.promisesOnly, w.feeds = 0, scripted, 100*time.Millisecond, true, true
		w.foundAndSettle()
		w.startFeed()
		w.shipper.calm = true
		w.startTraffic()
		w.pass(10 * time.Second)
		s := afterReplacing(w, 0)
		s.endTraffic()
		story(s)
	})
}

func (s *stage) restartShipper() {
	s.shipper.stopped = false
	s.bootShipper()
	s.pass(20 * time.Second)
}

// The shards give the numbers of the lost changes to others, and go past those, before the shipper is back.
func TestAStartFromSnapshotsMakesAGapAndAPowerLossMakesNone(t *testing.T) {
	for _, goesBack := range []bool{false, true} {
		t.Run(fmt.Sprint(goesBack), func(t *testing.T) {
			withFeed(t, func(s *stage) {
				s.count(1)
				taken, counted := snapshot(s.running()), int64(3)
				s.count(2)
				s.count(3)
				s.pass(5 * time.Second)
				s.shipper.stopped, s.unobserved = true, goesBack
				if goesBack {
					s.swapDisks(taken)
					s.reached[cellRewound]++
					counted = 1
				}
				s.cutPowerOf(taken.of)
				for i := range int64(30) {
					s.count(counted + 1 + i)
				}
				s.cutPowerOf(taken.of)
				s.restartShipper()
				for _, shard := range s.shards() {
					if s.shipper.reader.knows(s.spec.Hashes(shard, 0).First) == goesBack {
						fail("a shard's gap is not as its history", "shard %d has none: %t", shard, goesBack)
					}
				}
			})
		})
	}
}

func TestAStepOfAllClocksChangesNoLifetimeInTheFeed(t *testing.T) {
	withFeed(t, func(s *stage) {
		for _, jump := range []time.Duration{2 * time.Hour, -2 * time.Hour, 0} {
			s.setAllClocks(jump)
			s.pass(30 * time.Second)
			if _, err := s.awaitWrite(s.shard, 0, []string{"SET", fmt.Sprint("{", s.tagIn(s.shard), "}", jump), "ann", "EX", "1800"}); err != nil {
				fail("a session cannot be written", "%v", err)
			}
			s.awaitMirror()
			if last := s.shipper.sequencer.Last(); epoch.Add(s.now+jump).Sub(last.Through).Abs() > 10*time.Second {
				fail("the feed is not dated by the cluster's clock", "with a step of %v it is through %s", jump, feed.Date(last.Through))
			}
		}
	})
}

func TestOnlyALateBacklogIsGivenUpInAWave(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			withFeed(t, func(s *stage) {
				s.shipper.stopped = late
				overwrite := func() {
					for range 30 {
						_, _ = s.awaitWrite(s.shard, 0, []string{"SET", "{" + s.tagIn(s.shard) + "}cart", strings.Repeat("x", 50_000)})
					}
				}
				overwrite()
				s.pass(20 * time.Second)
				overwrite()
				for _, m := range s.running() {
					s.doom(m, 30*time.Second)
				}
				s.pass(5 * time.Second)
				for pool := range 6 {
					s.addMachine(spotMachine(pool))
				}
				s.pass(10 * time.Second)
				if dropped := s.reached[backlogDropped] > 0; dropped != late {
					fail("a wave has cost the feed its changes, or the changes a rescue its time", "dropped: %t", dropped)
				}
			})
		})
	}
}

// Each shard has as many bytes of changes as of keys. The refuge's link carries the keys alone in some part of the notice.
func TestLateChangesAreGivenUpOnlyIfTheyMayCostARescue(t *testing.T) {
	const shards = 16
	for _, keysTake := range []time.Duration{2 * time.Second, 17 * time.Second} {
		t.Run(fmt.Sprint(keysTake), func(t *testing.T) {
			withFeedOf(t, shards, func(s *stage) {
				s.shipper.stopped = true
				s.loadBallast()
				s.pass(15 * time.Second)
				old, refuge := s.running(), spotMachine(6)
				refuge.LinkRate = scheduler.LinkRateFor(shards * shardBytes / keysTake.Seconds())
				s.takeWithNotice(30*time.Second, old...)
				s.addMachine(refuge)
				survivor := s.machines[len(s.machines)-1]
				s.pass(31 * time.Second)
				if copies := len(survivor.image.States); copies < shards {
					fail("changes have cost a rescue its time", "%d of %d shards have a copy", copies, shards)
				}
				if dropped := s.reached[backlogDropped] > 0; dropped && keysTake < 5*time.Second {
					fail("a wave has cost the feed its changes", "though the link had room for them")
				}
			})
		})
	}
}

// A leader's clock is ahead, by too little to be corrected at once. A client writes to its shard, and then to another.
func TestAWriteIsNotDatedBeforeOneThatItsGatewayHasConfirmed(t *testing.T) {
	withFeed(t, func(s *stage) {
		shards, ahead := s.shards(), s.leader(s.shard)
		other := shards[slices.IndexFunc(shards, func(shard cluster.ShardID) bool { return s.leader(shard) != ahead })]
		ahead.counter += 30 * time.Millisecond
		var keys []string
		for _, shard := range []cluster.ShardID{s.shard, other} {
			keys = append(keys, "{"+s.tagIn(shard)+"}order")
			done, write := false, txn.Request{Commands: []command.Args{command.Words("SET", keys[len(keys)-1], "paid")}, Proto: resp.RESP2}
			g := s.gateways[0]
			g.process.post(func() { g.coordinator.NewStream().Run([]txn.Request{write}, func([]txn.Result) { done = true }) })
			for !done {
				s.pass(time.Millisecond)
			}
		}
		s.pass(5 * time.Second)
		dateOf := func(key string) cluster.Millis {
			for name, c := range s.shipper.reader.latest {
				if name.Name == key {
					return c.Date
				}
			}
			return 0
		}
		if first, second := dateOf(keys[0]), dateOf(keys[1]); first == 0 || second < first {
			fail("a later write has an earlier date", "%d follows %d", second, first)
		}
	})
}
