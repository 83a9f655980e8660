package planner

import (
	"slices"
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

// Each gateway takes its turns, and is always a full page behind.
func TestAPlannerSendsManyGatewaysNoMoreThanAFew(t *testing.T) {
	const lasting = 5 * time.Minute
	for _, c := range []struct{ gateways, routed, perSecond int }{
		{3, 12_500, 50_000}, {256, 12_500, 50_000}, {1000, 12_500, 50_000}, {1000, 12_499, 2_500_000},
	} {
		r := crowded()
		turns, sent, pages := make([]time.Duration, c.gateways), 0, make([]int, c.gateways)
		end := r.now + lasting/time.Duration(c.perSecond/50_000)
		for began := r.now; ; {
			g := slices.Index(turns, slices.Min(turns))
			if r.wait(max(turns[g]-r.now, 0)); r.now >= end {
				// Every gateway's first page is unbooked.
				rate := float64(sent-c.gateways*routePage) / (end - began).Seconds()
				if rate > float64(c.perSecond) || rate < float64(c.perSecond)/2 || slices.Min(pages)+2 < slices.Max(pages)*9/10 {
					t.Errorf("%+v: %.0f routes a second, in %d to %d pages each", c, rate, slices.Min(pages), slices.Max(pages))
				}
				break
			}
			var reply wire.MapReply
			r.AddRoutes(&wire.MapQuery{Paging: wire.PageInTurn, Routed: c.routed}, &reply)
			turns[g], sent, pages[g] = r.now+reply.Turn, sent+len(reply.Routes), pages[g]+1
		}
	}
}

func TestAQueryGetsOnlyTheRoutesThatItAsksFor(t *testing.T) {
	r := crowded()
	var named, old wire.MapReply
	r.AddRoutes(&wire.MapQuery{Paging: wire.NoPage, Wanted: []cluster.ShardID{7, 12_500}}, &named)
	if len(named.Routes) != 0 || named.Cursor.Epoch != 0 || len(named.Wanted) != 1 || named.Wanted[0].Shard != 7 || named.Wanted[0].Epoch != 1 {
		t.Errorf("for one shard by name: %+v", named)
	}
	r.AddRoutes(&wire.MapQuery{}, &old)
	if len(old.Routes) != routePage || slices.ContainsFunc(old.Routes, func(r wire.Route) bool { return r.Epoch != 0 }) {
		t.Errorf("a command gets %d routes like %+v", len(old.Routes), old.Routes[0])
	}
}
