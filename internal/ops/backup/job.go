package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/driver/snapshot"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// burstBytes is how far a restore may run ahead of its rate.
	burstBytes = 256 << 10
	// The pause between two tries doubles from firstPause up to longestPause.
	firstPause   = 10 * time.Millisecond
	longestPause = time.Second
)

// Options says how hard a backup or a restore works.
type Options struct {
	// WithoutLost lets an export lack the keys of recreated shards. NewValkey says that no Valkey before 9.1 will load it.
	WithoutLost, NewValkey bool
	// WhileFollowing lets a backup or an export be of a cluster that follows another store.
	WhileFollowing bool
	// Parallel is how many shards are under way at once, at least one.
	Parallel int
	// Rate bounds the bytes a second to or from the cluster. Zero is no bound.
	Rate float64
	// Patience is how long one shard or one file may keep failing before the job does.
	Patience time.Duration
	// Progress, if set, is told of each step, one at a time. It must not block.
	Progress func(Progress)
	// Retrying, if set, is told of each failure that is to be tried again. It must not block.
	Retrying func(error)
	// Refused, if set, is told of each key or script that the cluster would not take, one at a time.
	Refused func(error)
	// Tell, if set, is given sentences that the operator should read.
	Tell func(string)
	// Match, unless empty, has glob patterns. A restore or import leaves out keys that fit none.
	Match []string
	// Hashes has a restore leave out all that lies elsewhere.
	Hashes Hashes
	// Afresh has a restore or import take no notice of an earlier run that was interrupted.
	Afresh bool
	// Incremental makes a backup the next of a series, which sends only what the last one lacks.
	Incremental bool
	// AsBase ties a backup to the feed of changes in its place. It does not go with resuming.
	AsBase bool
	// Fleet may be nil.
	Fleet *Fleet

	// tying is set while a base is written.
	tying *tying
	// erase has a restore delete a key whose entry has expired.
	erase bool
	// crew is set while the nodes do the work.
	crew *crew
	// scratch is the directory for spools, if not the system's.
	scratch     string
	overlapKeys int // in place of the constant
}

func (o *Options) matches(key []byte) bool {
	return len(o.Match) == 0 || slices.ContainsFunc(o.Match, func(pattern string) bool { return command.Match([]byte(pattern), key) })
}

// Progress is how far one pass has got.
type Progress struct {
	// Pass is "copied", "verified", "prepared", "restored", "replayed", "exported", "compared", "imported" or "checked".
	Pass string
	// Shards of AllShards are done, and Contents is what they hold.
	Shards, AllShards int
	// A pass over an RDB file has Offset and Size, in bytes, in place of those.
	Offset, Size int64
	Contents
}

func (o *Options) report(p Progress) {
	if o.Progress != nil {
		o.Progress(p)
	}
}

func (o *Options) tell(format string, args ...any) {
	if o.Tell != nil {
		o.Tell(fmt.Sprintf(format, args...))
	}
}

// Cluster takes requests to shards, as a dispatch.Dispatcher does.
type Cluster interface {
	Spec() cluster.Spec
	Map() cluster.Map
	Format() cluster.Format
	Submit(calls ...router.Call)
}

// worker does one shard after another, and says what each holds.
type worker func(ctx context.Context, shard cluster.ShardID, add adder) (Contents, error)

// adder makes shards part of a pass, unless they are already.
type adder func(iter.Seq[cluster.ShardID])

// A worker returns errLater to get a shard again after the others, and errLeftOut to do without it.
var errLater, errLeftOut = errors.New("later"), errors.New("left out")

