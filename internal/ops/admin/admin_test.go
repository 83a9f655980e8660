package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// fleet imitates nodes m1 to m5 in cell 0, which all hold shard 0, and m6 and m7 in cell 1.
type fleet struct {
	*Client
	mu       sync.Mutex
	spec     cluster.Spec
	machines []cluster.Machine
	planners [2]cluster.NodeID
	dead     []cluster.NodeID
	twins    map[cluster.NodeID]string
	replicas int
	// uncounted gives the machines replicas, whatever the planners say.
	uncounted   bool
	pending     []wire.Pending
	silentCells []cluster.CellSummary
	// unwritten counts the descriptions in which the second cell's row is still the founding's.
	unwritten int
	// late is a machine that has yet to join.
	late cluster.NodeID
	// added lists the second cell, whatever the spec says.
	added    bool
	commands []string
}

func newFleet(t *testing.T, spec cluster.Spec, dead ...cluster.NodeID) *fleet {
	t.Parallel()
	return startFleet(t, spec, dead...)
}

func startFleet(t *testing.T, spec cluster.Spec, dead ...cluster.NodeID) *fleet {
	f := &fleet{spec: spec, planners: [2]cluster.NodeID{5, 7}, dead: dead, replicas: 1}
	f.mu.Lock()
	defer f.mu.Unlock()
	networks := make([]*transport.Transport, 7)
	for i := range networks {
		id := cluster.NodeID(i + 1)
		var err error
		networks[i], err = transport.Listen("127.0.0.1:0", transport.Options{}, func(in *wire.Frame) {
			f.mu.Lock()
			defer f.mu.Unlock()
			if !slices.Contains(f.dead, id) {
				reply := f.answer(&f.machines[i], in.Control[0])
				networks[i].Send(cluster.Contact{ID: in.From}, &wire.Frame{Header: wire.Header{Cluster: f.spec.ID, From: id, To: in.From}, Control: []wire.Control{reply}})
			}
		}, nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { networks[i].Close() })
		f.machines = append(f.machines, cluster.Machine{ID: id, Name: fmt.Sprint("m", i+1), Addr: networks[i].Addr().String(), Cell: cluster.CellID(i / 5)})
	}
	var err error
	if f.Client, err = Connect([]string{f.machines[0].Addr}, ""); err != nil {
		t.Fatal(err)
	}
	f.timeout = 2 * time.Second
	return f
}

var twoCells = cluster.Spec{ID: 1, Shards: 2, Cells: 2}

func (f *fleet) answer(self *cluster.Machine, question wire.Control) wire.Control {
	cell := slices.DeleteFunc(slices.Clone(f.machines), func(m cluster.Machine) bool { return m.Cell != self.Cell || m.ID == f.late })
	planner := f.planners[self.Cell]
	atlas := cluster.Atlas{{Stamp: 1, Contacts: []cluster.Contact{f.machines[0].Contact()}}, {Cell: 1, Stamp: 1, Contacts: []cluster.Contact{f.machines[5].Contact()}}}
	if f.machines[5].Cell != 1 {
		atlas[1].Contacts[0] = f.machines[6].Contact()
	}
	switch q := question.(type) {
	case *wire.StatusQuery:
		if self.ID != planner {
			break
		}
		status := &wire.CellStatus{Cell: self.Cell, Shards: wire.ShardCounts{Total: 1, Healthy: 1}, Troubles: []wire.Trouble{{Nodes: []cluster.NodeID{2}, Why: "no pool has room"}}}
		status.Shards.BySafeCopies[cluster.ReplicationFactor] = 1
		for _, m := range cell {
			status.Machines = append(status.Machines, wire.MachineStatus{Machine: m, Replicas: f.replicas})
		}
		return status
	case *wire.MapQuery:
		page := &wire.MapReply{Spec: f.spec, Cell: self.Cell, Planner: planner, Machines: cell, Since: q.Since, Cursor: wire.MapCursor{Epoch: 1}, More: q.Since.Epoch == 0}
		if self.ID == planner && !page.More {
			page.Routes = []wire.Route{{Shard: cluster.ShardID(self.Cell), Leader: planner, Voters: []cluster.NodeID{cell[0].ID, planner}}}
		}
		return page
	case *wire.Inspect:
		if f.replicas == 0 && !f.uncounted {
			return &wire.Inspection{}
		}
		return &wire.Inspection{Pending: f.pending, Twin: f.twins[self.ID], Replicas: []wire.ReplicaFacts{
			{Replica: cluster.ReplicaID(self.ID), LastIndex: uint64(self.ID), Config: voters(5)},
			{Shard: 1, HasLeader: true, AsOf: cluster.Millis(self.ID), Events: new(uint16(self.ID)), Shut: self.ID == 7},
		}}
	case *wire.Create:
		f.spec = q.Spec
		return &wire.Done{}
	case *wire.Drain:
		self.Draining = !q.Cancel
		return &wire.Done{}
	case *wire.Relay:
		if q.Drain != nil { // any question may be relayed once its answer is slow
			f.machines[q.To-1].Draining = !q.Drain.Cancel
		}
	case *wire.Fence:
		f.commands = append(f.commands, fmt.Sprintf("%s fences %d", self.Name, q.Nodes))
		return &wire.Done{}
	case *wire.Rebuild:
		f.commands = append(f.commands, self.Name+" rebuilds")
		return &wire.Done{Shard: q.Replica.Shard}
	}
	if f.unwritten > 0 {
		f.unwritten--
		atlas[1].Stamp = 0
	}
	if !f.added {
		atlas = atlas[:min(f.spec.Cells, 2)]
	}
	return &wire.Description{Spec: f.spec, Self: *self, Planner: planner, Machines: cell, Atlas: atlas, SilentCells: f.silentCells}
}

