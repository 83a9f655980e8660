package planner

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// rig is a planner whose shards are on machines 1 to 5, with machine 6 to spare.
type rig struct {
	*Planner
	table  []Machine
	config cluster.Config
}

func newRig(shards uint32) *rig {
	r := &rig{Planner: New(cluster.Spec{ID: 1, Shards: shards, Cells: 1}, 0, 1, rand.New(rand.NewPCG(1, 1)))}
	var machines []cluster.Machine
	for i := range 6 {
		machines = append(machines, dozen.machine(cluster.NodeID(i+1), i))
		r.table = append(r.table, Machine{Machine: machines[i]})
	}
	r.config = cluster.NewConfig(machines[:5])
	r.wait(time.Second)
	r.SetMachines(r.table)
	return r
}

func (r *rig) wait(d time.Duration) { r.Advance(r.now+d, agreed(r.now+d)) }

// leads returns a report from the leader of shard 0.
func (r *rig) leads(seq, version, term uint64) *wire.Report {
	config := r.config
	config.Version = version
	return &wire.Report{Seq: seq, Full: seq == 1, Shards: []wire.ShardReport{{Term: term, Config: config, Service: wire.ServesWrites}}}
}

func (r *rig) wantLeader(t *testing.T, want cluster.NodeID) {
	t.Helper()
	if routes, _, _ := r.Routes(wire.MapCursor{}); routes[0].Leader != want {
		t.Errorf("the leader is %v, want %v", routes[0].Leader, want)
	}
}

func TestHighestVersionAndTermWins(t *testing.T) {
	r := newRig(1)
	r.Observe(1, r.leads(1, 5, 3))
	r.Observe(2, r.leads(1, 5, 2))
	r.Observe(3, r.leads(1, 4, 9))
	r.wantLeader(t, 1)
	r.Observe(2, r.leads(2, 5, 4))
	r.Observe(1, &wire.Report{Seq: 2, Resigned: []cluster.ShardID{0}})
	r.wantLeader(t, 2)
	r.Observe(4, r.leads(1, 1<<40, 1<<40))
	r.wantLeader(t, 4)
	r.Observe(4, &wire.Report{Seq: 2, Full: true})
	r.Observe(4, r.leads(1, 1<<40, 1<<40))
	r.wantLeader(t, 0)
}

func TestGapAsksForFullReport(t *testing.T) {
	r := newRig(1)
	for _, step := range []struct {
		seq            uint64
		full, wantFull bool
	}{{7, false, true}, {8, true, false}, {9, false, false}, {9, false, false}, {11, false, true}, {12, false, true}, {13, true, false},
		{1, false, false}, {2, false, true}} { // the node has started counting again
		r.wait(wire.ReportInterval)
		if ack := r.Observe(1, &wire.Report{Seq: step.seq, Full: step.full}); (ack != nil) != step.wantFull {
			t.Errorf("report %d got %+v", step.seq, ack)
		}
	}
}

func TestStatusForgetsQuickly(t *testing.T) {
	for name, lose := range map[string]func(*rig){
		"no report": func(r *rig) { r.wait(reportTimeout) },
		"silent":    func(r *rig) { r.table[0].SilentSince = r.now; r.SetMachines(r.table) },
		"restarted": func(r *rig) { r.table[0].Boot++; r.SetMachines(r.table) },
	} {
		r := newRig(1)
		r.Observe(1, r.leads(1, 1, 1))
		before := r.Status().Shards
		lose(r)
		if after := r.Status().Shards; before.Healthy != 1 || after.Unavailable != 1 {
			t.Errorf("%s: from %+v to %+v", name, before, after)
		}
	}
}

func TestAReportIsBelievedLongerInASlowCell(t *testing.T) {
	r := newRig(1)
	r.SetDelays(time.Second, 0)
	r.Observe(1, r.leads(1, 1, 1))
	for _, want := range []int{0, 1} {
		if r.wait(reportTimeout); r.Status().Shards.Unavailable != want || r.Informed() != (want == 0) {
			t.Errorf("informed: %v; %+v", r.Informed(), r.Status().Shards)
		}
	}
}

func TestAShardServesBetweenTwoLeadersReports(t *testing.T) {
	for _, resignation := range []*wire.Report{{Seq: 2, Resigned: []cluster.ShardID{0}}, {Seq: 3, Full: true}} {
		r := newRig(1)
		r.Observe(1, r.leads(1, 1, 1))
		r.Observe(1, resignation)
		for _, want := range []int{0, 1} {
			if r.wait(successionTime * 3 / 4); r.Status().Shards.Unavailable != want {
				t.Errorf("after %+v: %+v", resignation, r.Status().Shards)
			}
		}
	}
}

func TestANewPlannerIsInformedOnceAllWhoAnswerHaveReported(t *testing.T) {
	r := newRig(2)
	r.table[5].SilentSince = r.now
	r.SetMachines(r.table)
	for id := range cluster.NodeID(5) {
		if r.Informed() {
			t.Errorf("informed by %d reports", id)
		}
		r.Observe(id+1, &wire.Report{Seq: 1, Full: true})
	}
	if !r.Informed() {
		t.Error("it waits for a silent machine")
	}
}

