package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spotkv/spotkv/internal/redis/txn"
)

// callBuckets have edges at the 50 ms and 2 s that a notice must not exceed.
var callBuckets = []float64{.00025, .0005, .001, .002, .005, .01, .02, .05, .1, .25, .5, 1, 2, 4}

// callTimes is written by the dispatcher's one stepping goroutine, so it is uncontended.
type callTimes struct{ reads, writes prometheus.Observer }

func (t callTimes) observe(write bool, took time.Duration) {
	if write {
		t.writes.Observe(took.Seconds())
	} else {
		t.reads.Observe(took.Seconds())
	}
}

func (s *server) registerMetrics() {
	metrics := promauto.With(s.Metrics)
	if s.Metrics != nil {
		s.Metrics.MustRegister(s.counts)
	}
	calls := metrics.NewHistogramVec(prometheus.HistogramOpts{
		Name: "spotkv_gateway_call_seconds", Buckets: callBuckets,
		Help: "Time from sending commands to a shard until its answer or a failure, retries included.",
	}, []string{"kind"})
	s.callTimes = callTimes{calls.WithLabelValues("read"), calls.WithLabelValues("write")}

	read := func(n *atomic.Int64) func() float64 { return func() float64 { return float64(n.Load()) } }
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "spotkv_gateway_commands_total", Help: "Commands read from clients."}, read(&s.commands))
	for i, reply := range []string{"NOTAPPLIED", "UNKNOWN"} {
		metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "spotkv_gateway_failures_total", Help: "Commands that failed, by reply.", ConstLabels: prometheus.Labels{"reply": reply},
		}, read(&s.failures[i]))
	}
	for outcome, count := range map[string]func(txn.Counts) uint64{
		"committed": func(c txn.Counts) uint64 { return c.Committed },
		"read":      func(c txn.Counts) uint64 { return c.Read },
		"conflict":  func(c txn.Counts) uint64 { return c.Conflicts },
		"aborted":   func(c txn.Counts) uint64 { return c.Aborted },
		"refused":   func(c txn.Counts) uint64 { return c.Refused },
	} {
		metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "spotkv_gateway_transactions_total", Help: "Attempts at transactions and batches across shards, by outcome.", ConstLabels: prometheus.Labels{"outcome": outcome},
		}, func() float64 { return float64(count(s.coordinator.Counts())) })
	}
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "spotkv_gateway_dropped_clients_total", Help: "Slow or idle clients disconnected because memory was short."}, read(&s.dropped))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "spotkv_gateway_held_bytes", Help: "Memory held for requests and unread replies."}, read(&s.held))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "spotkv_gateway_clients", Help: "Open connections from clients."}, func() float64 {
		s.mu.Lock()
		defer s.mu.Unlock()
		return float64(len(s.sessions))
	})
}
