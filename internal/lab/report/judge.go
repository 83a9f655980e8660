package report

import (
	"cmp"
	"fmt"

	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

// Verdict is one limit, judged.
type Verdict struct {
	Name string `json:"name"`
	// Measured is nil if the run did not show it, and then the limit did not hold.
	Measured *float64 `json:"measured"`
	Limit    float64  `json:"limit"`
	// Unit is ms, s, × or %, or empty for a count.
	Unit string `json:"unit,omitempty"`
	Held bool   `json:"held"`
}

// Judge works out the figures, and sets Passed if every limit held.
func (r *Report) Judge(limits Limits) {
	if r.Traffic == nil {
		r.Traffic = &traffic.Result{}
	}
	r.Version = Version
	r.measure(limits.Grace)
	r.Verdicts, r.Passed = nil, true
	h, t := &r.Headline, r.Traffic

	// A run that checked nothing proves nothing.
	checked := t.Checked > 0 && t.ReadBack+t.Unread > 0
	r.judge("Keys with a violation", when(checked, t.Violations), 0, "")
	r.judge("Keys with a lost write", when(checked, t.Lost), 0, "")
	r.judge("Keys not read back", when(checked, t.Unread), 0, "")
	r.judge("Keys with an unfinished check", when(checked, t.Inconclusive), 0, "")
	if len(r.Crashes) > 0 {
		r.judge("Processes that ended by themselves", when(true, len(r.Crashes)), 0, "")
	}
	if limits.ClientErrors != nil {
		r.judge("Client errors", when(h.Operations > 0, h.ClientErrors), float64(*limits.ClientErrors), "")
	}
	r.judgeOverload(limits)
	r.judgeIfSet("Longest stall of any shard", when(h.Operations > 0, h.StallMillis), latency.Millis(limits.Stall), "ms")
	r.judgeIfSet("Longest wait of a read with no write pending", when(h.ReadWaitMillis > 0, h.ReadWaitMillis), latency.Millis(limits.ReadWait), "ms")
	r.judgeIfSet("Longest wait of a write", when(h.WriteWaitMillis > 0, h.WriteWaitMillis), latency.Millis(limits.WriteWait), "ms")
	for _, side := range h.sides() {
		if side.Overall.Count == 0 && h.Operations > 0 {
			continue // the workload has none
		}
		ran := side.Overall.Count > 0
		r.judgeIfSet("Worst 10 s p99, "+side.name, when(ran, side.Worst.P99), latency.Millis(limits.P99), "ms")
		r.judgeIfSet("Worst 10 s p99.9, "+side.name, when(ran, side.Worst.P999), latency.Millis(limits.P999), "ms")
		r.judgeIfSet("The calm's worst 10 s p99, "+side.name, when(side.Calm.P99 > 0, side.Calm.P99), latency.Millis(limits.CalmP99), "ms")
		r.judgeIfSet("Worst 10 s p99 over the calm's, "+side.name, ratio(when(side.Disturbed.P99 > 0, side.Disturbed.P99), side.Calm.P99), limits.P99OverCalm, "×")
	}
	r.judgeIfSet("Time back to five copies", h.FiveCopiesSeconds, limits.FiveCopies.Seconds(), "s")
	// A doomed replica votes until its deadline, so to finish sooner than this earns nothing.
	if due := limits.FiveCopiesInNotice * r.Notice.Seconds(); due > 0 && (r.CopyBound.Seconds() <= due || limits.FiveCopiesOverBound == 0) {
		r.judge("Time back to five copies, within the notice", h.FiveCopiesSeconds, due, "s")
	} else {
		r.judgeIfSet("Time back to five copies over the links' bound", ratio(h.FiveCopiesSeconds, r.CopyBound.Seconds()), limits.FiveCopiesOverBound, "×")
	}
	r.judgeIfSet("Time until every standby is back", h.StandbysSeconds, limits.Standbys.Seconds(), "s")
	r.judgeIfSet("Bytes moved over those lost", h.MovedOverLost, limits.MovedOverLost, "×")
	r.judgeIfSet("Share of them between zones", h.MovedBetweenZones, limits.MovedBetweenZones, "×")
	r.judgeIfSet("Time to mend urgent shards over the time to mend all", h.UrgentShare, limits.UrgentFirst, "×")
	r.judgeIfSet("Time to mend urgent shards", h.UrgentSeconds, limits.UrgentWithin.Seconds(), "s")
	if limits.RefusedShardSeconds != nil {
		r.judge("Shard-seconds without writes", when(h.MajorityLost != nil, h.RefusedShardSeconds), *limits.RefusedShardSeconds, "")
	}
	r.judgeIfSet("Longest time with a late or wrong status", h.StatusLagSeconds, limits.StatusLag.Seconds(), "s")
	if limits.HealthyAtEnd {
		r.judge("Shards not healthy at the end", h.UnhealthyAtEnd, 0, "")
	}
	if limits.MajorityKept {
		r.judge("Shards that lost their majority", h.MajorityLostByVoters, 0, "")
		if h.MajorityLost != nil && *h.MajorityLost > *h.MajorityLostByVoters {
			r.judge("Other shards that stayed unavailable", new(*h.MajorityLost-*h.MajorityLostByVoters), 0, "")
		}
	}
	r.judgeIfSet("Most bytes on a node over its pool's mean", h.BytesOverMean, limits.BytesOverMean, "×")
	r.judgeIfSet("Most load on a node over the mean", h.LoadOverMean, limits.LoadOverMean, "×")
	r.judgeIfSet("Fullest disk", when(h.Fullest > 0, 100*h.Fullest), 100*limits.DiskUse, "%")
	r.judgeCost(limits)
}

func (r *Report) judgeCost(limits Limits) {
	c, known := cmp.Or(r.Cost, &Cost{}), r.Cost != nil
	r.judgeIfSet("Bytes between zones for an operation", when(known, c.PerOperation), limits.BytesPerOperation, "")
	r.judgeIfSet("Packets for an operation", when(known, c.PacketsPerOperation), limits.PacketsPerOperation, "")
	r.judgeIfSet("CPU for an operation", when(known, c.CPUMicrosPerOperation/1000), latency.Millis(limits.CPUPerOperation), "ms")
	r.judgeIfSet("Bytes between zones for a byte moved", c.PerByteMoved, limits.BytesPerByteMoved, "")
	r.judgeIfSet("CPU for a move", c.CPUMillisPerMove, latency.Millis(limits.CPUPerMove), "ms")
	r.judgeIfSet("CPU for a MB moved", c.CPUMillisPerMBMoved, latency.Millis(limits.CPUPerMBMoved), "ms")
	r.judgeIfSet("Bytes written for a byte moved", c.WrittenPerByteMoved, limits.WrittenPerByteMoved, "")
	r.judgeIfSet("Idle share of the nodes' cores in the calm", when(known && r.Cores > 0, 100*(1-c.CalmNodeCores/float64(r.Cores))), 100*limits.CalmIdle, "%")
}

func (r *Report) judge(name string, measured *float64, limit float64, unit string) {
	held := measured != nil && *measured <= limit
	r.Verdicts = append(r.Verdicts, Verdict{name, measured, limit, unit, held})
	r.Passed = r.Passed && held
}

func (r *Report) judgeIfSet(name string, measured *float64, limit float64, unit string) {
	if limit != 0 {
		r.judge(name, measured, limit, unit)
	}
}

func when[T int | float64](known bool, value T) *float64 {
	if !known {
		return nil
	}
	return new(float64(value))
}

func ratio(value *float64, base float64) *float64 {
	if value == nil || base <= 0 {
		return nil
	}
	return new(*value / base)
}

// MeasuredText returns the measured value with its unit.
func (v Verdict) MeasuredText() string {
	if v.Measured == nil {
		return "not seen"
	}
	return quantity(*v.Measured, v.Unit)
}

// LimitText returns the limit with its unit.
func (v Verdict) LimitText() string { return quantity(v.Limit, v.Unit) }

func quantity(value float64, unit string) string {
	if unit == "ms" || unit == "s" {
		return fmt.Sprintf("%s %s", number(value), unit)
	}
	return number(value) + unit
}
