package replica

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

// A copy that is on its way may be all that outlasts a wave, and its machine may crash as soon as it is stored. So it must
// have every acknowledged write from its first moment. The leader sends its node the committed entries beside the snapshot,
// and the node pledges to store no snapshot without them. They wait in memory, since they are worth nothing without the rows,
// and go to the disk in the same change. To Raft the two together are a later snapshot.

// arrival is a node's side of that, for a shard that it has queued to fetch.
type arrival struct {
	replica cluster.ReplicaID
	// The snapshot is from the index least or later, and the sequel follows that index.
	least  uint64
	sequel []*raftpb.Entry
	// begun means that a source has been asked, and pledged that a leader may rely on the reach.
	begun, pledged bool
}

// reach returns how much of the log the copy will have.
func (a *arrival) reach() uint64 { return a.least + uint64(len(a.sequel)) }

// Arrivals are the new members' copies that a node is to fetch. The node tells it of each step of a fetch.
type Arrivals struct {
	host    *Host
	byShard map[cluster.ShardID]*arrival
	// bytes is the memory of all sequels.
	bytes int
}

// of returns nil for a member that has a replica here. A crash would leave that one, whatever had been pledged.
func (as *Arrivals) of(order *wire.Fetch) *arrival {
	if r := as.host.replicas[order.Shard]; order.Replica == cluster.Salvaged || (r != nil && r.ID() == order.Replica && !r.state.Hollow) {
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
	least := max(order.MinIndex, order.Applied)
	if a.pledged {
		least = max(least, a.least)
		passed := min(least, a.reach()) - a.least
		as.bytes -= entry.Memory(a.sequel[:passed])
		a.sequel = slices.Clone(a.sequel[passed:])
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
		as.bytes -= entry.Memory(a.sequel)
		delete(as.byShard, shard)
	}
}

func (as *Arrivals) pledge(a *arrival, shard cluster.ShardID, node cluster.NodeID, leader cluster.ReplicaID) {
	a.pledged = true
	as.host.send(node, &wire.ShardMessage{Kind: wire.Pledge, Shard: shard, From: a.replica, To: leader, Index: a.reach(), Hint: a.least, Reject: as.bytes >= as.budget()})
}

// budget is the memory at which the node asks for no more entries.
func (as *Arrivals) budget() int { return max(as.host.Memory.Log/4, leastLead) }

// onSequel takes entries up to twice the budget, so that the writes under way are answered.
func (as *Arrivals) onSequel(from cluster.NodeID, m *wire.ShardMessage) {
	a := as.byShard[m.Shard]
	if a == nil || a.replica != m.To || !a.pledged {
		return
	}
	for _, e := range m.Entries {
		if e.GetIndex() == a.reach()+1 && as.bytes < 2*as.budget() {
			a.sequel = append(a.sequel, e)
			as.bytes += entry.Memory(a.sequel[len(a.sequel)-1:])
		}
	}
	as.pledge(a, m.Shard, from, m.From)
}

// honour adds what was pledged to the state of a snapshot that is about to be stored.
func (as *Arrivals) honour(shard cluster.ShardID, s *State) error {
	a := as.byShard[shard]
	if a == nil || !a.pledged || a.reach() <= s.Applied {
		return nil
	}
	if s.Applied < a.least {
		return errors.New("the snapshot is older than was pledged")
	}
	s.Tail = a.sequel[s.Applied-a.least:]
	s.Hard.Term, s.Hard.Commit = max(s.Hard.Term, s.Tail[len(s.Tail)-1].GetTerm()), a.reach()
	return nil
}

// pledgeFlows reports whether a new write would soon be pledged too.
func pledgeFlows(l *leader, p *replication.Pledge) bool {
	return p.Reach != 0 && p.Reach >= l.r.log.prevIndex && !p.Full && (p.Awaited == 0 || l.r.now()-p.Awaited < replication.BehindAfter)
}

func (l *leader) onPledge(f *follower, m *wire.ShardMessage) {
	if !f.Move.Fetching() {
		return
	}
	if m.Index != f.Pledge.Reach {
		f.Pledge = replication.Pledge{Reach: m.Index}
	}
	f.Pledge.Least, f.Pledge.Full = m.Hint, m.Reject
	l.r.touch()
	l.answerSaved()
}

// sendSequels sends the applied entries to the copies that answers wait for, one message at a time.
func sendSequels(l *leader) {
	lacking := l.members(func(f *follower) bool {
		p := &f.Pledge
		return p.Reach != 0 && p.Reach >= l.r.log.prevIndex && p.Reach < l.r.Applied() && l.r.now() >= p.Resend
	})
	if lacking == 0 {
		return
	}
	lacking &= awaitedCopies(l)
	for i := range l.replication.Followers {
		if f := &l.replication.Followers[i]; lacking.Has(i) {
			entries := raftView{l.r}.Entries(f.Pledge.Reach+1, l.r.Applied()+1, serve.FullEntryBytes)
			if len(entries) == 0 {
				continue // until the spool has read them
			}
			if f.Pledge.Awaited == 0 {
				f.Pledge.Awaited = l.r.now()
			}
			f.Pledge.Resend = l.r.now() + max(move.OrderInterval+l.replication.TimeToSend(entry.Memory(entries)), l.r.now()-f.Pledge.Awaited)
			l.r.send(&wire.ShardMessage{Kind: wire.Sequel, To: f.ID, Entries: entries})
		}
	}
}
