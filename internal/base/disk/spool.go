package disk

import "go.etcd.io/raft/v3/raftpb"

// Spool is scratch space for log entries that another replica still needs and
// that do not fit in memory. Nothing in it survives a restart, and losing any of
// it costs only a new snapshot. Methods are called from the node's thread and
// return at once. The work is done in order, and each done runs on that thread.
type Spool interface {
	// Spill writes consecutive entries, and calls done when it has let go of them.
	Spill(entries []*raftpb.Entry, done func()) Spilled
}

// Spilled is the entries of one Spill.
type Spilled interface {
	// Load reads them back. It gives nil if they could not be written or read.
	Load(done func([]*raftpb.Entry))
	// Discard frees their space.
	Discard()
}
