package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// TrafficPath has only the metrics of Traffic, which are cheap enough to scrape every second.
const TrafficPath = "/metrics/traffic"

// Traffic is a collector of what a process has sent to the cluster, and of its dials.
// The counters are nil until it has started.
type Traffic func() (counters *wire.Counters, dials uint64)

var (
	messagesDesc      = prometheus.NewDesc("spotkv_sent_messages_total", "Messages sent to nodes and gateways.", []string{"kind"}, nil)
	framesDesc        = prometheus.NewDesc("spotkv_sent_frames_total", "Frames sent, by the kind of their first message. Each is about one packet.", []string{"kind"}, nil)
	routesDesc        = prometheus.NewDesc("spotkv_sent_routes_total", "Routes sent to gateways.", nil, nil)
	dialsDesc         = prometheus.NewDesc("spotkv_dials_total", "Attempts to open a cluster connection.", nil, nil)
	verdictsDesc      = prometheus.NewDesc("spotkv_verdicts_total", "Times that this process took a machine for dead.", nil, nil)
	falseVerdictsDesc = prometheus.NewDesc("spotkv_false_verdicts_total", "Times that a machine which it had taken for dead answered.", nil, nil)
	takeoversDesc     = prometheus.NewDesc("spotkv_takeovers_total", "Elections that this node began because a request was waiting for another leader.", nil, nil)
)

// Describe promises nothing, since a kind appears only once it has been sent.
func (Traffic) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (t Traffic) Collect(out chan<- prometheus.Metric) {
	counters, dials := t()
	if counters == nil {
		return
	}
	give := func(desc *prometheus.Desc, n uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n), labels...)
	}
	for kind, sent := range counters.Kinds() {
		give(messagesDesc, sent.Messages, kind)
		give(framesDesc, sent.Frames, kind)
	}
	give(routesDesc, counters.Routes.Load())
	give(dialsDesc, dials)
	give(verdictsDesc, counters.Verdicts.Load())
	give(falseVerdictsDesc, counters.FalseVerdicts.Load())
	give(takeoversDesc, counters.Takeovers.Load())
}
