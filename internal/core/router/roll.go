package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// roll is one roll call of a shard's voters, and its answers so far. takeover.go acts on them.
type roll struct {
	seq uint64
	// leader was asked when the roll began. The other voters were at othersAsked, which is zero until then.
	leader             cluster.NodeID
	began, othersAsked time.Duration
	// epoch is that of the route which named the voters.
	epoch           uint64
	voters, answers int
	// term is the highest in any answer. Chair is the voter that leads in it or may yet, or nil.
	term  uint64
	chair *peer
	// present are the voters that could campaign, in the order of their answers.
	present []presence
}

type presence struct {
	voter *peer
	// rank is the voter's place in the route, which begins with the shard's team.
	rank     int
	end      wire.LogEnd
	at       time.Duration
	patience time.Duration
	// tardy means that it took much longer than the first to answer.
	tardy bool
}

// take takes in a voter's answer.
func (l *roll) take(voter *peer, rank int, reply *wire.Reply, now time.Duration) {
	l.answers++
	if reply.Term > l.term {
		l.term = reply.Term
		l.chair = nil
	}
	repeated := slices.ContainsFunc(l.present, func(p presence) bool { return p.voter == voter })
	switch {
	case reply.Status == wire.Leading && reply.Term == l.term && (l.chair == nil || reply.Leader == voter.ID):
		l.chair = voter // of two candidates, the first keeps the calls
	case reply.Status == wire.Present && !repeated:
		end := wire.LogEnd{Term: reply.Presence.LogTerm, Index: reply.Index}
		tardy := len(l.present) > 0 && now-l.othersAsked > 2*(l.present[0].at-l.othersAsked)+leastGrace+voter.tick
		l.present = append(l.present, presence{voter, rank, end, now, reply.Presence.Patience.Sub(0), tardy})
	}
}

// vacant reports whether a majority has answered, and no leader has.
func (l *roll) vacant() bool { return l.chair == nil && len(l.present) >= l.quorum() }

// graceEnds returns when a vacant roll has waited long enough for the leader. The leader, or a better heir,
// may only be further off or in a longer queue. So they get as long again as the majority's middle voter took.
func (l *roll) graceEnds() time.Duration {
	middle := l.present[l.quorum()/2].at - l.othersAsked
	end := l.present[l.quorum()-1].at + middle
	for _, p := range l.present {
		end = max(end, l.began+p.patience)
	}
	return end
}

// heir returns the voter to urge, of those whose logs a majority would accept. Gateways rank them nearly alike, so that votes seldom split.
func (l *roll) heir() *peer {
	var best *presence
	for i := range l.present {
		p := &l.present[i]
		if l.electable(p) && (best == nil || p.before(best)) {
			best = p
		}
	}
	return best.voter
}

func (l *roll) electable(candidate *presence) bool {
	votes := 0
	for _, p := range l.present {
		if !candidate.end.Before(p.end) {
			votes++
		}
	}
	return votes >= l.quorum()
}

// before ranks a voter that should keep the lead first: a fit machine, and no anchor, which has far more shards than it could lead.
// A tardy one would only be taken over again. Then the longer log wins, since it needs no particular votes.
func (p *presence) before(other *presence) bool {
	return cmp.Or(
		cmp.Compare(other.voter.Health(), p.voter.Health()),
		cmp.Compare(codec.Flag(p.voter.OnDemand), codec.Flag(other.voter.OnDemand)),
		cmp.Compare(codec.Flag(p.tardy), codec.Flag(other.tardy)),
		cmp.Compare(other.end.Term, p.end.Term),
		cmp.Compare(other.end.Index, p.end.Index),
		cmp.Compare(p.rank, other.rank),
	) < 0
}

// quorum returns how many voters can elect a leader and save a write. While one is swapped the route has both, and that many are a majority with either.
func (l *roll) quorum() int { return max(l.voters/2+1, cluster.SavePools) }
