package replication

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/stat"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A write goes at once to three synchronous voters, which are usually the shard's team. If one of them keeps it waiting:
//
//  1. The leader hedges: it asks the asynchronous voters to acknowledge the write at once too.
//  2. The machine is marked late, and all of this node's shards choose another voter in its place.
//  3. Its next acknowledgement clears the mark.
//
// The same goes for a machine whose round trips lag, which may answer every write, and each of them late.
// Such a machine is only asynchronous meanwhile, so this takes no verdict, no election and no further frame.

// hedges is a node's writes that went at once to only some voters, in the order sent.
type hedges struct {
	waiting []hedge
	// patience follows how long writes take to be saved.
	patience stat.Patience
	// late has the machines that kept a write waiting, and have acknowledged nothing since.
	// It may have this machine, for its disk.
	late []*roster.Peer
}

type hedge struct {
	leader *Leader
	index  uint64
	sent   time.Duration
}

// Late reports whether a machine has kept a write waiting, and has acknowledged nothing since.
func (n *Node) Late(p *roster.Peer) bool { return slices.Contains(n.hedges.late, p) }

// Awaits reports whether a follower is late, lags, or has yet to acknowledge this term, like a leader that has just been taken over.
func (l *Leader) Awaits(f *Follower) bool {
	return l.node.Late(f.Peer) || l.node.roster.Lags(f.Peer) || (f.Match < l.first && f.ID != l.self)
}

// OnPeerChange gives a machine of which there is news a fresh start.
func (n *Node) OnPeerChange(p *roster.Peer) { n.hedges.pardon(p) }

// blame marks the machines late that were to acknowledge a write at once, and have not.
func (n *Node) blame(w hedge) {
	for i := range w.leader.Followers {
		f := &w.leader.Followers[i]
		if f.Match < w.index && !f.async && f.Able() && !n.Late(f.Peer) && f.Move.Stage() == move.Settled {
			n.hedges.late = append(n.hedges.late, f.Peer)
		}
	}
}

// pardon reports whether a machine was late, which it no longer is.
func (q *hedges) pardon(p *roster.Peer) bool {
	at := slices.Index(q.late, p)
	if at >= 0 {
		q.late = slices.Delete(q.late, at, at+1)
	}
	return at >= 0
}

// synchronousMembers returns the members that get each entry at once.
func (l *Leader) synchronousMembers() cluster.MemberSet {
	if l.config.Joint() || l.group.Transferring() || l.group.Parking() || l.log.Applied() < l.first {
		return l.Members(func(*Follower) bool { return true })
	}
	return l.synchronousVoters() | l.group.Survivors()
}

// synchronousVoters returns just enough voters to save a write. While all are sound, they are those of cluster.CompareInZone.
func (l *Leader) synchronousVoters() cluster.MemberSet {
	c, n := l.config, l.node
	var chosen, able, sound, anchors cluster.MemberSet
	served := append(make([]cluster.ZoneID, 0, cluster.ReplicationFactor), n.roster.Self().Zone)
	for i := range l.Followers {
		f := &l.Followers[i]
		if !f.Able() || c.Members[i].Role != cluster.Voter {
			continue
		}
		able = able.With(i)
		if !f.Peer.Prompt() || f.Peer.Suspect(n.now) || l.Awaits(f) {
			continue
		}
		sound = sound.With(i)
		switch {
		case f.ID == l.self:
			chosen = chosen.With(i)
		case f.Peer.OnDemand:
			anchors = anchors.With(i)
		case !slices.Contains(served, f.Peer.Zone):
			chosen = chosen.With(i)
			served = append(served, f.Peer.Zone)
		}
	}
	// Where fewer than three zones have a sound spot machine, more are needed.
	for _, further := range [...]cluster.MemberSet{sound &^ anchors, anchors} {
		for i := range l.Followers {
			if (further &^ chosen).Has(i) {
				if c.Saves(chosen) {
					return chosen
				}
				chosen = chosen.With(i)
			}
		}
	}
	if !c.Saves(chosen) {
		return able // any of them may be the first to answer
	}
	return chosen
}

// armHedge starts the timer for the entries that have just been sent.
func (l *Leader) armHedge() {
	_, last := l.log.Bounds()
	l.node.hedges.waiting = append(l.node.hedges.waiting, hedge{l, last, l.node.now})
}

// Hedge has every asynchronous voter acknowledge the whole log at once.
func (l *Leader) Hedge() {
	_, last := l.log.Bounds()
	for i := range l.Followers {
		f := &l.Followers[i]
		if f.async && f.Present() && f.Match < last && !l.config.Members[i].Standby {
			next, _ := l.raft.Progress(f.ID)
			term, _ := l.log.Term(next - 1)
			l.sendAppend(f, &wire.ShardMessage{
				Kind: wire.Append, To: f.ID, Term: l.term, Index: next - 1, LogTerm: term, Commit: l.log.Commit(),
			})
		}
	}
}

// HedgeLateWrites hedges the writes that are late, and returns when the next one will be.
func (n *Node) HedgeLateWrites() time.Duration {
	q := &n.hedges
	for len(q.waiting) > 0 {
		w := q.waiting[0]
		if !w.leader.resigned && w.leader.group.Answerable() < w.index {
			due := w.sent + n.HedgeAfter()
			if n.now < due {
				return due
			}
			n.blame(w)
			w.leader.Hedge()
		}
		q.waiting = fifo.Drop(q.waiting, 1)
	}
	return math.MaxInt64
}

// HedgeAfter returns when to ask more voters than are needed.
func (n *Node) HedgeAfter() time.Duration { return n.hedges.patience.Wait(n.roster.MedianTrip()) }

// timeWrite starts the clock on the entries that have just been sent, unless it runs for earlier ones.
// So a busy shard whose voters are paused counts as one slow write.
func (l *Leader) timeWrite() {
	_, last := l.log.Bounds()
	if l.timed.index == 0 && l.group.Answerable() < last {
		l.timed = hedge{index: last, sent: l.node.now}
	}
}

// noteSaved stops that clock once its entries are saved.
func (l *Leader) noteSaved() {
	if l.timed.index != 0 && l.group.Answerable() >= l.timed.index {
		l.node.hedges.patience.Observe(l.node.now-l.timed.sent, stat.CheapTries)
		l.timed = hedge{}
	}
}
