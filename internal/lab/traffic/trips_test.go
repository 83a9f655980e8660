package traffic

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/lab/loadgen/fakeredis"
)

func tripsConfig(server *fakeredis.Server) Config {
	cfg := testConfig(server)
	cfg.Pipeline, cfg.Transactions = 4, 0.2
	return cfg
}

func TestTripsKeepTheWorkloadsRatesAndShares(t *testing.T) {
	g, err := New(tripsConfig(&fakeredis.Server{}))
	if err != nil {
		t.Fatal(err)
	}
	const seconds = 20
	d, rng := newDealer(g), rand.New(rand.NewPCG(1, 2))
	counts, sizes := map[string]float64{}, map[int]float64{}
	for range int(seconds * d.allTrips) {
		drawn := d.draw(rng, 0)
		switch first := drawn.jobs[0]; {
		case first.key >= g.keys.active:
			counts["probes"] += float64(len(drawn.jobs))
			continue
		case drawn.atomic && first.key == drawn.jobs[1].key:
			t.Fatalf("a transaction has one key: %v", drawn)
		case drawn.atomic:
			counts["writes in transactions"] += float64(len(drawn.jobs))
		default:
			sizes[len(drawn.jobs)]++
		}
		for _, j := range drawn.jobs {
			counts[map[bool]string{true: "reads", false: "writes"}[j.kind == check.Read]]++
		}
	}
	for name, want := range map[string]float64{"probes": 1000, "reads": 7000, "writes": 3000, "writes in transactions": 600} {
		if got := counts[name] / seconds; math.Abs(got/want-1) > 0.04 {
			t.Errorf("%.0f %s a second, not %.0f", got, name, want)
		}
	}
	if len(sizes) != 4 || math.Abs(sizes[1]/sizes[4]-1) > 0.04 {
		t.Errorf("pipelines by size: %v", sizes)
	}
}

func TestPipelinesAndTransactionsPassOnACorrectStoreThatSometimesFails(t *testing.T) {
	var execs atomic.Int64
	server := fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
		if command[0] != "EXEC" {
			return apply(command...)
		}
		switch execs.Add(1) % 10 {
		case 0:
			return []byte(notApplied)
		case 1:
			apply(command...)
			return []byte(unknown)
		}
		return apply(command...)
	})
	r := finish(t, preloaded(t, tripsConfig(server)), 4000)
	wantClean(t, r)
	// Both writes share their transaction's fate.
	if refused := 2 * int(execs.Load()/10); refused == 0 || r.Errors[NotApplied] != refused || r.Errors[Unknown] == 0 || len(r.Errors) != 2 {
		t.Errorf("%d transactions had the errors %v", execs.Load(), r.Errors)
	}
}

func TestATransactionThatIsRefusedButAppliedIsCaught(t *testing.T) {
	server := fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
		reply := apply(command...)
		if command[0] == "EXEC" {
			return []byte(notApplied)
		}
		return reply
	})
	if r := finish(t, preloaded(t, tripsConfig(server)), 4000); r.Violations == 0 {
		t.Errorf("no violation in %d operations", r.Checked)
	}
}
