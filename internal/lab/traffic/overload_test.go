package traffic

import (
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
	"github.com/spotkv/spotkv/internal/lab/loadgen/fakeredis"
)

// every runs traffic against a store that does something else with one request in some, and counts those.
func every(t *testing.T, some int64, instead func(*Generator, *fakeredis.Server) []byte) (r *Result, times int) {
	var (
		g          atomic.Pointer[Generator]
		server     atomic.Pointer[fakeredis.Server]
		seen, done atomic.Int64
	)
	server.Store(fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
		if g := g.Load(); g != nil && seen.Add(1) <= 1000 && seen.Load()%some == 0 {
			done.Add(1)
			return instead(g, server.Load())
		}
		return apply(command...)
	}))
	cfg := testConfig(server.Load())
	cfg.Connections, cfg.Rate = 1, 3000
	g.Store(preloaded(t, cfg))
	r = finish(t, g.Load(), 1100)
	wantClean(t, r)
	return r, int(done.Load())
}

func TestRefusalsAreNoErrors(t *testing.T) {
	r, times := every(t, 10, func(*Generator, *fakeredis.Server) []byte { return []byte("-NOTAPPLIED the cluster is overloaded\r\n") })
	sum := Sum(r.Seconds)
	if int(sum.Refused.Total) != times || r.ErrorCount()+sum.Errors > 0 || sum.Served.Total != sum.Operations() || sum.Completed != int(sum.Served.Total) {
		t.Errorf("%d of %d refusals and errors %v; %d served and %d completed of %d", sum.Refused.Total, times, r.Errors, sum.Served.Total, sum.Completed, sum.Operations())
	}
}

func TestOnlyAPlannedRestartExcusesABrokenConnection(t *testing.T) {
	for _, planned := range []bool{false, true} {
		r, times := every(t, 100, func(g *Generator, server *fakeredis.Server) []byte {
			if planned {
				defer g.Restarting(server.Addr)()
			}
			return nil // hangs up
		})
		want := map[bool][2]int{false: {times, 0}, true: {0, times}}[planned]
		if sum := Sum(r.Seconds); [2]int{sum.Unknown, sum.Disconnected} != want || r.ErrorCount() != want[0] {
			t.Errorf("planned %v: %d breaks gave errors %v, %d unknown and %d disconnected", planned, times, r.Errors, sum.Unknown, sum.Disconnected)
		}
	}
}

func TestConnectionsCoverTheHighestRate(t *testing.T) {
	g, err := New(Config{
		Workload: Workload{Rate: 4000}, RateChanges: []loadgen.RateChange{{Times: 3}, {Times: 1}}, Count: 2,
		Gateways: make([]string, 16), Spec: cluster.Spec{Shards: 2},
	})
	if err != nil || len(g.clients) != 12_000 {
		t.Errorf("%d connections, and %v", len(g.clients), err)
	}
}
