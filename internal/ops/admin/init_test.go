package admin

import (
	"strconv"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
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

// The last machine reaches the seeds one after another, and two commands may see that in either order.
func TestInitChoosesTheSameSeedWhicheverHasEnoughFirst(t *testing.T) {
	f := newFleet(t, cluster.Spec{})
	f.seeds, f.timeout = nil, time.Minute
	asked := map[cluster.NodeID]int{}
	// The lower has its last machine as soon as the command has had the other's word twice.
	const enoughAt = 8
	for _, id := range []cluster.NodeID{21, 22} {
		f.addSeed(t, 0, cluster.Machine{ID: id}, func(self cluster.Machine, _ wire.Control) wire.Control {
			d := &wire.Description{Self: self}
			if asked[id]++; asked[22] >= enoughAt+2*int(22-id) {
				d.Machines = f.machines
			}
			return d
		})
	}
	if d, err := f.awaitMachines(t.Context(), InitOptions{Machines: 5}); err != nil || d.Self.ID != 21 {
		t.Errorf("got %+v, %v", d, err)
	}
}

func TestAFoundingEndsOnceTheFoundersHaveStoredTheirShards(t *testing.T) {
	f := newFleet(t, oneCell)
	f.seeds = nil
	asked := 0
	f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
		if _, ok := question.(*wire.StatusQuery); !ok {
			return &wire.Description{Spec: oneCell, Self: self, Planner: self.ID}
		}
		asked++
		shards := wire.ShardCounts{Total: 1}
		shards.BySafeCopies[min(asked, cluster.ReplicationFactor)] = 1
		return &wire.CellStatus{Shards: shards}
	})
	err := f.AwaitFounding(t.Context())
	f.change(func() {
		if err != nil || asked < cluster.ReplicationFactor {
			t.Errorf("it ended with %d voters: %v", asked, err)
		}
	})
}

func TestAFoundingEndsOnceTheCellsKnowEachOthersMachines(t *testing.T) {
	f := newFleet(t, twoCells)
	f.change(func() { f.unwritten = 20 })
	err := f.AwaitFounding(t.Context())
	f.change(func() {
		if err != nil || f.unwritten > 0 {
			t.Errorf("it ended %d answers early: %v", f.unwritten, err)
		}
	})
}

func TestASecondInitWaitsOnlyForAFoundingThatIsUnderWay(t *testing.T) {
	for _, founding := range []bool{true, false} {
		t.Run(strconv.FormatBool(founding), func(t *testing.T) {
			f := newFleet(t, oneCell)
			f.seeds = nil
			asked := 0
			f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
				if _, ok := question.(*wire.StatusQuery); !ok {
					return &wire.Description{Spec: oneCell, Self: self, Planner: self.ID, Founding: founding}
				}
				asked++
				shards := wire.ShardCounts{Total: 1}
				shards.BySafeCopies[min(asked, cluster.ReplicationFactor)] = 1
				return &wire.CellStatus{Shards: shards}
			})
			_, err := f.Init(t.Context(), InitOptions{Shards: oneCell.Shards})
			f.change(func() {
				if err != nil || (asked >= cluster.ReplicationFactor) != founding {
					t.Errorf("with founding %t, it ended with %d voters: %v", founding, asked, err)
				}
			})
		})
	}
}

// Another command, at another seed, has one of this seed's machines, and founds its cluster a little later.
func TestInitFoundsNothingWhileAMachineIsPledgedToAnother(t *testing.T) {
	f := newFleet(t, cluster.Spec{})
	shared, asked := cluster.Machine{ID: 22}, 0
	shared.Addr = f.addSeed(t, 0, shared, func(self cluster.Machine, _ wire.Control) wire.Control {
		asked++
		return &wire.Description{Self: self, Pledged: oneCell.ID}
	})
	f.seeds = nil
	f.addSeed(t, 0, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
		if _, founds := question.(*wire.Create); founds {
			return &wire.Done{}
		}
		d := &wire.Description{Self: self, Machines: []cluster.Machine{self, shared}}
		if asked >= 3 {
			d.Spec = oneCell
		}
		return d
	})
	if spec, err := f.Init(t.Context(), InitOptions{Shards: oneCell.Shards, Machines: 2}); spec != oneCell || err != nil {
		t.Errorf("got %+v, %v", spec, err)
	}
}
