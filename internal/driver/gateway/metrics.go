package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// Observe implements conn.Process.
func (s *server) Observe(write bool, took time.Duration) {
	if write {
		s.writes.Observe(took.Seconds())
	} else {
		s.reads.Observe(took.Seconds())
	}
}

var (
	callsDesc  = prometheus.NewDesc("spotkv_gateway_command_calls_total", "Commands read from clients, by name.", []string{"command"}, nil)
	errorsDesc = prometheus.NewDesc("spotkv_gateway_error_replies_total", "Error replies, by command and by their first word.", []string{"command", "code"}, nil)
	absentDesc = prometheus.NewDesc("spotkv_gateway_absent_commands_total", "Commands that Valkey, Redis or their modules have and spotkv lacks, by name.", []string{"command"}, nil)
)

func (s *server) collectCounts(out chan<- prometheus.Metric) {
	for command, n := range s.shared.AbsentCommands() {
		out <- prometheus.MustNewConstMetric(absentDesc, prometheus.CounterValue, float64(n), command)
	}
	s.shared.EachCount(func(command, code string, n int64) {
		if code == "" {
			out <- prometheus.MustNewConstMetric(callsDesc, prometheus.CounterValue, float64(n), command)
		} else {
			out <- prometheus.MustNewConstMetric(errorsDesc, prometheus.CounterValue, float64(n), command, code)
		}
	})
}

func (s *server) registerMetrics() {
	metrics := promauto.With(s.Metrics)
	if s.Metrics != nil {
		s.Metrics.MustRegister(prometheus.CollectorFunc(s.collectCounts), prometheus.CollectorFunc(s.collectUsers))
	}
	calls := metrics.NewHistogramVec(prometheus.HistogramOpts{
		Name: "spotkv_gateway_call_seconds", Buckets: wire.CallBounds[:],
		Help: "Time from a command's arrival until its reply, with retries and its wait behind others of its connection.",
	}, []string{"kind"})
	s.reads, s.writes = calls.WithLabelValues("read"), calls.WithLabelValues("write")

	totals := s.shared.Totals
	counter := func(name, help string, labels prometheus.Labels, read func() int64) {
		metrics.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(read()) })
	}
	counter("spotkv_gateway_commands_total", "Commands read from clients.", nil, func() int64 { return totals().Commands })
	for i, reply := range []string{"NOTAPPLIED", "UNKNOWN"} {
		counter("spotkv_gateway_failures_total", "Commands that failed, by reply.", prometheus.Labels{"reply": reply}, func() int64 { return totals().Failures[i] })
	}
	for outcome, count := range map[string]func(txn.Counts) uint64{
		"committed": func(c txn.Counts) uint64 { return c.Committed },
		"read":      func(c txn.Counts) uint64 { return c.Read },
		"conflict":  func(c txn.Counts) uint64 { return c.Conflicts },
		"aborted":   func(c txn.Counts) uint64 { return c.Aborted },
		"refused":   func(c txn.Counts) uint64 { return c.Refused },
	} {
		counter("spotkv_gateway_transactions_total", "Attempts at transactions and batches across shards, by outcome.", prometheus.Labels{"outcome": outcome},
			func() int64 { return int64(count(totals().Transactions)) })
	}
	counter("spotkv_gateway_abandoned_connections_total", "Connections that clients closed after waiting for a reply for 100 ms or more.", nil, s.abandoned.Load)
	counter("spotkv_gateway_dropped_clients_total", "Slow or idle clients disconnected because memory was short.", nil, s.dropped.Load)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "spotkv_gateway_held_bytes", Help: "Memory held for requests and unread replies."}, func() float64 { return float64(totals().HeldBytes) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "spotkv_gateway_clients", Help: "Open connections from clients."}, func() float64 { return float64(totals().Clients) })
}
