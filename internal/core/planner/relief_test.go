package planner

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAFullMachineIsRelievedAsByARepair(t *testing.T) {
	for name, onDemand := range map[string]bool{"to a spot machine": false, "to an on-demand machine": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(1)
			r.wait(settleTime)
			r.table[2].Full, r.table[5].OnDemand = true, onDemand
			r.SetMachines(r.table)
			r.Observe(1, r.leads(1, 1, 1))
			for id := cluster.NodeID(2); id <= 6; id++ {
				// The other voters have no room either, so the shard cannot simply do without the full one.
				r.Observe(id, &wire.Report{Seq: 1, Full: true, Room: -int64(truth(id < 6))})
			}
			orders := r.Plan()
			full := r.config.On(3).ID
			if len(orders) != 1 || orders[0].Action != wire.AddReplica || orders[0].Node != 6 || orders[0].Replica != full {
				t.Fatalf("orders %+v, want replica %d to go to machine 6", orders, full)
			}

			r.config.Members = append(r.config.Members, cluster.Member{ID: r.config.NextID, Node: 6, Pool: r.table[5].Pool, Replaces: full})
			r.config.NextID++
			report := r.leads(2, 2, 1)
			report.Shards[0].Behind = []cluster.ReplicaID{r.config.NextID - 1}
			r.Observe(1, report)
			r.wait(time.Second)
			if orders := r.Plan(); orders != nil {
				t.Errorf("while the copy runs it orders %+v", orders)
			}
			if paces := r.Paces(); len(paces) != 1 || paces[0].To != 6 || paces[0].Rate == 0 {
				t.Errorf("paces %+v, want one for machine 6", paces)
			}
		})
	}
}
