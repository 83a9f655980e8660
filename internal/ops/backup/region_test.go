package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/ops/follow"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// These tests are of package follow. They are here since only this package can make a base without a cluster.
// Segments and bases are written outside the bubbles of synctest, since their compressors are shared.

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// origin is one shard that ships to a place. Its clock stands at the start of a synctest bubble's.
type origin struct {
	testing.TB
	place  backup.Dir
	shard  *commandtest.Shard
	random *rand.Rand
	chain  *feed.Chain
	steps  []feed.Step
	index  uint64
	// serial is that of its last segment. Its shard's Lead stands for a step of its wall clocks.
	serial, gapIn uint64
	epochs        clock.Epochs
}

var originSpec = cluster.Spec{ID: 7, Shards: 4, Cells: 1}

const originTime cluster.Millis = 946_684_800_000

func newOrigin(t testing.TB, seed uint64) *origin {
	o := &origin{TB: t, place: backup.Dir(t.TempDir()), epochs: clock.Epochs{{}}, shard: commandtest.NewShard(cluster.AllHashes), random: rand.New(rand.NewPCG(seed, 0))}
	o.shard.Fed = func(records []byte) {
		o.index++
		o.steps = append(o.steps, feed.Step{{Index: o.index, Date: originTime + o.shard.Lead, Lead: o.shard.Lead, HasLead: true, Records: records}})
	}
	_, err := feed.Claim(t.Context(), o.place, originSpec.ID)
	check(t, err)
	o.chain = feed.At(o.place, 1)
	o.work(100)
	o.ship(feed.Header{Gaps: []feed.Gap{{Hashes: cluster.AllHashes}}})
	_, err = feed.At(o.place, 1).Read(t.Context(), cluster.AllHashes) // or the shared decoder would be made in a bubble
	check(t, err)
	return o
}

func (o *origin) do(line string) {
	o.shard.Evaluate(originTime, true, command.Body(strings.Fields(line)))
}

func (o *origin) work(requests int) {
	long := strings.Repeat("x", 700)
	forms := []string{
		"incr n#", "set t# # px 1#", "del t# {h}#", "rpush l# #" + long, "lpop l#", "hset {h}# # " + long, "hincrby {h}# n 1", "rename {h}# {h}#",
		"move {h}# 3", "pexpire l# 5#", "hpexpire {h}# 7 fields 1 #", "zincrby z# 1 #" + long, "xadd x# * f " + long, "once token## incr n#",
		"_load return(##)", "rpush big#" + strings.Repeat(" ##", 900), "del big#",
	}
	for range requests {
		o.do(strings.Map(func(c rune) rune {
			if c == '#' {
				return '0' + o.random.Int32N(4)
			}
			return c
		}, forms[o.random.IntN(len(forms))]))
	}
}

func (o *origin) ship(h feed.Header) {
	o.serial++
	h.Cluster, h.CursorsIn, h.Serial, h.Leads = originSpec.ID, o.chain.Next(), o.serial, o.leads()
	h.Through = originTime + cluster.Millis(o.serial) + o.shard.Lead
	h.Latest = h.Through
	if len(h.Gaps) > 0 {
		o.gapIn = o.chain.Next()
	}
	h.GapIn = o.gapIn
	check(o.TB, o.chain.Write(o.Context(), &feed.Segment{Header: h, Steps: o.steps}))
	o.steps = nil
}

func (o *origin) leads() *clock.Leads {
	o.epochs = o.epochs.With(clock.Reading{Date: originTime + cluster.Millis(o.serial) + o.shard.Lead, Lead: o.shard.Lead, HasLead: true})
	return &clock.Leads{Shards: originSpec.Shards, Cells: []cluster.Millis{o.shard.Lead}, Epochs: []clock.Epochs{o.epochs}}
}

// base takes one that has some of the next segment's changes.
func (o *origin) base() {
	o.work(30)
	var entries []command.Entry
	check(o.TB, command.ExportRows(&rows.Overlay{Top: o.shard.Rows, Base: rows.Empty{}}, o.shard.Span, func(e *command.Entry) error {
		own, err := command.DecodeEntry(e.Append(nil))
		own.Redate(o.shard.Lead)
		entries = append(entries, own)
		return err
	}))
	now := originTime + o.shard.Lead
	tie := &backup.Tie{Digest: o.chain.Digest(), Rank: o.serial, Started: now, Finished: now, Leads: o.leads(), LastLeads: o.leads()}
	backup.AddBase(o.TB, o.place, originSpec, o.chain.Next()-1, o.index, tie, entries)
}

func (o *origin) run(segments int) {
	for range segments {
		o.work(60)
		o.ship(feed.Header{})
	}
}

// lose has some requests miss the feed.
func (o *origin) lose() {
	o.work(60)
	o.steps = nil
	o.ship(feed.Header{Gaps: []feed.Gap{{Hashes: cluster.AllHashes, Why: "a shard was recovered"}}})
}

