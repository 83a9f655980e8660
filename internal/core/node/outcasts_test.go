package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// town is some nodes without replicas, on a network that loses only what is sent to the absent.
type town struct {
	seedWorld
	t     *testing.T
	now   cluster.Now
	nodes []*Node
	mail  []letter
	// awaitSpare is an option of the nodes that start.
	awaitSpare bool
	// endCheckpoint ends the latest checkpoint of any node. None ends by itself.
	endCheckpoint func()
}

type letter struct {
	to    cluster.Contact
	frame wire.Frame
}

func newTown(t *testing.T) *town {
	return &town{t: t, now: cluster.Now{Mono: time.Second, Wall: epoch}}
}

func (w *town) Send(to cluster.Contact, f *wire.Frame) {
	w.mail = append(w.mail, letter{to, wire.Frame{Header: f.Header, Control: slices.Clone(f.Control)}})
}

func (*town) Append(_ []disk.LogRecord, done func()) { done() }

func citizen(id cluster.NodeID, cell cluster.CellID) cluster.Machine {
	return cluster.Machine{ID: id, Addr: id.String(), Pool: cluster.PoolID(id.String()), Cell: cell, Formats: cluster.BuildFormats}
}

// atlasOf returns the atlas of a cluster at some format.
func atlasOf(format cluster.Format, cells ...[]cluster.Machine) (atlas cluster.Atlas) {
	for i, machines := range cells {
		row := cluster.CellSummary{Cell: cluster.CellID(i), Stamp: 1, Readable: format, Required: format}
		for _, m := range machines {
			row.Contacts = append(row.Contacts, m.Contact())
		}
		atlas = append(atlas, row)
	}
	return atlas
}

func (w *town) start(self cluster.Machine, table []cluster.Machine, atlas cluster.Atlas) *Node {
	id := identity{Format: identityFormat, Self: self, Spec: cluster.Spec{ID: 7, Shards: 2, Cells: uint16(len(atlas))}, Machines: table, Atlas: atlas}
	env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(uint64(self.ID), uint64(w.now.Mono))), Log: slog.New(slog.DiscardHandler)}
	n, err := New(Options{Machine: self, AwaitSpare: w.awaitSpare, Memory: budget.ForNode(32 << 20)}, env, disk.Contents{Identity: codec.Marshal(&id)}, w.now)
	if err != nil {
		w.t.Fatal(err)
	}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *town) stop(n *Node) {
	w.nodes = slices.DeleteFunc(w.nodes, func(m *Node) bool { return m == n })
}

// pass runs the nodes for a time, and calls each of watch after every step.
func (w *town) pass(d time.Duration, watch ...func()) {
	const step = 10 * time.Millisecond
	for range d / step {
		w.now = cluster.Now{Mono: w.now.Mono + step, Wall: w.now.Wall.Add(step)}
		mail := w.mail
		w.mail = nil
		for _, n := range w.nodes {
			n.Advance(w.now)
			for _, l := range mail {
				if l.to.ID == n.Self().ID || (l.to.ID == 0 && l.to.Addr == n.Self().Addr) {
					n.Receive(&l.frame)
				}
			}
			n.Flush()
		}
		for _, f := range watch {
			f()
		}
	}
}

func (w *town) order(n *Node, c wire.Control) {
	n.Receive(&wire.Frame{Header: wire.Header{Cluster: 7, From: 99, To: n.Self().ID}, Control: []wire.Control{c}})
}

// The machines know nobody of their cell but each other, and that cell's new machine is down.
func TestFencedMachinesHearOfItFromAnotherCellBeforeTheyServe(t *testing.T) {
	w := newTown(t)
	well, lost, fresh := []cluster.Machine{citizen(1, 0)}, []cluster.Machine{citizen(2, 1), citizen(3, 1)}, []cluster.Machine{citizen(4, 1)}
	atlas := atlasOf(cluster.Format8, well, lost)
	other, heir := w.start(well[0], well, atlas), w.start(fresh[0], fresh, atlas)
	w.pass(10 * time.Second)
	w.order(heir, &wire.Fence{Nodes: []cluster.NodeID{2, 3}})
	w.pass(time.Second)
	w.stop(heir)

	w.stop(other)
	returned := []*Node{w.start(lost[0], lost, atlas), w.start(lost[1], lost, atlas)}
	watch := func() {
		for _, n := range returned {
			if !errors.Is(n.Err(), ErrFenced) && !n.host.Inquiry.Checking {
				t.Fatalf("node %v is fenced, and its replicas may serve", n.Self().ID)
			}
		}
	}
	w.pass(3*time.Second, watch)
	w.nodes = append(w.nodes, other)
	w.pass(20*time.Second, watch)
	if got := other.cells.atlas[1].Contacts; !slices.Equal(got, []cluster.Contact{fresh[0].Contact()}) {
		t.Errorf("gateways are sent to %v", got)
	}
}

