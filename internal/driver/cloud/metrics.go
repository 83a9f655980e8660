package cloud

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type measured struct {
	Provider
	up prometheus.Gauge
}

// Measured returns a provider that tells a registry whether its polls succeed.
func Measured(provider Provider, registry prometheus.Registerer) Provider {
	return measured{provider, promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "spotkv_node_metadata_up", Help: "1 if the last poll of the cloud's metadata service succeeded.",
	})}
}

func (m measured) Poll(ctx context.Context, last Word) (Word, error) {
	word, err := m.Provider.Poll(ctx, last)
	m.up.Set(map[bool]float64{true: 1}[err == nil])
	return word, err
}
