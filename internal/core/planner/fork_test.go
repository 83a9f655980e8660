package planner

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// histories returns the reports of shard 0's leader on machine 2, and of the one that a recovery made on machine 6.
func (r *rig) histories() (former, rebuilt *wire.Report) {
	former, rebuilt = r.leads(1, 3, 1), r.leads(1, 1<<40, 1<<40)
	c := &rebuilt.Shards[0].Config
	c.Members, c.NextID = []cluster.Member{{ID: 100, Node: 6, Pool: r.table[5].Pool, Role: cluster.Voter}}, 101
	return former, rebuilt
}

func TestALiveHistoryThatNoRecoveryFencedIsKept(t *testing.T) {
	for _, formerFirst := range []bool{false, true} {
		r := newRig(1)
		former, rebuilt := r.histories()
		if formerFirst {
			r.Observe(2, former)
		}
		if r.Observe(6, rebuilt); !formerFirst {
			if ack := cmp.Or(r.Observe(2, former), &wire.ReportAck{}); ack.Removed != nil {
				t.Errorf("its leader is told to drop %v", ack.Removed)
			}
		}
		ack := cmp.Or(r.Observe(3, &wire.Report{Seq: 1, Full: true, Strays: []wire.Stray{{Replica: 3}}}), &wire.ReportAck{})
		if ack.Removed != nil || !slices.Equal(ack.Halted, []cluster.ShardID{0}) {
			t.Errorf("a voter is told %+v", ack)
		}
		if status := r.Status(); status.Stuck > 0 || !strings.Contains(status.Troubles[0].Why, "two histories") {
			t.Errorf("the status has %+v", status.Troubles)
		}
		if orders := r.Plan(); len(orders) > 0 {
			t.Errorf("it orders %+v", orders)
		}
		r.table[1].SilentSince, r.table[2].SilentSince, r.table[3].SilentSince = r.now, r.now, r.now
		if r.SetMachines(r.table); r.halted() != nil {
			t.Error("it stays halted once the former majority is stopped")
		}
	}
}

func TestARivalOutlastsAnElection(t *testing.T) {
	for name, lose := range map[string]func(*rig){
		"handover": func(r *rig) { r.Observe(2, &wire.Report{Seq: 2, Resigned: []cluster.ShardID{0}}) },
		"restart":  func(r *rig) { r.Observe(2, &wire.Report{Seq: 2, Full: true}) },
		"death":    func(r *rig) { r.table[1].SilentSince = r.now; r.SetMachines(r.table) },
	} {
		r := newRig(1)
		former, rebuilt := r.histories()
		r.Observe(6, rebuilt)
		r.Observe(2, former)
		lose(r)
		ack := cmp.Or(r.Observe(3, &wire.Report{Seq: 1, Full: true, Strays: []wire.Stray{{Replica: 3}}}), &wire.ReportAck{})
		if ack.Removed != nil || ack.Halted == nil {
			t.Errorf("after a %s a voter is told %+v", name, ack)
		}
		if r.wait(time.Minute); r.halted() != nil {
			t.Errorf("after a %s it stays halted for a history that elects nobody", name)
		}
	}
}

func TestARebuiltShardWaitsForTheReportsOfNewMachines(t *testing.T) {
	r := newRig(1)
	_, rebuilt := r.histories()
	r.Observe(6, rebuilt)
	for _, id := range []cluster.NodeID{1, 3, 4, 5} {
		r.Observe(id, &wire.Report{Seq: 1, Full: true})
	}
	if orders := r.Plan(); len(orders) > 0 {
		t.Errorf("before machine 2 has said what it leads, it orders %+v", orders)
	}
	r.Observe(2, &wire.Report{Seq: 1, Full: true})
	if r.wait(time.Second); len(r.Plan()) == 0 {
		t.Error("it orders nothing once all have reported")
	}
}

// A recovery cannot fence a machine that its side of a partition never knew.
func TestALeaderWhoseVotersWereFencedIsRemoved(t *testing.T) {
	for service, want := range map[wire.Service][]wire.Stray{wire.ServesWrites: {{Replica: 2}}, wire.ServesReads: nil} {
		r := newRig(1)
		for i := 2; i < 5; i++ {
			r.table[i].Gone, r.table[i].Fenced = true, true
		}
		r.SetMachines(r.table)
		former, rebuilt := r.histories()
		rebuilt.Shards[0].Service = service
		r.Observe(6, rebuilt)
		got := cmp.Or(r.Observe(2, former), &wire.ReportAck{})
		for i := range got.Removed {
			got.Removed[i].History = nil
		}
		if !slices.Equal(got.Removed, want) || got.Halted != nil {
			t.Errorf("at service %d, got %+v, want %v removed", service, got, want)
		}
	}
}

// unseen is histories, after a recovery that knew only the first two ids.
func (r *rig) unseen() (former, rebuilt *wire.Report) {
	former, rebuilt = r.histories()
	rebuilt.Shards[0].Config.Skipped = []cluster.IDRange{{From: 3, To: 100}}
	return former, rebuilt
}

