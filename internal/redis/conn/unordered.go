package conn

import (
	"slices"

	"github.com/gammazero/deque"
)

// A command of an unordered connection must follow only the earlier commands on its tag, and any that keeps order with all.
// Calls in flight together have no order, so each tag has one batch at a time, with all that has queued up behind the last.
// The commands stay in the connection's one queue. This index only finds the first on each tag without a search.

// tagIndex links the unanswered commands on each tag, from the front of the queue up to the first that keeps order with all.
type tagIndex struct {
	// seen counts the commands at the front of the queue that are linked or answered.
	seen int
	last map[uint64]*op
	// ready has the commands that may lead a batch. It may have others too, even ops that have been reused.
	ready []*op
}

// tagLink is an op's part of the index.
type tagLink struct {
	linked                   bool
	previousOnTag, nextOnTag *op
}

// leadsTag reports whether a command is the first on its tag, and in no batch.
func (o *op) leadsTag() bool { return o.linked && o.previousOnTag == nil && o.batch == nil }

// link takes in as many more of a queue's commands as it may.
func (x *tagIndex) link(queue *deque.Deque[*op]) {
	for ; x.seen < queue.Len(); x.seen++ {
		o := queue.At(x.seen)
		if o.answered() {
			continue
		}
		if o.ordered || o.spans() {
			return
		}
		if x.last == nil {
			x.last = map[uint64]*op{}
		}
		o.linked = true
		o.previousOnTag = x.last[o.hash]
		if o.previousOnTag != nil {
			o.previousOnTag.nextOnTag = o
		}
		x.last[o.hash] = o
		x.offer(o)
	}
}

// offer lists a command as ready, if it leads its tag.
func (x *tagIndex) offer(o *op) {
	if o.leadsTag() {
		x.ready = append(x.ready, o)
	}
}

// unlink is for a command that has been answered.
func (x *tagIndex) unlink(o *op) {
	if !o.linked {
		return
	}
	previous, next := o.previousOnTag, o.nextOnTag
	o.tagLink = tagLink{}
	if previous != nil {
		previous.nextOnTag = next
	}
	switch {
	case next != nil:
		next.previousOnTag = previous
		x.offer(next)
	case previous != nil:
		x.last[o.hash] = previous
	default:
		delete(x.last, o.hash)
	}
}

// noteRemoval takes in that the queue's first command has left it.
func (x *tagIndex) noteRemoval() { x.seen = max(x.seen-1, 0) }

// prune keeps as ready only the commands that may yet start out of their turn.
func (x *tagIndex) prune() {
	x.ready = slices.DeleteFunc(x.ready, func(o *op) bool { return !o.leadsTag() || o.large })
}
