// Command detsim runs the deterministic simulation: many seeds on all cores,
// or one seed with its trace.
package main

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/lab/detsim"
)

func main() {
	var options detsim.Options
	trace := &options.Trace
	seeds := flag.Uint64("seeds", 0, "run this many seeds (default 1000 without -for)")
	length := flag.Duration("for", 0, "run seeds for this long")
	from := flag.Uint64("from", 1, "the first seed")
	seed := flag.Uint64("seed", 0, "replay this one seed")
	tracing := flag.Bool("trace", false, "with -seed: show faults, calls, log lines and changes of replicas")
	flag.BoolVar(&trace.Messages, "messages", false, "with -trace: also show messages")
	flag.BoolVar(&trace.Chatter, "chatter", false, "with -messages: also show pings, empty reports and map queries")
	flag.StringVar(&trace.Shard, "shard", "", "with -trace: only this shard, such as 3")
	flag.StringVar(&trace.Node, "node", "", "with -trace: only this process, such as m4 or g0")
	flag.DurationVar(&trace.Since, "since", 0, "with -trace: start at this simulated time")
	flag.BoolVar(&options.PromisesOnly, "promises", false, "check only the promises, not the replicas' inner workings")
	flag.Uint64Var(&options.Timing, "timing", 0, "play the same faults with another deal of the delays")
	flag.BoolVar(&options.Upgrade, "upgrade", false, "begin on an earlier release's format, and end the upgrade among the faults")
	flag.Func("old-format", "with -upgrade, begin on this `format`, and not on the one that the seed picks", func(text string) error {
		_, err := fmt.Sscan(text, &options.OldFormat)
		return err
	})
	flag.BoolVar(&options.Feed, "feed", false, "ship the feed of changes meanwhile, and rebuild every shard from it")
	flag.BoolVar(&options.Deep, "deep", false, "send long pipelines on shared keys, and judge the order of all their writes")
	step := flag.Uint64("step", 1, "run every so many seeds: 8 from seed 8 gives only sieges")
	until := flag.String("until", "", "end a sweep once a check with this text in its name has failed")
	var storms stormFlags
	storms.register()
	flag.Parse()
	if flag.NArg() > 0 || (*tracing && *seed == 0) {
		flag.Usage()
		os.Exit(2)
	}

	// A run keeps little and allocates much, so the default collects far too often.
	debug.SetGCPercent(800)
	var passed bool
	switch {
	case storms.names != "":
		if *tracing {
			trace.To = os.Stdout
		}
		var err error
		if passed, err = storms.play(cmp.Or(*seed, *from), cmp.Or(*seeds, 1), *seed != 0, options); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	case *seed != 0:
		passed = replay(*seed, *tracing, options)
	case *length != 0:
		passed = sweep(*from, *step, cmp.Or(*seeds, math.MaxUint64), *length, *until, options)
	default:
		passed = sweep(*from, *step, cmp.Or(*seeds, 1000), math.MaxInt64, *until, options)
	}
	if !passed {
		os.Exit(1)
	}
}

func replay(seed uint64, tracing bool, options detsim.Options) (passed bool) {
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	if tracing {
		options.Trace.To = out
	}
	r := detsim.Run(seed, options)
	fmt.Fprintf(out, "\nseed %d, %s\n", seed, r.Setup)
	if r.Failure != nil {
		fmt.Fprintf(out, "\n%s\nFAILED at %v: %s\n%s\n", r.Failure.State, r.Elapsed, r.Failure.Check, r.Failure.Detail)
		return false
	}
	fmt.Fprintf(out, "passed after %v, trace hash %016x\n", r.Elapsed, r.Hash)
	return true
}

func sweep(from, step, count uint64, length time.Duration, until string, options detsim.Options) (passed bool) {
	start, results := time.Now(), make(chan detsim.Result)
	var taken atomic.Uint64
	var found atomic.Bool
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= count && time.Since(start) < length && !found.Load(); n = taken.Add(1) {
				results <- detsim.Run(from+(n-1)*step, options)
			}
		})
	}
	go func() {
		workers.Wait()
		close(results)
	}()

	t := totals{times: map[string]int{}, seeds: map[string]int{}, failures: map[string][]failure{}}
	for r := range results {
		if until != "" && r.Failure != nil && strings.Contains(r.Failure.Check, until) {
			found.Store(true)
		}
		if t.add(r); t.runs%10_000 == 0 {
			fmt.Fprintf(os.Stderr, "%d seeds, %d failed\n", t.runs, t.failed)
		}
	}
	t.print(time.Since(start))
	return t.failed == 0
}

// totals sums up many runs.
type totals struct {
	runs, failed int
	simulated    time.Duration
	// times counts how often each state was reached, and seeds in how many runs.
	times, seeds map[string]int
	failures     map[string][]failure
}

type failure struct {
	seed uint64
	at   time.Duration
}

func (t *totals) add(r detsim.Result) {
	t.runs++
	t.simulated += r.Elapsed
	for what, n := range r.Reached {
		t.times[what] += n
		t.seeds[what]++
	}
	if r.Failure != nil {
		t.failed++
		t.failures[r.Failure.Check] = append(t.failures[r.Failure.Check], failure{r.Seed, r.Elapsed})
	}
}

func (t *totals) print(took time.Duration) {
	fmt.Printf("%10s %8s\n", "times", "seeds")
	for _, what := range slices.Sorted(maps.Keys(t.times)) {
		fmt.Printf("%10d %8d  %s\n", t.times[what], t.seeds[what], what)
	}
	checks := slices.Sorted(maps.Keys(t.failures))
	slices.SortStableFunc(checks, func(a, b string) int { return len(t.failures[b]) - len(t.failures[a]) })
	for _, check := range checks {
		failures := t.failures[check]
		slices.SortFunc(failures, func(a, b failure) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.seed, b.seed)) })
		fmt.Printf("\nFAILED in %d seeds: %s\n  shortest:", len(failures), check)
		for _, f := range failures[:min(len(failures), 6)] {
			fmt.Printf(" %d (%.1fs)", f.seed, f.at.Seconds())
		}
		fmt.Printf("\n  go run ./cmd/detsim -seed %d -trace\n", failures[0].seed)
	}
	fmt.Printf("\n%d seeds, %d failed; %v simulated in %v\n", t.runs, t.failed, t.simulated.Round(time.Second), took.Round(time.Millisecond))
}