func (f *fleet) change(edit func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	edit()
}

func wantError(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want %q", err, cause)
	}
}

func TestInit(t *testing.T) {
	f := newFleet(t, cluster.Spec{})
	short, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := f.Init(short, InitOptions{Shards: 2, Machines: 6, Waiting: func(int) { cancel() }})
	wantError(t, err, "5 of 6 machines")
	_, err = f.Init(t.Context(), InitOptions{Shards: 1, Cells: 2})
	wantError(t, err, "shards")
	first, err := f.Init(t.Context(), InitOptions{Shards: 2, Machines: 5})
	again, errAgain := f.Init(t.Context(), InitOptions{Shards: 2, Machines: 5})
	if err != nil || errAgain != nil || first.ID == 0 || again != first {
		t.Fatalf("got %v, %v and then %v, %v", first, err, again, errAgain)
	}
	_, err = f.Init(t.Context(), InitOptions{Shards: 3})
	wantError(t, err, "already in a cluster")
}

func TestStatusRemembersPlannersAndFollowsThem(t *testing.T) {
	f := newFleet(t, twoCells)
	wantPlanner := func(id cluster.NodeID) {
		t.Helper()
		if status, err := f.Status(t.Context()); err != nil || status.Cells[1].Planner != id {
			t.Fatalf("got %+v, %v", status, err)
		}
	}
	wantPlanner(7)
	// The atlas names only m6, so nothing else leads to m7.
	f.change(func() { f.dead = []cluster.NodeID{6} })
	wantPlanner(7)
	f.change(func() { f.dead, f.planners[1] = []cluster.NodeID{7}, 6 })
	wantPlanner(6)
}

func TestStatusBeforeInit(t *testing.T) {
	if _, err := newFleet(t, cluster.Spec{}).Status(t.Context()); !errors.Is(err, ErrNoCluster) {
		t.Fatal(err)
	}
}

func TestStatusOutlivesPlannerAndSeed(t *testing.T) {
	f := newFleet(t, twoCells, 5)
	time.AfterFunc(50*time.Millisecond, func() { f.change(func() { f.planners[0] = 4 }) })
	status, err := f.Status(t.Context())
	if err != nil || status.Shards.Healthy != 2 || len(status.Machines) != 7 || status.Cells[0].Planner != 4 {
		t.Fatalf("got %+v, %v", status, err)
	}
	f.change(func() { f.dead = []cluster.NodeID{1, 6, 7} })
	status, err = f.Status(t.Context())
	if err != nil || status.Shards.Total != 2 || status.Shards.Healthy != 1 || status.Shards.Unavailable != 1 {
		t.Fatalf("without the seed and cell 1: got %+v, %v", status, err)
	}
	var text strings.Builder
	status.Machines[0].Name = "\x1b[2J"
	if err := status.WriteText(&text); err != nil || !strings.Contains(text.String(), "Cell 1 does not answer") || strings.Contains(text.String(), "\x1b") {
		t.Fatalf("got %q, %v", text.String(), err)
	}
}

