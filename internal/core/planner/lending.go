package planner

import "github.com/spotkv/spotkv/internal/base/cluster"

// A shard has one member in a pool. But while it has under three safe copies, none that is departing keeps out
// a machine that outlasts it. Only voters must not share a pool, so the others stay on as sources, but for the standby.

// lenders returns the departing members of such a shard.
func (s *shard) lenders() (set cluster.MemberSet) {
	for i, m := range s.nodes {
		if s.safe < cluster.SavePools && m.Departing() {
			set = set.With(i)
		}
	}
	return set
}

// bystanders returns the lenders that will never vote, so that their pools are as good as free.
func (s *shard) bystanders() cluster.MemberSet {
	return s.lenders() &^ (s.config.Voting() | s.bridges | s.lapsed)
}

// pastTheDoomed widens an opening to the pools of all lenders. It returns a machine there if that outlasts the best elsewhere, which may be nil.
func pastTheDoomed(p *Planner, s *shard, o opening, best *machine) (opening, *machine) {
	lenders := s.lenders() | s.lapsed
	if lenders&^o.vacated == 0 || (best != nil && best.cond != leaving) {
		return o, nil
	}
	o.vacated |= lenders
	o.company = s.company(o.vacated, false)
	if to := p.destination(s, &o); to != nil && (best == nil || outlasts(to.horizon(), best.horizon())) {
		return o, to
	}
	return o, nil
}

// outlastedInItsPool reports whether a bridge will have to give its place to another learner.
func (s *shard) outlastedInItsPool(bridge int) bool {
	for i, m := range s.nodes {
		if (s.sound | s.bridges).Has(i) && m.Pool == s.nodes[bridge].Pool && m.horizon() > s.nodes[bridge].horizon() {
			return true
		}
	}
	return false
}
