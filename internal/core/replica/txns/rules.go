package txns

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Ruling is what a shard's leader does about a step, given the table at the end of its log.
type Ruling struct {
	// Evaluate, unless it is empty, is a body to evaluate first.
	Evaluate []byte
	// Log, unless it is nil, is the step to log and Apply.
	Log *wire.Step
	// Outcome is for a gateway.
	Outcome wire.Outcome
	// Answer, unless it is nil, is for a shard that sent the step as an errand. It goes to AnswerTo, once the log is saved to its end.
	Answer   *wire.Step
	AnswerTo cluster.ShardID
}

// Rule decides a step that has come to a shard.
func (t *Table) Rule(shard cluster.ShardID, s *wire.Step) Ruling {
	txn := t.Get(s.ID)
	switch s.Kind {
	case wire.Prepare:
		if txn.Decided() || (txn == nil && shard == s.Home && s.Birth <= t.Horizon()) {
			return Ruling{Outcome: wire.StepAborted}
		}
		return Ruling{Evaluate: s.Body, Log: s, Outcome: wire.StepDone}
	case wire.Decide:
		if !txn.Prepared() {
			return Ruling{Outcome: wire.StepAborted}
		}
		return Ruling{Evaluate: txn.Body, Log: s, Outcome: wire.StepDone}
	case wire.Commit:
		// It is logged even if it finds nothing to do, since this leader may be deposed and never have seen the prepare.
		r := Ruling{Log: s, Outcome: wire.StepDone, AnswerTo: s.Home}
		if r.Answer = (&wire.Step{Kind: wire.Forget, ID: s.ID, Shards: []cluster.ShardID{shard}}); txn.Prepared() {
			r.Evaluate = txn.Body
		}
		return r
	case wire.Ask, wire.Abort:
		return t.ruleOnQuestion(shard, s, txn)
	}
	return Ruling{Log: s, Outcome: wire.StepDone}
}

func (t *Table) ruleOnQuestion(home cluster.ShardID, s *wire.Step, txn *Txn) Ruling {
	r := Ruling{Outcome: wire.StepDone, Answer: &wire.Step{Kind: wire.Release, ID: s.ID, Home: home}}
	switch {
	case txn.Decided():
		r.Answer.Kind = wire.Commit
	case txn.Prepared() && s.Kind == wire.Ask:
		r.Answer = nil
	case txn.Prepared() || s.Birth > t.Horizon():
		r.Log = &wire.Step{Kind: wire.Abort, ID: s.ID, Birth: s.Birth}
	}
	if len(s.Shards) == 1 {
		r.AnswerTo = s.Shards[0]
	} else {
		r.Answer = nil
	}
	return r
}

// Evaluated completes the ruling on a Prepare with what its evaluation has left to lock and stage, which is nil if it failed.
func (r *Ruling) Evaluated(p *eval.Prepared) {
	if p == nil {
		*r = Ruling{Outcome: wire.StepDeclined}
		return
	}
	step := *r.Log
	step.Locks, step.Body = p.Locks, p.Commit
	r.Log = &step
}

// Reply encodes the answer to a gateway, given the table after the ruling and the reply of its evaluation.
func (t *Table) Reply(r *Ruling, now cluster.Millis, evaluated []byte) []byte {
	reply := wire.StepReply{Outcome: r.Outcome, Cut: t.Cut(), Time: now, Body: evaluated}
	if r.Outcome == wire.StepAborted {
		reply.Horizon = t.Horizon()
	}
	return reply.Append(nil)
}

// Settle returns the errands that a shard sends about a transaction whose patience is over.
// In a hurry it has the home abort one that its gateway may still be driving.
func (t *Table) Settle(shard cluster.ShardID, txn *Txn, hurry bool) (errands []wire.Errand) {
	step, to := wire.Step{Kind: wire.Ask, ID: txn.ID, Home: txn.Home, Birth: txn.Birth, Cut: t.Cut()}, []cluster.ShardID{txn.Home}
	switch {
	case txn.Decided():
		step.Kind, to = wire.Commit, txn.Shards
	case txn.Home == shard:
		step.Kind = wire.Abort
	case hurry:
		step.Kind, step.Shards = wire.Abort, []cluster.ShardID{shard}
	default:
		step.Shards = []cluster.ShardID{shard}
	}
	encoded := step.Append(nil)
	for _, shard := range to {
		errands = append(errands, wire.Errand{To: shard, Step: encoded})
	}
	return errands
}

// MayWait reports whether a request, whose step is nil outside a transaction, may wait for a lock's holder.
// A transaction that holds other locks waits for no older one, so there is no deadlock.
func MayWait(s *wire.Step, holder *Txn) bool { return s == nil || s.Alone || s.Rank <= holder.Rank }
