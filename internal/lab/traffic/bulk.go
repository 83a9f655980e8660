package traffic

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/lab/check"
)

const (
	bulkConnections = 16
	batchKeys       = 128
	batchBytes      = 512 << 10
	// A batch that takes longer than slowBatch is halved. More in flight would only
	// fill queues, until nodes took each other for dead.
	slowBatch  = 200 * time.Millisecond
	retryAfter = 100 * time.Millisecond
)

// Preload writes this generator's share of the data, and opens connections for
// Run. It expects none of the generator's keys to exist.
func (g *Generator) Preload(ctx context.Context) error {
	skip := func(key keyID) bool { f := g.keys.family(key); return f == counter || f == probe }
	missed, why := g.sweep(ctx, check.Write, skip, func(request, answer) {})
	if missed > 0 {
		return fmt.Errorf("preload: %d keys not written: %w", missed, why)
	}
	// With 50 ms of traffic's worth of connections open, a hiccup starts no storm of dials.
	for i := range min(g.cfg.Rate/g.cfg.Count/20+1, g.cfg.Connections) {
		c := &client{g: g, home: i % len(g.gateways)}
		if err := c.connect(); err != nil {
			return fmt.Errorf("open connections for the traffic: %w", err)
		}
		g.warm = append(g.warm, c)
	}
	return nil
}

// readBack reads every key once more. The archive has no history, so its
// answers are judged here.
func (g *Generator) readBack(ctx context.Context) {
	missed, why := g.sweep(ctx, check.Read, func(keyID) bool { return false }, func(r request, a answer) {
		if g.keys.family(r.key) == archive && a.result != 1 {
			g.result.Violations++
			g.result.Lost++
			g.result.addFindings(g.finding(r.key, fmt.Sprintf("violated: a preloaded value was read back as %v", a.result.value())))
		}
	})
	g.result.ReadBack, g.result.Unread = int(g.keys.all)-missed, missed
	g.result.Checked += int(g.keys.all - g.keys.recorded)
	if missed > 0 {
		g.result.addFindings(Finding{Detail: fmt.Sprintf("%d keys were not read back: %v", missed, why)})
	}
}

// sweep reads or writes all keys in pipelined batches, and calls succeeded
// under the lock. A failed request is followed by a new one, recorded apart,
// until nothing has succeeded for too long. It returns how many keys it missed.
func (g *Generator) sweep(ctx context.Context, kind check.Kind, skip func(keyID) bool, succeeded func(request, answer)) (missed int, why error) {
	var next, lastSuccess atomic.Int64
	lastSuccess.Store(int64(g.now()))
	g.done.Store(0)
	g.total.Store(int64(g.keys.all))
	largest := keyID(min(max(batchBytes/max(g.cfg.ValueBytes, g.cfg.ArchiveBytes), 1), batchKeys))

	var workers errgroup.Group
	for i := range bulkConnections {
		workers.Go(func() error {
			c := &client{g: g, home: i % len(g.gateways)}
			defer c.close()
			var (
				failed   []keyID
				requests []request
				last     answer
				batch    = max(largest/8, 1)
			)
			for ctx.Err() == nil {
				// Failed keys ride along with fresh ones, so one dead shard hides no other.
				requests = requests[:0]
				retries := min(len(failed), int(batch))
				for _, key := range failed[:retries] {
					requests = append(requests, g.newRequest(key, kind))
				}
				failed = failed[retries:]
				first := keyID(min(next.Add(int64(batch))-int64(batch), int64(g.keys.all)))
				for key := first; key < min(first+batch, g.keys.all); key++ {
					if skip(key) {
						g.done.Add(1)
					} else {
						requests = append(requests, g.newRequest(key, kind))
					}
				}
				if len(requests) == 0 {
					if first == g.keys.all {
						return nil
					}
					continue
				}
				before, began := len(failed), g.now()
				c.exchange(requests, func(r request, a answer, sent, ended time.Duration) {
					g.mu.Lock()
					defer g.mu.Unlock()
					if r.key < g.keys.recorded {
						g.recordLocked(r, a, sent, ended)
					}
					if a.failure != "" {
						failed, last = append(failed, r.key), a
						return
					}
					g.done.Add(1)
					lastSuccess.Store(int64(ended))
					succeeded(r, a)
				})
				if len(failed) == before && g.now()-began > slowBatch {
					batch = max(batch/2, min(largest, 4))
				} else {
					batch = min(batch+batch/8+1, largest)
				}
				if len(failed)-before == len(requests) {
					if g.now()-time.Duration(lastSuccess.Load()) > g.patience || last.failure == Unexpected {
						return fmt.Errorf("%s: %s", last.failure, last.detail)
					}
					time.Sleep(retryAfter)
				}
			}
			return ctx.Err()
		})
	}
	why = workers.Wait()
	return int(g.total.Load() - g.done.Load()), why
}
