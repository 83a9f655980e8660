package wire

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

// Pace tells a node how fast to receive repairs, for the cell's to end in time.
// The planner repeats it while the node has any to receive.
type Pace struct {
	// Rate is in bytes a second.
	Rate int64 `cbor:"1,keyasint,omitempty"`
}
