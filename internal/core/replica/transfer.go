package replica

import (
	"cmp"
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// This file chooses a successor and carries out what transferstages.go decides. transferpace.go says when.

// transferPatience bounds each stage of a transfer, and so how long writes wait on a bad successor.
func (r *Replica) transferPatience() time.Duration { return r.suspicionTimeout() * 2 / 3 }

func (l *leader) patience() time.Duration { return l.transfer.patience(l.r.transferPatience()) }

// leaveAfter is how long an outgoing leader tries to hand over, before it leaves its successor to an election.
const leaveAfter = time.Second

// standing ranks machines as leaders: by health, and the doomed by their deadlines.
// A leader yields to any that stands higher.
func standing(p *roster.Peer) cluster.Millis {
	switch health := p.Health(); {
	case health < cluster.Doomed:
		return 0
	case health == cluster.Doomed:
		return p.Deadline
	default:
		return math.MaxInt64 - cluster.Millis(cluster.Well-health)
	}
}

// wantsSuccessor reports whether this replica should not be the one that leads.
func (l *leader) wantsSuccessor() bool { return !l.r.host.self().FitToLead() || l.outgoing() }

func (l *leader) outgoing() bool { return l.config().Member(l.r.ID()).Role&cluster.Incoming == 0 }

// awaitsNewVoters reports whether a majority of a joint configuration's new half has yet to acknowledge it.
// A successor could commit nothing until then, and may have kept too little of the log to bring them there.
func (l *leader) awaitsNewVoters() bool {
	return l.config().Joint() && !l.config().Quorum(l.members(func(f *follower) bool { return f.match >= l.configIndex }))
}

// chooseSuccessor returns the best voter that would be a better leader, or nil.
func (l *leader) chooseSuccessor() *follower {
	if l.awaitsNewVoters() {
		return nil
	}
	h := l.r.host
	floor := standing(h.self())
	switch {
	case l.outgoing():
		floor = -1
	case h.self().Doomed() && !h.takenWithin(h.self(), parkAhead):
		floor = floor.Add(parkAhead) // one that is taken moments later is no gain
	case l.r.Unreadable():
		floor-- // an equal will do
	}
	return l.bestSuccessor(floor)
}

// bestSuccessor returns the best of the voters that stand above a floor, or nil.
func (l *leader) bestSuccessor(floor cluster.Millis) *follower {
	h := l.r.host
	var best *follower
	var bestLuck float64
	for i := range l.followers {
		f := &l.followers[i]
		if !l.mayLead(i) || standing(f.peer) <= floor {
			continue
		}
		luck := h.Rand.Float64()
		if !f.peer.OnDemand && !h.Roster.HasNotice(f.peer.Pool) {
			luck++
		}
		if f.match < l.r.Applied() && l.r.log.bytesBetween(f.match, l.r.Applied()) > 4*serve.FullEntryBytes {
			luck -= 2 // writes would wait for it to catch up
		}
		if best == nil || standing(f.peer) > standing(best.peer) || (standing(f.peer) == standing(best.peer) && luck > bestLuck) {
			best, bestLuck = f, luck
		}
	}
	return best
}

func (l *leader) mayLead(position int) bool {
	f := &l.followers[position]
	return f.id != l.r.ID() && l.config().Members[position].Role&cluster.Incoming != 0 && l.caughtUp(f) && !f.peer.Suspect(l.r.now())
}

// offerLead starts a leadership transfer, now or when the node has room for one more.
// One that a change of members waits for is not spaced out, since those changes are already. Nor is one that has had its turn.
func (l *leader) offerLead(f *follower, awaited bool) {
	if h := l.r.host; l.transfer.mayBegin(h.now) && h.admitTransfer(l.r, awaited || l.transfer.failures > 0) {
		l.transfer.offer(f.id, h.now, l.patience())
		l.hurry()
		l.sendOffer(f)
		l.r.wake()
	}
}

// sendOffer says for how many milliseconds an acceptance is to hold.
func (l *leader) sendOffer(f *follower) { l.send(f, wire.Offer, uint64(l.patience().Milliseconds())) }

// leavesUnrelieved reports whether an outgoing leader is to end the joint configuration itself, and so its term.
// Nothing else can be done for the shard until that has ended.
func (l *leader) leavesUnrelieved() bool {
	if !l.outgoing() || l.awaitsNewVoters() {
		l.outgoingSince = 0
		return false
	}
	l.outgoingSince = cmp.Or(l.outgoingSince, l.r.now())
	return l.r.now()-l.outgoingSince >= leaveAfter
}

// handsOverFirst reports whether a configuration would take this replica's vote, and is left to a successor. That one
// gets the planner's order again, or finds the step by itself. So the shard is not joint while it changes leaders.
// After a failed transfer, or with only worse leaders to turn to, it is the new voter that may have to take over.
// So too if the lead has come back: voters that are all to go would otherwise hand it round for ever.
func (l *leader) handsOverFirst(next *cluster.Config) bool {
	e := &l.r.election
	if self := next.Member(l.r.ID()); l.transfer.failures > 0 || e.handedOver == next.Version || self == nil || self.Role != cluster.Outgoing {
		return false
	}
	return l.handOverBefore(next.Version)
}

// handOverBefore leaves a version of the configuration to a successor that is no worse, and reports whether there is one.
func (l *leader) handOverBefore(version uint64) bool {
	f := l.bestSuccessor(standing(l.r.host.self()) - 1)
	if f == nil {
		return false
	}
	if l.offerLead(f, true); l.transfer.stage != 0 {
		l.r.election.handedOver = version
	}
	return true
}

// onOffer returns a follower's answer. The offer's commit index may be what promotes it, so its role is for the leader to judge.
func (r *Replica) onOffer(m *wire.ShardMessage) (accepted bool) {
	if r.doubt != 0 || r.host.Inquiry.Checking || r.host.self().Ailing {
		return false
	}
	r.election.succession.accept(m.Term, r.now()+max(r.transferPatience(), time.Duration(m.Index)*time.Millisecond))
	return true
}

func (l *leader) onOfferReply(f *follower, accepted bool) {
	switch {
	case accepted:
		l.transfer.onAccepted(f.id, l.r.now()+l.patience())
		l.r.touch()
	case l.transfer.isTo(f.id):
		l.abandonTransfer()
	}
}

// passLead tells the successor to campaign, once every write has been answered.
func (l *leader) passLead() {
	if l.transfer.stage != draining || l.r.Applied() < l.serving.End() {
		return
	}
	switch f := l.follower(l.transfer.to); {
	case f == nil || f.match < l.last:
	case l.r.now() > l.transfer.freshUntil:
		l.transfer.renew(l.r.now() + l.patience())
		l.sendOffer(f)
	default:
		// It will not campaign with a committed configuration still to apply.
		l.send(f, wire.Committed, 0)
		l.send(f, wire.TimeoutNow, 0)
		l.transfer.pass(l.r.now() + l.patience())
	}
}

func (r *Replica) onTimeoutNow(m *wire.ShardMessage) {
	switch e := &r.election; {
	case m.Term != r.Term() || r.leader != nil:
	case e.succession.take(m.Term, r.now()) && r.doubt == 0:
		e.ballot, e.began = ballot{}, r.now()
		r.raft.Step(m)
	default:
		r.send(&wire.ShardMessage{Kind: wire.OfferReply, To: m.From, Term: m.Term, Reject: true})
	}
}

// extendDraining gives the entries on their way the time that they need. Until they commit, a write that
// was let in would only wait behind them. After that, only a leader that must go waits for a successor that lags.
func (l *leader) extendDraining() {
	t := &l.transfer
	f := l.follower(t.to)
	if t.stage != draining || f == nil || !f.able() || !l.config().Quorum(l.members((*follower).able)) {
		return
	}
	if l.r.Applied() < l.serving.End() || (f.match > t.match && (t.match == 0 || l.wantsSuccessor())) {
		next := l.crossing(l.r.log.bytesBetween(f.match, f.match+1))
		t.match, t.until = f.match, l.r.now()+l.patience()+t.patience(next)
	}
}

func (l *leader) tickTransfer() {
	l.extendDraining()
	if l.transfer.expired(l.r.now()) {
		l.abandonTransfer()
	}
}

func (l *leader) abandonTransfer() {
	l.endTransfer()
	l.transfer.fail(l.r.now() + l.patience())
	l.r.serving.RetryHeld()
	l.reconsider()
}

func (l *leader) endTransfer() {
	if l.transfer.stage != 0 {
		l.transfer.stage = 0
		l.r.host.transfers.running--
	}
}
