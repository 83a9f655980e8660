// Package rescue keeps a shard's acknowledged writes through a wave that takes its majority. It does no I/O.
//
// Ordinary moves are the planner's and the leader's, and need none of this. It is for when they may come too late:
//
//	survivors.go     answering a write only once a member that outlasts the doomed voters has it
//	absentees.go     counting dropped members among those, since their disks may return
//	pledge.go        counting a copy that is still on its way, by its promise to store the log's tail
//	parking.go       stopping writes, so that the shard can shrink to the voters that stay
//	parkingqueue.go  starting a node's parkings early enough for all to end in time
//	salvage.go       forcing copies onto other machines, with no majority
//	carrier.go       doing that under a leader that cannot move its shard
//	busy.go          sparing machines that refuse such offers for now
//	backlog.go       seeing that leaders will not move all of a node's shards in time
//	firstcopies.go   seeing that the links will not carry all of them in time
//	crowd.go         giving thin links to the first copies of many small shards, before the rest of their moves
//	spare.go         a second copy of a shard that is parked on one machine, which sparefeed.go keeps current
//	timeouts.go      every duration, with its reason
//
// A [Shard] lasts as long as its replica, and a [Leader] for one term. A [Node] has what a machine's replicas share.
// They see the rest only through [Group], [Term] and [Shards]. docs/replication.md has the rules.
package rescue

