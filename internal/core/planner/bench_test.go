package planner

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// BenchmarkWave takes a quarter of every cell at once, and replaces each planner
// half-way through. Times are those of the planner's calls alone.
func BenchmarkWave(b *testing.B) {
	for _, cells := range []int{1, 16, 160} {
		b.Run(fmt.Sprint("cells=", cells), func(b *testing.B) {
			for b.Loop() {
				benchmarkWave(b, cells)
			}
		})
	}
}

func benchmarkWave(b *testing.B, cells int) {
	var calls []time.Duration
	var planners []*Planner
	var slowest float64
	for cell := range cells {
		m := newCellModel(b, larkfield, cluster.CellID(cell), cells)
		m.timed = true
		m.reclaim(30*time.Second, m.pool(0)...)
		bound := m.bound()
		m.run(bound / 2)
		m.takeOver()
		slowest = max(slowest, float64(bound/2+m.heal(10*bound))/float64(bound))
		if m.lost() > 0 {
			b.Fatalf("cell %d lost %d majorities", cell, m.lost())
		}
		calls, planners = append(calls, m.calls...), append(planners, m.planner)
	}
	var total time.Duration
	for _, d := range calls {
		total += d
	}
	slices.Sort(calls)
	b.ReportMetric(total.Seconds()*1e3/float64(cells), "planner-ms/cell")
	b.ReportMetric(calls[len(calls)*9999/10000].Seconds()*1e3, "p99.99-call-ms")
	b.ReportMetric(calls[len(calls)-1].Seconds()*1e3, "longest-call-ms")
	b.ReportMetric(slowest, "time/bound")
	with := heapInUse()
	clear(planners)
	b.ReportMetric((with-heapInUse())/mb/float64(cells), "MB/cell")
	runtime.KeepAlive(calls)
	runtime.KeepAlive(planners)
}

func heapInUse() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkCalls times single calls on a cell at rest.
func BenchmarkCalls(b *testing.B) {
	m := newModel(b, larkfield)
	m.settle(10 * time.Minute)
	founders := larkfield.founders(m.rnd)
	p := m.planner
	run := func(name string, call func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				call()
			}
		})
	}
	run("idle-plan", func() { p.reviewAt = 0; p.Plan() })
	run("sweeping-plan", func() { p.sweepAt = 0; p.Plan() })
	run("status", func() { p.Status() })
	run("routes", func() { p.Routes(wire.MapCursor{}) })
	run("new", func() { New(m.spec, 0, 1, m.rnd) })
	run("place", func() { Place(m.spec.ID, m.spec.FoundingMap().ShardsIn(0), 0, founders, false) })
}

// BenchmarkRepair takes a quarter of forty machines at once, under ten seeds.
func BenchmarkRepair(b *testing.B) {
	for b.Loop() {
		var ratios []float64
		var crowded, extra float64
		for seed := range uint64(10) {
			m := newModel(b, forty.with(func(l *layout) { l.seed = seed }))
			m.reclaim(30*time.Second, m.pool(0)...)
			bound := m.bound()
			ratios = append(ratios, float64(m.heal(time.Hour))/float64(bound))
			crowded += float64(m.crowded()) / float64(forty.shards)
			copied := m.copied
			m.settle(time.Hour)
			extra += float64(m.copied-copied) / float64(copied)
		}
		slices.Sort(ratios)
		b.ReportMetric(ratios[len(ratios)/2], "median-time/bound")
		b.ReportMetric(slices.Max(ratios), "worst-time/bound")
		b.ReportMetric(10*crowded, "crowded-%")
		b.ReportMetric(10*extra, "copied-again-%")
	}
}

// BenchmarkTriage counts the majorities lost when three pools go at once.
func BenchmarkTriage(b *testing.B) {
	for _, size := range []int64{40, 200, 1000} {
		for _, policy := range []string{"triage", "triage+parking"} {
			b.Run(fmt.Sprintf("%dMB/%s", size, policy), func(b *testing.B) {
				for b.Loop() {
					l := larkfield.with(func(l *layout) { l.bytes = size * mb })
					m := threePools(b, l, policy != "triage")
					b.ReportMetric((31*time.Second + m.heal(time.Hour)).Seconds(), "s-to-heal")
					b.ReportMetric(float64(m.lost()), "lost")
					b.ReportMetric(m.parkedTime.Seconds(), "shard-s-parked")
				}
			})
		}
	}
}

// BenchmarkReplicaSets measures what the number of replica sets per team costs
// and buys, at the start, after ten machines in turn, and after a whole pool.
func BenchmarkReplicaSets(b *testing.B) {
	for _, sets := range []int{1, 4, 8, 16, dealRounds} {
		b.Run(fmt.Sprint("sets=", sets), func(b *testing.B) {
			for b.Loop() {
				m := newModel(b, larkfield.with(func(l *layout) { l.sets = sets }))
				m.reportExposure(b, "0-new")
				var took time.Duration
				for pool := 1; pool <= 10; pool++ {
					m.reclaim(30*time.Second, m.pool(pool)[0])
					took += m.heal(time.Hour)
					m.join(pool, 1)
					m.settle(time.Hour)
				}
				b.ReportMetric(took.Seconds()/10, "1-machine-s")
				m.reportExposure(b, "1-churned")
				m.reclaim(30*time.Second, m.pool(0)...)
				bound := m.bound()
				b.ReportMetric(float64(m.heal(time.Hour))/float64(bound), "2-time/bound")
				b.ReportMetric(m.poolSkew(), "2-pool-skew")
				m.join(0, 32)
				m.settle(2 * time.Hour)
				m.reportExposure(b, "2-waved")
			}
		})
	}
}

// triples returns the distinct threes of machines that are some shard's majority.
func (m *model) triples() map[[3]cluster.NodeID]bool {
	triples := map[[3]cluster.NodeID]bool{}
	for _, s := range m.sets[:m.layout.shards] {
		nodes := s.config.VoterNodes()
		slices.Sort(nodes)
		for i := range nodes {
			for j := range i {
				for k := range j {
					triples[[3]cluster.NodeID{nodes[i], nodes[j], nodes[k]}] = true
				}
			}
		}
	}
	return triples
}

// exposure is the chance that three spot machines, dying together, take a majority.
func (m *model) exposure() float64 {
	n := float64(len(m.survivors()))
	return float64(len(m.triples())) / (n * (n - 1) * (n - 2) / 6)
}

func (m *model) reportExposure(b *testing.B, stage string) {
	pairs := map[[2]cluster.NodeID]bool{}
	for t := range m.triples() {
		pairs[[2]cluster.NodeID{t[0], t[1]}], pairs[[2]cluster.NodeID{t[0], t[2]}], pairs[[2]cluster.NodeID{t[1], t[2]}] = true, true, true
	}
	b.ReportMetric(100*m.exposure(), stage+"-loss-%")
	b.ReportMetric(2*float64(len(pairs))/float64(len(m.survivors())), stage+"-peers")
}
