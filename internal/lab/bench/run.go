package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

const (
	maxConnections = 20_000
	maxPipeline    = 10_000
	maxBacklog     = 1 << 16
)

// Load is one run's work.
type Load struct {
	Connections int `json:"connections"`
	// Pipeline is how many requests a connection sends before it waits for all their replies.
	Pipeline  int     `json:"pipeline"`
	ReadShare float64 `json:"read_share"`
	// Rate, if above zero, makes the loop open: requests fall due at that rate
	// whatever the store does, and are timed from then.
	Rate int `json:"rate,omitempty"`
	// HotConnections more connections increment one key as fast as they can.
	HotConnections int           `json:"hot_connections,omitempty"`
	Warmup         time.Duration `json:"warmup_ns"`
	Duration       time.Duration `json:"duration_ns"`
}

// Validate says what is wrong with a load.
func (l Load) Validate() error {
	switch {
	case l.Connections < 1 || l.HotConnections < 0 || max(l.Connections, l.HotConnections) > maxConnections:
		return fmt.Errorf("connections must be 1 to %d", maxConnections)
	case l.Pipeline < 1 || l.Pipeline > maxPipeline:
		return fmt.Errorf("the pipeline must be 1 to %d deep, not %d", maxPipeline, l.Pipeline)
	case !(l.ReadShare >= 0 && l.ReadShare <= 1):
		return fmt.Errorf("the share of reads must be 0 to 1, not %v", l.ReadShare)
	case l.Rate < 0 || l.Warmup < 0 || l.Duration <= 0:
		return errors.New("the duration must be above zero, and the rate and warm-up cannot be negative")
	}
	return nil
}

// Result is what one run measured after its warm-up. Errors and Wrong count the warm-up too.
type Result struct {
	Load Load `json:"load"`
	// PerSecond counts successes on keys other than the hot one.
	PerSecond    float64         `json:"per_second"`
	All          latency.Summary `json:"all"`
	Reads        latency.Summary `json:"reads"`
	Writes       latency.Summary `json:"writes"`
	HotPerSecond float64         `json:"hot_per_second,omitempty"`
	Hot          latency.Summary `json:"hot,omitzero"`
	// WorstReads and WorstWrites are the highest p99 of any ten seconds of an open loop.
	WorstReads  float64 `json:"worst_10s_read_p99_ms,omitempty"`
	WorstWrites float64 `json:"worst_10s_write_p99_ms,omitempty"`
	// ServerCPU is the Meter's time for each operation.
	ServerCPU time.Duration `json:"server_cpu_ns,omitempty"`
	Errors    int           `json:"errors"`
	Wrong     int           `json:"wrong_answers"`
	// Problem describes a wrong answer, or else an error.
	Problem string `json:"problem,omitempty"`
}

func (r Result) String() string {
	text := fmt.Sprintf("%4d connections × %-3d %3.0f%% reads: %7.0f a second, p50 %.2f ms, p99 %.2f ms, max %.0f ms",
		r.Load.Connections, r.Load.Pipeline, 100*r.Load.ReadShare, r.PerSecond, r.All.P50, r.All.P99, r.All.Max)
	if r.Load.Rate > 0 && r.Load.Duration > latency.Window*time.Second {
		text += fmt.Sprintf("; worst 10 s p99 %.2f ms for reads, %.2f ms for writes", r.WorstReads, r.WorstWrites)
	}
	if r.Load.HotConnections > 0 {
		text += fmt.Sprintf("; hot key %.0f INCR a second, p99 %.2f ms", r.HotPerSecond, r.Hot.P99)
	}
	if r.ServerCPU > 0 {
		text += fmt.Sprintf("; %d µs of CPU each", r.ServerCPU.Microseconds())
	}
	if r.Problem != "" {
		text += fmt.Sprintf("; %d errors, %d wrong answers: %q", r.Errors, r.Wrong, r.Problem)
	}
	return text
}

