// Package loadgen is the load generator. A Load or a Sweep decides when requests
// are sent, and by which connection; what they are, and whether an answer is
// right, is left to a workload such as package traffic or bench. It also has the
// keys, values and Redis connection that those share.
package loadgen

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gammazero/deque"
	"golang.org/x/sync/errgroup"
)

// Caller sends some jobs together on a connection of its own, and returns when
// all have ended. It must not keep the slice. An error ends the load.
type Caller[J any] func(jobs []J) error

// RateChange makes an open loop's rate a multiple of the first, from some time after its start.
type RateChange struct {
	At    time.Duration
	Times float64
}

// Load is a way to keep some callers busy.
type Load[J any] struct {
	Callers []Caller[J]
	// Pipeline is the most jobs that a caller is given at once. Zero is one.
	Pipeline int
	// Draw makes the job that falls due at a time. In a closed loop callers draw at once.
	Draw func(rng *rand.Rand, due time.Time) J
	// Rate, if above zero, makes the loop open: that many jobs a second fall due
	// whatever the callers do. The fields below are for an open loop.
	Rate float64
	// Changes, in order of time, multiply Rate.
	Changes []RateChange
	// Lanes each get an equal share of the jobs. Caller i is in lane i modulo Lanes. Zero is one.
	Lanes int
	// Rotate gives a job to the caller that has rested longest. Otherwise it goes to the
	// one freed last, or else the first, so that a calm run needs only a few connections.
	Rotate bool
	// Backlog is how many jobs may wait in a lane. Another is given to Drop, or
	// without that holds up those behind it, which are still timed from when they were due.
	Backlog int
	Drop    func(J)
}

// Run sends from start until ctx ends, and then waits for the jobs that were drawn.
func (l Load[J]) Run(ctx context.Context, start time.Time, rng *rand.Rand) error {
	l.Pipeline = max(l.Pipeline, 1)
	callers, ctx := errgroup.WithContext(ctx)
	if l.Rate == 0 {
		for _, call := range l.Callers {
			own := rand.New(rand.NewPCG(rng.Uint64(), rng.Uint64()))
			callers.Go(func() error { return l.repeat(ctx, call, own) })
		}
		return callers.Wait()
	}
	lanes := make([]lane[J], min(max(l.Lanes, 1), len(l.Callers)))
	for i, call := range l.Callers {
		lane, inbox := &lanes[i%len(lanes)], make(chan J, 1)
		lane.idle.PushBack(inbox)
		callers.Go(func() error { return l.serve(lane, call, inbox) })
	}
	Pace(ctx, start, l.rateAt, rng, func(due time.Time) {
		job, lane := l.Draw(rng, due), &lanes[rng.IntN(len(lanes))]
		for !lane.offer(job, l.Backlog) {
			if l.Drop != nil {
				l.Drop(job)
			}
			if l.Drop != nil || ctx.Err() != nil {
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
	for i := range lanes {
		lanes[i].close()
	}
	return callers.Wait()
}

func (l Load[J]) rateAt(elapsed time.Duration) float64 {
	times := 1.0
	for _, c := range l.Changes {
		if c.At <= elapsed {
			times = c.Times
		}
	}
	return l.Rate * times
}

func (l Load[J]) repeat(ctx context.Context, call Caller[J], rng *rand.Rand) error {
	for jobs := make([]J, l.Pipeline); ctx.Err() == nil; {
		now := time.Now()
		for i := range jobs {
			jobs[i] = l.Draw(rng, now)
		}
		if err := call(jobs); err != nil {
			return err
		}
	}
	return nil
}

// lane is some callers of an open loop. Jobs wait in it only while none is idle.
type lane[J any] struct {
	mu      sync.Mutex
	idle    deque.Deque[chan J]
	backlog deque.Deque[J]
	closed  bool
}

// offer never waits. It reports whether there was room for the job.
func (l *lane[J]) offer(job J, backlog int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.idle.Len() > 0:
		l.idle.PopFront() <- job
	case l.backlog.Len() < backlog:
		l.backlog.PushBack(job)
	default:
		return false
	}
	return true
}

func (l *lane[J]) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.closed = true; l.idle.Len() > 0; {
		close(l.idle.PopFront())
	}
}

func (l Load[J]) serve(lane *lane[J], call Caller[J], inbox chan J) error {
	var jobs []J
	for job := range inbox {
		for jobs = append(jobs, job); len(jobs) > 0; jobs = l.next(lane, inbox, jobs[:0]) {
			if err := call(jobs); err != nil {
				return err
			}
		}
	}
	return nil
}

// next returns the jobs that wait. If none does, the caller becomes idle.
func (l Load[J]) next(lane *lane[J], inbox chan J, jobs []J) []J {
	lane.mu.Lock()
	defer lane.mu.Unlock()
	for len(jobs) < l.Pipeline && lane.backlog.Len() > 0 {
		jobs = append(jobs, lane.backlog.PopFront())
	}
	switch {
	case len(jobs) > 0:
	case lane.closed:
		close(inbox)
	case l.Rotate:
		lane.idle.PushBack(inbox)
	default:
		lane.idle.PushFront(inbox)
	}
	return jobs
}
