package monitor

import "github.com/prometheus/client_golang/prometheus"

// Closes is a collector of the counts of ended cluster connections, by cause.
type Closes func() map[string]uint64

var closesDesc = prometheus.NewDesc("spotkv_connections_closed_total",
	"Cluster connections that ended: closed by the peer, stuck with bytes unacknowledged or a message unfinished, "+
		"malformed, with no_room for a frame, idle after being replaced, or with a revoked secret.", []string{"cause"}, nil)

// Describe implements prometheus.Collector.
func (Closes) Describe(out chan<- *prometheus.Desc) { out <- closesDesc }

// Collect implements prometheus.Collector.
func (c Closes) Collect(out chan<- prometheus.Metric) {
	for cause, n := range c() {
		out <- prometheus.MustNewConstMetric(closesDesc, prometheus.CounterValue, float64(n), cause)
	}
}