import (
	"math/rand/v2"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/elect"
	"github.com/spotkv/spotkv/internal/core/replica/replication"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// Shards is all of a node's replicas, and its way to other nodes.
type Shards interface {
	// Len and RescueAt list the replicas, running or not.
	Len() int
	RescueAt(i int) *Shard
	// Holds reports whether the node has a member's replica, with its rows.
	Holds(shard cluster.ShardID, id cluster.ReplicaID) bool
	// Forward sends a message to a node as it is.
	Forward(to cluster.NodeID, m wire.ShardMessage)
	// Repeat sends an order that will be sent again and again, as the receiver has room for it. It takes the order over.
	Repeat(to cluster.NodeID, order *wire.Fetch)
}

// Group is the rest of a replica.
type Group interface {
	Self() cluster.ReplicaID
	Term() uint64
	Running() bool
	// Hollow means that the replica cannot serve its rows, and Salvageable that it has some that a recovery could read.
	Hollow() bool
	Salvageable() bool
	// WasAdmitted reports whether the log has an admission of a member, which shows that it has had a replica.
	WasAdmitted(member cluster.ReplicaID) bool
	// Send signs a message and sends it to member m.To. SendTo is for a node that is no member.
	Send(m wire.ShardMessage)
	SendTo(node cluster.NodeID, m wire.ShardMessage)
	// Touch has Leader.Flush called at the end of this step, and Doze has Shard.Tick called now and then.
	Touch()
	Doze()
}

// Log is a replica's log.
type Log interface {
	replication.Log
	End() wire.LogEnd
	// AllBytes is Bytes with the entries in the spool too.
	AllBytes(after, until uint64) int
}

// Term is the rest of a replica while it leads.
type Term interface {
	// LastWrite returns the index of the last entry with a write.
	LastWrite() uint64
	// SettledForParking settles the shard's transactions, and reports whether that is over.
	SettledForParking() bool
	// Review has the membership looked at again in this step.
	Review()
	// MayChange reports whether the leader could propose a configuration now.
	MayChange() bool
	// ConfigIndex returns the index of its latest configuration.
	ConfigIndex() uint64
	// TransferFailed reports whether it has tried in vain to hand over.
	TransferFailed() bool
	ProposeEmpty()
	ProposeConfig(next cluster.Config)
}

// Node is what the rescues of all the replicas on one machine share.
type Node struct {
	// Arrivals is to be told of the node's fetches.
	Arrivals Arrivals

	roster *roster.Roster
	out    *wire.Outbox
	rand   *rand.Rand
	shards Shards

	now time.Duration
	// time is the cell's running time, in which deadlines are given.
	time cluster.Millis

	parkings    parkingQueue
	lastCall    lastCall
	busy        busyList
	backlog     backlog
	crowd       crowd
	firstCopies firstCopies
}

// NewNode returns a node with no rescues. LogMemory is the bytes of log that it keeps in memory.
func NewNode(peers *roster.Roster, out *wire.Outbox, random *rand.Rand, shards Shards, logMemory int, now time.Duration) *Node {
	return &Node{
		Arrivals: Arrivals{shards: shards, budget: max(logMemory/4, leastLead), byShard: map[cluster.ShardID]*arrival{}},
		roster:   peers,
		out:      out,
		rand:     random,
		shards:   shards,
		now:      now,
	}
}

// Advance sets the time: the machine's own, and the cell's running time.
func (n *Node) Advance(now time.Duration, running cluster.Millis) {
	n.now = now
	n.time = running
}

func (n *Node) self() *roster.Peer { return n.roster.Self() }

// deadline returns when a machine is taken, in this node's time.
func (n *Node) deadline(p *roster.Peer) cluster.Millis { return n.roster.Deadline(p, n.time) }

// TakenWithin reports whether a machine's deadline is at most so far away.
func (n *Node) TakenWithin(p *roster.Peer, d time.Duration) bool {
	return n.deadline(p) <= n.time.Add(d)
}

// KnowsDoomed reports whether this node has heard of a machine's notice.
func (n *Node) KnowsDoomed(node cluster.NodeID) bool {
	return n.deadline(n.roster.Get(node)) != roster.NoDeadline
}

// Shard is one replica's part in its shard's rescue. It must not be copied once it is in use.
type Shard struct {
	node     *Node
	id       cluster.ShardID
	config   *cluster.Config
	election *elect.Election
	log      Log
	group    Group
	// leader is nil unless the replica leads.
	leader *Leader

	salvage salvage
	state   rescueState
	spare   spare
	// keptAt is when a leader last answered the replica after its removal.
	keptAt time.Duration
}

// NewShard returns a replica's part. Config is the applied configuration, which the replica changes in place.
func (n *Node) NewShard(id cluster.ShardID, config *cluster.Config, election *elect.Election, log Log, group Group) Shard {
	return Shard{node: n, id: id, config: config, election: election, log: log, group: group}
}

// OnAnswer takes a machine's answer to an order to fetch a salvaged or spare copy.
func (s *Shard) OnAnswer(by cluster.NodeID, m *wire.ShardMessage) {
	s.node.busy.onAnswer(by, m.Index != 0, s.node.now)
	s.salvage.onAnswer(by, m.Reject)
	s.onSpareAnswer(by, m.Reject)
}

// OnRemoved takes a member's word that the replica is none.
func (s *Shard) OnRemoved(notice *wire.ShardMessage) {
	if notice.Term != 0 {
		s.keptAt = s.node.now
	}
	if notice.Index != 0 {
		s.spare.keeper = cluster.NodeID(notice.Index)
		s.spare.told = s.node.now
	}
}

// bytes returns the size of the shard's rows.
func (s *Shard) bytes() int64 { return s.log.Extent().ShardBytes }

// prev returns the index before the log's first entry.
func (s *Shard) prev() uint64 {
	prev, _ := s.log.Bounds()
	return prev
}

// Leader is a shard's rescue during one term in which this replica leads.
type Leader struct {
	shard     *Shard
	node      *Node
	config    *cluster.Config
	followers *replication.Leader
	term      Term
	number    uint64

	// kept is how much of the saved log clients may hear of. It trails only in a wave: see survivors.go.
	kept uint64
	// peril is the first deadline for which it trails, or zero.
	peril   cluster.Millis
	parking parking
	// writtenOff is the last deadline that the leader acts on early, by this node's own count: see parkingqueue.go.
	writtenOff time.Duration
}

// Lead starts a term in l. The caller provides that, so that each write finds it beside the leader's other state.
func (s *Shard) Lead(l *Leader, number uint64, term Term, followers *replication.Leader) {
	*l = Leader{shard: s, node: s.node, config: s.config, followers: followers, term: term, number: number}
	s.leader = l
}

// Resign ends the term.
func (l *Leader) Resign() {
	l.shard.leader = nil
	l.shard.spare.feed = spareFeed{}
}

func (l *Leader) resigned() bool { return l.shard.leader != l }

// Flush sends applied entries to the copies that Raft does not serve: those that have pledged, and the spare.
func (l *Leader) Flush() {
	l.sendTails()
	l.feedSpare()
}
