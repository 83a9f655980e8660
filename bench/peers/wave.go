package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

// wave reclaims one machine under a steady load, which goes on until ten seconds after the machine has gone.
func (o *options) wave(m *session, c *cluster) bench.Result {
	if m.err != nil {
		return bench.Result{}
	}
	notice, after := 30*time.Second, 10*time.Second
	if o.Quick {
		notice, after = 15*time.Second, 3*time.Second
	}
	const before = time.Second
	var reclaiming errgroup.Group
	ctx, cancel := context.WithTimeout(m.ctx, m.verify+before+notice+after)
	defer cancel()
	reclaiming.Go(func() error {
		if err := sleep(ctx, m.verify+before); err != nil {
			return err
		}
		return c.reclaim(ctx, notice)
	})
	// There are callers enough that none waits for another, unless a shard stalls.
	result := m.run(bench.Load{Connections: 512, Pipeline: 1, ReadShare: 0.7, Rate: int(o.WaveRate), Warmup: m.verify, Duration: before + notice + after})
	if m.err != nil {
		cancel()
	}
	if err := reclaiming.Wait(); err != nil && m.err == nil {
		m.err = fmt.Errorf("the wave: %w", err)
	}
	return result
}

// byHand is a cluster's reclaim for a store that knows nothing of notices. The
// machine is killed when the notice ends or, in the store's favour, once it has been replaced.
func byHand(replace func(context.Context, time.Duration) error, kill func()) func(context.Context, time.Duration) error {
	return func(ctx context.Context, notice time.Duration) error {
		start := time.Now()
		if err := replace(ctx, notice); err != nil {
			return err
		}
		took := time.Since(start)
		fmt.Printf("  five copies again after %.1f s of %v\n", took.Seconds(), notice)
		defer kill()
		return sleep(ctx, notice-took)
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
