package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/changes"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// These tests give every reader of a feed clocks that are stepped, and places that go back or come to hold another feed.

const hour cluster.Millis = 3_600_000

var twoAtOnce = backup.Options{Parallel: 2}

// restored returns what a moment has.
func restored(t *testing.T, moment *backup.Moment) feedtest.Contents {
	to, mirror := backup.Dir(t.TempDir()), feedtest.NewMirror()
	m, _, err := moment.Write(t.Context(), to, twoAtOnce)
	check(t, err)
	check(t, backup.EachEntry(t.Context(), to, m, 0, twoAtOnce, func(e command.Entry) error { return mirror.Add(&e) }, func(int) error { return nil }))
	contents, err := mirror.Contents()
	check(t, err)
	return contents
}

func wantSame(t *testing.T, got, want feedtest.Contents) {
	t.Helper()
	if differences := got.Differences(want, 0); differences != nil {
		t.Fatalf("the restore differs: %.900s", differences)
	}
}

// runWithLead writes segments while the origin's wall clocks are so far ahead, and then sets them right.
func (o *origin) runWithLead(lead cluster.Millis) {
	o.shard.Lead = lead
	o.do("xgroup create x0 workers 0 mkstream")
	o.run(2)
	o.do("xreadgroup group workers ann count 2 streams x0 >")
	o.run(1)
	o.shard.Lead = 0
}

func TestAStepOfTheClocksChangesNoRestore(t *testing.T) {
	for _, lead := range []cluster.Millis{0, hour, -hour} {
		for _, baseMeanwhile := range []bool{false, true} {
			o := newOrigin(t, 9)
			if baseMeanwhile {
				o.shard.Lead = lead
			}
			o.base()
			o.runWithLead(lead)
			o.ship(feed.Header{})
			want := contentsOf(t, o.shard)
			moment, err := backup.LatestMoment(t.Context(), o.place, twoAtOnce)
			check(t, err)
			wantSame(t, restored(t, moment), want)
			moment, err = backup.FindMoment(t.Context(), o.place, time.UnixMilli(int64(originTime)+int64(o.serial)), twoAtOnce)
			check(t, err)
			wantSame(t, restored(t, moment), want)
		}
	}
}

func (s *second) setLeads(lead cluster.Millis) {
	for _, r := range s.Map().Ranges() {
		s.Shard(r.Shard).Lead = lead
	}
}

// wantAllAfterACutOver ends the feed as planned.
func (s *second) wantAllAfterACutOver(t *testing.T) {
	s.origin.ship(feed.Header{End: true})
	synctest.Test(t, func(t *testing.T) {
		if loss, err := s.cutOver(t, false); loss != nil || err != nil {
			t.Fatalf("a planned cut-over gives %+v, %v", loss, err)
		}
		s.want(t, contentsOf(t, s.origin.shard), true)
	})
}

func TestAStepOfEitherRegionsClocksChangesNoLifetime(t *testing.T) {
	for name, leads := range map[string]struct{ eastAtBase, east, west cluster.Millis }{
		"the first is behind for a while":  {east: -hour},
		"the second is ahead for a while":  {west: hour},
		"the first is wrong from the base": {eastAtBase: -hour, east: -hour},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrigin(t, 10)
			s := newSecond(o)
			s.Intercept = nil
			o.shard.Lead = leads.eastAtBase
			o.base()
			o.run(1)
			synctest.Test(t, s.followFor)
			o.runWithLead(leads.east)
			s.setLeads(leads.west)
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(leads.west.Sub(0)) // or the running time would go back, as in a reboot
				s.followFor(t)
			})
			s.setLeads(0)
			s.wantAllAfterACutOver(t)
		})
	}
}

// image returns what puts the place back as it is now, and has the origin go on from there.
func (o *origin) image() (revert func()) {
	copied, next, gapIn := o.TempDir(), o.chain.Next(), o.gapIn
	check(o.TB, os.CopyFS(copied, os.DirFS(string(o.place))))
	return func() {
		check(o.TB, errors.Join(os.RemoveAll(string(o.place)), os.Rename(copied, string(o.place))))
		o.chain, o.gapIn = feed.At(o.place, next), gapIn
		check(o.TB, o.chain.Check(o.Context()))
	}
}

// consume runs `changes` from the start or from a checkpoint, up to the last segment.
func (o *origin) consume(checkpoint string, to io.Writer) error {
	until := changes.When{Time: time.UnixMilli(int64(originTime) + int64(o.serial))}
	r := changes.Reader{Place: o.place, Since: changes.When{Start: true}, Until: until, Checkpoint: checkpoint, Deliver: changes.ToWriter(to), Tell: func(string) {}}
	ctx, stop := context.WithTimeout(o.Context(), 20*time.Second)
	defer stop()
	return r.Run(ctx)
}

