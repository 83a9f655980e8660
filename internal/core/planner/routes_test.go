package planner

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// crowded returns a planner that has the routes of a cell of the full fleet.
func crowded() *rig {
	const shards, machines = 12_500, 128
	r := newRig(shards)
	report := &wire.Report{Seq: 1, Full: true}
	for shard := range shards {
		var voters []cluster.Machine
		for i := range cluster.ReplicationFactor {
			voters = append(voters, dozen.machine(cluster.NodeID(1+(shard+25*i)%machines), i))
		}
		report.Shards = append(report.Shards, wire.ShardReport{Shard: cluster.ShardID(shard), Term: 1, Config: cluster.NewConfig(voters), Service: wire.ServesWrites})
	}
	r.Observe(1, report)
	return r
}

func BenchmarkPageOfRoutes(b *testing.B) {
	r := crowded()
	for b.Loop() {
		routes, _, _ := r.Routes(wire.MapCursor{})
		if _, err := wire.Routes(routes).MarshalBinary(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/routePage, "ns/route")
}

func TestGatewaysAskLessOftenTheMoreTheyCost(t *testing.T) {
	for _, c := range []struct {
		gateways, routes int
		least, most      time.Duration
	}{
		{1, routePage, wire.MapInterval, wire.MapInterval},
		{1000, 0, wire.MapInterval, wire.MapInterval},
		{1000, 1000, time.Second, 1500 * time.Millisecond},
		{5000, routePage, wire.LongestMapInterval, wire.LongestMapInterval},
	} {
		r := newRig(1)
		var turns []time.Duration
		for i := range c.gateways {
			turns = append(turns, r.now+wire.MapInterval*time.Duration(i)/time.Duration(c.gateways))
		}
		var wait time.Duration
		for range 10 * c.gateways {
			r.wait(turns[0] - r.now)
			wait = r.NextTurn(c.routes)
			turns = append(turns[1:], r.now+wait)
		}
		if wait < c.least || wait > c.most {
			t.Errorf("%+v: they wait %v", c, wait)
		}
	}
}
