package backup_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// missedBehind ships a segment with some gaps, and then more writes. It returns what a follower lacks of them after a minute.
func missedBehind(t *testing.T, gaps []feed.Gap) (differences []string) {
	o := newOrigin(t, 1)
	s := newSecond(o)
	o.base()
	o.run(1)
	o.ship(feed.Header{Gaps: gaps})
	o.run(2)
	synctest.Test(t, s.followFor)
	var shards []*commandtest.Shard
	for _, r := range s.Map().Ranges() {
		shards = append(shards, s.Shard(r.Shard))
	}
	got := contentsOf(t, shards...)
	return got.Differences(contentsOf(t, o.shard), 0)
}

// The gap is in one hash, which no key has.
func TestAGapInOneShardDoesNotStopTheFollower(t *testing.T) {
	for _, gaps := range [][]feed.Gap{nil, {{Hashes: cluster.HashRange{First: 1, Last: 1}, Why: "a shard was recovered"}}} {
		if missed := missedBehind(t, gaps); missed != nil {
			t.Errorf("with the gaps %v the second region differs: %.600q", gaps, missed)
		}
	}
}

// loseOneTag has a request on the tag "gone" miss the feed. The twin, which is to be as the second region, gets all that the gap does not touch.
func loseOneTag(o, twin *origin) {
	both := func(line string) {
		o.do(line)
		twin.do(line)
	}
	o.do("rpush {gone}list 1")
	o.steps = nil
	hash := cluster.Hash([]byte("gone"))
	o.ship(feed.Header{Gaps: []feed.Gap{{Hashes: cluster.HashRange{First: hash, Last: hash}, Why: "a shard has dropped its changes"}}})
	for range 4 {
		o.do("rpush {gone}list 2")
		o.do("incr {gone}money")
		o.do("decr money")
		last := len(o.steps) - 1
		o.steps = append(o.steps[:last-1], slices.Concat(o.steps[last-1], o.steps[last]))
		o.do("decr money")
		both("incr orders")
		o.run(1)
		twin.run(1)
	}
}

func TestALostRegionCostsOnlyWhatAGapHasTouched(t *testing.T) {
	for _, followed := range []bool{false, true} {
		o, twin := newOrigin(t, 2), newOrigin(t, 2)
		s := newSecond(&origin{place: o.place, random: rand.New(rand.NewPCG(1, 1))}) // whose kills leave the twins' draws alike
		for _, each := range []*origin{o, twin} {
			each.base()
			each.run(1)
		}
		synctest.Test(t, s.followFor)
		loseOneTag(o, twin)
		if followed {
			synctest.Test(t, s.followFor)
		}
		o.run(2)
		twin.run(2)
		synctest.Test(t, func(t *testing.T) {
			loss, err := s.cutOver(t, true)
			if check(t, err); loss == nil || len(loss.Gaps) != 1 || loss.Held != 12 {
				t.Fatalf("the loss is named as %+v", loss)
			}
			s.want(t, contentsOf(t, twin.shard), true)
		})
		listed := 0
		for rest := feed.At(feed.Remainder(o.place), 1); ; {
			segment, err := rest.Read(t.Context(), cluster.AllHashes)
			if err != nil {
				break
			}
			listed += len(segment.Steps)
		}
		if listed != 12 {
			t.Errorf("the remainder has %d requests", listed)
		}
	}
}

func TestABaseMakesUpForAGapThatTheFollowerHasGoneBeyond(t *testing.T) {
	o, twin := newOrigin(t, 3), newOrigin(t, 3)
	s := newSecond(o)
	o.base()
	o.run(1)
	loseOneTag(o, twin)
	synctest.Test(t, s.followFor)
	o.base()
	o.run(2)
	o.ship(feed.Header{End: true})
	synctest.Test(t, func(t *testing.T) {
		if loss, err := s.cutOver(t, false); loss != nil || err != nil {
			t.Fatalf("a planned cut-over gives %+v, %v", loss, err)
		}
		s.want(t, contentsOf(t, o.shard), true)
	})
}