func TestNoReaderGoesOnInARewrittenFeed(t *testing.T) {
	for _, segmentsSince := range []int{0, 2, 5} {
		o := newOrigin(t, 11)
		s, checkpoint := newSecond(o), filepath.Join(t.TempDir(), "checkpoint")
		s.Intercept = nil
		o.base()
		o.run(1)
		revert := o.image()
		o.run(3)
		had := contentsOf(t, o.shard)
		check(t, o.consume(checkpoint, io.Discard))
		synctest.Test(t, s.followFor)

		revert()
		o.lose()
		o.run(segmentsSince)
		if err := o.consume(checkpoint, io.Discard); !errors.Is(err, feed.ErrForked) {
			t.Fatalf("a checkpoint of the old history gives %v", err)
		}
		synctest.Test(t, func(t *testing.T) {
			s.followFor(t)
			s.want(t, had, false) // and not the old base
		})
		o.base()
		s.wantAllAfterACutOver(t)
	}
}

func TestAFollowerWaitsForAPlaceThatIsAway(t *testing.T) {
	o := newOrigin(t, 12)
	s := newSecond(o)
	s.Intercept = nil
	o.base()
	o.run(2)
	away := string(o.place) + ".away"
	synctest.Test(t, func(t *testing.T) {
		var told []string
		region := s.region()
		region.To.Tell = func(news string) { told = append(told, news) }
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- region.Run(ctx) }()
		time.Sleep(10 * time.Second)
		check(t, os.Rename(string(o.place), away))
		time.Sleep(time.Minute)
		check(t, os.Rename(away, string(o.place)))
		time.Sleep(time.Minute)
		stop()
		if err := <-ended; !errors.Is(err, context.Canceled) || strings.Count(strings.Join(told, ""), "Loading") != 1 {
			t.Fatalf("the follower ends with %v, and has told %q", err, told)
		}
	})
	o.run(1)
	s.wantAllAfterACutOver(t)
}

func TestABaseOfAnotherFeedIsNone(t *testing.T) {
	old, next := newOrigin(t, 13), newOrigin(t, 14)
	old.base()
	next.run(2)
	check(t, errors.Join(os.RemoveAll(filepath.Join(string(old.place), "feed")), os.CopyFS(string(next.place), os.DirFS(string(old.place)))))
	if base, _, err := backup.NewestBase(t.Context(), next.place, twoAtOnce); base != nil || err != nil {
		t.Fatalf("the new feed has the base %+v: %v", base, err)
	}
}

func TestNowIsAfterEveryFetchThatMayHaveBegunBeforeIt(t *testing.T) {
	now := backup.NowAfter(&feed.Header{Number: 7})
	// The first of these may have been cut before the command, and the second fetched before it.
	for i, through := range []cluster.Millis{1000, 2000, 2500, 2501} {
		if reached := now.ReachedBy(&feed.Header{Number: 8 + uint64(i), Through: through, Latest: through + 500}); reached != (i == 3) {
			t.Errorf("segment %d reaches it: %v", 8+i, reached)
		}
	}
}

func TestNowIsNotTakenFromAShipperThatHasReadNoClock(t *testing.T) {
	now := backup.NowAfter(&feed.Header{Number: 7})
	for i, h := range []feed.Header{{Latest: 1000, Untimed: true}, {Latest: 1000, Untimed: true}, {Through: 2000, Latest: 9000}, {Through: 9001, Latest: 9500}} {
		h.Number = 8 + uint64(i)
		if reached := now.ReachedBy(&h); reached != (i == 3) {
			t.Errorf("segment %d reaches it: %v", h.Number, reached)
		}
	}
}

func TestNowGoesByEachCellsOwnClock(t *testing.T) {
	now, leads := backup.NowAfter(&feed.Header{Number: 7}), &clock.Leads{Shards: 4, Cells: []cluster.Millis{0, hour}}
	for i, through := range [][2]cluster.Millis{{0, 0}, {0, 0}, {2001, 2000}, {2000, 2001}, {2001, 2001}} {
		latest := cluster.Millis(i+1) * 1000
		h := feed.Header{Number: 8 + uint64(i), Through: through[0], Latest: hour + latest, Leads: leads,
			Cells: []feed.CellDates{{Through: through[0], Latest: latest}, {Through: hour + through[1], Latest: hour + latest}}}
		if reached := now.ReachedBy(h.By(leads)); reached != (i == 4) {
			t.Errorf("segment %d reaches it: %v", h.Number, reached)
		}
	}
}