func contentsOf(t *testing.T, shards ...*commandtest.Shard) feedtest.Contents {
	all := feedtest.Contents{}
	for _, s := range shards {
		check(t, all.AddRows(&rows.Overlay{Top: s.Rows, Base: rows.Empty{}}, s.Span))
	}
	return all
}

// second is a cluster in memory that follows an origin.
type second struct {
	*commandtest.Cluster
	origin *origin
	// calls is how many more are answered before the process is taken for killed.
	calls atomic.Int64
}

var errKilled = errors.New("killed")

func newSecond(o *origin) *second {
	s := &second{Cluster: commandtest.NewCluster(3), origin: o}
	s.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		n := s.calls.Add(-1)
		if n < 0 {
			return router.Result{Err: errKilled}
		}
		if n%150 == 149 && len(s.Map().Ranges()) < 8 {
			s.Split(call.To.First)
		}
		if result := apply(); n%7 != 0 {
			return result
		}
		return router.Result{Err: router.ErrUnknown}
	}
	return s
}

func (s *second) region() *follow.Region {
	return &follow.Region{From: s.origin.place, To: &follow.Target{Cluster: s, Parallel: 4, Patience: time.Hour, Tell: func(string) {}}}
}

// killing runs a command again and again, for longer each time, until it is no longer killed.
func (s *second) killing(run func() error) error {
	for calls := int64(1); ; calls += 1 + calls/4 + s.origin.random.Int64N(5) {
		s.calls.Store(calls)
		err := run()
		if synctest.Wait(); !errors.Is(err, errKilled) {
			s.calls.Store(1 << 40)
			return err
		}
	}
}

// followFor runs followers until one has lived for a minute.
func (s *second) followFor(t *testing.T) {
	err := s.killing(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return s.region().Run(ctx)
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the follower has ended with %v", err)
	}
}

func (s *second) cutOver(t *testing.T, acceptLoss bool) (loss *follow.Loss, err error) {
	err = s.killing(func() error {
		loss, err = s.region().CutOver(t.Context(), acceptLoss)
		return err
	})
	return loss, err
}

func (s *second) want(t *testing.T, want feedtest.Contents, open bool) {
	t.Helper()
	var shards []*commandtest.Shard
	for _, r := range s.Map().Ranges() {
		shards = append(shards, s.Shard(r.Shard))
	}
	got := contentsOf(t, shards...)
	if differences := got.Differences(want, 0); differences != nil || len(got) != len(want) {
		t.Fatalf("the second region differs, with %d names for %d: %.600q", len(got), len(want), differences)
	}
	for _, shard := range shards {
		if shard.Evaluate(originTime, false, command.Body(command.Words("_planned"))); shard.Last.Shut == open {
			t.Fatalf("a shard is shut: %v", shard.Last.Shut)
		}
	}
}

func TestASecondRegionHasEachChangeOnceThroughKillsAndGaps(t *testing.T) {
	for seed := range uint64(2) {
		o := newOrigin(t, seed)
		s := newSecond(o)
		o.base()
		o.run(4)
		beforeGap := contentsOf(t, o.shard)
		o.lose()
		o.run(1)
		synctest.Test(t, func(t *testing.T) {
			s.followFor(t)
			s.want(t, beforeGap, false)
		})

		// The recovery has also taken back keys, tokens and scripts that the second region has.
		fed := o.shard.Fed
		o.shard = commandtest.NewShard(cluster.AllHashes)
		o.shard.Fed = fed
		o.base()
		o.run(4)
		o.ship(feed.Header{End: true})
		synctest.Test(t, func(t *testing.T) {
			if loss, err := s.cutOver(t, false); loss != nil || err != nil {
				t.Fatalf("a planned cut-over gives %+v, %v", loss, err)
			}
			s.want(t, contentsOf(t, o.shard), true)
			check(t, s.region().Run(t.Context()))
			s.want(t, contentsOf(t, o.shard), true)
		})
	}
}

func TestAnUnplannedCutOverNamesItsLossAndFencesTheShipper(t *testing.T) {
	for _, gap := range []bool{false, true} {
		o := newOrigin(t, 3)
		s := newSecond(o)
		o.base()
		o.run(2)
		want, through := contentsOf(t, o.shard), originTime+cluster.Millis(o.chain.Next()-1)
		if gap {
			o.lose()
			o.run(1)
		}
		synctest.Test(t, func(t *testing.T) {
			s.followFor(t)
			if _, err := s.cutOver(t, false); !errors.Is(err, follow.ErrWouldLose) {
				t.Fatalf("without the operator's word it gives %v", err)
			}
			s.want(t, want, false)
			loss, err := s.cutOver(t, true)
			if check(t, err); loss == nil || loss.Since < through || (len(loss.Gaps) > 0) != gap {
				t.Fatalf("the loss is named as %+v", loss)
			}
			s.want(t, want, true)
		})
		if err := o.chain.Write(t.Context(), &feed.Segment{}); !errors.Is(err, feed.ErrTaken) {
			t.Fatalf("the old shipper gets %v", err)
		}
	}
}

