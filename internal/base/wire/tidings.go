package wire

import "github.com/spotkv/spotkv/internal/base/cluster"

// These messages are sent only once a cell has been added, or has asked for help.

// GuestQuery asks any node for the records of some machines. Guests answers it, if the node has any of them.
type GuestQuery struct{ Nodes []cluster.NodeID }

// Guests has records that the receiver is to keep whichever cell they are of.
type Guests struct{ List []cluster.Machine }

// Tidings are what each planner tells each other, again and again. Any other node passes them to its planner.
type Tidings struct {
	From cluster.Contact
	Cell cluster.CellID
	// Homes is how many cells the sender knows to take shards.
	Homes int
	// Time is its running time.
	Time cluster.Millis
	// Ask means that it has not heard from the receiver, which is to answer with tidings at once.
	Ask bool `cbor:",omitempty"`
	// Held are the shards in its cell that belong in the receiver's, or have a child that does.
	// Partial means that it is too new to know them all.
	Held    []Holding `cbor:",omitempty"`
	Partial bool      `cbor:",omitempty"`
	// Histories are those of the Held that have been revived or recovered.
	Histories map[cluster.ShardID]cluster.History `cbor:",omitempty"`
	// Sought are children that it expects, and that nobody leads.
	Sought []cluster.ShardID `cbor:",omitempty"`
	// Strays are those in its cell of shards that it does not have.
	Strays []StrayOn `cbor:",omitempty"`
	// Fit means that its cell has the pools for a shard's voters.
	Fit bool `cbor:",omitempty"`
	// Doomed means that none of its machines is staying.
	Doomed bool `cbor:",omitempty"`
	// Offers are machines that would each take the first copy of one shard. Weight is what its mean spot
	// machine holds, or zero if the cell is full-grown. A cell whose machines hold less keeps its shards.
	Offers []cluster.Machine `cbor:",omitempty"`
	Weight float64           `cbor:",omitempty"`
	// Berths are machines that would take a copy for which the receiver has no place as good. Needy asks for all of the receiver's.
	Berths []Berth `cbor:",omitempty"`
	Needy  bool    `cbor:",omitempty"`
	// Wants are the room that its rescues wait for on the receiver's machines.
	Wants []Shortage `cbor:",omitempty"`
	// Engaged are the machines, of any cell, that fetch first copies of its shards while more of those wait.
	Engaged []cluster.NodeID `cbor:",omitempty"`
}

// HistoryOf returns that of one of the Held.
func (t *Tidings) HistoryOf(held Holding) cluster.History {
	h := t.Histories[held.Shard]
	h.Version, h.Depth = held.Version, held.Depth
	return h
}

// Berth is a machine, with Room and Space as in its Report. Others is the bytes that it holds for other cells than the receiver's.
type Berth struct {
	Machine             cluster.Machine
	Room, Space, Others int64
	// Spare is the bytes that its cell would give up for a rescue, by the safe copies that their shards would keep.
	Spare [cluster.ReplicationFactor + 1]int64
}

// Shortage is some bytes of room on a machine. First means that they are for shards of which no other copy stays.
type Shortage struct {
	Node  cluster.NodeID
	Bytes int64
	First bool
}

// Holding is a shard as a planner last heard of it.
type Holding struct {
	_             struct{} `cbor:",toarray"`
	Shard         cluster.ShardID
	Depth         cluster.Depth
	Version, Term uint64
	Serves        bool
}

// Before reports whether another word of the shard is the later.
func (h Holding) Before(other Holding) bool {
	return h.Version < other.Version || (h.Version == other.Version && h.Term < other.Term)
}

// Rivals reports whether a shard serves by both words, though a recovery lies between them.
func (h Holding) Rivals(other Holding) bool {
	return h.Serves && other.Serves && max(h.Version, other.Version)-min(h.Version, other.Version) > cluster.RecoveryLeap/2
}

// StrayOn is a Stray with its machine, and that machine's deadline.
type StrayOn struct {
	Stray    Stray
	Node     cluster.NodeID
	Deadline cluster.Millis `cbor:",omitempty"`
}

// Ruling answers Tidings, if there is something to say.
type Ruling struct {
	// Moved are the latest word of those Held shards that have since been led in another cell.
	Moved []Holding `cbor:",omitempty"`
	// Forked are those that have another history in another cell.
	Forked []cluster.ShardID `cbor:",omitempty"`
	// Undone are those of the Sought whose hashes a rebuilt ancestor owns again.
	Undone []cluster.ShardID `cbor:",omitempty"`
	// Removed are the Strays that may be deleted.
	Removed []StrayOn `cbor:",omitempty"`
}
