package report

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

// LatencyPoint is one second of the traffic.
type LatencyPoint struct {
	Second      int             `json:"second"`
	Reads       latency.Summary `json:"reads"`
	Writes      latency.Summary `json:"writes"`
	Errors      int             `json:"errors"`
	StallMillis float64         `json:"stall_ms"`
}

// Side is the latency of reads, or of writes.
type Side struct {
	Overall latency.Summary `json:"overall"`
	Worst   latency.Worst   `json:"worst_10s"`
	// Disturbed is the same from the first fault on, and Calm in at most as long a time before it.
	Disturbed latency.Worst `json:"disturbed_10s"`
	Calm      latency.Worst `json:"calm_10s"`
}

// Headline is the figures that matter most. A nil one was not seen: the shards
// never got back to five copies, say, or the cluster gave no status.
type Headline struct {
	Operations uint64 `json:"operations"`
	Reads      Side   `json:"reads"`
	Writes     Side   `json:"writes"`
	// HotKey is its requests, which are in neither side.
	HotKey latency.Summary `json:"hot_key,omitzero"`
	// These are the longest of traffic.Second's from the first fault on.
	ReadWaitMillis  float64 `json:"read_wait_ms"`
	WriteWaitMillis float64 `json:"write_wait_ms"`
	ClientErrors    int     `json:"client_errors"`
	StallMillis     float64 `json:"longest_stall_ms"`
	// UnbrokenStallMillis is that of traffic.Result.UnbrokenStall.
	UnbrokenStallMillis float64         `json:"longest_unbroken_stall_ms"`
	GeneratorLag        latency.Summary `json:"generator_lag"`
	Overload            Overload        `json:"overload"`

	FiveCopiesSeconds *float64 `json:"five_copies_s"`
	// StandbysSeconds is the same until every shard had its standby for good.
	StandbysSeconds *float64 `json:"standbys_s"`
	// MovedOverLost is Report.Moved over LostBytes, and MovedBetweenZones its share that crossed zones.
	MovedOverLost     *float64 `json:"moved_over_lost"`
	MovedBetweenZones *float64 `json:"moved_between_zones"`
	UnhealthyAtEnd    *float64 `json:"shards_unhealthy_at_end"`
	MajorityLost      *float64 `json:"shards_majority_lost"`
	// MajorityLostByVoters leaves out the shards that are only presumed lost, for being unavailable to the end.
	MajorityLostByVoters *float64 `json:"shards_majority_lost_by_voters"`
	// AtEnd divides UnhealthyAtEnd by cause.
	AtEnd Unhealthy `json:"unhealthy_at_end"`
	// RepairSeconds has the separate repairs that FiveCopiesSeconds spans.
	RepairSeconds []float64 `json:"repairs_s"`
	// UrgentShare is the time that some shard had under four safe copies, over the
	// time from then until all had five. Copying in order of arrival gives about 1.
	UrgentShare *float64 `json:"urgent_share"`
	// UrgentSeconds is that first time.
	UrgentSeconds *float64 `json:"urgent_s"`
	// StatusLagSeconds is the longest that the status stayed unanswered or wrong.
	StatusLagSeconds *float64 `json:"status_lag_s"`
	// RefusedShardSeconds adds up the time that shards were parked or unavailable.
	RefusedShardSeconds float64  `json:"refused_shard_seconds"`
	BytesBetweenZones   float64  `json:"bytes_between_zones"`
	BytesOverMean       *float64 `json:"bytes_over_pool_mean"`
	LoadOverMean        *float64 `json:"load_over_mean"`
	Fullest             float64  `json:"fullest_disk"`
}

// Unhealthy counts each shard that is not healthy once.
type Unhealthy struct {
	// LateVoter shards have five voters. Unrepaired ones take writes, but lack a voter or a fair spread.
	LateVoter  int `json:"late_voter"`
	Unrepaired int `json:"unrepaired"`
	// Unreported shards have a majority that answers. The others that are not known to take writes are Stopped.
	Unreported int `json:"unreported"`
	Stopped    int `json:"stopped"`
}

