package admin

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A seed that was replaced by an empty node must not become a second cluster.
func TestInitFoundsNothingIfAnySeedIsInACluster(t *testing.T) {
	founded := newFleet(t, twoCells)
	empty := startFleet(t, cluster.Spec{})
	c, err := Connect([]string{empty.machines[0].Addr, founded.machines[0].Addr}, "")
	if err != nil {
		t.Fatal(err)
	}
	if spec, err := c.Init(t.Context(), InitOptions{Shards: 2, Cells: 2, Machines: 5}); spec != twoCells || err != nil {
		t.Errorf("got %+v, %v", spec, err)
	}
}

func TestAClientThatFollowsAClusterNeedsNoSeedAndTakesNoOther(t *testing.T) {
	own, other := newFleet(t, twoCells), startFleet(t, cluster.Spec{ID: 9, Shards: 2, Cells: 2})
	other.Follow(twoCells.ID, []cluster.Contact{own.machines[1].Contact()})
	if status, err := other.Status(t.Context()); err != nil || status.Spec != twoCells {
		t.Fatalf("got %+v, %v", status, err)
	}
	own.change(func() { own.dead = []cluster.NodeID{1, 2, 3, 4, 5, 6, 7} })
	if status, err := other.Status(t.Context()); err == nil {
		t.Errorf("with its own cluster down, got the status of %+v", status.Spec)
	}
}