func TestAMachineThatMissedTheStandbysSettingDoesNotUndoIt(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0)}
	atlas := atlasOf(cluster.Format8, table)
	told := w.start(table[1], table, atlas)
	w.pass(10 * time.Second)
	w.order(told, &wire.SetStandbys{On: false})
	w.stop(told)
	absent := w.start(table[0], table, atlas)
	w.pass(10 * time.Second)
	told = w.start(table[1], table, told.cells.atlas)
	if w.pass(10 * time.Second); told.cells.atlas.Standbys(0) || absent.cells.atlas.Standbys(0) {
		t.Error("the standbys are on again")
	}
}

func TestAnOldReleaseThatStartsAfterTheUpgradeChangesNothing(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
		table[0].OnDemand, table[0].Formats.Newest = true, cluster.Format7
		now := slices.Clone(table)
		if now[0].Gone = true; forgotten {
			now = now[1:]
		}
		atlas := atlasOf(cluster.Format8, table[1:])
		upgraded := []*Node{w.start(table[1], now, atlas), w.start(table[2], now, atlas)}
		w.pass(10 * time.Second)
		for range 3 {
			old := w.start(table[0], table, atlasOf(cluster.Format7, table))
			w.pass(5*time.Second, func() {
				for _, n := range upgraded {
					if n.reporting.to == old.Self().ID || n.Format() != cluster.Format8 {
						t.Fatalf("the planner is %v, and the format %d", n.reporting.to, n.Format())
					}
				}
			})
			if w.stop(old); old.Err() == nil {
				t.Fatal("the old release goes on running")
			}
		}
		table[0].Formats = cluster.BuildFormats
		w.start(table[0], table, atlasOf(cluster.Format7, table))
		if w.pass(25 * time.Second); upgraded[0].reporting.to != 1 { // one that has just restarted does not plan
			t.Errorf("once it is upgraded, the planner is %v", upgraded[0].reporting.to)
		}
	}
}

func TestAFencedNodeLeavesItsNextLifeAWayToTheCluster(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
	atlas := atlasOf(cluster.Format8, table)
	fenced, news := w.start(table[1], table, atlas), cluster.CellSummary{Fenced: []cluster.NodeID{2, 3}}
	fenced.Receive(&wire.Frame{Header: wire.Header{Cluster: 7, From: 3, To: 2}, Control: []wire.Control{&wire.Machines{List: news.FencedMachines()}}})
	if exile, ok := errors.AsType[*ExileError](fenced.Err()); !ok || !slices.Equal(exile.Seeds, []string{table[0].Addr}) {
		t.Errorf("it ends with %#v", fenced.Err())
	}
}

func TestANodeOfAFencedCellLeavesItsNextLifeAWayToAnother(t *testing.T) {
	own, other := []cluster.Machine{citizen(1, 0), citizen(2, 0)}, []cluster.Machine{citizen(3, 1)}
	fenced, news := newTown(t).start(own[1], own, atlasOf(cluster.Format8, own, other)), cluster.CellSummary{Fenced: []cluster.NodeID{1, 2}}
	fenced.Receive(&wire.Frame{Header: wire.Header{Cluster: 7, From: 3, To: 2}, Control: []wire.Control{&wire.Machines{List: news.FencedMachines()}}})
	if exile, ok := errors.AsType[*ExileError](fenced.Err()); !ok || !slices.Equal(exile.Seeds, []string{other[0].Addr}) {
		t.Errorf("it ends with %#v", fenced.Err())
	}
}

// It may have been only cut off, and then has confirmed writes that the rebuilt shard lacks.
func TestALeaderThatHearsOfItsFenceSaysWhereItsWritesAre(t *testing.T) {
	contents := stoppedDisk()
	state, err := replica.DecodeState(contents.States[0])
	if err != nil {
		t.Fatal(err)
	}
	state.Config.Members = state.Config.Members[:1]
	contents.States[0] = codec.Marshal(&state)
	w, log := newTown(t), &strings.Builder{}
	n := w.startOn(contents)
	n.env.Log, w.nodes = slog.New(slog.NewTextHandler(log, nil)), []*Node{n}
	tell := func(from cluster.NodeID, c wire.Control) {
		n.Receive(&wire.Frame{Header: wire.Header{Cluster: 7, From: from, To: 1, Wall: w.now.Wall}, Control: []wire.Control{c}})
	}
	tell(2, &wire.ClaimReply{Claim: n.inquiry.claim(), Granted: true})
	tell(3, &wire.ClaimReply{Claim: n.inquiry.claim(), Granted: true})
	w.pass(3 * time.Second)
	tell(2, &wire.Machines{List: []cluster.Machine{{ID: 1, Fenced: true}}})
	if !errors.Is(n.Err(), ErrFenced) || !strings.Contains(log.String(), "while it still led shards") {
		t.Errorf("it ends with %v, and has logged %q", n.Err(), log)
	}
}

