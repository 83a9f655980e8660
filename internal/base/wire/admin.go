package wire

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// An operator's commands send these messages. Each is safe to repeat.

// Describe asks any node for a Description.
type Describe struct {
	// Pledge, unless it is zero, asks a machine that waits for a cluster to take part in no other founding
	// than that of this one for now. With Release it ends that.
	Pledge  cluster.ID `cbor:",omitempty"`
	Release bool       `cbor:",omitempty"`
	// Census asks for Description.SilentCells.
	Census bool `cbor:",omitempty"`
}

// Description is a node's view. Before there is a cluster, Spec is zero and
// Machines are those waiting for one.
type Description struct {
	Spec     cluster.Spec
	Self     cluster.Machine
	Planner  cluster.NodeID
	Machines []cluster.Machine
	// Silent are the machines that do not answer this node.
	Silent []cluster.NodeID
	Atlas  cluster.Atlas
	// SilentCells, from a planner, has the whole rows of the cells that do not answer it.
	SilentCells []cluster.CellSummary `cbor:",omitempty"`
	// Founding means that the cluster is so new that some founder may not have stored its shards.
	Founding bool `cbor:",omitempty"`
	// Pledged is the cluster for whose founding a waiting machine is kept, or zero.
	Pledged cluster.ID `cbor:",omitempty"`
}

// Create asks a seed to found a cluster of the machines waiting there. Done answers it.
type Create struct {
	Spec       cluster.Spec
	NoStandbys bool           `cbor:",omitempty"`
	Growth     cluster.Growth `cbor:",omitzero"`
}

// SetGrowth asks a planner to change how the cluster grows. Done answers it.
type SetGrowth struct{ Growth cluster.Growth }

// Drain asks a node to give up its replicas, or to stop doing so. Done answers it.
type Drain struct {
	Cancel bool
	// After is the Version of the node's record that the operator last saw. If the node has since
	// taken another Drain or restarted, this one changes nothing. An older command sends zero.
	After uint64 `cbor:",omitempty"`
}

// Retire asks a cell's planner for a cluster.Retirement of some of its machines. Done answers it.
type Retire struct{ Names []string }

// SetStandbys asks a cell's planner to turn its standbys on or off. Done answers it.
type SetStandbys struct{ On bool }

// trustClocks keeps the number of a command that earlier releases have.
type trustClocks struct{}

// Fence tells a node that machines of its cell are lost for good. Done answers
// it, once the node has that on disk.
type Fence struct{ Nodes []cluster.NodeID }

// Inspect asks a node for an Inspection of its replicas of some shards.
type Inspect struct {
	Shards []cluster.ShardID
	// Verify are those to read through, and to mend if they are damaged. That is done once for each Token.
	Verify []cluster.ShardID `cbor:",omitempty"`
	Token  uint64            `cbor:",omitempty"`
	// All asks for every replica, and for Depths.
	All bool `cbor:",omitempty"`
	// Pending asks for the replicas' open transactions.
	Pending bool `cbor:",omitempty"`
	// Binding means that shards will be rebuilt on the answer, so no doubtful replica may later count for more than it says, unless a leader admits it.
	Binding bool `cbor:",omitempty"`
}

// Pending sums up the transactions with one home that hold locks in a shard.
type Pending struct {
	Shard, Home cluster.ShardID
	// Others are their other shards, if this is the home.
	Others []cluster.ShardID
	// Rows are the starts of some that they have locked.
	Rows [][]byte
}

// Inspection answers Inspect.
type Inspection struct {
	Replicas []ReplicaFacts
	Pending  []Pending `cbor:",omitempty"`
	// Time is the date as the node knows it.
	Time cluster.Millis
	// Twin is the address of the last other process that has shown itself to run as this node. It may have stopped since.
	Twin string `cbor:",omitempty"`
	// Moved has two addresses for each node, this one included, that it has seen at more than one. A process may run at both.
	Moved []cluster.Contact `cbor:",omitempty"`
	// Boot tells such processes from one that has two addresses.
	Boot cluster.BootID `cbor:",omitempty"`
	// Heard has how long ago each machine last sent it a frame, since it started or was last paused.
	Heard map[cluster.NodeID]time.Duration `cbor:",omitempty"`
	// Retired is as in the node's own record. It then gains no replica beyond those that it has named.
	Retired bool `cbor:",omitempty"`
	// Verifying means that it has not yet done all that Inspect.Verify asks.
	Verifying bool `cbor:",omitempty"`
	// Depths, from a planner, has those above zero of the shards that it knows.
	Depths map[cluster.ShardID]cluster.Depth `cbor:",omitempty"`
}

