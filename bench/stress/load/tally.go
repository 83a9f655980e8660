package main

import (
	"encoding/json"
	"log"
	"os"
	"slices"
	"sync"
	"time"
)

// tally counts outcomes, and prints them as lines of JSON. It is safe for concurrent use.
type tally struct {
	mu              sync.Mutex
	interval, total outcomes
}

type outcomes struct {
	counts         map[string]int
	served, failed []time.Duration
}

func (t *tally) update(change func(*outcomes)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, o := range []*outcomes{&t.interval, &t.total} {
		if o.counts == nil {
			o.counts = map[string]int{}
		}
		change(o)
	}
}

func (t *tally) count(kind string, n int) { t.update(func(o *outcomes) { o.counts[kind] += n }) }

func (t *tally) fail(kind string, took time.Duration) {
	t.update(func(o *outcomes) {
		o.counts[kind]++
		o.failed = append(o.failed, took)
	})
}

func (t *tally) serve(n int, took time.Duration) {
	kind := "good"
	if *rates != "" && took > *patience {
		kind = "late"
	}
	t.update(func(o *outcomes) {
		o.counts[kind] += n
		o.served = append(o.served, took)
	})
}

func (t *tally) printInterval(at time.Duration) {
	t.mu.Lock()
	o := t.interval
	t.interval = outcomes{}
	t.mu.Unlock()
	o.print(at, false)
}

func (t *tally) printTotal(at time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.total.print(at, true)
}

func (o outcomes) print(at time.Duration, total bool) {
	line := map[string]any{"at": at.Round(10 * time.Millisecond).Seconds(), "total": total, "counts": o.counts, "served_ms": spread(o.served), "failed_ms": spread(o.failed)}
	if err := json.NewEncoder(os.Stdout).Encode(line); err != nil {
		log.Fatal(err)
	}
}

// spread returns the median, the 99th percentile and the longest, in milliseconds.
func spread(times []time.Duration) (ms [3]int64) {
	if len(times) == 0 {
		return ms
	}
	slices.Sort(times)
	for i, share := range []float64{0.5, 0.99, 1} {
		ms[i] = times[int(share*float64(len(times)-1))].Milliseconds()
	}
	return ms
}