func TestLocateInAnotherCell(t *testing.T) {
	key := []byte("k")
	for twoCells.FoundingMap().ShardOf(cluster.Hash(key)) != 1 {
		key = append(key, 'k')
	}
	got, err := newFleet(t, twoCells).Locate(t.Context(), key)
	if err != nil || got.Shard != 1 || got.Leader != "m7" || !slices.Equal(got.Voters, []string{"m6", "m7"}) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestDrain(t *testing.T) {
	f := newFleet(t, twoCells)
	draining := func() (names []string) {
		f.change(func() {
			for _, m := range f.machines {
				if m.Draining {
					names = append(names, m.Name)
				}
			}
		})
		return names
	}
	if wantError(t, f.Drain(t.Context(), []string{"m2", "m9"}, nil), "m9"); draining() != nil {
		t.Fatalf("after a refusal, %v are draining", draining())
	}
	short, cancel := context.WithCancel(t.Context())
	defer cancel()
	wantError(t, f.Drain(short, []string{"m2"}, func(DrainProgress) { cancel() }), "shard 0: no pool has room")
	if err := f.Drain(t.Context(), []string{"m2", "m6", "m2"}, func(DrainProgress) { f.change(func() { f.replicas = 0 }) }); err != nil {
		t.Fatal(err)
	}
	if got := draining(); !slices.Equal(got, []string{"m2", "m6"}) {
		t.Fatalf("%v are draining", got)
	}
	if err := f.CancelDrain(t.Context(), []string{"m6", "m2"}); err != nil || draining() != nil {
		t.Fatalf("%v are still draining: %v", draining(), err)
	}
}

func TestRecover(t *testing.T) {
	lost := []string{"m3", "m4", "m5"}
	done := []string{"m1 fences [3 4 5]", "m2 fences [3 4 5]", "m2 rebuilds"}
	for name, c := range map[string]struct {
		options  RecoverOptions
		refusal  string
		commands []string
	}{
		"nobody named":     {RecoverOptions{}, "name the lost", nil},
		"unknown name":     {RecoverOptions{AreOff: true, Lost: []string{"m9"}}, "no machine", nil},
		"one answers":      {RecoverOptions{AreOff: true, Lost: []string{"m2", "m3", "m4", "m5"}, AcceptDataLoss: true}, `"m2" answers`, nil},
		"one is left out":  {RecoverOptions{AreOff: true, Lost: lost[:2], AcceptDataLoss: true}, "newer copies: m5", nil},
		"without the flag": {RecoverOptions{AreOff: true, Lost: lost}, "--accept-data-loss", nil},
		"dry run":          {RecoverOptions{AreOff: true, Lost: lost, AcceptDataLoss: true, DryRun: true}, "", nil},
		"by name":          {RecoverOptions{AreOff: true, Lost: lost, AcceptDataLoss: true}, "", done},
		"all silent":       {RecoverOptions{AreOff: true, AllSilent: true, AcceptDataLoss: true}, "", done},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, twoCells, 3, 4, 5)
			plan, err := f.Recover(t.Context(), c.options)
			if c.refusal != "" {
				wantError(t, err, c.refusal)
			} else if err != nil || !strings.Contains(plan.String(), "Rebuild shard 0 from m2") {
				t.Errorf("got %v, %v", plan, err)
			}
			f.change(func() {
				fencedFirst := len(f.commands) == 0 || f.commands[len(f.commands)-1] == "m2 rebuilds"
				if got := slices.Compact(slices.Sorted(slices.Values(f.commands))); !slices.Equal(got, c.commands) || !fencedFirst {
					t.Errorf("the nodes were told: %q", f.commands)
				}
			})
		})
	}
}

func TestRecoverGoesOnPastADeadCell(t *testing.T) {
	f := newFleet(t, twoCells, 3, 4, 5, 6, 7)
	_, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, AllSilent: true, AcceptDataLoss: true})
	wantError(t, err, "no machine of cell 1 answers")
	f.change(func() {
		if !slices.Contains(f.commands, "m2 rebuilds") {
			t.Errorf("cell 0 got %q", f.commands)
		}
	})
}
