package node

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// startCells starts cells of five machines, each in five pools.
func (w *town) startCells(cells int, format cluster.Format) {
	tables := make([][]cluster.Machine, cells)
	for i := range 5 * cells {
		m := citizen(cluster.NodeID(i+1), cluster.CellID(i/5))
		m.Pool = cluster.PoolID(rune('a' + i%5))
		tables[m.Cell] = append(tables[m.Cell], m)
	}
	atlas := atlasOf(cluster.Format8, tables...)
	for i := range atlas {
		atlas[i].Required = format
	}
	for _, m := range slices.Concat(tables...) {
		w.start(m, tables[m.Cell], atlas)
		w.pass(130 * time.Millisecond)
	}
}

func TestEveryLeaderHasANewFormatAsSoonAsAGatewayCanHearOfIt(t *testing.T) {
	for cells := 1; cells <= 3; cells++ {
		w := newTown(t)
		w.startCells(cells, cluster.Format7)
		told, used := func(n *Node) bool { return n.Format() == cluster.Format8 }, 0
		for range 3000 {
			if w.pass(10 * time.Millisecond); slices.ContainsFunc(w.nodes, told) {
				break
			}
		}
		w.pass(100 * time.Millisecond)
		for _, n := range w.nodes {
			if n.host.Format == cluster.Format8 {
				used++
			}
		}
		if used != len(w.nodes) {
			t.Errorf("%d of %d nodes use the format", used, len(w.nodes))
		}
	}
}

func TestAPromptReplacementJoinsTheCellThatNeedsIt(t *testing.T) {
	for seed := range uint64(20) {
		w := newTown(t)
		w.startCells(2, cluster.Format8)
		w.pass(20 * time.Second)
		dead := w.nodes[3+5*(seed%2)]
		w.stop(dead)
		env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(seed, 0)), Log: slog.New(slog.DiscardHandler)}
		options := Options{Machine: cluster.Machine{Addr: "new", Pool: dead.Self().Pool}, Seeds: []string{w.nodes[1].Self().Addr}, Memory: budget.ForNode(32 << 20)}
		n, err := New(options, env, disk.Contents{}, w.now)
		if err != nil {
			t.Fatal(err)
		}
		w.nodes = append(w.nodes, n)
		if w.pass(15 * time.Second); n.host == nil || n.Self().Cell != dead.Self().Cell {
			t.Errorf("seed %d: it is in cell %d, and cell %d lacks its pool", seed, n.Self().Cell, dead.Self().Cell)
		}
	}
}

func TestTheFormatNeverFalls(t *testing.T) {
	w := newTown(t)
	w.startCells(1, cluster.Format8)
	w.pass(5 * time.Second)
	fall := func() {
		for _, n := range w.nodes {
			if n.Format() != cluster.Format8 {
				t.Fatalf("node %v is at format %d", n.Self().ID, n.Format())
			}
		}
	}
	// One that was off during the upgrade remembers a machine of the old release, which the others have forgotten.
	back, forgotten := citizen(6, 0), citizen(7, 0)
	forgotten.Formats.Newest = cluster.Format7
	w.start(back, append(w.nodes[0].roster.Machines(), forgotten), w.nodes[0].cells.atlas)
	w.pass(5*time.Second, fall)
	// Another is rolled back before it has stored the rise.
	old := w.nodes[1].Self()
	old.Formats.Newest, old.Version = cluster.Format7, old.Version+1
	w.stop(w.nodes[1])
	w.nodes[0].roster.Merge([]cluster.Machine{old})
	w.pass(5*time.Second, fall)
}
