package rescue

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/replica/replication"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
)

// If every voter has a notice, a learner that is still fetching its snapshot may become the only replica, and its
// machine may crash as soon as that is stored. A snapshot alone lacks the writes that were acknowledged meanwhile. So:
//
//  1. The leader sends the learner's node the committed entries, the log's tail, beside the snapshot.
//  2. The node pledges to store the snapshot only together with that tail.
//  3. The leader acknowledges a write only once the pledge covers it (survivors.go).
//
// The tail waits in memory, since it is worth nothing without the rows. To Raft the two together are a later snapshot.

// arrival is a node's side of that, for a shard that it has queued to fetch.
type arrival struct {
	replica cluster.ReplicaID
	// The snapshot is from the index least or later, and the tail follows that index.
	least uint64
	tail  []*raftpb.Entry
	// begun means that a source has been asked, and pledged that a leader may rely on the reach.
	begun, pledged bool
}

// reach returns how much of the log the copy will have.
func (a *arrival) reach() uint64 { return a.least + uint64(len(a.tail)) }

// Arrivals are the new members' copies that a node is to fetch. The node tells it of each step of a fetch.
type Arrivals struct {
	shards  Shards
	byShard map[cluster.ShardID]*arrival
	// bytes is the memory of all tails.
	bytes int
	// budget is the memory at which the node asks for no more entries.
	budget int
}

// of returns nil for a member that has a replica here. A crash would leave that one, whatever had been pledged.
func (as *Arrivals) of(order *wire.Fetch) *arrival {
	if order.Replica == cluster.Salvaged || as.shards.Holds(order.Shard, order.Replica) {
		return nil
	}
	if a := as.byShard[order.Shard]; a == nil || a.replica != order.Replica {
		as.Forget(order.Shard)
		as.byShard[order.Shard] = &arrival{replica: order.Replica}
	}
	return as.byShard[order.Shard]
}

// aim has the snapshot be as late as an order would like, which makes the entries before that needless.
func (as *Arrivals) aim(a *arrival, order *wire.Fetch) {
	as.startAt(a, max(order.MinIndex, order.Applied))
}

// Reaches takes in the index of the snapshot that is on its way. A pledge that went only by the index which was asked for would
// have its leader hold writes until the copy ends: for entries that the snapshot has anyway, and that the log may no longer have.
func (as *Arrivals) Reaches(order *wire.Fetch, index uint64) {
	if a := as.of(order); a != nil {
		as.startAt(a, max(a.least, min(index, order.Applied)))
	}
}

// startAt has the tail follow an index. A pledge is never taken back.
func (as *Arrivals) startAt(a *arrival, least uint64) {
	if a.pledged {
		least = max(least, a.least)
		passed := min(least, a.reach()) - a.least
		as.bytes -= entry.Memory(a.tail[:passed])
		a.tail = slices.Clone(a.tail[passed:])
	}
	a.least = least
}

// Ordered takes in a leader's order for a fetch that is queued or running.
func (as *Arrivals) Ordered(leader cluster.NodeID, order *wire.Fetch) {
	a := as.of(order)
	if a == nil {
		return
	}
	if !a.begun {
		as.aim(a, order)
	}
	if order.Applied != 0 && (a.pledged || a.least <= order.Applied) {
		as.pledge(a, order.Shard, leader, order.Leader)
	}
}

// Begin is for each try at a source. It returns the index that the snapshot must have reached.
func (as *Arrivals) Begin(order *wire.Fetch) uint64 {
	a := as.of(order)
	if a == nil {
		as.Forget(order.Shard)
		return order.MinIndex
	}
	if !a.pledged || a.reach() < max(order.MinIndex, order.Applied) {
		as.aim(a, order)
	}
	a.begun = true
	return a.least
}

// Forget is for a fetch that has left the queue.
func (as *Arrivals) Forget(shard cluster.ShardID) {
	if a := as.byShard[shard]; a != nil {
		as.bytes -= entry.Memory(a.tail)
		delete(as.byShard, shard)
	}
}

func (as *Arrivals) pledge(a *arrival, shard cluster.ShardID, node cluster.NodeID, leader cluster.ReplicaID) {
	a.pledged = true
	as.shards.Forward(node, wire.ShardMessage{
		Kind: wire.Pledge, Shard: shard, From: a.replica, To: leader, Index: a.reach(), Hint: a.least, Reject: as.bytes >= as.budget,
	})
}

// OnTail takes entries up to twice the budget, so that the writes under way are answered.
func (as *Arrivals) OnTail(from cluster.NodeID, m *wire.ShardMessage) {
	a := as.byShard[m.Shard]
	if a == nil || a.replica != m.To || !a.pledged {
		return
	}
	for _, e := range m.Entries {
		if e.GetIndex() == a.reach()+1 && as.bytes < 2*as.budget {
			a.tail = append(a.tail, e)
			as.bytes += entry.Memory(a.tail[len(a.tail)-1:])
		}
	}
	as.pledge(a, m.Shard, from, m.From)
}

// Pledged returns the entries that must be stored with a shard's snapshot, which has reached an index.
func (as *Arrivals) Pledged(shard cluster.ShardID, applied uint64) ([]*raftpb.Entry, error) {
	a := as.byShard[shard]
	if a == nil || !a.pledged || a.reach() <= applied {
		return nil, nil
	}
	if applied < a.least {
		return nil, errors.New("the snapshot is older than was pledged")
	}
	return a.tail[applied-a.least:], nil
}

// pledgeFlows reports whether a new write would soon be pledged too.
func (l *Leader) pledgeFlows(p *replication.Pledge) bool {
	return p.Reach != 0 && p.Reach >= l.shard.prev() && !p.Full && (p.Awaited == 0 || l.node.now-p.Awaited < replication.BehindAfter)
}

// OnPledge takes a follower's pledge, and reports whether it counts. More writes may then be kept.
func (l *Leader) OnPledge(f *replication.Follower, m *wire.ShardMessage) bool {
	if !f.Move.Fetching() {
		return false
	}
	if m.Index != f.Pledge.Reach {
		f.Pledge = replication.Pledge{Reach: m.Index}
	}
	f.Pledge.Least = m.Hint
	f.Pledge.Full = m.Reject
	return true
}

// sendTails sends the applied entries to the copies that answers wait for, one message at a time.
func (l *Leader) sendTails() {
	s, now := l.shard, l.node.now
	lacking := l.followers.Members(func(f *replication.Follower) bool {
		p := &f.Pledge
		return p.Reach != 0 && p.Reach >= s.prev() && p.Reach < s.log.Applied() && now >= p.Resend
	})
	if lacking == 0 {
		return
	}
	lacking &= l.AwaitedCopies()
	for i := range l.followers.Followers {
		if !lacking.Has(i) {
			continue
		}
		f := &l.followers.Followers[i]
		entries := s.log.Entries(f.Pledge.Reach+1, s.log.Applied()+1, serve.FullEntryBytes)
		if len(entries) == 0 {
			continue // until the spool has read them
		}
		if f.Pledge.Awaited == 0 {
			f.Pledge.Awaited = now
		}
		f.Pledge.Resend = now + max(move.OrderInterval+l.followers.TimeToSend(entry.Memory(entries)), now-f.Pledge.Awaited)
		s.group.Send(wire.ShardMessage{Kind: wire.Sequel, To: f.ID, Entries: entries})
	}
}
