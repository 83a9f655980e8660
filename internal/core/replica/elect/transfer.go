package elect

import (
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/replication"
)

// Term is the rest of a replica while it leads.
type Term interface {
	// ConfigIndex returns the index of the leader's latest change of configuration, or else of its first entry.
	ConfigIndex() uint64
	// Drained reports whether every write that the leader has taken is applied.
	Drained() bool
	// Damaged reports whether the replica cannot read some of its rows.
	Damaged() bool
	// Touch has Transfer.Flush called at the end of this step.
	Touch()
}

// Transfer is a leader's search for a successor, during one term.
type Transfer struct {
	attempt
	e         *Election
	term      Term
	followers *replication.Leader
	// outgoingSince is when it could first have handed over inside this joint configuration, or zero.
	outgoingSince time.Duration
}

// pastTransfers is what a replica remembers of its transfers from one term to the next.
type pastTransfers struct {
	// leftVersion is that of the last configuration which it left to a successor to propose.
	leftVersion uint64
	// keepsLeadUntil is how long damage is no reason to give away a lead that has come back.
	keepsLeadUntil time.Duration
	// queued means that it is in its node's queue for a transfer.
	queued bool
}

// Lead starts a term in which this replica leads.
func (e *Election) Lead(term Term, followers *replication.Leader) Transfer {
	return Transfer{e: e, term: term, followers: followers}
}

func (t *Transfer) String() string { return fmt.Sprintf("%+v", t.attempt) }

// Queued reports whether the leader waits for its node's turn to hand over. It needs no ticks for that.
func (t *Transfer) Queued() bool { return t.e.past.queued }

// stageTime returns how long a stage may take. A leader that holds writes for one still answers roll calls, so nobody takes over.
// Failures therefore add nothing to a timeout that has stretched already, as it has just after a pause of this machine.
func (t *Transfer) stageTime() time.Duration {
	usual := t.e.transferTimeout()
	return min(t.patience(usual), max(usual, mostStagePatience))
}

// Offer starts a transfer to a follower, if the node has room for one more. Otherwise Group.Review is called when it has.
// Awaited means that a change of members waits for it. It is then not spaced out, since those changes are already.
// Nor is a second attempt, which has had its turn.
func (t *Transfer) Offer(f *replication.Follower, awaited bool) {
	if t.mayBegin(t.e.now()) && t.e.node.admitTransfer(t.e, awaited || t.Failed()) {
		t.offer(f.ID, t.e.now(), t.stageTime())
		t.followers.Hedge()
		t.sendOffer(f)
		t.e.group.Wake()
	}
}

// sendOffer says for how many milliseconds an acceptance is to hold.
func (t *Transfer) sendOffer(f *replication.Follower) {
	t.followers.Send(f, wire.Offer, uint64(t.stageTime().Milliseconds()))
}

// OnOffer returns a follower's answer. The offer's commit index may be what promotes it, so its role is for the leader to judge.
func (e *Election) OnOffer(m *wire.ShardMessage) (accepted bool) {
	s := e.group.Status()
	if s.Unadmitted || s.Checking || e.node.roster.Self().Ailing {
		return false
	}
	holdFor := max(e.transferTimeout(), time.Duration(m.Index)*time.Millisecond)
	e.acceptance = acceptance{term: m.Term, until: e.now() + holdFor}
	return true
}

// OnOfferReply takes that answer.
func (t *Transfer) OnOfferReply(f *replication.Follower, accepted bool) {
	switch {
	case accepted:
		t.onAccepted(f.ID, t.e.now()+t.stageTime())
		t.term.Touch()
	case t.isTo(f.ID):
		t.abandon()
	}
}

// Flush tells the successor to campaign, once every write has been answered and it has them all.
func (t *Transfer) Flush() {
	if t.stage != draining || !t.term.Drained() {
		return
	}
	f, now := t.followers.Follower(t.to), t.e.now()
	switch {
	case f == nil || !t.followers.HasAll(f):
	case now > t.freshUntil:
		t.renew(now + t.stageTime())
		t.sendOffer(f)
	default:
		// It will not campaign with a committed configuration still to apply.
		t.followers.Send(f, wire.Committed, 0)
		t.followers.Send(f, wire.TimeoutNow, 0)
		t.pass(now + t.stageTime())
		t.e.past.keepsLeadUntil = now + damagedLeadRest
	}
}

func (e *Election) onTimeoutNow(m *wire.ShardMessage) {
	s := e.group.Status()
	switch {
	case m.Term != s.Term || s.Leads:
	case e.acceptance.holds(m.Term, e.now()) && !s.Unadmitted:
		e.beginCandidacy()
		e.raft.Step(m)
	default:
		e.group.Send(wire.ShardMessage{Kind: wire.OfferReply, To: m.From, Term: m.Term, Reject: true})
	}
}

// Tick gives up a transfer whose stage has run out of time.
func (t *Transfer) Tick() {
	if t.stage == draining {
		t.extendDraining()
	}
	if t.expired(t.e.now()) {
		t.abandon()
	}
}

// extendDraining gives the entries on their way the time that they need. Until they commit, a write that
// was let in would only wait behind them. After that, only a leader that must go waits for a successor that lags.
func (t *Transfer) extendDraining() {
	f := t.followers.Follower(t.to)
	if f == nil || !f.Able() || !t.e.config.Quorum(t.followers.Members((*replication.Follower).Able)) {
		return
	}
	if !t.term.Drained() || (f.Match > t.match && (t.match == 0 || t.WantsSuccessor())) {
		next := t.followers.TimeToSend(t.followers.Lag(f, f.Match+1))
		t.match = f.Match
		t.until = t.e.now() + t.stageTime() + t.patience(next)
	}
}

func (t *Transfer) abandon() {
	t.End()
	t.fail(t.e.now() + t.stageTime())
	t.e.group.RetryHeld()
	t.e.group.Review()
}

// End is for the end of the term. It frees the node's room for the transfer, if one is under way.
func (t *Transfer) End() {
	if t.Active() {
		t.e.node.endTransfer(&t.attempt)
		t.stage = idle
	}
}
