package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A shard's anchor is a lazy voter on an on-demand machine, so that no spot market can take its data. Anchors come only by
// routine moves, since a wave's repairs would queue on those few links. See journal/anchors.md.

const (
	// An on-demand machine takes anchors up to anchorFill of its space, and gives them up above routineFill. The rest is for rescues.
	anchorFill = cluster.StandbyFill
	// anchorCeiling is the multiple of a spot machine's share that it takes at most, since it follows all their writes.
	anchorCeiling = 8
	// Anchors have gathered on a machine that holds gatheredBy times what one in another zone does.
	gatheredBy = 2
)

// anchoredWithout reports whether a voter stays on an on-demand machine, besides some members.
func (s *shard) anchoredWithout(members cluster.MemberSet) bool {
	for i, m := range s.nodes {
		if m.OnDemand && (s.staying &^ members).Has(i) {
			return true
		}
	}
	return false
}

// anchors reports whether a member is, or as a voter would be, the shard's only one on an on-demand machine that has room for it.
// The shard must be out of the books.
func (s *shard) anchors(member int) bool {
	m := s.nodes[member]
	return m.OnDemand && !m.Full && m.fill(s.bytes) <= routineFill && !s.anchoredWithout(only(member))
}

// awaitsAnchor reports whether a lapsed standby is kept all the same. No cloud takes an on-demand machine, so it is expected
// back, and as a member it then needs only the log. Once dropped, it would copy all its shards again through one link.
func (s *shard) awaitsAnchor(now time.Duration) bool {
	if !s.anchorAside || s.lapsed == 0 || s.nodes[first(s.lapsed)].succeeded() {
		return false
	}
	return now-cmp.Or(s.nodes[first(s.lapsed)].absentSince(), s.behindSince) < longestWait
}

// succeeded reports whether another machine has joined its pool since it went away, which may have been a little before that was noticed.
func (m *machine) succeeded() bool {
	return m.absentSince() != 0 && slices.ContainsFunc(m.group.machines, func(other *machine) bool {
		return other.cond == fit && other.joined != 0 && other.joined > m.absentSince()-deadAfter
	})
}

// squats reports whether a member takes on-demand room that is kept for rescues. Only so many anchors leave as must.
func (s *shard) squats(member int) bool {
	m := s.nodes[member]
	return m.OnDemand && (s.anchoredWithout(only(member)) || m.fill(-m.leavingBytes()) > routineFill)
}

// anchored is what the status counts.
func (s *shard) anchored() bool {
	for i, m := range s.nodes {
		if m.OnDemand && s.votes(i) && s.caughtUp(i) {
			return true
		}
	}
	return false
}

func (f *fleet) takesAnchor(m *machine, s *shard) bool {
	return m.takes(s.bytes, anchorFill) && float64(m.weight) < anchorCeiling*f.meanWeight
}

// anchor returns the best move of a lazy voter to an on-demand machine, for a shard at rest that has none there, or else that of its anchor.
func (p *Planner) anchor(s *shard) (best gain) {
	if i := slices.IndexFunc(s.nodes, func(m *machine) bool { return m.OnDemand }); i >= 0 {
		return disperse(p, s, i)
	}
	for i, from := range s.nodes {
		if !s.votes(i) || s.seated(from) || p.fleet.mightLeadUntrusted(s, from) {
			continue
		}
		o := s.opening(only(i), false, cluster.ReplicationFactor)
		o.anchor, o.abroad = true, true
		to := p.destination(s, &o)
		if to == nil || o.asVoter(to) > o.asVoter(from) {
			continue
		}
		g := gain{step{class: levelling, order: o.order(to, s.idOf(i))}, forAnchor, o.spreadGained(from, to), float64(from.weight)}
		if !p.fleet.open(to, s, o.safe) {
			g.aim = forLater
		}
		if best.class == none || g.spread > best.spread || (g.spread == best.spread && g.beats(best)) {
			best = g
		}
	}
	return best
}

// disperse returns a move of an anchor away from where they have gathered. It may crowd a zone's six copies, if one step of another then mends that.
func disperse(p *Planner, s *shard, anchor int) (best gain) {
	from := s.nodes[anchor]
	if !s.votes(anchor) || from.guest || s.squats(anchor) || len(p.fleet.awaited) > 0 || p.fleet.mightLeadUntrusted(s, from) {
		return best
	}
	for _, g := range p.fleet.groups {
		for _, to := range g.takers {
			if !g.onDemand || from.weight <= gatheredBy*(to.weight+2*s.weight()) {
				break
			}
			o := s.opening(only(anchor), false, cluster.ReplicationFactor)
			o.anchor = true
			move := gain{step{class: levelling, order: o.order(to, s.idOf(anchor))}, forBalance, o.spreadGained(from, to), float64(from.weight - to.weight)}
			if move.spread >= 0 || !move.beats(best) || o.asVoter(to) > o.asVoter(from) || !p.fits(to, s, &o) {
				continue
			}
			if mender := menderAfter(p, s, anchor, to, move.spread); mender != nil && mender != to && !s.seated(mender) {
				best = move
			}
		}
	}
	return best
}

// anchorsLack returns how much more on-demand space it would take to anchor some more bytes.
func (f *fleet) anchorsLack(bytes int64) int64 {
	if bytes == 0 {
		return 0
	}
	lack := float64(bytes) / anchorFill
	for _, m := range f.machines {
		if m.OnDemand && m.cond == fit {
			lack -= float64(m.spaceInAll()) - float64(m.bytes-m.queued(cluster.ReplicationFactor).bytes)/anchorFill
		}
	}
	return int64(max(lack, 0))
}