// The disks are of a release below the floor. One node has been upgraded out of turn, and then all are.
func TestANodeStopsBesideAReleaseBelowTheFloor(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
	for i := range table {
		table[i].Formats = cluster.Formats{Oldest: 1, Newest: 3}
	}
	atlas := atlasOf(3, table)
	old := []*Node{w.start(table[1], table, atlas), w.start(table[2], table, atlas)}
	w.pass(5 * time.Second)
	early := w.start(citizen(1, 0), table, atlas)
	if w.pass(time.Second); early.Err() == nil || !strings.Contains(early.Err().Error(), "reads only up to format 3") {
		t.Errorf("beside old nodes: %v", early.Err())
	}
	if w.pass(10 * time.Second); old[0].Err() != nil || old[1].Err() != nil {
		t.Errorf("the old nodes have stopped: %v, %v", old[0].Err(), old[1].Err())
	}
	w.nodes, w.mail = nil, nil
	for _, m := range table {
		w.start(citizen(m.ID, 0), table, atlas)
	}
	w.pass(10*time.Second, func() {
		for _, n := range w.nodes {
			if n.Err() != nil || n.host.Format < cluster.Format7 {
				t.Fatalf("after a stop of the whole fleet the format is %d: %v", n.host.Format, n.Err())
			}
		}
	})
}

func TestOneLateMachineBelowTheFloorStopsNoUpgradedNode(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
	for i := range table {
		table[i].Formats = cluster.Formats{Oldest: 1, Newest: 3}
	}
	table[2].OnDemand = true
	atlas := atlasOf(3, table)
	upgraded := []*Node{w.start(citizen(1, 0), table, atlas), w.start(citizen(2, 0), table, atlas)}
	w.pass(20 * time.Second)
	late := w.start(table[2], table, atlas)
	w.pass(20 * time.Second)
	for _, n := range upgraded {
		if n.Err() != nil || !n.roster.Get(3).Silent() {
			t.Fatalf("it has stopped or believes the late one: %v", n.Err())
		}
	}
	w.stop(late)
	w.start(citizen(3, 0), table, atlas)
	if w.pass(5 * time.Second); upgraded[0].roster.Get(3).Silent() {
		t.Error("it is still ignored after its upgrade")
	}
}

// Another cell was told, by a clock that is far ahead. This one was out of reach, or had yet to be added.
func TestTheLatestWordOnStandbysHoldsInEveryCell(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0)}
	atlas := atlasOf(cluster.Format7, table, []cluster.Machine{citizen(2, 1)})
	atlas[1].NoStandbys, atlas[1].StandbysSet = true, 1<<50
	n := w.start(table[0], table, atlas)
	w.pass(10 * time.Second)
	if n.cells.atlas.Standbys(0) {
		t.Error("the cell that was not told keeps its standbys")
	}
	w.order(n, &wire.SetStandbys{On: true})
	if !n.cells.atlas.Standbys(0) || !n.cells.atlas.Standbys(1) {
		t.Error("a later word does not turn them on again")
	}
}

// Release 0.9 lets a machine of 0.8 in until the cluster requires format 7. The upgraded node's disk is from before that.
func TestANodeRunsBesideTheLastReleaseOnlyOnceThatIsAtTheFloor(t *testing.T) {
	for format, stops := range map[cluster.Format]bool{cluster.Format7 - 1: true, cluster.Format7: false} {
		w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0), citizen(4, 0)}
		for i := range table {
			table[i].Formats = cluster.Formats{Oldest: 5, Newest: cluster.Format7}
		}
		table[3].OnDemand, table[3].Formats.Newest = true, format // it is away
		w.start(table[1], table, atlasOf(format, table))
		w.start(table[2], table, atlasOf(format, table))
		w.pass(5 * time.Second)
		upgraded := w.start(citizen(1, 0), table, atlasOf(cluster.Format7-1, table))
		w.pass(10 * time.Second)
		if err := upgraded.Err(); (err != nil) != stops || (stops && !strings.Contains(err.Error(), "still works in format 6")) {
			t.Errorf("at format %d: %v", format, err)
		}
		if !stops && upgraded.roster.Get(2).Silent() {
			t.Error("it ignores the others")
		}
	}
}
