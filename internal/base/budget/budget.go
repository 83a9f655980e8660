// Package budget divides a process's memory into named reservations. Every
// queue, cache and buffer that traffic can fill takes its limit from here, so
// that the limits have a sum. All figures are bytes.
//
// The reservations add up to the memory that the operator gave. A process stays
// within a quarter more, which is for the program's code, the allocators' waste,
// and the one item by which a queue may pass its limit.
package budget

// SmallBytes is the size up to which a request, reply or log entry is small.
const SmallBytes = 16 << 10

// Limit is a reservation that refuses work when it is full.
type Limit int

// Admits is the one rule for overload. Large items may start to fill only the
// first half of a reservation, so they leave room for small ones. The item that
// crosses the line is let in whole, so none is too large for an idle process.
func (l Limit) Admits(used, size int) bool {
	if size > SmallBytes {
		return used < int(l)/2
	}
	return used < int(l)
}

// Node is how a node spends its memory.
type Node struct {
	// BlockCache is the storage engine's cache, and Heap is all the rest. The
	// reservations below are parts of Heap. What they leave holds the replicas'
	// own state, and garbage between collections.
	BlockCache, Heap int

	// Log is the log entries in memory, and the recent rows that point into them.
	Log int
	// Backlog is the part of Log that no checkpoint has stored yet, as leaders limit it.
	Backlog Limit
	// Checkpoint is how much backlog starts a checkpoint.
	Checkpoint int
	// RowCache is the rows that replicas have read from disk.
	RowCache int
	// Waiting is the requests that wait, and replies that wait to be saved.
	Waiting Limit
	// Unsaved is the rows that leaders have written and not yet saved.
	Unsaved Limit
	// Remembered is the replies that are kept in case a write is sent again.
	Remembered Limit
	// Evaluation is the commands and scripts that run off the event loop.
	Evaluation int
	Network
}

// Network is the frames that a process holds.
type Network struct {
	// Receive is the frames that are arriving, and Inbox those that wait for the event loop.
	Receive, Inbox int
	// Send is the queues to all peers.
	Send int
}

// maxCheckpoint bounds the log that a restart replays.
const maxCheckpoint = 64 << 20

// ForNode divides a node's memory.
func ForNode(memory int) Node {
	part := memory / 64
	return Node{
		BlockCache: 12 * part, Heap: 52 * part,
		Log: 12 * part, Backlog: Limit(9 * part), Checkpoint: min(2*part, maxCheckpoint), RowCache: 4 * part,
		Waiting: Limit(4 * part), Unsaved: Limit(4 * part), Remembered: Limit(3 * part),
		Evaluation: 8 * part,
		Network:    Network{Receive: 6 * part, Inbox: 1 * part, Send: 3 * part},
	}
}

// Gateway is how a gateway spends its memory.
type Gateway struct {
	// Heap is all of it. What the reservations leave holds routes, scripts and garbage.
	Heap int
	// Connections is the stacks and buffers that clients take by being connected.
	Connections int
	// Commands is the clients' unanswered requests and unread replies.
	Commands Limit
	// Waits is the lines of blocked clients, and Messages those that subscribers have yet to read.
	Waits, Subscriptions, Messages int
	Network
}

// ForGateway divides a gateway's memory.
func ForGateway(memory int) Gateway {
	part := memory / 64
	return Gateway{
		Heap: 64 * part, Connections: 27 * part, Commands: Limit(16 * part), Waits: 3 * part / 2, Subscriptions: 3 * part / 2, Messages: 3 * part,
		Network: Network{Receive: 4 * part, Inbox: 1 * part, Send: 8 * part},
	}
}
