// Package replication is how a shard's leader gets its log to the other members. It does no I/O.
//
// Raft (package consensus) says which entries a follower needs next. This package decides when they leave
// and by which way, tracks what each follower has, and tells the leader when writers must wait.
// To Raft, all that it does is delay, loss and repetition. It never decides that a write may be answered.
//
// A [Leader] lasts for one term of one shard. A [Node] has what all of a machine's leaders share: its link,
// and which peers are late. A leader sees its replica only through [Group] and [Log].
//
//	followers.go    what each member has acknowledged, and retries for those that owe an answer
//	synchronous.go  which voters get an entry at once, and the hedge when one of them is late
//	fanout.go       sending appends and commits, directly or through a relay
//	catchup.go      keeping the log for a member that is behind, and slowing writers for it
//	anchor.go       keeping the log for an anchor that is away
//	queue.go        bounding a shard's unapplied entries by the time that they need
//	flights.go      bounding all shards' large writes together
//	timeouts.go     every duration, with its reason
package replication

import (
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/consensus"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// Group is the rest of the replica that leads.
type Group interface {
	// Send signs a message and sends it to member m.To. It takes a value, so that no message escapes to the heap.
	Send(m wire.ShardMessage)
	// Touch has Raft's work carried out at the end of this step.
	Touch()
	// Review has the membership looked at again in this step, since a follower's state has changed.
	Review()
	// OnAcknowledged follows each acknowledgement that Raft has been given. More writes may be saved now.
	OnAcknowledged()
	// Answerable returns the index up to which clients may hear of writes.
	Answerable() uint64
	// LargestHeld returns the bytes of the largest write that waits to be logged.
	LargestHeld() int

	// Transferring and Parking report whether the leader is handing its term over, or stopping writes to park.
	// Each waits for particular members, so no member is then asynchronous.
	Transferring() bool
	Parking() bool
	// InWave reports whether three voters are doomed, so that a write also waits for a member that outlasts them.
	InWave() bool
	// Survivors returns those members.
	Survivors() cluster.MemberSet
}

// Log is the leader's log.
type Log interface {
	consensus.Log
	Commit() uint64
	Applied() uint64
	// Bytes returns the size of the entries after one index and up to another, as far as they are in memory.
	Bytes(after, until uint64) int
	Extent() Extent
}

// Extent is how much of a log is kept, and where. Older entries are in the spool on disk, and newer ones in memory.
type Extent struct {
	// Prev is the index before the first entry, and Base the index before the first entry in memory.
	Prev, Base, Last uint64
	// KeepFrom, if not zero, is the index after which the log is kept for a member that is catching up.
	KeepFrom uint64
	// Floor is how far every voter had the log, by the word of the previous leader.
	Floor uint64

	MemoryBytes, SpooledBytes int
	// AppendedBytes counts the bytes ever added.
	AppendedBytes int64
	// ShardBytes is the size of the applied rows, and so of a snapshot.
	ShardBytes int64
	// KeyBytes is ShardBytes without the feed's unshipped changes.
	KeyBytes int64
}

// Node is what all the leaders on one machine share.
type Node struct {
	// Cramped means that the disk has no room for the log that only a standby needs. The caller keeps it current.
	Cramped bool

	roster *roster.Roster
	out    *wire.Outbox
	// logMemory is the bytes of log that the machine keeps in memory.
	logMemory int

	now time.Duration
	// time is the cell's running time, in which deadlines are given.
	time cluster.Millis

	hedges hedges
	link   link
}

// NewNode returns a node with no leaders.
func NewNode(peers *roster.Roster, out *wire.Outbox, logMemory int, now time.Duration) *Node {
	return &Node{
		roster:    peers,
		out:       out,
		logMemory: logMemory,
		now:       now,
		link:      link{loadedUntil: map[cluster.ShardID]time.Duration{}},
	}
}

// Advance sets the time: the machine's own, and the cell's running time.
func (n *Node) Advance(now time.Duration, running cluster.Millis) {
	n.now = now
	n.time = running
}

func (n *Node) deadline(p *roster.Peer) cluster.Millis { return n.roster.Deadline(p, n.time) }

// Term is what a leader starts with.
type Term struct {
	Shard  cluster.ShardID
	Self   cluster.ReplicaID
	Number uint64
	// First is the index of the term's first entry, which Raft has just appended.
	First uint64
	// Config is the applied configuration. The replica changes it in place, and then calls OnConfig.
	Config *cluster.Config
	Raft   *consensus.Node
	Log    Log
	Group  Group
}

// Leader replicates one shard's log for one term. It must not be copied once it is in use.
type Leader struct {
	// Followers has the configuration's members in order, the leader included.
	Followers []Follower

	node   *Node
	shard  cluster.ShardID
	self   cluster.ReplicaID
	term   uint64
	config *cluster.Config
	raft   *consensus.Node
	log    Log
	group  Group

	// first and last are the indexes of the term's first entry and of its latest proposal.
	first, last uint64
	// membership is the last applied entry that changed the configuration or admitted a replica.
	membership uint64
	// allowance is the value of Extent.AppendedBytes at which writers must wait: see catchup.go.
	allowance int64
	queue     queue
	flights   []flight
	// timed is the write that is being timed for the node's hedges, if its index is not zero.
	timed hedge

	// resending lets this step's appends out at once, even if they carry only a commit index.
	resending bool
	// acknowledged means that the commit index may have moved in this step.
	acknowledged bool
	resigned     bool
}

// Lead starts a term. The leader has no followers until OnConfig.
func (n *Node) Lead(t Term) Leader {
	return Leader{
		node:   n,
		shard:  t.Shard,
		self:   t.Self,
		term:   t.Number,
		config: t.Config,
		raft:   t.Raft,
		log:    t.Log,
		group:  t.Group,
		first:  t.First,
		last:   t.First,
		queue:  queue{last: t.First},
	}
}

// Resign ends the term.
func (l *Leader) Resign() {
	l.resigned = true
	l.dropFlights(len(l.flights))
}

// OnProposed takes in the next entry, which needs some bytes of memory until it is applied.
func (l *Leader) OnProposed(bytes int) {
	l.last++
	l.queue.bytes += bytes
}

// OnApplied takes in that entries of some bytes have been applied.
func (l *Leader) OnApplied(bytes int) {
	l.queue.bytes = max(0, l.queue.bytes-bytes)
	l.trackQueue()
}

// OnMembershipApplied takes the index of an applied entry that changed the configuration or admitted a replica.
func (l *Leader) OnMembershipApplied(index uint64) { l.membership = index }

// Track brings the queue and the flights up to date, once a step's entries have been proposed.
func (l *Leader) Track() {
	l.trackQueue()
	l.trackFlights()
}

// EndStep is for when Raft's work of a step has all been carried out.
func (l *Leader) EndStep() { l.resending = false }

// Upkeep is for every serve.SlowInterval, also while the leader is quiesced.
func (l *Leader) Upkeep() {
	l.forgetSlowness()
	l.trackFlights()
}

func (l *Leader) String() (s string) {
	for i := range l.Followers {
		f := &l.Followers[i]
		s += fmt.Sprintf(" [%d match %d silent %t %v %v admission %+v]",
			f.ID, f.Match, f.Peer.Silent(), f.contact, f.Move.Stage(), f.Admission)
	}
	return s
}
