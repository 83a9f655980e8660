package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

const (
	loadBatch = 250
	// watched is how long other keys are timed, before and after the deadline.
	watchedBefore, watchedAfter = 3 * time.Second, 15 * time.Second
)

// expire gives many keys one deadline, and times other keys on each side of it.
func (o *options) expire(ctx context.Context, gateway *redis.Client) error {
	deadline := time.Now().Add(o.Lead + watchedBefore)
	write := func(keys []int, _ func(int, error)) error {
		batch := gateway.Pipeline()
		for _, i := range keys {
			batch.Do(ctx, "SET", "expiring:"+strconv.Itoa(i), random(16), "PXAT", deadline.UnixMilli())
		}
		_, err := batch.Exec(ctx)
		return err
	}
	sweep := loadgen.Sweep{Keys: o.Expiring, Batch: loadBatch}
	if err := sweep.Run(ctx, slices.Repeat([]loadgen.Sweeper{write}, o.Callers)); err != nil {
		return fmt.Errorf("write the expiring keys: %w", err)
	}
	spare := time.Until(deadline) - watchedBefore
	if spare < 0 {
		return fmt.Errorf("the expiring keys took %v longer to write than --lead allows", -spare.Round(time.Second))
	}
	time.Sleep(spare)

	fmt.Printf("\n| INCR beside %d keys with one deadline | A second | p50, ms | p99, ms | Longest, ms | DBSIZE afterwards |\n|---|--:|--:|--:|--:|--:|\n", o.Expiring)
	for _, phase := range []struct {
		name   string
		length time.Duration
	}{{"before", watchedBefore}, {"after", watchedAfter}} {
		took, perSecond, err := o.measure(ctx, viaGateway(gateway), row("", nil, counts, "INCR", key), phase.length)
		if err != nil {
			return fmt.Errorf("INCR %s the deadline: %w", phase.name, err)
		}
		keys, err := gateway.DBSize(ctx).Result()
		if err != nil {
			return fmt.Errorf("count the keys: %w", err)
		}
		fmt.Printf("| The %.0f s %s it | %.0f | %.2f | %.2f | %.0f | %d |\n", phase.length.Seconds(), phase.name, perSecond, took.P50, took.P99, took.Max, keys)
	}
	return nil
}
