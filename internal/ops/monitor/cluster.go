package monitor

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// clusterMetrics describes the whole cluster. It has a path of its own because
// each scrape asks every planner, so only a few processes should be scraped for it.
type clusterMetrics struct{ view *view }

// Describe promises nothing, so that registering does not ask the cluster.
func (clusterMetrics) Describe(chan<- *prometheus.Desc) {}

func (c clusterMetrics) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, labels ...string) func(float64, ...string) {
		desc := prometheus.NewDesc("spotkv_"+name, help, labels, nil)
		return func(value float64, labels ...string) {
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
		}
	}
	up := gauge("cluster_up", "1 if any node answered this process.")
	s, err := c.view.current()
	if err != nil {
		up(0)
		return
	}
	up(1)

	shards := gauge("cluster_shards", "Shards, by state.", "state")
	shards(float64(s.Shards.Healthy), "healthy")
	shards(float64(s.Shards.Degraded), "degraded")
	shards(float64(s.Shards.Parked), "parked")
	shards(float64(s.Shards.Unavailable), "unavailable")
	bySafeCopies := gauge("cluster_shards_by_safe_copies", "Shards, by their caught-up voters on machines that are staying.", "copies")
	for copies, n := range s.Shards.BySafeCopies {
		bySafeCopies(float64(n), strconv.Itoa(copies))
	}
	gauge("cluster_anchored", "Shards with a voter on an on-demand machine.")(float64(s.Shards.Anchored))
	gauge("cluster_standbys", "Shards whose standby is caught up.")(float64(s.Shards.Standbys))
	gauge("cluster_standbys_wanted", "Shards in cells that have standbys on, and six spot pools for them.")(float64(s.StandbysWanted))
	gauge("cluster_standbys_on", "1 unless standbys are turned off, or await an upgrade.")(map[bool]float64{true: 1}[s.StandbysOn])
	gauge("cluster_copies_in_flight", "Moves of replicas that are ordered and not finished.")(float64(s.Copies))
	silent := 0
	for _, cell := range s.Cells {
		if cell.Silent() {
			silent++
		}
	}
	gauge("cluster_tags_too_hot", "Tags with most of a hot shard's load, which no split can spread. At most ten.")(float64(len(s.TooHotTags)))
	gauge("cluster_cells", "Cells, with any that is still gathering machines.")(float64(len(s.Cells)))
	gauge("cluster_cells_silent", "Cells whose planner did not answer.")(float64(silent))
	slow := 0
	for i := range s.Machines {
		if m := &s.Machines[i]; m.Slow && !m.Silent {
			slow++
		}
	}
	gauge("cluster_machines_slow", "Machines that keep others waiting much longer than their neighbours do.")(float64(slow))

	machines := gauge("pool_machines", "A pool's machines, by state.", "pool", "market", "state")
	wanted := gauge("pool_machines_wanted", "How many staying machines a pool should have.", "pool")
	bytes := gauge("pool_bytes", "Bytes of replicas in a pool.", "pool")
	for _, p := range s.Pools {
		name, market := string(p.Name), "spot"
		if p.OnDemand {
			market = "on-demand"
		}
		machines(float64(p.Staying), name, market, "staying")
		machines(float64(p.Leaving), name, market, "leaving")
		machines(float64(p.Silent), name, market, "silent")
		bytes(float64(p.Bytes), name)
		if silent == 0 && s.Unknown == 0 { // a part of the fleet or of the shards would give too low a figure
			wanted(float64(p.Wanted), name)
		}
	}
}
