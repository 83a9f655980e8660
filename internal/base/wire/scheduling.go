package wire

import "github.com/spotkv/spotkv/internal/base/cluster"

// Class ranks the work that shares a node's links, disk and processors.
type Class uint8

// The classes, from the most urgent. The numbers are part of the protocol.
const (
	Requests Class = iota
	// UrgentRepair is for a shard that is down to three live copies, or whose
	// deadlines would take its majority. It goes as fast as the promised p99 allows.
	UrgentRepair
	Repair
	Compaction
	RoutineMove
	Backup
	// Classes is their number.
	Classes
)

// ClassOf returns the class of a snapshot for a shard that has some live copies, doomed ones included.
func ClassOf(u Urgency, live int) Class {
	switch {
	case u.Safe < cluster.SavePools, u.Safe == cluster.SavePools && live <= cluster.SavePools:
		return UrgentRepair
	case u.Routine():
		return RoutineMove
	}
	return Repair
}

// Pace tells a node how fast to receive repairs, for the cell's to end in time.
// The planner repeats it while the node has any to receive.
type Pace struct {
	// Rate is in bytes a second.
	Rate int64 `cbor:"1,keyasint,omitempty"`
	// AnyZone comes in place of a rate, with a standby that is late. The node then does not wait for a busy source in its own zone.
	AnyZone bool `cbor:"2,keyasint,omitempty"`
}