// Run applies one load.
func (b *Bench) Run(ctx context.Context, load Load) (Result, error) {
	if err := load.Validate(); err != nil {
		return Result{}, err
	}
	r := &run{Bench: b, load: load}
	var workers []*worker
	var callers []loadgen.Caller[Op]
	for n := range load.Connections + load.HotConnections {
		conn, err := b.dial(ctx, n)
		if err != nil {
			return Result{}, fmt.Errorf("open connection %d: %w", n+1, err)
		}
		defer conn.Close()
		w := &worker{run: r, conn: conn, hot: n >= load.Connections}
		workers, callers = append(workers, w), append(callers, w.call)
	}
	r.from = b.now() + load.Warmup
	r.to = r.from + load.Duration

	group, running := errgroup.WithContext(ctx)
	running, stop := context.WithDeadline(running, b.epoch.Add(r.to))
	defer stop()
	for _, l := range []loadgen.Load[Op]{
		{Callers: callers[:load.Connections], Pipeline: load.Pipeline, Draw: r.drawOp, Rate: float64(load.Rate), Rotate: true, Backlog: maxBacklog},
		{Callers: callers[load.Connections:], Pipeline: load.Pipeline, Draw: r.drawHot},
	} {
		group.Go(func() error { return l.Run(running, time.Now(), loadgen.NewRand()) })
	}
	cpu := r.meter(running)
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return Result{}, err
	}
	return r.sum(workers, cpu), nil
}

// run is what the workers of one Run share.
type run struct {
	*Bench
	load     Load
	from, to time.Duration

	mu      sync.Mutex
	seconds [Set + 1]latency.Series // empty in a closed loop
}

func (r *run) drawOp(rng *rand.Rand, due time.Time) Op {
	op := r.op(Get, r.draw(rng))
	if op.due = due.Sub(r.epoch); rng.Float64() >= r.load.ReadShare {
		op.Kind, op.ID = Set, r.lastID.Add(1)
	}
	return op
}

func (r *run) drawHot(_ *rand.Rand, due time.Time) Op {
	return Op{Kind: Incr, Key: r.data.Prefix + "hot", due: due.Sub(r.epoch)}
}

// meter returns the servers' CPU time from the end of the warm-up until ctx ends.
func (r *run) meter(ctx context.Context) time.Duration {
	if r.Meter == nil {
		return 0
	}
	select {
	case <-time.After(r.from - r.now()):
	case <-ctx.Done():
	}
	before := r.Meter()
	<-ctx.Done()
	return r.Meter() - before
}

func (r *run) sum(workers []*worker, cpu time.Duration) Result {
	var (
		result        = Result{Load: r.load}
		byKind        [Incr + 1]latency.Histogram
		done, hotDone int
		counts        []int64
		hotErrors     int
		wrong, failed string
	)
	for _, w := range workers {
		for kind := range byKind {
			byKind[kind].Merge(&w.latency[kind])
		}
		if w.hot {
			hotDone, hotErrors, counts = hotDone+w.done, hotErrors+w.errors, append(counts, w.counts...)
		} else {
			done += w.done
		}
		result.Errors, result.Wrong = result.Errors+w.errors, result.Wrong+w.wrong
		wrong, failed = cmp.Or(wrong, w.firstWrong), cmp.Or(failed, w.firstError)
	}
	// Each increment returns a count of its own, and only a failed one leaves a gap.
	slices.Sort(counts)
	if n := len(counts); n > 0 && (counts[n-1]-counts[0] >= int64(n+hotErrors) || len(slices.Compact(counts)) < n) {
		result.Wrong++
		wrong = "the hot key's counts repeat or skip"
	}
	result.Problem = cmp.Or(wrong, failed)
	result.Reads, result.Writes, result.Hot = byKind[Get].Summary(), byKind[Set].Summary(), byKind[Incr].Summary()
	result.WorstReads, result.WorstWrites = r.seconds[Get].Worst(0).P99, r.seconds[Set].Worst(0).P99
	byKind[Get].Merge(&byKind[Set])
	result.All = byKind[Get].Summary()
	result.PerSecond, result.HotPerSecond = float64(done)/r.load.Duration.Seconds(), float64(hotDone)/r.load.Duration.Seconds()
	result.ServerCPU = cpu / time.Duration(max(done+hotDone, 1))
	return result
}
