package txn

import (
	"encoding/binary"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Trains that want the same keys take turns. So a long pipeline on crowded keys keeps its order by marks, which exclude nobody.
// On quiet keys a train is quicker, by one round. A marked attempt logs a mark on its tags in each shard, and then draws a position
// from the sequencer. Each shard evaluates marked batches in the order of their positions (runs.go).
// A transaction that has met a mark does the same, and takes its locks when its turn has come.
//
// docs/replication.md#long-pipelines has the argument, and journal/marks.md the options and figures.

func (c *Coordinator) takesMarks() bool {
	return c.options.Format != nil && c.options.Format() >= cluster.Format8
}

// mayMark reports whether the cluster takes marks, and its sequencer answers.
func (c *Coordinator) mayMark() bool { return c.takesMarks() && c.sequencerAnswers() }

// needsNoVeto reports whether a request stands or falls within one shard, or only reads. Marks alone can then order it.
func (it *item) needsNoVeto() bool {
	tied := it.Persists || it.InTurn || len(it.Watches) > 0
	spans := it.computed || (it.write && it.spans()) || it.has(mayStray)
	return len(it.commands) > 0 && !tied && !spans
}

// goesByMarks reports whether a job that is about to come to the yard needs no lock.
func (j *job) goesByMarks() bool {
	c, first := j.stream.c, j.items[0].shards[0]
	several := slices.ContainsFunc(j.items, func(it *item) bool { return !it.keepsTo(first) })
	vetoless := leading(j.items, (*item).needsNoVeto) == len(j.items)
	return (j.write || j.locks) && (j.metMarks || (several && c.meetsRivals(j.items))) && vetoless && c.mayMark()
}

// meetsRivals reports whether other processes have lately wanted the same keys in one of some items' shards.
func (c *Coordinator) meetsRivals(items []*item) bool {
	now := c.mono()
	return usesAny(items, c.crowded.at(now)) || usesAny(items, c.marked.at(now)) || c.meetsJam(items)
}

// noteRivals takes in whether a shard has other processes' marks. Its own must not count, or it would never go back to trains.
func (c *Coordinator) noteRivals(shard cluster.ShardID, reply *wire.StepReply) {
	if reply.Ahead > 0 {
		c.marked.keep(shard, c.mono()+remembered)
	}
}

// isMarked reports whether a shard has turned a call away for a mark.
func isMarked(reply []byte) bool {
	return wire.IsStep(reply) && wire.DecodeStepReply(reply).Outcome == wire.StepMarked
}

// meetMarks has a job take marks of its own from now on, or a stream of others' could keep it out for good.
func (j *job) meetMarks() { j.metMarks, j.locks = true, !j.locksRefused }

// giveWayToMarks ends an attempt that has met a mark. A train is dissolved, since many of its members may then need no lock.
//
// A computed one keeps its plan, which has the undeclared tags that its scripts have come to. If its own marks lacked one,
// the next attempt takes none: a script may come to another tag each time, and the others' marks may have ended.
func (a *attempt) giveWayToMarks() {
	a.giveUp(func() {
		a.meetMarks()
		switch {
		case a.plan.all != nil:
			a.metMarks = a.step.Position == 0
			a.retry()
		case a.isCarrier() && !slices.ContainsFunc(a.items, func(it *item) bool { return it.InTurn }):
			a.stream.finish(a.run)
		default:
			a.gaveWay()
		}
	})
}

// markAll logs the attempt's marks, and draws its position.
func (a *attempt) markAll() {
	asks := make([]ask, len(a.plan.parts))
	for i, p := range a.plan.parts {
		p.share.ReplyLimit = a.replyLimit()
		var body []byte
		if a.lockless {
			body = p.share.MarkBody(a.items[0].Proto)
		}
		asks[i] = a.lock(wire.Mark, p, body, func(reply []byte) { a.rehearsed(p, reply) })
	}
	a.round(asks, func() {
		err := a.obstacle()
		if err != nil {
			a.giveUp(func() { a.fail(err) })
			return
		}
		a.draw()
	})
}

// sorted returns each of the tags once.
func (t *tagSet) sorted() []uint64 {
	if t.any && !t.many {
		return []uint64{t.hash}
	}
	all := slices.Clone(t.all)
	slices.Sort(all)
	return slices.Compact(all)
}

// rehearsed takes in how a share would have gone. This is the last moment at which a batch that is too large can be made smaller.
func (a *attempt) rehearsed(p *part, reply []byte) {
	if !a.lockless {
		return
	}
	size, err := command.Reply(reply)
	if err != nil {
		a.blame(p.shard)
		a.failedWhole(reply, a.replyLimit() != 0)
		return
	}
	a.replyBytes += int(size.Int)
	if a.replyBytes > command.MaxReplyBytes {
		a.giveUp(func() { a.declinedWith(command.ErrReplySize) })
	}
}

// draw asks the sequencer for the attempt's position. From here on the shards may run a lockless one without this process,
// so it can no longer be called off. Later commands on its keys wait for its marks, so it need not be given up either.
func (a *attempt) draw() {
	c := a.stream.c
	step := wire.Step{ID: a.step.ID.DrawID(), Birth: a.step.Birth, Patience: wire.RecordLife}
	if a.lockless {
		for _, p := range a.plan.parts {
			step.Shards = append(step.Shards, p.shard)
		}
	}
	q := ask{Call: c.drawCall(step), take: a.drew}
	a.tickets = a.tickets[:0]
	a.drawing, a.roundBegan = true, c.mono()
	a.stream.submit([]ask{q}, 1, always, func() {})
}

func (a *attempt) drew(r router.Result) {
	c := a.stream.c
	a.drawing = false
	reply := a.decode(r, nil)
	if reply.Outcome == wire.StepDone {
		a.step.Position, _ = binary.Uvarint(reply.Body)
	}
	c.sequencer.hear(r, c.mono())
	switch {
	case a.lockless && reply.Outcome != wire.StepAborted:
		a.runAll()
	case a.step.Position == 0:
		a.giveUp(a.beginAgain)
	default:
		c.sequencer.spend(a.step.ID)
		if !a.over {
			a.proceed()
		}
	}
}

// beginAgain follows an attempt whose marks have come to nothing. Its requests go back to the yard, since marks may no longer be their way.
func (a *attempt) beginAgain() {
	c := a.stream.c
	c.update(func() { c.counts.Aborted++ })
	a.patience = min(2*a.patience, wire.MaxPatience)
	if a.isCarrier() {
		a.stream.finish(a.run)
	} else {
		a.unless(a.obstacle(), a.arrive)
	}
}