func TestASecondRegionIsRefilledAfterItsOwnRecovery(t *testing.T) {
	goBack(t, func(s *commandtest.Shard) { s.Recovery = 99 })
}

func TestASecondRegionIsRefilledAfterAStartFromSnapshots(t *testing.T) {
	goBack(t, func(s *commandtest.Shard) { s.Revival = originTime })
}

func goBack(t *testing.T, mark func(*commandtest.Shard)) {
	o := newOrigin(t, 4)
	s := newSecond(o)
	o.base()
	o.run(1)
	s.Intercept = nil
	synctest.Test(t, s.followFor)
	// The shard goes back to an older copy, which has the follower's pact.
	older := rows.NewLayer()
	s.Shard(1).Rows.All(func(c rows.Change) bool {
		older.Append(c)
		return true
	})
	o.run(2)
	synctest.Test(t, s.followFor)
	s.Shard(1).Rows = older
	mark(s.Shard(1))
	o.ship(feed.Header{End: true})
	synctest.Test(t, func(t *testing.T) {
		_, err := s.cutOver(t, false)
		check(t, err)
		s.want(t, contentsOf(t, o.shard), true)
	})
}

func TestADamagedBaseLeavesTheOldKeys(t *testing.T) {
	o := newOrigin(t, 5)
	s := newSecond(o)
	o.base()
	o.run(1)
	want := contentsOf(t, o.shard)
	synctest.Test(t, s.followFor)
	o.lose()
	o.base()
	files, err := filepath.Glob(filepath.Join(string(o.place), "000002", "*", "*"))
	check(t, errors.Join(err, os.Truncate(slices.Max(files), 10)))
	synctest.Test(t, func(t *testing.T) {
		if err := s.region().Run(t.Context()); !errors.Is(err, backup.ErrDamaged) {
			t.Fatalf("the follower ends with %v", err)
		}
		s.want(t, want, false)
	})
}

func TestASpareFollowerStandsByUntilTheOtherIsSilent(t *testing.T) {
	o := newOrigin(t, 6)
	s := newSecond(o)
	s.Intercept = nil
	o.base()
	o.run(1)
	synctest.Test(t, func(t *testing.T) {
		first, spare := s.region(), s.region()
		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		ended := make(chan error)
		go func() { _ = first.Run(ctx) }()
		time.Sleep(time.Second)
		go func() { ended <- spare.Run(t.Context()) }()
		for range 60 {
			if time.Sleep(time.Second); !first.Status().Active || spare.Status().Active {
				t.Fatal("the spare has taken over from a live follower")
			}
		}
		kill()
		if time.Sleep(7 * time.Second); !spare.Status().Active {
			t.Fatal("the spare has not taken over")
		}
		_, err := s.region().CutOver(t.Context(), true)
		check(t, errors.Join(err, <-ended))
		s.want(t, contentsOf(t, o.shard), true)
	})
}

// instant is a cluster that takes every change after a delay, and keeps none.
type instant struct{ *commandtest.Cluster }

func (c instant) Submit(calls ...router.Call) {
	if call := calls[0]; bytes.Contains(call.Body[:min(len(call.Body), 16)], []byte("_follow")) {
		time.AfterFunc(10*time.Millisecond, func() { call.Done(router.Result{Body: []byte("+OK\r\n")}) })
		return
	}
	c.Cluster.Submit(calls...)
}

// BenchmarkFollower shows what one follower carries if its cluster is no limit.
func BenchmarkFollower(b *testing.B) {
	const segments, changes = 5, 100_000
	o := newOrigin(b, 0)
	o.base()
	o.run(1)
	value, dice := make([]byte, 1024), rand.NewChaCha8([32]byte{})
	for range segments {
		for i := range changes {
			_, _ = dice.Read(value)
			o.shard.Evaluate(originTime, true, command.Body([]string{"set", fmt.Sprint("cart:", i), string(value)}))
		}
		o.ship(feed.Header{})
	}
	o.ship(feed.Header{End: true})
	o.shard = nil
	for b.Loop() {
		to := &follow.Target{Cluster: instant{commandtest.NewCluster(2048)}, Parallel: 1024, Patience: time.Hour, Tell: func(string) {}}
		region := &follow.Region{From: o.place, To: to}
		ctx, stop := context.WithCancel(b.Context())
		go func() { _ = region.Run(ctx) }()
		for !region.Status().Ended {
			time.Sleep(time.Millisecond)
		}
		stop()
	}
	b.ReportMetric(float64(b.N*segments*changes)/b.Elapsed().Seconds(), "changes/s")
}
