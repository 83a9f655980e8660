package detsim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/core/planner"
	"github.com/spotkv/spotkv/internal/lab/report"
	workload "github.com/spotkv/spotkv/internal/lab/traffic"
)

// The checks of a busy cell.
const (
	neverCalm     = "a busy cell was not calm before its trouble"
	stayedStormy  = "a busy cell did not return to its calm traffic"
	failedInStorm = "a request failed in a busy cell"
	stalledLong   = "a request stalled in a busy cell"
	servedLess    = "an overloaded cell served too little"
	costMore      = "an operation cost more under overload"
	refusedLate   = "an overloaded cell kept requests waiting"
	falseDeaths   = "an overloaded cell took live machines for dead"
)

const (
	calmSeconds = 3
	// calmMedian is far above the median of a cell whose queues are short.
	calmMedian = 30 * time.Millisecond
	// Once a storm has passed, a second may have framesAfter times the calm's frames. Standbys are still being rebuilt.
	framesAfter = 1.3

	burstTimes, burstSeconds = 3, 4
	// The calm takes three fifths of the queues, so an overloaded cell can serve well over its rate.
	burstServes = 1.3
	// An operation that is served under overload may take burstFrames times the calm's frames.
	burstFrames = 1.15
)

// Storm is some trouble that passes, and what a busy cell must do about it.
type Storm struct {
	Name string
	play func(*busyCell)
	// calmWithin counts from its last event.
	calmWithin, stall time.Duration
	// repairs is how much longer shards may be copied, by design. Until then the cell need only keep its queues short.
	repairs time.Duration
}

// Storms are those that RunStorm plays.
var Storms = []Storm{
	{"loss", func(c *busyCell) { c.losePool(0) }, time.Second, time.Second, 0},
	{"two-losses", func(c *busyCell) { c.losePool(0); c.serve(3); c.losePool(4) }, 5 * time.Second, 2 * time.Second, planner.UndatedTime},
	{"notice", (*busyCell).noticePool, 2 * time.Second, 250 * time.Millisecond, 6 * time.Second},
	{"pause", (*busyCell).pauseBox, 5 * time.Second, 4 * time.Second, 0},
	{"restart", (*busyCell).restartGateways, 5 * time.Second, 2 * time.Second, 0},
	{"burst", (*busyCell).burst, 2 * time.Second, 2 * time.Second, 0},
	{"starved-pools", (*busyCell).starvePools, 2 * time.Second, time.Second, 0},
	{"starved-boxes", (*busyCell).starveBoxes, 2 * time.Second, 2 * time.Second, 0},
	{"busy-hosts", (*busyCell).loseOnBusyHosts, 2 * time.Second, 2 * time.Second, 0},
	{"short-loss", (*busyCell).loseWhileShort, 2 * time.Second, 3 * time.Second, 0},
	{"peak-loss", (*busyCell).loseAtPeak, 2 * time.Second, 2 * time.Second, 0},
}

// StormResult is the outcome of one storm.
type StormResult struct {
	// Report has the figures of each second.
	Report  *report.Report
	Summary string
	// Failures are all the checks that did not hold.
	Failures []Failure
}

// RunStorm plays a storm in a busy cell. Its load is never taken away, and yet it must return to its calm traffic.
func RunStorm(storm Storm, size CellSize, seed uint64, options Options) (result StormResult) {
	defer func() {
		if cause := recover(); cause != nil {
			result.Failures = append(result.Failures, *asFailure(cause))
		}
	}()
	c := newBusyCell(newWorld(seed, options), size)
	result.Report = c.report
	c.warmUp()
	c.serve(calmSeconds)
	storm.play(c)
	c.serve(max(int((storm.calmWithin+storm.repairs)/time.Second)+2, 5))
	c.finish()
	c.judge(storm)
	result.Summary, result.Failures = c.summary(), c.failures
	return result
}

func (c *busyCell) event(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	c.note("storm", "%s", text)
	c.report.Events = append(c.report.Events, report.Event{At: c.now - c.start, Kind: report.Fault, Text: text})
}

func (c *busyCell) losePool(pool int) {
	lost := c.machinesWhere(func(m *machine) bool { return m.facts.Pool == spotMachine(pool).Pool })
	c.event("%d machines vanish", len(lost))
	for _, m := range lost {
		m.process, m.gone = nil, true
	}
}

func (c *busyCell) noticePool() {
	doomed := c.machinesWhere(func(m *machine) bool { return m.facts.Pool == spotMachine(0).Pool })
	c.event("%d machines get 30 s of notice", len(doomed))
	for _, m := range doomed {
		c.doom(m, 30*time.Second)
	}
}

func (c *busyCell) pauseBox() {
	const seconds = 2
	b := pick(c.world, c.boxes...)
	c.event("box %d freezes", slices.Index(c.boxes, b))
	for _, g := range c.gateways {
		if g.box == b {
			g.frozen = c.now
			c.after(seconds*time.Second, g.process.pause(false))
		}
	}
	for _, m := range c.machinesWhere(func(m *machine) bool { return m.box == b }) {
		c.after(seconds*time.Second, m.process.pause(false))
		m.countVoters(c.frozenVoters)
	}
	c.serve(seconds)
	c.event("it wakes")
}

