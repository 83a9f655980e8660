package txn

import (
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Neighbouring reads are sent side by side, and nothing is logged or checked. A read that finds an old value (router/old.go)
// has taken effect at its submission, and so before all that follow it. The first read that finds a newer value stands too, since
// it took effect later than those. But the reads behind it may have come before it, so they are made again in the next round.

// mostReads bounds one round. Each newer value costs another round, so many reads are quicker as a train, which checks them all at once.
const mostReads = 16

// readRound is a job's reads, while their replies come in.
type readRound struct {
	*job
	// reads are those whose results have yet to be used, in order. It is empty once the round is over.
	reads []tagRead
}

// tagRead is the call for some neighbouring reads of one tag.
type tagRead struct {
	items  []*item
	ticket router.Ticket
	ended  bool
	result router.Result
}

// readsSideBySide reports whether some items can be a round of reads.
func readsSideBySide(items []*item) bool {
	return len(items) <= mostReads && leading(items, (*item).isPlainRead) == len(items)
}

// isPlainRead reports whether an item reads one tag and nothing else.
func (it *item) isPlainRead() bool {
	return !it.write && !it.tags.many && !it.InTurn && !it.computed && !it.has(mayStray)
}

// readInOrder runs a job as a round of reads. It answers the first at least.
func (j *job) readInOrder() {
	round := &readRound{job: j, reads: make([]tagRead, 0, len(j.items))}
	for rest := j.items; len(rest) > 0; {
		tag := rest[0].tags.hash
		n := leading(rest, func(it *item) bool { return it.tags.hash == tag })
		round.reads = append(round.reads, tagRead{items: rest[:n]})
		rest = rest[n:]
	}
	calls := make([]router.Call, len(round.reads))
	j.tickets = make([]*router.Ticket, len(round.reads))
	for i := range round.reads {
		calls[i] = round.callFor(&round.reads[i])
		calls[i].WantsOld = i < len(calls)-1
		j.run.enlist(&calls[i])
		j.tickets[i] = calls[i].Ticket
	}
	j.stream.c.backend.Submit(calls...)
}

func (r *readRound) callFor(read *tagRead) router.Call {
	first := read.items[0]
	body := command.AppendHeader(nil, first.Proto, command.Prefix)
	for _, it := range read.items {
		body = command.Append(body, it.whole()...)
	}
	done := func(result router.Result) {
		r.stream.enter(func() {
			read.ended, read.result = true, result
			r.stream.worked += result.Worked
			r.run.holders = r.run.holders.With(router.HoldersIn(result.Err))
			r.useResults()
		})
	}
	return router.Call{Tag: first.tags.hash, Ticket: &read.ticket, Waited: r.waited(), Deadline: r.deadline(), Body: body, Done: done}
}

// useResults answers the reads in order, as far as their results have come. It ends the round as soon as the rest are known to be useless.
func (r *readRound) useResults() {
	for len(r.reads) > 0 && r.reads[0].ended {
		read := &r.reads[0]
		r.reads = r.reads[1:]
		whole := read.answer()
		if len(r.reads) == 0 || !whole || !read.result.Old {
			r.end()
		}
	}
}

// answer hands out a call's replies, and reports whether it had them all.
func (read *tagRead) answer() (whole bool) {
	if read.result.Err != nil {
		for _, it := range read.items {
			it.fail(read.result.Err)
		}
		return false
	}
	return answerPrefix(read.items, read.result.Body) == len(read.items)
}

// end gives up the reads that are to be made again, and goes on with the run.
func (r *readRound) end() {
	for i := range r.reads {
		if !r.reads[i].ended {
			r.stream.c.backend.GiveUp(&r.reads[i].ticket)
		}
	}
	r.reads = nil
	r.endPrefix()
}
