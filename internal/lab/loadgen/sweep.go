package loadgen

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A batch that takes longer than slowBatch is halved. More in flight would only
	// fill queues, until nodes took each other for dead.
	slowBatch  = 200 * time.Millisecond
	retryAfter = 100 * time.Millisecond
)

// Sweeper does something to some keys together, on a connection of its own, and
// calls failed for each that is to be tried again. An error ends its part of the sweep.
type Sweeper func(keys []int, failed func(key int, why error)) error

// Sweep visits every key once, as fast as a store allows, to load or read back data.
type Sweep struct {
	Keys int
	// Batch is the most fresh keys that a sweeper is given at once.
	Batch int
	// Patience is how long it goes on with no success.
	Patience time.Duration

	next, done atomic.Int64
	// lastSuccess is the time since the start.
	lastSuccess atomic.Int64
}

// Done returns how many keys have succeeded. Any goroutine may call it.
func (s *Sweep) Done() int { return int(s.done.Load()) }

// Run returns once every sweeper has run out of keys or given up. Call it once.
func (s *Sweep) Run(ctx context.Context, sweepers []Sweeper) error {
	var group errgroup.Group
	start := time.Now()
	for _, sweeper := range sweepers {
		group.Go(func() error { return s.drive(ctx, sweeper, start) })
	}
	return group.Wait()
}

func (s *Sweep) drive(ctx context.Context, sweeper Sweeper, start time.Time) error {
	var (
		keys, failed []int
		why          error
	)
	for batch := max(s.Batch/8, 1); ctx.Err() == nil; {
		// Failed keys ride along with fresh ones, so one dead shard hides no other.
		retries := min(len(failed), batch)
		keys, failed = append(keys[:0], failed[:retries]...), failed[retries:]
		end := int(s.next.Add(int64(batch)))
		for key := end - batch; key < min(end, s.Keys); key++ {
			keys = append(keys, key)
		}
		if len(keys) == 0 {
			return nil
		}
		before, began := len(failed), time.Now()
		err := sweeper(keys, func(key int, err error) { failed, why = append(failed, key), err })
		failures := len(failed) - before
		if s.done.Add(int64(len(keys) - failures)); err != nil {
			return err
		}
		if failures == 0 && time.Since(began) > slowBatch {
			batch = max(batch/2, min(s.Batch, 4))
		} else {
			batch = min(batch+batch/8+1, s.Batch)
		}
		switch {
		case failures < len(keys):
			s.lastSuccess.Store(int64(time.Since(start)))
		case time.Since(start)-time.Duration(s.lastSuccess.Load()) > s.Patience:
			return why
		default:
			time.Sleep(retryAfter)
		}
	}
	return ctx.Err()
}