func (c *busyCell) restartGateways() {
	c.event("every gateway restarts")
	for i, g := range c.gateways {
		c.restart(g, spotMachine(i).Zone)
	}
}

func (c *busyCell) burst() {
	c.event("%d times the rate", burstTimes)
	c.times = burstTimes
	c.serve(burstSeconds)
	c.event("the calm's rate")
	c.times = 1
}

func (c *busyCell) require(held bool, check, format string, args ...any) {
	if !held {
		c.failures = append(c.failures, Failure{Check: check, Detail: strings.TrimSpace(fmt.Sprintf(format, args...))})
	}
}

// span sums up some seconds, and returns the frames of an average one.
func (c *busyCell) span(from, to int) (sum workload.Second, frames float64) {
	for _, sent := range c.report.Sent[from:to] {
		frames += sent.Total(report.Frames) / float64(to-from)
	}
	return workload.Sum(c.report.Traffic.Seconds[from:to]), frames
}

func (c *busyCell) judge(storm Storm) {
	end, figures := len(c.report.Sent), &c.report.Headline.Overload
	all, _ := c.span(0, end)
	calm, calmFrames := c.span(0, calmSeconds-1) // the last one's requests may meet the storm
	_, lastFrames := c.span(end-2, end)
	c.require(calm.Errors == 0 && calm.Refused.Total == 0 && calm.Writes.Quantile(0.5) < calmMedian, neverCalm,
		"%d errors, %d refusals, and a median of %v", calm.Errors, calm.Refused.Total, calm.Writes.Quantile(0.5))
	if within := figures.CalmWithin; within == nil {
		c.require(false, stayedStormy, "its last second had errors, refusals or twice the calm's median")
	} else {
		c.require(*within <= (storm.calmWithin+storm.repairs).Seconds(), stayedStormy, "it took %.0f s, not %v", *within, storm.calmWithin+storm.repairs)
	}
	for i := int((c.report.Events[len(c.report.Events)-1].At + storm.calmWithin) / time.Second); storm.repairs > 0 && i < end; i++ {
		s := &c.report.Traffic.Seconds[i]
		c.require(s.Refused.Total == 0 && s.Served.Quantile(0.5) < calmMedian, stayedStormy, "second %d has %d refusals, and a median of %v", i, s.Refused.Total, s.Served.Quantile(0.5))
	}
	c.require(lastFrames <= framesAfter*calmFrames, stayedStormy, "it ends with %.0f frames a second, against %.0f", lastFrames, calmFrames)
	c.require(len(c.errors) == 0, failedInStorm, "%d of them, first: %v", len(c.errors), cmp.Or(c.errors...))
	c.require(all.Stall <= storm.stall, stalledLong, "for %v, over %v", all.Stall, storm.stall)
	if storm.Name != "burst" {
		return
	}
	burst, frames := c.span(calmSeconds, calmSeconds+burstSeconds)
	served, calmServed := float64(burst.Completed)/burstSeconds, float64(calm.Completed)/(calmSeconds-1)
	c.require(served >= burstServes*calmServed, servedLess, "%.0f a second, against %.0f in the calm", served, calmServed)
	c.require(frames/served <= burstFrames*calmFrames/calmServed, costMore, "%.1f frames, against %.1f", frames/served, calmFrames/calmServed)
	c.require(burst.Refused.Max <= time.Second, refusedLate, "a refusal took %v", burst.Refused.Max)
	// The burst overflows the queues before any window can shrink. A connection that then loses
	// a packet twice is silent for 600 ms, and no gateway can tell that from a death.
	atOnset := c.report.Sent[calmSeconds].Total(report.FalseVerdicts)
	c.require(*figures.FalseVerdicts == atOnset && atOnset <= float64(len(c.gateways)/4), falseDeaths, "%.0f times, %.0f of them in the first second", *figures.FalseVerdicts, atOnset)
}

func (c *busyCell) summary() string {
	all, _ := c.span(0, len(c.report.Sent))
	figures := &c.report.Headline.Overload
	return fmt.Sprintf("%d errors, %d refusals, a p99 of %v for reads and %v for writes (%.0f and %.0f ms in the worst 10 s), a stall of %v, %.0f false verdicts, and at most %.2f times the calm's frames",
		all.Errors, all.Refused.Total, all.Reads.Quantile(0.99).Round(time.Millisecond), all.Writes.Quantile(0.99).Round(time.Millisecond),
		c.report.Headline.Reads.Worst.P99, c.report.Headline.Writes.Worst.P99, all.Stall.Round(time.Millisecond), *figures.FalseVerdicts, *figures.FramesOverCalm)
}

// StormsNamed returns the storms of some names, or with "all" every one.
func StormsNamed(names []string) ([]Storm, error) {
	var storms []Storm
	var known []string
	for _, s := range slices.Concat(Storms, TailStorms) {
		if known = append(known, s.Name); slices.Contains(names, s.Name) || slices.Contains(names, "all") {
			storms = append(storms, s)
		}
	}
	for _, name := range names {
		if name != "all" && !slices.Contains(known, name) {
			return nil, fmt.Errorf("there is no storm %q: choose from all, %s", name, strings.Join(known, ", "))
		}
	}
	return storms, nil
}
