package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// threeCells are the planners of a cluster whose one shard belongs in cell 0.
type threeCells [3]*rig

func newThreeCells() threeCells { return newThreeCellsOf(1) }

func newThreeCellsOf(shards uint32) (cells threeCells) {
	for cell := range cluster.CellID(3) {
		self := cluster.NodeID(10*cell + 1)
		r := &rig{Planner: New(cluster.Spec{ID: 1, Shards: shards, Cells: 1}, cell, self, rand.New(rand.NewPCG(1, 1)))}
		var machines []cluster.Machine
		for i := range 5 {
			m := dozen.machine(self+cluster.NodeID(i), i)
			m.Cell = cell
			machines, r.table = append(machines, m), append(r.table, Machine{Machine: m})
		}
		r.config = cluster.NewConfig(machines)
		r.wait(time.Second)
		r.SetMachines(r.table)
		r.SetAtlas(cluster.Atlas{{}, {Open: true}, {Open: true}})
		cells[cell] = r
	}
	return cells
}

// talk has a leader report the shard at some version, unless that is zero, in each cell. The planners exchange their letters.
func (cells threeCells) talk(seconds int, versions [3]uint64) {
	for range seconds {
		for i, r := range cells {
			if r.wait(time.Second); versions[i] != 0 {
				report := r.leads(uint64(r.now), versions[i], 1)
				report.Full = true
				r.Observe(r.self, report)
			}
		}
		for _, r := range cells {
			for _, letter := range r.Neighbours.Letters() {
				switch message := letter.Message.(type) {
				case *wire.Tidings:
					cells[letter.Cell].Neighbours.Hear(message)
				case *wire.Ruling:
					cells[letter.Cell].Neighbours.Heed(message)
				}
			}
		}
	}
}

func TestOnlyTheCellOfTheLatestLeaderCountsAShard(t *testing.T) {
	cells := newThreeCells()
	for version, leads := range []int{1, 2, 0, 2, 1} {
		var versions [3]uint64
		versions[leads] = uint64(version + 1)
		cells.talk(3, versions)
		for i, r := range cells {
			if total := r.Status().Shards.Total; total != int(truth(i == leads)) {
				t.Fatalf("cell %d leads version %d, and cell %d counts %d shards", leads, version+1, i, total)
			}
		}
	}
}

func TestTwoHistoriesInTwoCellsAreHalted(t *testing.T) {
	const rebuilt = 5 + cluster.RecoveryLeap
	for _, versions := range [][3]uint64{{5, rebuilt, 0}, {rebuilt, 5, 0}, {0, 5, rebuilt}, {0, rebuilt, 5}} {
		cells := newThreeCells()
		cells.talk(5, versions)
		for i, r := range cells {
			if halted := r.halted(); (halted != nil) != (versions[i] != 0) {
				t.Errorf("with versions %v cell %d halts %v", versions, i, halted)
			}
		}
	}
}

// Cell 1 has the books of its own part, so it is told only of the rest.
func TestAMachineIsAsFullAsAllCellsMakeIt(t *testing.T) {
	cells := newThreeCells()
	host := cells[0].self
	cells[0].Observe(host, &wire.Report{Seq: 1, Full: true, Room: 300, Space: 1000, Lodged: []int64{0, 500, 200}})
	cells.talk(1, [3]uint64{})
	for cell, want := range []float64{0.7, 0.2, 0.5} {
		if got := cells[cell].fleet.machine(host).fill(0); got != want {
			t.Errorf("cell %d takes %v of its space for used by others, want %v", cell, got, want)
		}
	}
}
