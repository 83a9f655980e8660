package traffic

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

const (
	bulkConnections = 16
	batchKeys       = 128
	batchBytes      = 512 << 10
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
	for _, c := range g.clients[:min(g.cfg.Rate/g.cfg.Count/20+len(g.gateways), len(g.clients))] {
		if err := c.connect(); err != nil {
			return fmt.Errorf("open connections for the traffic: %w", err)
		}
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
// until the context's deadline or, with none, until nothing has succeeded for too long. It returns how many keys it missed.
func (g *Generator) sweep(ctx context.Context, kind check.Kind, skip func(keyID) bool, succeeded func(request, answer)) (missed int, why error) {
	sweep := &loadgen.Sweep{
		Keys: int(g.keys.all), Batch: min(max(batchBytes/max(g.cfg.ValueBytes, g.cfg.ArchiveBytes), 1), batchKeys), Patience: g.patience,
	}
	deadline, timed := ctx.Deadline()
	if timed {
		sweep.Patience = time.Until(deadline)
	}
	g.sweeping.Store(sweep)
	var sweepers []loadgen.Sweeper
	for i := range bulkConnections {
		c := &client{g: g, home: i % len(g.gateways), unordered: true}
		defer c.close()
		sweepers = append(sweepers, func(keys []int, failed func(int, error)) error {
			var requests []request
			for _, key := range keys {
				if !skip(keyID(key)) {
					requests = append(requests, g.newRequest(keyID(key), kind))
				}
			}
			return g.sweepBatch(c, requests, failed, succeeded)
		})
	}
	why = sweep.Run(ctx, sweepers)
	return sweep.Keys - sweep.Done(), why
}

// sweepBatch fails if every reply was one that no retry would change.
func (g *Generator) sweepBatch(c *client, requests []request, failed func(int, error), succeeded func(request, answer)) (hopeless error) {
	if len(requests) == 0 {
		return nil
	}
	unexpected := 0
	c.exchange(requests, false, func(r request, a answer, sent, ended time.Duration) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if r.key < g.keys.recorded {
			g.recordLocked(r, a, sent, ended)
		}
		if a.failure == "" {
			succeeded(r, a)
			return
		}
		why := errors.New(string(a.failure) + ": " + a.detail)
		if failed(int(r.key), why); a.failure == Unexpected {
			if unexpected++; unexpected == len(requests) {
				hopeless = why
			}
		}
	})
	return hopeless
}
