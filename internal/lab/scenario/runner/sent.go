package runner

import (
	"context"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/ops/monitor"
)

// counterLine is a line of monitor.TrafficPath: a counter, perhaps its kind, and its value.
var counterLine = regexp.MustCompile(`^spotkv_(?:sent_)?(\w+)_total(?:\{kind="(\w+)"\})? (\S+)$`)

// countSent follows the counters of this box's processes, and keeps their timesheets, until ctx ends.
func (r *run) countSent(ctx context.Context) {
	client := &http.Client{Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	var wg sync.WaitGroup
	defer wg.Wait()
	followed := map[int]bool{}
	for at := -time.Second; r.sleepUntil(ctx, at); at += sampleTime {
		for _, m := range r.lastMachines() {
			if m.PID != 0 && !followed[m.PID] {
				followed[m.PID] = true
				wg.Go(func() { r.follow(ctx, client, m, at) })
				if r.opts.Timesheets {
					wg.Go(func() { r.keepTimesheet(ctx, client, m, at) })
				}
			}
		}
	}
}

// follow reads one process's counters at each whole second, until it or ctx ends. One that is
// first seen after the start counts from zero, and what it sent after its last reading is missed.
func (r *run) follow(ctx context.Context, client *http.Client, m provider.Machine, seen time.Duration) {
	var last report.Sent
	lastAt := seen - sampleTime
	if seen > 0 {
		last = report.Sent{}
	}
	for due := max(seen, 0); r.sleepUntil(ctx, due); due = lastAt.Truncate(time.Second) + time.Second {
		counts, err := readCounters(ctx, client, m)
		if err != nil {
			return
		}
		at := time.Since(r.report.Start)
		if last != nil && len(counts) > 0 {
			added := report.Sent{}
			added.Add(counts, 1)
			added.Add(last, -1)
			r.share(added, max(lastAt, 0), at)
		}
		last, lastAt = counts, at
	}
}

// share spreads counts evenly over a time. A reading that is a little late adds nothing to the next second.
func (r *run) share(counts report.Sent, from, to time.Duration) {
	const punctual = 100 * time.Millisecond
	if whole := from.Truncate(time.Second); from-whole < punctual {
		from = whole
	}
	if whole := to.Truncate(time.Second); to-whole < punctual && whole > from {
		to = whole
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for second := from.Truncate(time.Second); second < to; second += time.Second {
		overlap := min(to, second+time.Second) - max(from, second)
		r.report.SentIn(int(second/time.Second)).Add(counts, float64(overlap)/float64(to-from))
	}
}

// readCounters finds none in a build that has none.
func readCounters(ctx context.Context, client *http.Client, m provider.Machine) (report.Sent, error) {
	sender := "node"
	if m.Role == provider.Gateway {
		sender = "gateway"
	}
	counts := report.Sent{}
	err := scrape(ctx, client, m, monitor.TrafficPath, func(line string) (err error) {
		fields := counterLine.FindStringSubmatch(line)
		if fields != nil {
			name := strings.TrimSuffix(sender+"."+fields[1]+"."+fields[2], ".")
			counts[name], err = strconv.ParseFloat(fields[3], 64)
		}
		return err
	})
	return counts, err
}