func TestAHistoryThatARecoveryNeverSawOutlastsItsLeaderAndMajority(t *testing.T) {
	r := newRig(1)
	former, rebuilt := r.unseen()
	r.Observe(6, rebuilt)
	r.Observe(2, former)
	r.table[0].SilentSince, r.table[1].SilentSince, r.table[3].SilentSince = r.now, r.now, r.now
	r.SetMachines(r.table)
	r.wait(time.Minute)
	rebuilt.Seq++
	r.Observe(6, rebuilt)
	ack := cmp.Or(r.Observe(3, &wire.Report{Seq: 1, Full: true, Strays: []wire.Stray{{Replica: 3}}, Halted: []cluster.ShardID{0}}), &wire.ReportAck{})
	if ack.Removed != nil || ack.Halted == nil || ack.Resumed != nil {
		t.Errorf("a voter is told %+v", ack)
	}
	r.table[2].SilentSince, r.table[4].SilentSince = r.now, r.now
	r.SetMachines(r.table)
	if ack = cmp.Or(r.Observe(6, &wire.Report{Seq: 3, Halted: []cluster.ShardID{0}}), &wire.ReportAck{}); ack.Halted != nil || ack.Resumed == nil {
		t.Errorf("once all its machines are stopped, the other history is told %+v", ack)
	}
}

func TestANewPlannerKeepsAndNamesTheCopiesThatARecoveryNeverSaw(t *testing.T) {
	r := newRig(1)
	_, rebuilt := r.unseen()
	r.Observe(6, rebuilt)
	for id := range cluster.NodeID(5) {
		stray := wire.Stray{Replica: cluster.ReplicaID(id + 1)}
		ack := cmp.Or(r.Observe(id+1, &wire.Report{Seq: 1, Full: true, Strays: []wire.Stray{stray}}), &wire.ReportAck{})
		if dropped := ack.Removed != nil; dropped != (stray.Replica < 3) {
			t.Errorf("replica %d is told %+v", stray.Replica, ack)
		}
	}
	if status := r.Status(); !strings.Contains(status.Troubles[0].Why, "without knowing of the copies") {
		t.Errorf("the status has %+v", status.Troubles)
	}
	r.wait(time.Second)
	for _, order := range r.Plan() {
		if order.Node > 2 {
			t.Errorf("it orders %+v", order)
		}
	}
}

func TestANewPlannerResumesAShardOnceAllHaveReported(t *testing.T) {
	r := newRig(1)
	r.Observe(1, r.leads(1, 3, 1))
	for id := cluster.NodeID(2); id <= 6; id++ {
		ack := cmp.Or(r.Observe(id, &wire.Report{Seq: 1, Full: true, Halted: []cluster.ShardID{0}}), &wire.ReportAck{})
		if resumed := ack.Resumed != nil; resumed != (id == 6) {
			t.Errorf("machine %v is told %+v", id, ack)
		}
	}
}

func TestANewPlannerKeepsAHaltWhileTheOtherHistorysCopiesAnswer(t *testing.T) {
	for _, wasHalted := range [][]cluster.ShardID{nil, {0}} {
		r := newRig(1)
		_, rebuilt := r.unseen()
		r.Observe(6, rebuilt)
		ack := cmp.Or(r.Observe(3, &wire.Report{Seq: 1, Full: true, Strays: []wire.Stray{{Replica: 3}}, Halted: wasHalted}), &wire.ReportAck{})
		if !slices.Equal(ack.Halted, wasHalted) || ack.Resumed != nil {
			t.Errorf("a node that has halted %v is told %+v", wasHalted, ack)
		}
		if why := r.Status().Troubles[0].Why; strings.Contains(why, "two histories") != (wasHalted != nil) {
			t.Errorf("with %v halted the status says: %s", wasHalted, why)
		}
		r.wait(time.Minute)
		if ack = cmp.Or(r.Observe(6, &wire.Report{Seq: 2, Halted: wasHalted}), &wire.ReportAck{}); ack.Halted != nil {
			t.Errorf("once that copy is stopped, a node is told %+v", ack)
		}
	}
}

// A drain ends when the status gives its machine no replica.
func TestTheStatusCountsTheCopiesThatARecoveryNeverSaw(t *testing.T) {
	r := newRig(1)
	rebuilt := r.leads(1, 1<<40, 1<<40)
	rebuilt.Shards[0].Config.Skipped = []cluster.IDRange{{From: 50, To: 100}}
	r.Observe(2, rebuilt)
	r.Observe(6, &wire.Report{Seq: 1, Full: true, Strays: []wire.Stray{{Replica: 50}}, Held: wire.Held{Replicas: 1}})
	status := r.Status()
	if status.Shards.Degraded != 1 || status.Machines[5].Replicas != 1 || !slices.Contains(status.Troubles[0].Nodes, 6) {
		t.Errorf("the status has %+v, %+v and %+v", status.Shards, status.Machines[5], status.Troubles)
	}
}
