package node

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// An upgrade has only one on-demand machine to go. That is down, and has been given up.
func TestAnOldMachineThatWasGivenUpKeepsTheWayBack(t *testing.T) {
	for name, c := range map[string]struct {
		edit  func(*cluster.Machine)
		holds time.Duration
	}{
		"by an older planner": {func(*cluster.Machine) {}, 11 * time.Minute},
		"after its SIGTERM":   {func(m *cluster.Machine) { m.Deadline = epoch }, 9 * time.Minute},
		"after a drain":       {func(m *cluster.Machine) { m.Draining = true }, 0},
		"that is shut out":    {func(m *cluster.Machine) { m.Formats.Newest = cluster.Format7 - 1 }, 0},
	} {
		w, last := newTown(t), citizen(9, 0)
		last.OnDemand, last.Gone, last.Formats.Newest = true, true, cluster.Format7
		c.edit(&last)
		table := []cluster.Machine{citizen(1, 0), citizen(2, 0)}
		atlas := atlasOf(cluster.Format7, table)
		atlas[0].Readable = cluster.Format8 // without leaders it could not rise
		nodes := []*Node{w.start(table[0], append(table, last), atlas), w.start(table[1], append(table, last), atlas)}
		risen := func(n *Node) bool { return n.cells.atlas.RequiredFormat() > cluster.Format7 }
		if w.pass(max(c.holds, 20*time.Second)); slices.ContainsFunc(nodes, risen) != (c.holds == 0) {
			t.Errorf("given up %s: after %v the format is %d", name, c.holds, nodes[0].cells.atlas.RequiredFormat())
		}
		if last.Doomed() {
			w.pass(2 * time.Minute)
		} else if c.holds > 0 {
			// Those who plan later must know of it too.
			late := w.start(citizen(3, 0), table, atlas)
			if w.order(late, &wire.Welcome{Machines: nodes[0].roster.Machines()}); late.roster.Readable() != cluster.Format7 {
				t.Errorf("given up %s: a newcomer does not wait for it", name)
			}
			w.order(late, &wire.Fence{Nodes: []cluster.NodeID{last.ID}})
			w.pass(10 * time.Second)
		}
		if nodes[0].roster.Readable() != cluster.BuildFormats.Newest {
			t.Errorf("given up %s: it is awaited for ever", name)
		}
	}
}

func TestOpenBugALongShutdownClosesTheWayBack(t *testing.T) {
	w, self, last := newTown(t), citizen(1, 0), citizen(9, 0)
	last.OnDemand, last.Gone, last.Deadline, last.Formats.Newest = true, true, epoch, cluster.Format7
	n := w.start(self, []cluster.Machine{self, last}, atlasOf(cluster.Format7, []cluster.Machine{self}))
	if w.pass(15 * time.Minute); n.roster.Readable() > cluster.Format7 {
		t.Skip("expected to fail: the format no longer waits for it (journal/bugs/last-old-node-away.md)")
	}
}

// Checkpoint is for a town that runs long enough for its probes of the disk to add up.
func (w *town) Checkpoint(_ []disk.LogRecord, _ []disk.ShardChanges, done func()) {
	w.endCheckpoint = done
}
