package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
)

const (
	// maxTransfers bounds a node's leadership transfers at one time, unless they are late. Each pauses its shard
	// for as long as the whole group takes, so small groups keep the pause short.
	maxTransfers = 16
	// hintedTime is for the leadership transfers after a hint or a drain. A whole pool may get a hint at once.
	hintedTime = 2 * time.Second
	// hintedGap is the most that is left between two of those, so that a small node is quick.
	hintedGap = 20 * time.Millisecond
)

// transfers paces the leadership transfers of a whole node.
type transfers struct {
	running int
	window  window
	waiting []*Replica
	// mostWaiting is the longest that waiting has been since the node was last fit to lead.
	mostWaiting int
	// next is when the node may start another.
	next time.Duration
	// turn is that of the last which had to wait for next. Its team may join it in the same step, and the next then waits for all their gaps.
	turn   sharedTurn
	turnAt time.Duration
}

// admitTransfer reports whether a leader may start one now, and otherwise has it reconsider when it may.
func (h *Host) admitTransfer(r *Replica, awaited bool) bool {
	line := &h.transfers
	if line.running >= line.window.over(maxTransfers) || (h.now < line.next && !awaited && (h.now != line.turnAt || !line.turn.takes(r))) {
		h.awaitTransfer(r)
		return false
	}
	line.running++
	if !awaited {
		if h.now >= line.next {
			line.turn, line.turnAt = turnOf(r), h.now
		}
		// An idle node wakes only for lazy ticks, and then catches up.
		if h.now-line.next > lazyInterval {
			line.next = h.now
		}
		line.next += h.transferGap()
	}
	return true
}

// end takes in a transfer that has ended. They have half of the spare time, and one that failed counts as too slow.
func (line *transfers) end(h *Host, t *transfer) {
	took, left := stuckAfter, time.Duration(0)
	if t.stage == passed && h.self().Doomed() {
		took, left = h.now-t.began, (h.deadline(h.self()).Sub(h.time)-parkAhead)/2
	}
	line.running--
	line.window.note(took, maxTransfers, len(line.waiting), left)
}

// transferGap spreads a doomed node's leadership transfers over about half of its spare time.
// It is taken to lead a fifth of its replicas, unless more have queued. A whole pool's at once would
// keep the cell's processors from requests, and every new leader starts with a cold cache.
func (h *Host) transferGap() time.Duration {
	leaders := time.Duration(max(len(h.ordered)/cluster.ReplicationFactor, h.transfers.mostWaiting+1))
	switch self := h.self(); {
	case !self.Prompt():
	case self.Doomed():
		return max(h.deadline(self).Sub(h.time)-parkAhead, 0) / 2 / leaders
	case self.AtRisk || self.Draining:
		return min(hintedTime/leaders, hintedGap)
	}
	return 0
}

func (h *Host) awaitTransfer(r *Replica) {
	if !r.awaitsTransfer {
		r.awaitsTransfer = true
		h.transfers.waiting = append(h.transfers.waiting, r)
		h.transfers.mostWaiting = max(h.transfers.mostWaiting, len(h.transfers.waiting))
	}
}

func (h *Host) resumeTransfers() {
	line := &h.transfers
	if h.self().FitToLead() {
		line.mostWaiting, line.window = 0, 0
	}
	if h.now < line.next { // the node's prospects may have worsened since
		line.next = min(line.next, h.now+maxTransfers*h.transferGap())
	}
	for room := line.window.over(maxTransfers) - line.running; room > 0 && len(line.waiting) > 0 && h.now >= line.next; room-- {
		line.waiting[0].awaitsTransfer = false
		if l := line.waiting[0].leader; l != nil {
			l.reconsider()
		}
		line.waiting = fifo.Drop(line.waiting, 1)
	}
}