// ReplicaFacts is what recovery needs to know of one replica.
type ReplicaFacts struct {
	Shard                     cluster.ShardID
	Replica                   cluster.ReplicaID
	Term, LastTerm, LastIndex uint64
	// Config is the applied configuration, and Later those still in its log.
	Config cluster.Config
	Later  []cluster.Config
	// Doubtful means that it restarted and no leader has vouched for it since.
	Doubtful bool
	// OldDisk means that it is doubtful, and has the standing cluster.OldDisk.
	OldDisk bool
	// Copy means that it is doubtful, and has the standing cluster.Copied.
	Copy bool `cbor:",omitempty"`
	// Damaged means that it is known to have lost part of its log.
	Damaged bool
	// Unreadable means that some of its stored rows cannot be read, so no copy can be made of it.
	Unreadable bool `cbor:",omitempty"`
	// Remnant means that it has bad blocks, and that a shard can be rebuilt from its other rows.
	// LostHashes have all the keys that this gives up. They are known once the replica has been verified.
	Remnant    bool                `cbor:",omitempty"`
	LostHashes []cluster.HashRange `cbor:",omitempty"`
	// DroppedTags counts the tags among those that go though they have readable rows, and DroppedBytes those rows.
	DroppedTags  int64 `cbor:",omitempty"`
	DroppedBytes int64 `cbor:",omitempty"`
	// Hollow means that it has only a vote, and no rows: it has missed the split that made its shard.
	Hollow bool `cbor:",omitempty"`
	// Relic means that it is Hollow, but has rows from before the split, which are readable or a Remnant.
	Relic bool `cbor:",omitempty"`
	// Unled means that it has had no leader since its node started, or has not heard a majority since that was paused.
	Unled bool `cbor:",omitempty"`
	// AsOf is the date of its last applied entry. It has every write that was acknowledged before then.
	AsOf cluster.Millis `cbor:",omitempty"`
	// Events is the Kinds of its eval.Notifying.
	Events *uint16 `cbor:",omitempty"`
	// Shut is eval.Call.Shut.
	Shut bool `cbor:",omitempty"`
	// HasLeader means that it leads. A follower's word on that may be stale.
	HasLeader bool
}

// Rebuild makes a replica the only voter of its shard, with its whole log taken
// as committed. Done answers it, once that is durable.
type Rebuild struct {
	// Replica is as inspected. The node refuses if its log has changed since.
	Replica ReplicaFacts
	// Term, Version and NextID are the highest among all survivors, and no
	// lower than those of any earlier recovery.
	Term, Version uint64
	NextID        cluster.ReplicaID
	// Unseen is the first id that no survivor knows to have been given. An older command sends zero.
	Unseen cluster.ReplicaID `cbor:",omitempty"`
	// Depth is the greatest that the shard is known to have reached. A replica from before then is split first.
	Depth cluster.Depth `cbor:",omitempty"`
	// KnowsSplits is always set, since a node of release 0.9 requires it.
	KnowsSplits bool `cbor:",omitempty"`
	// Notifying, if set, replaces the shard's.
	Notifying *eval.Notifying `cbor:",omitempty"`
	// Shut shuts the shard, since the cluster follows another server.
	Shut bool `cbor:",omitempty"`
	// CutUp rebuilds nothing yet. It has the node split a replica that no log will, and give it up.
	CutUp *Forebear `cbor:",omitempty"`
}

// Forebear is a shard from which another has come, and the greatest depth that it is known to have reached.
type Forebear struct {
	Shard cluster.ShardID
	Depth cluster.Depth
}

// Done answers a command. Error is empty on success.
type Done struct {
	// Shard is the one named by a Rebuild.
	Shard cluster.ShardID
	Error string
}