func TestOnlyRemovedStraysAreConfirmed(t *testing.T) {
	r := newRig(2)
	r.config.NextID = 8
	r.Observe(1, r.leads(1, 3, 1))
	strays := []wire.Stray{{Replica: 7}, {Replica: 2}, {Replica: 8}, {Shard: 1, Replica: 1}, {Shard: 99, Replica: 1}}
	if ack := r.Observe(2, &wire.Report{Seq: 1, Full: true, Strays: strays}); !slices.Equal(ack.Removed, strays[:1]) {
		t.Errorf("removed: %v", ack.Removed)
	}
}

func TestStraysAreKeptWhileTheirShardTakesNoWrites(t *testing.T) {
	for _, service := range []wire.Service{wire.ServesNothing, wire.ServesReads} {
		r := newRig(1)
		r.config.NextID = 8
		report := r.leads(1, 3, 1)
		report.Shards[0].Service = service
		r.Observe(1, report)
		if ack := r.Observe(6, &wire.Report{Seq: 1, Full: true, Strays: []wire.Stray{{Replica: 7}}}); ack != nil {
			t.Errorf("at service %d, removed: %v", service, ack.Removed)
		}
	}
}

func TestMalformedReportsAreIgnored(t *testing.T) {
	r := newRig(1)
	twins := r.config.Next()
	twins.Members[1].Node = 1
	r.Observe(77, &wire.Report{Seq: 1, Resigned: []cluster.ShardID{99}, Shards: []wire.ShardReport{{}, {Config: twins}, {Shard: 99, Config: r.config}}})
	if orders := r.Plan(); orders != nil || r.known != 0 || len(r.Status().Machines) != len(r.table) {
		t.Errorf("orders %v, status %+v", orders, r.Status())
	}
}

func TestLostOrderIsRepeated(t *testing.T) {
	r := newRig(1)
	r.table[4].Draining = true
	r.SetMachines(r.table)
	r.Observe(1, r.leads(1, 1, 1))
	r.Observe(6, &wire.Report{Seq: 1, Full: true})
	want := []Order{{1, wire.Order{Action: wire.AddReplica, Version: 1, Node: 6, Replica: 5}}}
	for i, want := range [][]Order{want, nil, want} {
		if got := r.Plan(); !slices.Equal(got, want) || !r.Busy() {
			t.Errorf("plan %d is %v, want %v", i, got, want)
		}
		r.wait(orderTimeout / 2)
	}
}

func TestFullDiskOfUnlimitedCapacityGetsNothing(t *testing.T) {
	r := newRig(1)
	r.table[4].Draining = true
	r.SetMachines(r.table)
	r.Observe(1, r.leads(1, 1, 1))
	r.Observe(6, &wire.Report{Seq: 1, Full: true, Room: -1})
	if orders := r.Plan(); orders != nil {
		t.Errorf("orders %v", orders)
	}
}

func TestNewLeaderInheritsTheLoad(t *testing.T) {
	r := newRig(1)
	report := func(from cluster.NodeID, seq, term uint64, load, want float64) {
		t.Helper()
		report := r.leads(seq, 1, term)
		report.Shards[0].Load = load
		r.Observe(from, report)
		if got := r.Status().Machines[from-1].Load; got != want {
			t.Errorf("load %v after a report of %v, want %v", got, load, want)
		}
	}
	report(1, 1, 1, 100, 100)
	report(2, 1, 2, 0, 100)
	report(2, 2, 2, 50, 100)
	r.wait(leaderRest)
	report(2, 3, 2, 50, 50)
}

func TestRoutesComeInPagesThenAsChanges(t *testing.T) {
	const shards = 2*routePage + 5
	r := newRig(shards)
	report := func(from cluster.NodeID, term uint64, count int) {
		report := &wire.Report{Seq: term, Full: true}
		for id := range cluster.ShardID(count) {
			report.Shards = append(report.Shards, wire.ShardReport{Shard: id, Term: term, Config: r.config})
		}
		r.Observe(from, report)
	}
	cursor := wire.MapCursor{Epoch: 2, Version: 1000}
	follow := func() (all []wire.Route) {
		for more := true; more; {
			var page []wire.Route
			page, cursor, more = r.Routes(cursor)
			atMost(t, "routes in a page", len(page), routePage)
			all = append(all, page...)
		}
		return all
	}
	for term := range uint64(4) {
		report(1, term+1, shards)
	}
	if routes := follow(); len(routes) != shards || routes[0].Term != 4 || len(routes[0].Voters) != cluster.ReplicationFactor {
		t.Errorf("%d routes, the first %+v", len(routes), routes[0])
	}
	report(2, 5, 3)
	if routes := follow(); len(routes) != 3 || routes[0].Leader != 2 || follow() != nil {
		t.Errorf("changes: %+v", routes)
	}
}

func TestLateReportFromBeforeARestartHidesNoNews(t *testing.T) {
	r := newRig(1)
	r.Observe(1, &wire.Report{Seq: 19, Full: true})
	r.Observe(1, r.leads(7, 1, 2))
	if ack := r.Observe(1, &wire.Report{Seq: 20}); ack == nil || !ack.WantFull {
		t.Fatalf("a report was dropped, and the answer to the next is %+v", ack)
	}
}
