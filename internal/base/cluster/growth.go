package cluster

import (
	"fmt"
	"math/bits"
	"slices"
)

// Growth is an operator's word on how a cluster grows. With none it keeps its shards and cells.
type Growth struct {
	// SplitBytes is the size by which a shard splits. At zero none splits, for any reason.
	SplitBytes int64 `json:"split_bytes,omitempty"`
	// CellMachines is how many machines every cell has before another is added. At zero none is added.
	CellMachines int `json:"cell_machines,omitempty"`
}

// DefaultGrowth gives shards of about 50 MB, and cells that a fleet of 128 machines each does not outgrow by chance.
var DefaultGrowth = Growth{SplitBytes: 96e6, CellMachines: 144}

// MaxCells bounds the cells to which a cluster grows.
const MaxCells = 256

const (
	leastSplitBytes, mostSplitBytes = 1e4, 1e10
	leastCell, mostCell             = ReplicationFactor + 1, 512
)

// Validate says why no cluster can grow so.
func (g Growth) Validate() error {
	if g.SplitBytes != 0 && (g.SplitBytes < leastSplitBytes || g.SplitBytes > mostSplitBytes) {
		return fmt.Errorf("shards can split at %g to %g MB", leastSplitBytes/1e6, mostSplitBytes/1e6)
	}
	if g.CellMachines != 0 && (g.CellMachines < leastCell || g.CellMachines > mostCell) {
		return fmt.Errorf("a full cell can have %d to %d machines, not %d", leastCell, mostCell, g.CellMachines)
	}
	return nil
}

// Growth returns the latest that an operator has told any cell.
func (a Atlas) Growth() (g Growth, set Millis) {
	for i := range a {
		if a[i].GrowthSet > set {
			g, set = a[i].Growth, a[i].GrowthSet
		}
	}
	return g, set
}

// Mingled reports whether a shard may have copies outside the cell that it was founded in. That is so for good
// once a cell has been added, or one has needed the others.
func (a Atlas) Mingled(spec Spec) bool {
	for i := range a {
		if i >= int(spec.Cells) || a[i].Open {
			return true
		}
	}
	return false
}

// Homes counts the cells that shards belong in. They come first. Any others are still gathering machines.
func (a Atlas) Homes(spec Spec) int {
	n := len(a)
	for n > int(spec.Cells) && !a[n-1].Open {
		n--
	}
	return n
}

// Home returns the cell in which a shard belongs that begins at a hash, when there are so many homes. The roots are dealt over
// the founding cells in turn. Each later cell gets an equal part of every earlier one's hashes, and no other hash changes its home.
func (s Spec) Home(hash uint64, homes int) CellID {
	founded := uint64(max(s.Cells, 1))
	root, at := bits.Mul64(hash, uint64(s.Shards))
	cell := root % founded
	// From here on, at is the hash's place among those of its cell, as a fraction.
	at, _ = bits.Div64(root/founded, at, (uint64(s.Shards)-cell+founded-1)/founded)
	for added := founded; added < uint64(homes); added++ {
		part, within := bits.Mul64(at, added+1)
		if part == added {
			cell, part = added, cell
		}
		at, _ = bits.Div64(part, within, added)
	}
	return CellID(cell)
}

// HomeOf returns the Home of a shard, which no split of it changes.
func (s Spec) HomeOf(shard ShardID, homes int) CellID {
	return s.Home(s.Hashes(shard, s.BornAt(shard)).First, homes)
}

// FoundedIn returns the cell in which a shard's root began.
func (s Spec) FoundedIn(shard ShardID) CellID {
	if s.Cells <= 1 {
		return 0
	}
	return CellID(s.Root(shard) % ShardID(s.Cells))
}

// Vacant lists the cells that have no shard and can take none: one that is gathering machines, and those that have been
// emptied since cells were added. Nothing waits for them, since they may have no machine left.
func (a Atlas) Vacant() (cells []CellID) {
	for i := range a {
		if a[i].Vacant {
			cells = append(cells, CellID(i))
		}
	}
	return cells
}

// HomeAmong is HomeOf while some cells are vacant. Their shards belong where they did before, or else in the next cell.
func (s Spec) HomeAmong(shard ShardID, homes int, vacant []CellID) CellID {
	home := s.HomeOf(shard, homes)
	for uint16(home) >= s.Cells && slices.Contains(vacant, home) {
		home = s.HomeOf(shard, int(home))
	}
	for range vacant {
		if slices.Contains(vacant, home) {
			home = (home + 1) % CellID(homes)
		}
	}
	return home
}
