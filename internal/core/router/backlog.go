package router

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A cell's window follows most of its nodes, and does nothing for one that is behind by itself: the leader of a hot key, one with cold
// caches, or one that is starved of processor time. Calls would pile up there until writes outlast their holds. So while
// a node's queues are long, it has a window of its own: as many calls as it has lately answered in backlogSpan. See journal/overload.md.

const (
	// A node is behind while its queues take over behindAfter. That leaves the cell's window to act first.
	behindAfter = 2 * targetQueueing
	// A delay that is shorter than backlogSpan, and that no window mends, closes none.
	backlogSpan = 200 * time.Millisecond
	// Answers come in bursts, one for each round trip, so their rate is taken over a longer time.
	backlogMemory = time.Second
	// Once the node has caught up, its window grows by backlogGrowth in each longestRound, and goes when no call waits for it.
	backlogGrowth = 1.5
)

// backlog is one node's window, and the calls that wait for it.
type backlog struct {
	// window bounds the calls that await the node, unless it is zero.
	window   float64
	adjusted time.Duration
	// answered counts the node's answers of about the last backlogMemory, as of heard.
	answered float64
	heard    time.Duration
	// silence is how long it may be quiet just because it is behind: twice its latest queueing.
	silence time.Duration
	lines
}

// noteAnswers counts those of a frame that are not to polls.
func (b *backlog) noteAnswers(f *wire.Frame, now time.Duration) {
	b.answered = fade(b.answered, now-b.heard, backlogMemory)
	b.heard = now
	for i := range f.Replies {
		if f.Replies[i].Attempt != 0 && f.Replies[i].Status != wire.Busy {
			b.answered++
		}
	}
}

// noteQueueing takes in how long a round trip to one of the cell's nodes has spent in queues.
func (l *load) noteQueueing(p *peer, nodes int, queueing, now time.Duration) {
	b := &p.backlog
	b.silence = 0
	switch {
	case queueing > behindAfter:
		b.silence = min(2*queueing, mostSuspicionTimeout)
		if !slices.Contains(l.behind, p) {
			l.behind = append(l.behind, p)
		}
		// Quick answers from memory hide how long the others queue.
		span := backlogSpan.Seconds() * min(float64(backlogSpan)/float64(queueing), 1)
		// The cell's floor is for delays that no window mends. A node may lead twice its share of the shards.
		share := min(2/float64(nodes), 1)
		b.window = max(b.answered/backlogMemory.Seconds()*span, share*l.admission.floor, leastWindow)
		b.adjusted, b.atNode, b.widening = now, true, false
		// A node that has just stood still has answered nothing.
		b.usualRate = max(b.answered/backlogMemory.Seconds(), share*l.admission.usualRate)
	case b.window == 0 || now-b.adjusted < longestRound:
	case b.queued == 0:
		b.window = 0
	default:
		b.window *= backlogGrowth
		b.adjusted, b.widening = now, true
	}
}

// hasRoom is true of a silent node too, since its calls go to others.
func (p *peer) hasRoom() bool {
	return p.backlog.window == 0 || p.silent || float64(p.calls.len+1) <= p.backlog.window
}

func (p *peer) isOpen() bool { return p.backlog.queued == 0 && p.hasRoom() }

// linesAtLeader returns the lines of a call's leader if it must wait there, or else nil. A poll can do without the leader.
func (r *Router) linesAtLeader(c *call) *lines {
	cell := c.shard.cell
	if len(cell.behind) == 0 || (!c.Write && !c.AtLeader && !cell.polls.crowded()) {
		return nil
	}
	leader := r.fleet.byID[c.shard.leader]
	if leader == nil || leader.isOpen() {
		return nil
	}
	return &leader.backlog.lines
}

// outOfTime reports whether a write that was just refused has less time left than the refusal took. Another attempt would end as ErrUnknown.
func (c *call) outOfTime(now time.Duration) bool {
	return c.Write && !c.mayApply() && c.expires-now < now-c.sent
}

// serveBacklogs is admitWaiting for a cell's nodes.
func (r *Router) serveBacklogs(cell *cell) {
	for _, p := range cell.behind {
		r.refuseHopeless(&p.backlog.lines)
		for p.backlog.queued > 0 && p.hasRoom() {
			r.serve(&p.backlog.lines)
		}
	}
	cell.behind = slices.DeleteFunc(cell.behind, func(p *peer) bool {
		if p.backlog.queued == 0 && r.now.Mono-p.backlog.adjusted >= overloadMemory { // it has not been heard since
			p.backlog.window, p.backlog.silence = 0, 0
		}
		return p.backlog.window == 0 && p.backlog.queued == 0
	})
}
