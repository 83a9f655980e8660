package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/stat"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A write goes at once to the three voters that are prompt now. That is the shard's team, unless one of those is keeping a
// write waiting. That write is then hurried to the lazy voters, and all of the node's shards use another voter
// until the late one answers. It is only lazy meanwhile, so this takes no verdict, no election and no further frame.

// hurries is a node's writes that went to only some voters, in the order sent.
type hurries struct {
	waiting []hurry
	typical stat.Median
	// late has the machines that kept one waiting, and have acknowledged nothing since. It may have this one, for its disk.
	late []*roster.Peer
}

type hurry struct {
	leader *leader
	index  uint64
	sent   time.Duration
}

func (q *hurries) isLate(p *roster.Peer) bool { return slices.Contains(q.late, p) }

// blame notes the machines that were to acknowledge a write at once, and have not.
func (q *hurries) blame(w hurry) {
	for i := range w.leader.followers {
		if f := &w.leader.followers[i]; f.match < w.index && !f.leisurely && f.able() && !q.isLate(f.peer) && f.move.Stage() == move.Settled {
			q.late = append(q.late, f.peer)
		}
	}
}

// pardon reports whether a machine was late, which it no longer is.
func (q *hurries) pardon(p *roster.Peer) bool {
	at := slices.Index(q.late, p)
	if at >= 0 {
		q.late = slices.Delete(q.late, at, at+1)
	}
	return at >= 0
}

// promptVoters returns the members that get each entry at once. While all are sound, they are those of cluster.CompareInZone.
func (l *leader) promptVoters() cluster.MemberSet {
	c, h := l.config(), l.r.host
	if c.Joint() || l.handover.stage != 0 || l.parking != 0 || !l.ready() {
		return l.members(func(*follower) bool { return true })
	}
	var prompt, able, sound, anchors cluster.MemberSet
	served := append(make([]cluster.ZoneID, 0, cluster.ReplicationFactor), h.self().Zone)
	for i := range l.followers {
		f := &l.followers[i]
		if !f.able() || c.Members[i].Role != cluster.Voter {
			continue
		}
		if able = able.With(i); !f.peer.Prompt() || f.peer.Suspect(h.now) || h.hurries.isLate(f.peer) {
			continue
		}
		switch sound = sound.With(i); {
		case f.id == l.r.ID():
			prompt = prompt.With(i)
		case f.peer.OnDemand:
			anchors = anchors.With(i)
		case !slices.Contains(served, f.peer.Zone):
			prompt, served = prompt.With(i), append(served, f.peer.Zone)
		}
	}
	// Where fewer than three zones have a sound spot machine, more are needed.
	for _, further := range [...]cluster.MemberSet{sound &^ anchors, anchors} {
		for i := range l.followers {
			if (further &^ prompt).Has(i) {
				if c.Saves(prompt) {
					return prompt | followingSurvivors(l)
				}
				prompt = prompt.With(i)
			}
		}
	}
	if !c.Saves(prompt) {
		prompt = able // any of them may be the first to answer
	}
	return prompt | followingSurvivors(l)
}

// hurry has every voter that is taking its time acknowledge the whole log at once.
func (l *leader) hurry() {
	for i := range l.followers {
		if f := &l.followers[i]; f.leisurely && f.present() && f.match < l.r.log.last() && !l.config().Members[i].Standby {
			next, _ := l.r.raft.Progress(f.id)
			term, _ := l.r.log.term(next - 1)
			l.sendAppend(f, &wire.ShardMessage{Kind: wire.Append, To: f.id, Term: l.term, Index: next - 1, LogTerm: term, Commit: l.r.state.Hard.Commit})
		}
	}
}

// hurryWrites hurries the writes that are late, and returns when the next one will be.
func (h *Host) hurryWrites() time.Duration {
	for q := &h.hurries; len(q.waiting) > 0; q.waiting = fifo.Drop(q.waiting, 1) {
		w := q.waiting[0]
		if w.leader.r.leader == w.leader && w.leader.kept < w.index {
			if due := w.sent + h.lateAfter(q.typical.Late()); h.now < due {
				return due
			}
			q.blame(w)
			w.leader.hurry()
		}
		q.typical.Observe(h.now - w.sent)
	}
	return never
}

// lateAfter returns when to ask more voters than are needed, given the wait in a cell that is well.
// While round trips are long all over the cell the others would be no quicker, and asking adds to the load.
func (h *Host) lateAfter(usual time.Duration) time.Duration { return max(usual, 2*h.Roster.SlowTrip()) }