// eachShard makes one pass over the shards, and stops at the first other failure.
func (o *Options) eachShard(ctx context.Context, pass string, shards []cluster.ShardID, work worker) error {
	var mu sync.Mutex
	progress := Progress{Pass: pass}
	report := func(done int, contents Contents) {
		mu.Lock()
		defer mu.Unlock()
		progress.Shards += done
		progress.add(contents)
		o.report(progress)
	}
	var queue []cluster.ShardID
	added := make(map[cluster.ShardID]bool, len(shards))
	add := func(more iter.Seq[cluster.ShardID]) {
		mu.Lock()
		defer mu.Unlock()
		for shard := range more {
			if !added[shard] {
				queue, added[shard], progress.AllShards = append(queue, shard), true, progress.AllShards+1
			}
		}
	}
	// A worker that adds a shard, or puts one back, is still there to take it.
	next := func() (shard cluster.ShardID, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		if ok = len(queue) > 0; ok {
			shard, queue = queue[0], queue[1:]
		}
		return shard, ok
	}
	add(slices.Values(shards))
	report(0, Contents{})
	group, ctx := errgroup.WithContext(ctx)
	for range min(max(o.Parallel, 1), len(shards)) {
		group.Go(func() error {
			for shard, ok := next(); ok && ctx.Err() == nil; shard, ok = next() {
				switch contents, err := work(ctx, shard, add); {
				case err == nil:
					report(1, contents)
				case errors.Is(err, errLater):
					mu.Lock()
					queue = append(queue, shard)
					mu.Unlock()
				case !errors.Is(err, errLeftOut):
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// retry repeats a step while it fails in a way that may pass, until Patience
// after its first failure.
func (o *Options) retry(ctx context.Context, mayPass func(error) bool, step func() error) error {
	var b backoff
	for {
		if err := b.wait(ctx); err != nil {
			return err
		}
		err := step()
		if err != nil && ctx.Err() != nil {
			return ctx.Err() // the step's own error is only a symptom
		} else if err == nil || !mayPass(err) {
			return err
		}
		if err := b.fail(o, err); err != nil {
			return err
		}
	}
}

// backoff spaces the tries of one step.
type backoff struct {
	failedAt, nextTry time.Time
	pause             time.Duration
}

// fail takes a failure that may pass, and returns an error if it is time to give up.
// A busy replica is serving, often this very job, so that uses up no patience.
func (b *backoff) fail(o *Options, err error) error {
	if errors.Is(err, errRebuilt) {
		return fmt.Errorf("gave up: %w", err)
	}
	now := time.Now()
	if b.failedAt.IsZero() {
		b.failedAt = now
	}
	if errors.Is(err, snapshot.ErrBusy) {
		b.failedAt = time.Time{}
	} else if now.Sub(b.failedAt) >= o.Patience {
		return fmt.Errorf("gave up after %v: %w", o.Patience, err)
	}
	if o.Retrying != nil {
		o.Retrying(err)
	}
	b.pause = min(max(2*b.pause, firstPause), longestPause)
	b.nextTry = now.Add(b.pause/2 + rand.N(b.pause/2))
	return nil
}

// wait returns when the next try is due.
func (b *backoff) wait(ctx context.Context) error {
	if left := time.Until(b.nextTry); left > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(left):
		}
	}
	return nil
}

// unanswered reports whether a request failed on its way, as opposed to being refused by a command or for a split.
func unanswered(err error) bool {
	return (errors.Is(err, router.ErrNotApplied) && !errors.Is(err, cluster.ErrSplit)) || errors.Is(err, router.ErrUnknown)
}

// paceFunc waits until some bytes may move.
type paceFunc func(ctx context.Context, bytes int) error

// pacer holds all the workers of a restore to one rate.
type pacer struct{ limiter *rate.Limiter }

func (o *Options) pacer() pacer {
	if o.Rate == 0 {
		return pacer{rate.NewLimiter(rate.Inf, burstBytes)}
	}
	return pacer{rate.NewLimiter(rate.Limit(o.Rate), burstBytes)}
}

func (p pacer) wait(ctx context.Context, bytes int) error {
	for ; bytes > 0; bytes -= burstBytes {
		if err := p.limiter.WaitN(ctx, min(bytes, burstBytes)); err != nil {
			return err
		}
	}
	return nil
}

// call sends a shard's leader one request, and waits for the result.
func call(ctx context.Context, c Cluster, to cluster.HashRange, write bool, body []byte) router.Result {
	if err := ctx.Err(); err != nil {
		return router.Result{Err: err}
	}
	done := make(chan router.Result, 1)
	c.Submit(router.Call{To: to, Write: write, AtLeader: true, Body: body, Done: func(r router.Result) { done <- r }})
	select {
	case <-ctx.Done():
		return router.Result{Err: ctx.Err()}
	case result := <-done:
		return result
	}
}

// ask runs one command on a shard.
func ask(ctx context.Context, c Cluster, to cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
	result := call(ctx, c, to, write, command.Body(args))
	if result.Err != nil {
		return resp.Value{}, result.Err
	}
	return command.Reply(result.Body)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
