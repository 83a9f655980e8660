package gateway

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// reportUsage passes on what the metrics have gained in each interval, until the context ends.
func (s *server) reportUsage(ctx context.Context) {
	host, _ := os.Hostname()
	name := host + " " + s.ports[0].Addr().String()
	before := s.usage()
	if s.others.reachable() {
		s.TellPlanner(&wire.Usage{Answers: true}) // so that the other gateways know of this one at once
	}
	for ticks := time.Tick(wire.UsageInterval); s.TellPlanner != nil; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now := s.usage()
		u := &wire.Usage{Gateway: name, Span: now.Span - before.Span, Clients: now.Clients, NotApplied: now.NotApplied - before.NotApplied, Unknown: now.Unknown - before.Unknown}
		for i := range u.Reads {
			u.Reads[i], u.Writes[i] = now.Reads[i]-before.Reads[i], now.Writes[i]-before.Writes[i]
		}
		u.Answers = s.others.reachable()
		s.TellPlanner(u)
		before = now
	}
}

// usage returns that since the start.
func (s *server) usage() wire.Usage {
	t := s.shared.Totals()
	return wire.Usage{
		Span: time.Since(s.started), Clients: uint64(t.Clients), Reads: callTimes(s.reads), Writes: callTimes(s.writes),
		NotApplied: uint64(t.Failures[0]), Unknown: uint64(t.Failures[1]),
	}
}

func callTimes(histogram prometheus.Observer) (times wire.CallTimes) {
	var m dto.Metric
	_ = histogram.(prometheus.Metric).Write(&m) // a histogram's never fails
	var quicker uint64
	for i, bucket := range m.GetHistogram().GetBucket() {
		times[i], quicker = bucket.GetCumulativeCount()-quicker, bucket.GetCumulativeCount()
	}
	times[len(wire.CallBounds)] = m.GetHistogram().GetSampleCount() - quicker
	return times
}