func (s *Shards) unhealthy() Unhealthy {
	return Unhealthy{LateVoter: s.Late, Unrepaired: s.Degraded - s.Late, Unreported: s.Unreported, Stopped: s.Parked + s.Unavailable - s.Unreported}
}

type namedSide struct {
	name string
	Side
}

func (h *Headline) sides() []namedSide { return []namedSide{{"reads", h.Reads}, {"writes", h.Writes}} }

func (r *Report) measure(grace time.Duration) {
	t := r.Traffic
	r.Latency = make([]LatencyPoint, len(t.Seconds))
	for i, s := range t.Seconds {
		r.Latency[i] = LatencyPoint{i, s.Reads.Summary(), s.Writes.Summary(), s.Errors, latency.Millis(s.Stall)}
	}
	// The calm is the seconds from calmFrom to calmEnd, and the disturbance those from disturbedFrom.
	calmFrom, calmEnd, disturbedFrom := 0, len(t.Seconds), 0
	fault, faulted := r.firstFault()
	if faulted {
		calmEnd = min(max(int(fault/time.Second), 0), len(t.Seconds))
		calmFrom, disturbedFrom = max(2*calmEnd-len(t.Seconds), 0), min(calmEnd+int(grace/time.Second), len(t.Seconds))
	}
	all := traffic.Sum(t.Seconds)
	h := Headline{
		Operations:   all.Operations(),
		HotKey:       all.Hot.Summary(),
		ClientErrors: t.ErrorCount(),
		StallMillis:  latency.Millis(t.Stall.Length),
		GeneratorLag: t.Lag.Summary(),
	}
	h.UnbrokenStallMillis = latency.Millis(t.UnbrokenStall.Length)
	h.Reads.Overall, h.Writes.Overall = all.Reads.Summary(), all.Writes.Summary()
	h.Reads.Worst, h.Writes.Worst = worst(t.Seconds, 0)
	h.Reads.Calm, h.Writes.Calm = worst(t.Seconds[:calmEnd], calmFrom)
	h.Reads.Disturbed, h.Writes.Disturbed = worst(t.Seconds, disturbedFrom)
	disturbed := traffic.Sum(t.Seconds[min(calmEnd, disturbedFrom):])
	h.ReadWaitMillis, h.WriteWaitMillis = latency.Millis(disturbed.ReadWait), latency.Millis(disturbed.WriteWait)
	h.FiveCopiesSeconds = mended(r.Samples, fault, (*Shards).short)
	h.StandbysSeconds = mended(r.Samples, fault, (*Shards).lacksStandbys)
	h.MovedOverLost = ratio(new(float64(r.Moved.Bytes)), float64(r.LostBytes))
	h.MovedBetweenZones = ratio(new(float64(r.Moved.FromOtherZones)), float64(r.Moved.Bytes))
	h.RepairSeconds = repairs(r.Samples, fault)
	h.measureSamples(r.Samples)
	h.measureBalance(r.Machines)
	h.StatusLagSeconds = r.statusLag()
	h.Overload = r.overload(&all, calmFrom, calmEnd)
	h.UrgentSeconds, h.UrgentShare = urgency(r.Samples, fault, h.FiveCopiesSeconds)
	r.Headline, r.Cost = h, r.cost()
}

func (r *Report) firstFault() (at time.Duration, found bool) {
	for _, e := range r.Events {
		if e.Kind != Arrival && e.Kind != Remark && (!found || e.At < at) {
			at, found = e.At, true
		}
	}
	return at, found
}

func worst(seconds []traffic.Second, first int) (reads, writes latency.Worst) {
	readSeries, writeSeries := traffic.Series(seconds)
	return readSeries.Worst(first), writeSeries.Worst(first)
}

func (s *Shards) total() int { return s.Healthy + s.Degraded + s.Parked + s.Unavailable }

// short reports whether some shard is not known to have five safe copies.
func (s *Shards) short() bool {
	return s.total() == 0 || s.BySafeCopies[cluster.ReplicationFactor] < s.total()
}

