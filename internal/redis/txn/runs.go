package txn

import (
	"bytes"
	"errors"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A lockless attempt that has its position sends each shard a run. No shard has a veto, and each share ends by itself:
// it has run, or its mark is withdrawn so that it never will, or nobody knows. A request is answered by its own shards alone.

var (
	errWithdrawn = notApplied("its pipeline took so long that a shard stopped waiting for it")
	errRunLost   = &router.Error{Outcome: router.ErrUnknown, Reason: "a shard's reply to its pipeline was lost"}
)

// runAll ends each of the attempt's marks. Without a position it can only withdraw them.
func (a *attempt) runAll() {
	asks := make([]ask, len(a.plan.parts))
	for i, p := range a.plan.parts {
		if a.step.Position == 0 {
			asks[i] = a.withdraw(p, errWithdrawn)
		} else {
			asks[i] = a.runShare(p)
		}
	}
	a.running, a.roundBegan = len(asks), a.stream.c.mono()
	a.stream.submit(asks, a.window(), always, func() {})
	a.leaveYard() // the next batch's marks follow these runs, which so need not wait to learn its position
}

// endMark returns a step that ends a part's mark, and what to do unless its reply says how the share has ended.
func (a *attempt) endMark(p *part, step *wire.Step, otherwise func(wire.Outcome, error)) ask {
	q := ask{Call: a.stream.c.settlingCall(p.shard, step)}
	q.Deadline = a.settlingDeadline()
	q.take = func(r router.Result) {
		switch reply := wire.DecodeStepReply(r.Body); reply.Outcome {
		case wire.StepDone:
			a.ran(p, reply.Body)
		case wire.StepRepeated:
			a.ran(p, withDigest(r.Tentative, reply.Body))
		default:
			otherwise(reply.Outcome, r.Err)
		}
	}
	return q
}

// withDigest returns the tentative reply that has turned out true, or nil.
func withDigest(tentative [][]byte, digest []byte) []byte {
	for _, reply := range tentative {
		if bytes.Equal(wire.Digest(reply), digest) {
			return reply
		}
	}
	return nil
}

// runShare returns a part's Run.
func (a *attempt) runShare(p *part) ask {
	step := &wire.Step{Kind: wire.Run, ID: a.step.ID, Position: a.step.Position}
	return a.endMark(p, step, func(outcome wire.Outcome, err error) {
		switch {
		case outcome == wire.StepAborted:
			a.endShare(p, errWithdrawn)
		case err != nil: // the shard may yet run it unasked, whatever became of this call
			a.stream.submit([]ask{a.withdraw(p, err)}, 1, always, func() {})
		default:
			a.endShare(p, errRunLost)
		}
	})
}

// withdraw returns a part's Withdraw, for some reason.
func (a *attempt) withdraw(p *part, reason error) ask {
	return a.endMark(p, &wire.Step{Kind: wire.Withdraw, ID: a.step.ID}, func(outcome wire.Outcome, _ error) {
		if outcome == wire.StepAborted {
			a.endShare(p, asNotApplied(reason))
		} else {
			a.endShare(p, withOutcome(reason, router.ErrUnknown))
		}
	})
}

// ran takes in the reply to a share, which is nil if that has been lost.
func (a *attempt) ran(p *part, reply []byte) {
	replies, _, ok := p.share.Replies(reply)
	switch {
	case ok:
		a.visits[p.index].replies = replies
		a.endShare(p, nil)
	case bytes.HasPrefix(reply, []byte{byte(resp.Failure)}): // it has grown past a limit since its rehearsal, and changed nothing
		a.endShare(p, notApplied(string(bytes.TrimSpace(reply[1:]))))
	default:
		a.endShare(p, errRunLost)
	}
}

// endShare takes in how a share has ended, and ends the attempt with the last.
func (a *attempt) endShare(p *part, err error) {
	v := &a.visits[p.index]
	v.ended, v.err = true, err
	a.running--
	if a.running > 0 {
		return
	}
	c := a.stream.c
	a.disarm()
	if !slices.ContainsFunc(a.visits, func(v visit) bool { return errors.Is(v.err, router.ErrUnknown) }) {
		c.sequencer.spend(a.step.ID)
	}
	if len(a.answered) == 0 && a.cameToNothing() {
		a.beginAgain()
		return
	}
	c.update(func() { c.counts.Marked++ })
	a.answerEnded()
	a.succeed()
}

// cameToNothing reports whether some of the attempt's shares have failed, and none of its writes can have taken effect.
func (a *attempt) cameToNothing() bool {
	failed := slices.ContainsFunc(a.visits, func(v visit) bool { return v.err != nil })
	return failed && !slices.ContainsFunc(a.items, func(it *item) bool {
		return it.write && !errors.Is(a.visitOf(it, 0).err, router.ErrNotApplied)
	})
}

// visitOf returns the visit to one of an item's shards.
func (a *attempt) visitOf(it *item, i int) *visit {
	return &a.visits[a.plan.byShard[it.shards[i]].index]
}

// answerEnded gives results to the jobs all of whose shares have ended, and returns those jobs.
func (a *attempt) answerEnded() (ended []*job) {
	ofParts := make([][][]byte, len(a.visits))
	for i, p := range a.plan.parts {
		ofParts[i] = a.visits[i].replies
		if ofParts[i] == nil {
			ofParts[i] = slices.Repeat([][]byte{[]byte("-\r\n")}, p.share.Len())
		}
	}
	replies, jobs := a.plan.replies(ofParts), a.run.members
	if !a.isCarrier() {
		jobs = []*job{a.job}
	}
	for _, j := range jobs {
		if count, done := a.answered[j]; done {
			replies = replies[count:]
			continue
		}
		count := 0
		for _, it := range j.items {
			count += len(it.commands)
		}
		if a.hasEnded(j) {
			a.answerJob(j, replies)
			ended = append(ended, j)
			if a.running > 0 {
				a.answered[j] = count
			}
		}
		replies = replies[count:]
	}
	return ended
}

func (a *attempt) hasEnded(j *job) bool {
	return a.running == 0 || !j.uses(func(shard cluster.ShardID) bool { return !a.visits[a.plan.byShard[shard].index].ended })
}

func (a *attempt) answerJob(j *job, replies [][]byte) {
	for _, it := range j.items {
		replies = it.answerWith(replies, false)
		for i := range it.shards {
			err := a.visitOf(it, i).err
			if err != nil {
				it.fail(err)
			}
		}
	}
}

// checkRuns is checkPace for a lockless attempt that has asked for its position. A shard that
// stalls must hold up neither the next batch, nor the pipelines in this one that do not use it.
func (a *attempt) checkRuns() {
	c := a.stream.c
	if a.drawing || !a.isCarrier() {
		return
	}
	if a.answered == nil {
		a.answered = map[*job]int{}
	}
	carrier := a.job
	for _, member := range a.answerEnded() {
		member.alighted = true
		c.options.After(0, func() { member.stream.enter(func() { member.alight(carrier) }) })
	}
}
