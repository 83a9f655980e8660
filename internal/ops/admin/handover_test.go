package admin

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestTheStatusWaitsForANewPlanner(t *testing.T) {
	f := newFleet(t, oneCell)
	f.seeds, f.timeout = nil, 6*time.Second
	var asked time.Time
	answers := 0
	f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
		d := &wire.Description{Spec: oneCell, Self: self, Planner: self.ID, Machines: []cluster.Machine{self}}
		if _, ok := question.(*wire.StatusQuery); !ok {
			return d
		} else if asked.IsZero() {
			asked = time.Now()
		}
		if d.Planner = 20; time.Since(asked) < f.timeout {
			return d
		} else if answers++; answers == 1 {
			return &wire.CellStatus{Shards: wire.ShardCounts{Total: 1, Unavailable: 1}, Unknown: 1, Early: true}
		}
		return &wire.CellStatus{Shards: wire.ShardCounts{Total: 1, Healthy: 1}}
	})
	if status, err := f.Status(t.Context()); err != nil || status.Shards.Healthy != 1 {
		t.Errorf("got %+v, %v", status, err)
	}
}
