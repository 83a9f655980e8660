package runner

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const (
	// A sample is taken every sampleTime, and as much again for each cellsPerSample
	// cells: the box that asks them all has nodes of its own to run.
	sampleTime     = 500 * time.Millisecond
	cellsPerSample = 8
	// statusWait is for one cell. A status of many cells may take three times that.
	statusWait = time.Second
	// steadyFor is how long the cluster must look healthy before a run ends, since
	// a status may be up to 2 s old.
	steadyFor = 3 * time.Second
)

// watch samples the fleet until played is closed and every shard is healthy, or
// the time for healing is up. Several boxes always take all of that time.
func (r *run) watch(ctx context.Context, played <-chan struct{}) error {
	before, err := r.sim.Snapshot()
	if err != nil {
		return err
	}
	r.noteMachines(before)
	beforeAt := time.Since(r.report.Start)
	polls, sampleEvery := r.polls(), sampleTime*time.Duration(1+r.Fleet.Cells/cellsPerSample)
	if polls && r.Limits.StatusLag > 0 {
		sampleEvery = sampleTime // or the lag would be known only roughly
	}
	// When progress was last told, a shard was last unwell, and healing was last told.
	var told, unwell, healed time.Duration
	var rebuilding time.Duration // when a standby or a move was last awaited
	for due := time.Duration(0); r.sleepUntil(ctx, due); due = time.Since(r.report.Start).Truncate(sampleEvery) + sampleEvery {
		at := time.Since(r.report.Start)
		snapshot, err := r.sim.Snapshot()
		if err != nil {
			return err
		}
		r.noteMachines(snapshot)
		var status *admin.Status
		if polls {
			status = r.ask()
		}
		sample := newSample(at, snapshot, status)
		if polls {
			sample.Answered = time.Since(r.report.Start)
		}
		sample.Links = linkUse(before, snapshot, at-beforeAt)
		sample.Use = use(before, snapshot, at-beforeAt)
		before, beforeAt = snapshot, at
		r.record(sample, status)
		if due >= told+tellEvery {
			told = due.Truncate(tellEvery)
			r.tell(sample)
		}
		if !provider.Healthy(status) {
			unwell = at
		} else if step := r.stepBefore(at); step > healed && unwell > step {
			healed = at
			r.say("  every shard is healthy again")
		}
		if r.Limits.Standbys > 0 && (status == nil || status.Shards.Standbys < status.Shards.Total || status.Copies > 0) {
			rebuilding = at
		}
		select {
		case <-played:
			steady := at >= max(unwell, rebuilding, r.stepBefore(at))+steadyFor
			if (steady && !r.opts.Boxes.Several()) || at >= r.plan.Duration+r.HealWithin {
				return nil
			}
		default:
		}
	}
	return nil
}

func (r *run) noteMachines(snapshot provider.Snapshot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.machines = snapshot.Machines
}

func (r *run) lastMachines() []provider.Machine {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.machines
}

// stepBefore returns the time of the last step up to some time, or zero.
func (r *run) stepBefore(at time.Duration) time.Duration {
	steps := r.plan.Steps
	if n := sort.Search(len(steps), func(i int) bool { return steps[i].At > at }); n > 0 {
		return steps[n-1].At
	}
	return 0
}

func (r *run) record(sample report.Sample, status *admin.Status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Samples = append(r.report.Samples, sample)
	if status != nil {
		r.countMoved(status, sample.At)
		r.status = status
		if len(r.plan.Steps) > 0 && sample.At < r.plan.Steps[0].At {
			r.calm = status
		}
	}
}

// countMoved adds what each node has received since the last status. One that has restarted counts from zero.
func (r *run) countMoved(status *admin.Status, at time.Duration) {
	for _, m := range status.Machines {
		if m.Received.Bytes == 0 {
			continue // a new planner has yet to hear from it
		}
		before := r.received[m.Boot]
		r.received[m.Boot] = m.Received
		if len(r.plan.Steps) > 0 && at >= r.plan.Steps[0].At {
			r.report.Moved.Bytes += m.Received.Bytes - before.Bytes
			r.report.Moved.FromOtherZones += m.Received.FromOtherZones - before.FromOtherZones
		}
	}
}

