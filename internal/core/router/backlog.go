package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router/admission"
)

// A cell's window follows most of its nodes, and does nothing for one that is behind by itself: the leader of a hot key, one with cold
// caches, or one that is starved of processor time. Calls would pile up there until writes outlast their holds. So while
// a node's queues are long, it has a window of its own: as many calls as it has lately answered in backlogSpan. See journal/overload.md.

const (
	// A node is behind while its delay is over behindTargets times the target of its cell's window. That leaves the cell's window to act first.
	behindTargets = 2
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
	// rate is the calls a second that can be expected to pass it.
	rate float64
	// answered counts the node's answers of about the last backlogMemory, as of heard.
	answered float64
	heard    time.Duration
	// lateSince is when the first of its latest run of late answers came, or zero.
	lateSince time.Duration
	// silence is how long it may be quiet just because it is behind: twice its latest queueing.
	silence time.Duration
	lines
}

// noteAnswers counts those of a frame that are not to polls.
func (b *backlog) noteAnswers(f *wire.Frame, now time.Duration) {
	b.answered = admission.Fade(b.answered, now-b.heard, backlogMemory)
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
	late := queueing > behindTargets*l.places.window.Target()
	if late {
		b.silence = min(2*queueing, mostSuspicionTimeout)
		b.lateSince = cmp.Or(b.lateSince, now)
	} else {
		b.lateSince = 0
	}
	switch {
	case late && b.window == 0 && now-b.lateSince < ownStall: // one burst of late answers shows only that it has stood still
	case late:
		if !slices.Contains(l.behind, p) {
			l.behind = append(l.behind, p)
		}
		// Quick answers from memory hide how long the others queue.
		span := backlogSpan.Seconds() * min(float64(backlogSpan)/float64(queueing), 1)
		// The cell's floor is for delays that no window mends. A node may lead twice its share of the shards.
		share := min(2/float64(nodes), 1)
		b.window = max(b.answered/backlogMemory.Seconds()*span, share*l.places.window.Floor(), admission.LeastCalls)
		b.adjusted, b.final = now, true
		// A node that has just stood still has answered nothing.
		b.rate = max(b.answered/backlogMemory.Seconds(), share*l.places.window.Rate())
	case b.window == 0 || now-b.adjusted < longestRound:
	case b.queued == 0:
		b.window = 0
	default:
		b.window *= backlogGrowth
		b.rate *= backlogGrowth
		b.adjusted = now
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

// serveBacklogs is admitWaiting for a cell's nodes.
func (r *Router) serveBacklogs(cell *cell) {
	for _, p := range cell.behind {
		r.refuseHopeless(&p.backlog.lines, p.backlog.rate)
		for p.backlog.queued > 0 && p.hasRoom() {
			r.serve(&p.backlog.lines)
		}
	}
	cell.behind = slices.DeleteFunc(cell.behind, func(p *peer) bool {
		if p.backlog.queued == 0 && r.now.Mono-p.backlog.adjusted >= admission.OverloadMemory { // it has not been heard since
			p.backlog.window, p.backlog.silence = 0, 0
		}
		return p.backlog.window == 0 && p.backlog.queued == 0
	})
}
