package wire

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Ping asks any node for a Pong. A gateway may send one too.
type Ping struct {
	// Digest, from a watcher, sums up its table of machines. A node whose own
	// differs answers with Machines as well.
	Digest uint64 `cbor:"1,keyasint,omitempty"`
	// Sent is the sender's own time, which the Pong echoes.
	Sent time.Duration `cbor:"2,keyasint,omitempty"`
}

// Pong answers a Ping.
type Pong struct {
	// Cell shows up a machine that is listed in a cell which it did not join.
	Cell cluster.CellID `cbor:"1,keyasint,omitempty"`
	Sent time.Duration  `cbor:"2,keyasint,omitempty"`
}

// Suspect asks a node to check a machine that has stopped answering the sender.
type Suspect struct{ Node cluster.NodeID }

// Machines carries records for the receiver's table of its cell.
type Machines struct{ List []cluster.Machine }

// Join asks a seed for a place in its cluster. The first machine is the sender.
// Until the cluster is created, the rest are those that asked the sender.
type Join struct{ Machines []cluster.Machine }

// Welcome answers a Join once there is a cluster.
type Welcome struct {
	Spec  cluster.Spec
	Cell  cluster.CellID
	Atlas cluster.Atlas
	// Machines are those of Cell, if the sender knows them.
	Machines []cluster.Machine
	// Founding means that Machines are exactly the cell's founders, as they were
	// at creation. Each computes the first placement from them.
	Founding bool
}

// CellNews is a planner's summary of its cell, for other cells and the seeds.
type CellNews struct {
	Summary cluster.CellSummary
	// Hops counts the nodes that have passed it on.
	Hops int
}

// AtlasNews carries the sender's table of cells.
type AtlasNews struct {
	Atlas cluster.Atlas
}