func TestPruningKeepsTheNewestBaseAmongPlainBackups(t *testing.T) {
	o := newOrigin(t, 15)
	o.base()
	o.run(1)
	o.base()
	o.run(1)
	for range 2 {
		backup.AddBase(t, o.place, originSpec, 0, 0, nil, nil)
	}
	plan, err := backup.PlanPruning(t.Context(), o.place, 1, func(*backup.Manifest) string { return "" }, twoAtOnce)
	check(t, err)
	_, err = plan.Apply(t.Context())
	if check(t, err); strings.Join(plan.Doomed, " ") != "000001 000003" {
		t.Errorf("it deletes %v", plan.Doomed)
	}
	moment, err := backup.LatestMoment(t.Context(), o.place, twoAtOnce)
	check(t, err)
	wantSame(t, restored(t, moment), contentsOf(t, o.shard))
}

func TestAFollowerThatHasItsBaseNeedsNoneToTakeOver(t *testing.T) {
	o := newOrigin(t, 16)
	s := newSecond(o)
	s.Intercept = nil
	o.base()
	o.run(1)
	o.serial += uint64(2 * time.Minute / time.Millisecond)
	o.run(1)
	synctest.Test(t, s.followFor)
	check(t, os.RemoveAll(filepath.Join(string(o.place), "000001")))
	synctest.Test(t, func(t *testing.T) {
		_, err := s.cutOver(t, true)
		check(t, err)
		s.want(t, contentsOf(t, o.shard), true)
	})
}

// The running time stands still while a whole cell reboots, so the lead rises though no wall clock is wrong.
func TestARebootMovesNoDateOfThePast(t *testing.T) {
	o := newOrigin(t, 18)
	o.base()
	o.do("set order paid")
	o.ship(feed.Header{})
	before := time.UnixMilli(int64(originTime) + int64(o.serial))
	o.shard.Lead = hour
	o.do("set order spoilt")
	o.ship(feed.Header{})
	moment, err := backup.FindMoment(t.Context(), o.place, before, twoAtOnce)
	check(t, err)
	if got := restored(t, moment)[feedtest.Name{Hash: cluster.Hash([]byte("order")), Name: "order"}]; !strings.Contains(fmt.Sprint(got), "paid") {
		t.Errorf("before the reboot the order was %v", got)
	}
}

func TestAShortRebootOfTheFirstRegionShortensNoLifetimeInTheSecond(t *testing.T) {
	const downtime cluster.Millis = 3000
	o := newOrigin(t, 19)
	s := newSecond(o)
	s.Intercept = nil
	o.base()
	o.run(1)
	synctest.Test(t, s.followFor)
	o.shard.Lead = downtime
	o.do("set lock ann px 2000")
	o.ship(feed.Header{End: true})
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(downtime.Sub(0))
		_, err := s.cutOver(t, false)
		check(t, err)
		shard := s.Shard(s.Map().ShardOf(cluster.Hash([]byte("lock"))))
		ends, err := command.Reply(shard.Evaluate(originTime, false, command.Body(command.Words("pexpiretime", "lock"))))
		if check(t, err); cluster.Millis(ends.Int) != originTime+downtime+2000 {
			t.Errorf("the lock lasts for %d ms", cluster.Millis(ends.Int)-originTime-downtime)
		}
	})
}

func TestClocksThatAreBehindWhenAClusterIsLostShortenNoLifetime(t *testing.T) {
	o := newOrigin(t, 20)
	o.base()
	o.run(1)
	o.runWithLead(-hour)
	moment, err := backup.LatestMoment(t.Context(), o.place, twoAtOnce)
	check(t, err)
	wantSame(t, restored(t, moment), contentsOf(t, o.shard))
}

func TestAFeedWhoseFirstSegmentsAreDeletedIsNotBegunAgain(t *testing.T) {
	o := newOrigin(t, 21)
	o.run(2)
	o.base()
	check(t, backup.CheckUnbroken(t.Context(), o.place, twoAtOnce))
	check(t, o.place.Delete(t.Context(), feed.Name(1)))
	if err := backup.CheckUnbroken(t.Context(), o.place, twoAtOnce); !errors.Is(err, backup.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestClocksThatWereSetRightBeforeAFollowerBeganCostItNoSecondBase(t *testing.T) {
	o := newOrigin(t, 22)
	s := newSecond(o)
	s.Intercept = nil
	o.epochs, o.shard.Lead = nil, hour
	o.base()
	o.runWithLead(hour)
	o.run(1)
	synctest.Test(t, func(t *testing.T) {
		loads, region := 0, s.region()
		region.To.Tell = func(news string) { loads += strings.Count(news, "Loading") }
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		if err := region.Run(ctx); !errors.Is(err, context.DeadlineExceeded) || loads != 1 {
			t.Fatalf("the follower ends with %v, after %d bases", err, loads)
		}
		s.want(t, contentsOf(t, o.shard), false)
	})
}