func (s *Shards) lacksStandbys() bool { return s.total() == 0 || s.Standbys < s.total() }

// mended returns the seconds from the fault to the first sample in which the shards
// lack nothing, with no later one in which they do.
func mended(samples []Sample, fault time.Duration, lacking func(*Shards) bool) *float64 {
	var since *float64
	dipped := false
	for _, s := range samples {
		switch {
		case s.Shards == nil || s.At < fault:
		case lacking(s.Shards):
			since, dipped = nil, true
		case since == nil && dipped:
			since = new((s.At - fault).Seconds())
		case since == nil:
			since = new(0.0)
		}
	}
	return since
}

// repairs returns the seconds of each finished spell, from the fault on, in which
// some shard had under five safe copies.
func repairs(samples []Sample, fault time.Duration) (seconds []float64) {
	var from *time.Duration
	for _, s := range samples {
		if s.Shards == nil || s.At < fault {
			continue
		}
		switch short := s.Shards.short(); {
		case short && from == nil:
			from = &s.At
		case !short && from != nil:
			seconds, from = append(seconds, (s.At-*from).Seconds()), nil
		}
	}
	return seconds
}

func urgency(samples []Sample, fault time.Duration, fiveCopies *float64) (seconds, share *float64) {
	var from, until time.Duration
	seen, urgent := false, false
	for _, s := range samples {
		if s.Shards == nil || s.At < fault {
			continue
		}
		if urgent {
			until = s.At
		}
		urgent = s.Shards.BySafeCopies[cluster.ReplicationFactor-1]+s.Shards.BySafeCopies[cluster.ReplicationFactor] < s.Shards.total()
		if urgent && !seen {
			from, seen = s.At, true
		}
	}
	if !seen || fiveCopies == nil {
		return nil, nil
	}
	seconds = new((until - from).Seconds())
	return seconds, ratio(seconds, *fiveCopies-(from-fault).Seconds())
}

func (h *Headline) measureSamples(samples []Sample) {
	for i, s := range samples {
		elapsed := (s.At - samples[max(i-1, 0)].At).Seconds()
		h.BytesBetweenZones += s.Links.BetweenZones * elapsed
		h.Fullest = max(h.Fullest, s.Fullest)
		h.UnhealthyAtEnd = nil
		h.AtEnd = Unhealthy{}
		if s.Shards == nil || s.Shards.total() == 0 {
			continue
		}
		h.UnhealthyAtEnd = new(float64(s.Shards.total() - s.Shards.Healthy))
		h.AtEnd = s.Shards.unhealthy()
		h.RefusedShardSeconds += float64(s.Shards.Parked+s.Shards.Unavailable) * elapsed
		if lost := float64(s.Shards.MajorityLost); h.MajorityLost == nil || lost > *h.MajorityLost {
			h.MajorityLost = &lost
		}
		if lost := float64(s.Shards.MajorityLost - s.Shards.Presumed); h.MajorityLostByVoters == nil || lost > *h.MajorityLostByVoters {
			h.MajorityLostByVoters = &lost
		}
	}
}

func (h *Headline) measureBalance(machines []Machine) {
	pools := map[string][]float64{}
	var loads []float64
	spot := 0
	for _, m := range machines {
		if !m.OnDemand {
			spot++
			pools[m.Pool] = append(pools[m.Pool], float64(m.Bytes))
		}
		if !m.OnDemand && m.Load > 0 {
			loads = append(loads, m.Load)
		}
	}
	idleSeats := max(spot/6*3-len(loads), 0) // every six machines have a team of three
	h.LoadOverMean = maxOverMean(append(loads, make([]float64, idleSeats)...))
	for _, bytes := range pools {
		if skew := maxOverMean(bytes); skew != nil && (h.BytesOverMean == nil || *skew > *h.BytesOverMean) {
			h.BytesOverMean = skew
		}
	}
}

func maxOverMean(values []float64) *float64 {
	var highest, sum float64
	for _, v := range values {
		highest, sum = max(highest, v), sum+v
	}
	return ratio(new(highest*float64(len(values))), sum)
}
