package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

// calmMedians is the multiple of the calm's median latency up to which a second counts as calm.
const calmMedians = 2

// Overload is how much of the offered load was served, and what that cost. A nil figure was not seen.
type Overload struct {
	// ServedPerSecond is the median of the operations that succeeded in each second.
	ServedPerSecond float64 `json:"served_per_second"`
	// Served is their latency from when they fell due, and InFlight from when they were sent.
	Served   latency.Summary `json:"served"`
	InFlight latency.Summary `json:"in_flight"`
	// InFlightP99 is that of the worst ten seconds.
	InFlightP99 float64 `json:"in_flight_p99_ms"`
	// Refused is the time until a refusal for overload. RefusedShare is of all requests, probes included.
	Refused      latency.Summary `json:"refused"`
	RefusedShare float64         `json:"refused_share"`
	// Unknown and Disconnected are the sums of traffic.Second's.
	Unknown      int `json:"unknown"`
	Disconnected int `json:"disconnected"`
	// CalmWithin is the seconds from the last event to the end of the last second that was not calm.
	CalmWithin *float64 `json:"calm_within_s"`
	// FramesOverCalm is the frames of the busiest second from the first fault on, over the calm's median.
	FramesOverCalm *float64 `json:"frames_over_calm"`
	// FramesPerServed is all frames over the operations that succeeded.
	FramesPerServed *float64 `json:"frames_per_served"`
	FalseVerdicts   *float64 `json:"false_verdicts"`
}

// overload takes the sum of all seconds, and the range of those that are the calm.
func (r *Report) overload(all *traffic.Second, calmFrom, calmEnd int) Overload {
	seconds := r.Traffic.Seconds
	o := Overload{
		Served: all.Served.Summary(), InFlight: all.InFlight.Summary(), Refused: all.Refused.Summary(),
		RefusedShare: float64(all.Refused.Total) / float64(max(all.Refused.Total+all.Operations()+uint64(r.Traffic.Probes), 1)),
		Unknown:      all.Unknown, Disconnected: all.Disconnected,
		CalmWithin: r.calmWithin(traffic.Sum(seconds[calmFrom:calmEnd])),
	}
	var completed []float64
	var inFlight latency.Series
	for i := range seconds {
		if s := &seconds[i]; s.Operations()+s.Refused.Total > 0 {
			completed, inFlight = append(completed, float64(s.Completed)), append(inFlight, s.InFlight)
		}
	}
	o.ServedPerSecond, o.InFlightP99 = median(completed), inFlight.Worst(0).P99
	if len(r.Sent) == 0 {
		return o
	}
	sent := Sent{}
	for _, s := range r.Sent {
		sent.Add(s, 1)
	}
	o.FramesPerServed, o.FalseVerdicts = ratio(new(sent.Total(Frames)), float64(all.Served.Total)), new(math.Round(sent.Total(FalseVerdicts)))
	if frames := totals(r.Sent, Frames); calmEnd < len(frames) {
		o.FramesOverCalm = ratio(new(slices.Max(frames[calmEnd:])), median(frames[calmFrom:calmEnd]))
	}
	return o
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// calmWithin is nil if the traffic did not end calm.
func (r *Report) calmWithin(calm traffic.Second) (seconds *float64) {
	if _, faulted := r.firstFault(); !faulted || calm.Operations() == 0 {
		return nil
	}
	last := r.Events[len(r.Events)-1].At
	for i := max(int(last/time.Second), 0); i < len(r.Traffic.Seconds); i++ {
		switch s := &r.Traffic.Seconds[i]; {
		case s.Errors > 0 || s.Refused.Total > 0 ||
			s.Reads.Quantile(0.5) > calmMedians*calm.Reads.Quantile(0.5) || s.Writes.Quantile(0.5) > calmMedians*calm.Writes.Quantile(0.5):
			seconds = nil
		case seconds == nil && s.Operations() > 0:
			seconds = new(max(float64(i)-last.Seconds(), 0))
		}
	}
	return seconds
}

func (r *Report) judgeOverload(limits Limits) {
	o, ran := &r.Headline.Overload, r.Headline.Operations > 0
	if limits.RefusedShare > 0 || (limits.ClientErrors != nil && o.Refused.Count > 0) {
		r.judge("Requests refused for overload", when(ran, 100*o.RefusedShare), 100*limits.RefusedShare, "%")
	}
	r.judgeIfSet("Longest time until a refusal", when(ran, o.Refused.Max), latency.Millis(limits.RefusedWithin), "ms")
	r.judgeIfSet("Worst 10 s p99 of the served, from sending", when(o.InFlight.Count > 0, o.InFlightP99), latency.Millis(limits.InFlightP99), "ms")
	r.judgeIfSet("Time from the last event until it is calm", o.CalmWithin, limits.CalmWithin.Seconds(), "s")
	r.judgeIfSet("Frames in the busiest second over the calm's", o.FramesOverCalm, limits.FramesOverCalm, "×")
	r.judgeIfSet("Frames for an operation served", o.FramesPerServed, limits.FramesPerServed, "")
	if limits.FalseVerdicts != nil {
		r.judge("Live machines taken for dead", o.FalseVerdicts, float64(*limits.FalseVerdicts), "")
	}
}

func (o *Overload) write(w io.Writer) {
	fmt.Fprintf(w, "served %s a second, with a p99 of %s ms, or %s from sending; %s with an unknown outcome\n",
		number(o.ServedPerSecond), number(o.Served.P99), number(o.InFlight.P99), number(float64(o.Unknown)))
	if o.Refused.Count > 0 {
		fmt.Fprintf(w, "refused %s for overload (%s%%), after a median of %s ms and at most %s\n",
			number(float64(o.Refused.Count)), number(100*o.RefusedShare), number(o.Refused.P50), number(o.Refused.Max))
	}
	if o.Disconnected > 0 {
		fmt.Fprintf(w, "%s lost their connection to a gateway that was restarted\n", number(float64(o.Disconnected)))
	}
	if o.FramesPerServed != nil {
		fmt.Fprintf(w, "%s frames for an operation served; %s false verdicts\n", number(*o.FramesPerServed), number(*o.FalseVerdicts))
	}
}
