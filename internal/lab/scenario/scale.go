package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
)

// The fleet that scenarios are scaled down from. A node's replicas and MB are those of its voters.
const (
	fullNodes           = 2000
	fullShards          = 200_000
	fullReplicasPerNode = 500
	fullMBPerNode       = 20_000
	fullMbit            = 1000
	fullRate            = 600_000
	fullNotice          = 120 * time.Second
	fullReplacement     = 3 * time.Minute
)

// Facts returns the set-up of a run, with every scale factor.
func (s *Scenario) Facts(plan *Plan) []report.Fact {
	var facts []report.Fact
	scaled := func(name, format string, value, full float64) {
		facts = append(facts, report.Fact{Name: name, Value: fmt.Sprintf(format, value), FullSize: fmt.Sprintf(format, full), Scale: value / full})
	}
	plain := func(name, format string, args ...any) {
		facts = append(facts, report.Fact{Name: name, Value: fmt.Sprintf(format, args...)})
	}
	nodes := float64(s.Fleet.Nodes())
	replicas := float64(s.Shards()*cluster.ReplicationFactor) / nodes
	scaled("Spot nodes", "%.0f", nodes, fullNodes)
	plain("Pools", "%d, the largest with %.0f%% of the nodes", len(s.Fleet.Pools),
		100*float64(slices.MaxFunc(s.Fleet.Pools, func(a, b Pool) int { return a.Nodes - b.Nodes }).Nodes)/nodes)
	plain("Other machines", "%d on-demand, %d for gateways", s.Fleet.OnDemand, s.gatewayCount())
	plain("Cells", "%d", s.Fleet.Cells)
	plain("Boxes", "%d", s.boxes)
	scaled("Shards", "%.0f", float64(s.Shards()), fullShards)
	copies, held := "five voters", 1.0 // held is all that a node holds, over its voters
	if s.Standbys() {
		copies, held = "five voters and a standby", 1+1.0/cluster.ReplicationFactor
	}
	plain("Copies of a shard", "%s", copies)
	scaled("Replicas a node", "%.0f", held*replicas, held*fullReplicasPerNode)
	scaled("Data a node", "%.6g MB", held*s.Data.MBPerNode, held*fullMBPerNode)
	scaled("Data a replica", "%.3g MB", s.Data.MBPerNode/replicas, fullMBPerNode/fullReplicasPerNode)
	if s.Data.DiskFull > 0 && s.Standbys() {
		plain("Disks at the start", "%.0f%% full of voters, and %.0f%% if every standby fits", 100*s.Data.DiskFull, 100*held*s.Data.DiskFull)
	} else if s.Data.DiskFull > 0 {
		plain("Disks at the start", "%.0f%% full", 100*s.Data.DiskFull)
	}
	scaled("Operations a second", "%.0f", float64(s.Traffic.Rate), fullRate)
	scaled("Operations a second a node", "%.0f", float64(s.Traffic.Rate)/nodes, fullRate/fullNodes)
	plain("A round trip", "has at most %d of them, in order", max(s.Traffic.Pipeline, 1))
	plain("Writes in transactions across tags", "%.3g%%", 100*s.Traffic.Transactions)
	if len(plan.Hosts) > 0 {
		plain("Weather", "%s", s.Weather)
	}
	plain("Each shard is probed", "every %.3g s", float64(s.Shards())/float64(s.Traffic.Probes()))
	var notice time.Duration
	for _, step := range plan.Steps {
		notice = max(notice, step.Notice)
	}
	if notice > 0 {
		scaled("Longest notice", "%g s", notice.Seconds(), fullNotice.Seconds())
	}
	if node := s.equip(provider.Spec{}); node.OutMbit > 0 {
		const fullEmptying = fullMBPerNode * 8 / fullMbit
		emptying := s.Data.MBPerNode * 8 / node.OutMbit
		scaled("Link in", "%g Mbit/s", node.InMbit, fullMbit)
		scaled("Link out", "%g Mbit/s", node.OutMbit, fullMbit)
		scaled("Sending a node's voters through its link", "%.3g s", emptying, fullEmptying)
		if notice > 0 {
			scaled("That over the longest notice", "%.2f", emptying/notice.Seconds(), fullEmptying/fullNotice.Seconds())
		}
	}
	if s.Links.OnDemandMbit > 0 {
		scaled("Link of an on-demand node", "%g Mbit/s", s.Links.OnDemandMbit, fullMbit)
	}
	if s.Links.ZoneMbit > 0 {
		plain("Link between two zones", "%g Mbit/s", s.Links.ZoneMbit)
	}
	if s.Links.ZoneDelay > 0 {
		plain("Delay between two zones", "%s each way", s.Links.ZoneDelay)
	}
	if s.Fleet.MemoryMB > 0 {
		plain("Memory a node", "%d MiB", s.Fleet.MemoryMB)
	}
	if s.Fleet.DiskReadDelay > 0 {
		plain("A read that misses the caches", "takes %s more", s.Fleet.DiskReadDelay)
	}
	if s.Fleet.Cores > 0 {
		plain("Cores that a box's nodes share", "%d", s.Fleet.Cores)
	}
	if s.Replacements.After > 0 {
		scaled("Earliest replacement", "%g s", s.scaled(s.Replacements.After).Seconds(), fullReplacement.Seconds())
	}
	if s.Speed != 1 {
		plain("Timetable", "played %g times faster than written", s.Speed)
	}
	for _, e := range s.Events {
		if e.Do == "replay" {
			plain("Trace", "synthetic: resized to this fleet, with made-up notices, at %g times its speed", max(e.Speed, 1)*s.Speed)
		}
	}
	return facts
}

// Notice returns the time from the first step to the first loss, or zero if nothing is lost.
func (p *Plan) Notice() time.Duration {
	if i := slices.IndexFunc(p.Steps, func(s Step) bool { return s.Do == provider.Destroy }); i >= 0 {
		return p.Steps[i].At - p.Steps[0].At
	}
	return 0
}

// CopyBound returns the least time in which the links, at full rate, could bring
// back five copies, counted from the first fault. held has the bytes on each
// machine before that. It is zero if nothing is reclaimed or links are unlimited.
func (p *Plan) CopyBound(held map[string]int64) time.Duration {
	warned := map[string]time.Duration{} // when a machine's copying can start
	var lost []string
	for _, step := range p.Steps {
		for _, id := range step.Machines {
			if _, seen := warned[id]; !seen && (step.Kind == report.Notice || step.Kind == report.Loss) {
				warned[id] = step.At
			}
			if step.Do == provider.Destroy {
				lost = append(lost, id)
			}
		}
	}
	var in, out float64
	for _, m := range p.Machines {
		if m.Role == provider.Spot {
			out += m.OutMbit
			if !slices.Contains(lost, m.ID) {
				in += m.InMbit
			}
		}
	}
	if in == 0 {
		return 0
	}
	if out > 0 {
		in = min(in, out)
	}
	var bound time.Duration
	for _, id := range lost {
		var after int64
		for _, other := range lost {
			if warned[other] >= warned[id] {
				after += held[other]
			}
		}
		bound = max(bound, warned[id]-p.Steps[0].At+time.Duration(float64(after)/provider.BytesPerSecond(in)*float64(time.Second)))
	}
	return bound
}
