package loadgen

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestEveryJobDrawnIsCalledOrDropped(t *testing.T) {
	for name, load := range map[string]Load[int]{
		"closed":      {Pipeline: 3},
		"open":        {Rate: 1e5, Lanes: 2, Backlog: 1 << 20},
		"open, waits": {Rate: 1e6, Pipeline: 3, Backlog: 4, Rotate: true},
		"open, drops": {Rate: 1e6, Backlog: 1, Drop: func(int) {}},
		"a lane each": {Rate: 1e5, Lanes: 9, Backlog: 1 << 20},
	} {
		const enough = 300
		var drawn, ended atomic.Int64
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		load.Draw = func(*rand.Rand, time.Time) int { return int(drawn.Add(1)) }
		if load.Drop != nil {
			load.Drop = func(int) { ended.Add(1) }
		}
		load.Callers = slices.Repeat([]Caller[int]{func(jobs []int) error {
			if len(jobs) > max(load.Pipeline, 1) {
				return errors.New("too many jobs at once")
			}
			if time.Sleep(50 * time.Microsecond); ended.Add(int64(len(jobs))) >= enough {
				stop()
			}
			return nil
		}}, 4)
		err := load.Run(ctx, time.Now(), rand.New(rand.NewPCG(1, 1)))
		// One job may be waiting for room at the end.
		if missing := drawn.Load() - ended.Load(); err != nil || missing < 0 || missing > 1 || ended.Load() < enough {
			t.Errorf("%s: %d jobs drawn and %d ended: %v", name, drawn.Load(), ended.Load(), err)
		}
	}
}

func TestACallersErrorEndsTheLoad(t *testing.T) {
	broken := errors.New("broken")
	for _, rate := range []float64{0, 1e5} {
		load := Load[int]{Rate: rate, Draw: func(*rand.Rand, time.Time) int { return 0 }, Callers: []Caller[int]{func([]int) error { return broken }}}
		if err := load.Run(t.Context(), time.Now(), rand.New(rand.NewPCG(1, 1))); !errors.Is(err, broken) {
			t.Errorf("at rate %v: %v", rate, err)
		}
	}
}

func TestSweepRetriesAndGivesUpOnlyOnWhatKeepsFailing(t *testing.T) {
	var visits [500]atomic.Int64
	dead, sweep := errors.New("dead"), Sweep{Keys: len(visits), Batch: 16, Patience: time.Millisecond}
	err := sweep.Run(t.Context(), []Sweeper{func(keys []int, failed func(int, error)) error {
		for _, key := range keys {
			if first := visits[key].Add(1) == 1; key == 7 || (first && key%10 == 5) {
				failed(key, dead)
			}
		}
		return nil
	}})
	if !errors.Is(err, dead) || sweep.Done() != len(visits)-1 || visits[5].Load() != 2 || visits[6].Load() != 1 {
		t.Errorf("%d keys done: %v", sweep.Done(), err)
	}
}
