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
	// Compare asks for the receiver's Lag, since the sender may be slow.
	Compare bool `cbor:"3,keyasint,omitempty"`
	// Suspect, from a gateway, is a leader that keeps it waiting, for the receiver to check.
	Suspect cluster.NodeID `cbor:"4,keyasint,omitempty"`
	// Measure has the receiver time its processor and disk for a while, even if it is idle.
	Measure bool `cbor:"5,keyasint,omitempty"`
	// AskTime asks for the receiver's cluster.Reading.
	AskTime bool `cbor:"6,keyasint,omitempty"`
	// ReplyTo asks for a Pong at that address too, since frames for the sender's id may all reach its twin.
	ReplyTo string `cbor:"7,keyasint,omitempty"`
	// Wall and Lead go with AskTime, and are the sender's. The keys 8 to 10 are retired.
	Wall cluster.Millis `cbor:"20,keyasint,omitempty"`
	Lead cluster.Millis `cbor:"21,keyasint,omitempty"`
	// Knows, from a node of another cell, names its version of the receiver's record. If that is old, Machines answers it too.
	Knows uint64 `cbor:"30,keyasint,omitempty"`
}

// Pong answers a Ping.
type Pong struct {
	// Cell shows up a machine that is listed in a cell which it did not join.
	Cell cluster.CellID `cbor:"1,keyasint,omitempty"`
	Sent time.Duration  `cbor:"2,keyasint,omitempty"`
	Lag  *Lag           `cbor:"3,keyasint,omitempty"`
	// Time answers Ping.AskTime with the time by which the sender expires keys. Clock is the rest of the answer.
	Time cluster.Millis `cbor:"4,keyasint,omitempty"`
	// Latest goes with Lag, which also has the worst of the last half minute in it.
	Latest *Lag `cbor:"5,keyasint,omitempty"`
	// Admitted answers Ping.ReplyTo with the sender's replicas whose votes count.
	Admitted []AdmittedReplica `cbor:"6,keyasint,omitempty"`
	// LastAdmitted is only for the sender's twin. It has the replicas whose last applied admission names the sender's disk, doubtful or not. It needs Format9.
	LastAdmitted []AdmittedReplica `cbor:"10,keyasint,omitempty"`
	// The keys 7 to 9 are retired.
	Clock *cluster.Reading `cbor:"20,keyasint,omitempty"`
}

// AdmittedReplica is a replica that is not doubtful, with the version of the configuration that it has applied.
type AdmittedReplica struct {
	Shard   cluster.ShardID `cbor:"1,keyasint,omitempty"`
	Version uint64          `cbor:"2,keyasint,omitempty"`
	History cluster.History `cbor:"3,keyasint,omitzero"`
	// Seal is that of its disk. Before format 8 it is left out.
	Seal cluster.Seal `cbor:"4,keyasint,omitempty"`
	// Token is the index of its admission. Only Pong.LastAdmitted has it.
	Token uint64 `cbor:"5,keyasint,omitempty"`
}

// Suspect asks a node to check a machine that has stopped answering the sender.
type Suspect struct{ Node cluster.NodeID }

// Machines carries records for the receiver's table of its cell.
type Machines struct{ List []cluster.Machine }

// Join asks a seed for a place in its cluster. The first machine is the sender.
// Until the cluster is created, the rest are those that asked the sender.
type Join struct {
	Machines []cluster.Machine
	// Stamps are those of the atlas, from a sender that is a member already.
	Stamps []cluster.Millis `cbor:",omitempty"`
}

// Welcome answers a Join once there is a cluster.
type Welcome struct {
	Spec cluster.Spec
	Cell cluster.CellID
	// Atlas has every row for a newcomer, and for a member those that it lacks.
	Atlas cluster.Atlas
	// Machines are those of Cell, if the sender knows them.
	Machines []cluster.Machine
	// Founding means that Machines are exactly the cell's founders, as they were
	// at creation. Each computes the first placement from them.
	Founding bool
	// Standbys says that the first placement has them. The Atlas says what is wanted now, which may have changed.
	Standbys bool `cbor:",omitempty"`
}

// AtlasQuery asks for the rows that are later than the sender's.
type AtlasQuery struct {
	Stamps []cluster.Millis
	// Plans is the cell that the sender plans for, if any.
	Plans *cluster.CellID `cbor:",omitempty"`
}

// AtlasNews answers an AtlasQuery, or an AtlasNews with Stamps.
type AtlasNews struct {
	// Cell is the sender's.
	Cell cluster.CellID        `cbor:"1,keyasint,omitempty"`
	Rows []cluster.CellSummary `cbor:"2,keyasint,omitempty"`
	// Stamps are the sender's, if the query showed that it lacks rows too.
	Stamps []cluster.Millis `cbor:"3,keyasint,omitempty"`
	// Silent are the cells that do not answer the sender's planner.
	Silent []cluster.CellID `cbor:"4,keyasint,omitempty"`
	// Served, in a planner's answer, means that every shard of its cell has a leader and a majority that answer it.
	Served bool `cbor:"5,keyasint,omitempty"`
}
