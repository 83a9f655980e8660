package detsim

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// A hazard is a situation in which replicated stores have gone wrong. Each is
// counted when it truly arises, not when a fault merely aims at it.
const (
	lateConfirmation      = "hazard: a deposed leader gets a late confirmation"
	readAtFreshLeader     = "hazard: a read reaches a leader that has committed nothing yet"
	lateTransfer          = "hazard: an order to take over arrives after it was called off"
	readDuring            = "hazard: a read arrives during "
	copyOutlivedSource    = "hazard: a copy outlives the replica that it is read from"
	campaignFarBehind     = "hazard: a replica campaigns two configurations behind"
	commitUnannounced     = "hazard: a leader dies before a voter learns of a new configuration"
	removedCampaigns      = "hazard: a removed member campaigns"
	orderToDeposed        = "hazard: a deposed leader is ordered to change its members"
	removalAmidFaults     = "hazard: a member is removed amid a partition and a crash"
	forgetfulVoter        = "hazard: a voter forgets a write whose other holders are cut off"
	secondCandidate       = "hazard: a replica that has voted is asked again in that term"
	crashDuring           = "hazard: power fails during "
	crashAfter            = "hazard: power fails just after "
	installedAfterRemoval = "hazard: a replica is removed before its install ends"
	copyOverDivergence    = "hazard: a copy replaces a divergent log"
	deposedInTransfer     = "hazard: a leader deposed during a leadership transfer leads again"
	healedUnderLoad       = "hazard: a partition heals with calls in flight"
	successorsLagged      = "hazard: a leader gets a notice while successors lag"
	copyOutlivedLog       = "hazard: a copy outlasts two checkpoints"
	idleFailover          = "hazard: an idle shard loses its leader with a follower behind"
	idleEvacuation        = "hazard: an idle shard is evacuated"
	leaderDiskHung        = "hazard: a leader's disk hangs"
	retryAtNewLeader      = "hazard: an acknowledged write is sent again to another leader"
	loneVoterRolledBack   = "hazard: an old disk takes itself for the only voter"
	expiryBeforeSetback   = "hazard: clocks go back after a key was seen to expire"
	poolAndOneLost        = "fault: a pool and one more machine lost"
	lastingCut            = "fault: a lasting cut around one member"
	staleWitness          = "hazard: a lone voter's old disk hears only a machine as out of date as itself"
	lastCopyRolledBack    = "fault: old disk under the last copy of a shard"
	sidesGaveUp           = "hazard: a partition lasts until machines are given up"
)

// machineAt returns nil for a host that is not a machine.
func (w *world) machineAt(h *host) *machine {
	if i := slices.IndexFunc(w.machines, func(m *machine) bool { return &m.host == h }); i >= 0 {
		return w.machines[i]
	}
	return nil
}

func (w *world) reachedIf(happened bool, hazard string) {
	if happened {
		w.reached[hazard]++
	}
}

// deposed reports whether a machine takes itself for a shard's leader though a later one was elected.
func (w *world) deposed(m *machine, shard cluster.ShardID) bool {
	s := m.replicas[shard]
	return s != nil && s.leads && w.leader(shard) != m
}

// witnessFrame looks at a frame that a host is about to receive.
func (w *world) witnessFrame(from, to *host, f *wire.Frame) {
	if len(f.Shard)+len(f.Requests) == 0 && from != &w.operator.host {
		return
	}
	m := w.machineAt(to)
	if m == nil {
		return
	}
	for i := range f.Shard {
		w.witnessMessage(w.machineAt(from), m, &f.Shard[i])
	}
	for i := range f.Requests {
		w.witnessRequest(f.From, m, &f.Requests[i])
	}
	for _, c := range f.Control {
		order, ok := c.(*wire.Order)
		w.reachedIf(ok && order.Action != wire.MoveLeader && w.deposed(m, order.Shard), orderToDeposed)
	}
}

func (w *world) witnessMessage(from, to *machine, m *wire.ShardMessage) {
	switch l := w.ledger(m.Shard); m.Kind {
	case wire.ReadIndexReply:
		w.reachedIf(w.deposed(to, m.Shard), lateConfirmation)
	case wire.PreVote:
		s := from.replicas[m.Shard]
		w.reachedIf(s != nil && s.version+2 <= l.newest().Version, campaignFarBehind)
		w.reachedIf(l.newest().Removed(m.From), removedCampaigns)
	case wire.Vote:
		earlier, voted := l.ballots[ballotID{m.Term, m.To}]
		w.reachedIf(voted && earlier.candidate != m.From, secondCandidate)
	default:
	}
}

func (w *world) witnessRequest(session cluster.NodeID, m *machine, q *wire.Request) {
	s := m.replicas[q.Shard]
	w.reachedIf(q.Poll.Also[0] != 0, pollCarried)
	if q.Poll.Want == wire.WantPresence {
		w.witnessUrge(session == w.operator.id, m, q)
		return
	}
	if q.Write {
		first := w.traffic.acknowledgers[requestID{session, q.Seq}]
		w.reachedIf(first != nil && first != m && s != nil && s.leads, retryAtNewLeader)
		return
	}
	if s != nil && s.leads {
		term, _ := s.replica.EntryTerm(s.applied)
		w.reachedIf(term < s.term, readAtFreshLeader)
	}
	for _, c := range m.drive.changes {
		if _, touched := c.states[q.Shard]; touched && c.kind.moves() {
			w.reached[readDuring+string(c.kind)]++
		}
	}
}

func (w *world) witnessCrash(m *machine) {
	for _, shard := range w.shards() {
		if s := m.replicas[shard]; s != nil && s.leads {
			w.reachedIf(slices.ContainsFunc(w.machines, func(other *machine) bool {
				theirs := other.replicas[shard]
				return theirs != nil && theirs.version < s.version && votes(w.ledger(shard).newest().On(other.id))
			}), commitUnannounced)
		}
	}
}

// witnessCopy looks at a copy that has just arrived.
func (w *world) witnessCopy(t *transfer) {
	shard, source := t.request.Shard, w.machineAt(t.source.host)
	w.reachedIf(source.replicas[shard] == nil, copyOutlivedSource)
	w.reachedIf(source.drive.checkpoints >= t.checkpoints+2, copyOutlivedLog)
	if s := t.m.replicas[shard]; s != nil {
		w.reachedIf(w.ledger(shard).diverged(s.replica), copyOverDivergence)
	}
}

// diverged reports whether a replica's log ends in an entry that lost to another.
func (l *ledger) diverged(r *replica.Replica) bool {
	facts := r.Facts()
	term, applied := l.terms[l.position(facts.Config.Version, facts.LastIndex)]
	return applied && term != facts.LastTerm && !l.newest().Removed(r.ID())
}
