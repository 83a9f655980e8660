package elect

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
	"github.com/spotkv/spotkv/internal/core/replica/window"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// usualTransfers is Node.UsualTransfers. Each transfer pauses its shard for as long
// as all that run together take, so small groups keep the pause short.
const usualTransfers = 16

// transfers paces the leadership transfers of a whole node.
type transfers struct {
	running int
	window  window.Window
	waiting []*Election
	// mostWaiting is the longest that waiting has been since the node was last fit to lead.
	mostWaiting int
	// next is when the node may start another transfer.
	next time.Duration
	// turn is that of the last transfer which had to wait for next. Its team may
	// join it in the same step, and the next transfer then waits for all their gaps.
	turn   sharedTurn
	turnAt time.Duration
}

// transferRoom returns how many more transfers may run.
func (n *Node) transferRoom() int {
	return n.transfers.window.Over(n.UsualTransfers) - n.transfers.running
}

// admitTransfer reports whether a leader may start a transfer now, and otherwise has it review its shard when it may.
// An awaited transfer is not spaced out.
func (n *Node) admitTransfer(e *Election, awaited bool) bool {
	q := &n.transfers
	if n.transferRoom() <= 0 || (n.now < q.next && !awaited && (n.now != q.turnAt || !q.turn.takes(e))) {
		n.queueTransfer(e)
		return false
	}
	q.running++
	if awaited {
		return true
	}
	if n.now >= q.next {
		q.turn = turnOf(e)
		q.turnAt = n.now
	}
	// An idle node wakes only for lazy ticks, and then catches up.
	if n.now-q.next > serve.LazyInterval {
		q.next = n.now
	}
	q.next += n.transferGap()
	return true
}

// endTransfer takes in a transfer that has ended. Transfers have half of the spare time, and one that failed counts as too slow.
func (n *Node) endTransfer(t *attempt) {
	took, left := window.TooSlow, time.Duration(0)
	if t.stage == passed && n.roster.Self().Doomed() {
		took = n.now - t.began
		left = n.spareTime() / 2
	}
	n.transfers.running--
	n.transfers.window.Note(took, n.UsualTransfers, len(n.transfers.waiting), left)
}

// spareTime returns how long this machine, which is doomed, has until it is written off. It is negative afterwards.
func (n *Node) spareTime() time.Duration {
	return n.roster.Deadline(n.roster.Self(), n.time).Sub(n.time) - roster.ParkAhead
}

// transferGap spreads a doomed node's leadership transfers over about half of its spare time.
// It is taken to lead a fifth of its replicas, unless more have queued. A whole pool's at once would
// keep the cell's processors from requests, and every new leader starts with a cold cache.
func (n *Node) transferGap() time.Duration {
	leaders := time.Duration(max(n.shards.Len()/cluster.ReplicationFactor, n.transfers.mostWaiting+1))
	self := n.roster.Self()
	switch {
	case self.Ailing:
	case self.Doomed():
		return max(n.spareTime(), 0) / 2 / leaders
	case !self.FitToLead():
		return min(hintedTime/leaders, hintedGap)
	}
	return 0
}

func (n *Node) queueTransfer(e *Election) {
	q := &n.transfers
	if !e.past.queued {
		e.past.queued = true
		q.waiting = append(q.waiting, e)
		q.mostWaiting = max(q.mostWaiting, len(q.waiting))
	}
}

// TransfersWait reports whether some leader waits for its turn to hand over.
func (n *Node) TransfersWait() bool { return len(n.transfers.waiting) > 0 }

// ResumeTransfers has the leaders whose turn has come review their shards.
func (n *Node) ResumeTransfers() {
	q := &n.transfers
	if n.roster.Self().FitToLead() {
		q.mostWaiting = 0
		q.window = 0
	}
	if n.now < q.next { // the node's prospects may have worsened since
		q.next = min(q.next, n.now+usualTransfers*n.transferGap())
	}
	for room := n.transferRoom(); room > 0 && len(q.waiting) > 0 && n.now >= q.next; room-- {
		q.waiting[0].past.queued = false
		q.waiting[0].group.Review()
		q.waiting = fifo.Drop(q.waiting, 1)
	}
}