// ask returns the cluster's status, or nil if some cell has no planner just now.
func (r *run) ask() *admin.Status {
	status, err := r.sim.Status(statusWait * time.Duration(min(r.Fleet.Cells, 3)))
	if err != nil || slices.ContainsFunc(status.Cells, func(c admin.CellStatus) bool { return c.Planner == 0 }) {
		return nil
	}
	return status
}

func machinesOf(status *admin.Status) []wire.MachineStatus {
	if status == nil {
		return nil
	}
	return status.Machines
}

func newSample(at time.Duration, snapshot provider.Snapshot, status *admin.Status) report.Sample {
	sample := report.Sample{At: at, Machines: map[string]int{}}
	for _, m := range snapshot.Machines {
		if m.Role != provider.Gateway {
			sample.Machines[string(m.State)]++
		}
	}
	if status != nil {
		s := status.Shards
		sample.Shards = &report.Shards{Healthy: s.Healthy, Degraded: s.Degraded, Parked: s.Parked, Unavailable: s.Unavailable, BySafeCopies: s.BySafeCopies, Standbys: s.Standbys}
		sample.Shards.Late = s.Late
		sample.Shards.Unreported = s.Unreported
	}
	for _, m := range machinesOf(status) {
		if !m.Doomed() && !m.Silent && !m.Gone {
			sample.Staying++
		}
		if m.Capacity > 0 {
			sample.Fullest = max(sample.Fullest, float64(m.Bytes)/float64(m.Capacity))
		}
	}
	return sample
}

func linkUse(before, now provider.Snapshot, elapsed time.Duration) report.Links {
	rate := func(from, to int64) float64 { return float64(to-from) / elapsed.Seconds() }
	links := report.Links{BetweenZones: rate(before.BetweenZones, now.BetweenZones)}
	for _, m := range now.Machines {
		counters, linked := now.Links[m.ID]
		if !linked || m.Role != provider.Spot {
			continue
		}
		in, out := rate(before.Links[m.ID].In, counters.In), rate(before.Links[m.ID].Out, counters.Out)
		links.Limit = provider.BytesPerSecond(max(m.InMbit, m.OutMbit))
		links.Mean, links.MaxIn, links.MaxOut = links.Mean+in, max(links.MaxIn, in), max(links.MaxOut, out)
		links.Nodes++
	}
	links.Mean /= float64(max(links.Nodes, 1))
	return links
}

// use leaves out what a process did between the last sample and its end.
func use(before, now provider.Snapshot, elapsed time.Duration) (u report.Use) {
	for _, m := range now.Machines {
		u.Packets += float64(max(now.Links[m.ID].Packets-before.Links[m.ID].Packets, 0)) / elapsed.Seconds()
		from, to := before.Work[m.PID], now.Work[m.PID]
		u.Written += float64(max(to.Written-from.Written, 0)) / elapsed.Seconds()
		if cores := max(to.CPU-from.CPU, 0).Seconds() / elapsed.Seconds(); m.Role == provider.Gateway {
			u.GatewayCores += cores
		} else {
			u.NodeCores += cores
		}
	}
	return u
}

// tell says how things stand.
func (r *run) tell(sample report.Sample) {
	shards := "no status"
	if s := sample.Shards; s != nil {
		shards = fmt.Sprint(s.Healthy, " healthy")
		for i, n := range []int{s.Degraded, s.Parked, s.Unavailable} {
			if n > 0 {
				shards += fmt.Sprint(", ", n, " ", []string{"degraded", "parked", "unavailable"}[i])
			}
		}
		if r.Standbys() {
			shards += fmt.Sprint("; ", s.Standbys, " standbys")
		}
	}
	if r.generator == nil {
		r.say("  shards: %s", shards)
		return
	}
	recent := r.generator.Recent(int(tellEvery.Seconds()))
	if recent.Operations() == 0 {
		r.say("  no recent request has been answered; shards: %s", shards)
		return
	}
	r.say("  p99 read %.1f ms, write %.1f ms, %d errors, %d refused; shards: %s", latency.Millis(recent.Reads.Quantile(0.99)), latency.Millis(recent.Writes.Quantile(0.99)), recent.Errors, recent.Refused.Total, shards)
}
