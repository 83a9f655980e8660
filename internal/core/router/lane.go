package router

import (
	"container/heap"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

const (
	minBackoff = time.Millisecond
	maxBackoff = 20 * time.Millisecond
	// electionBackoff is the longest pause while a new leader is expected.
	electionBackoff = 8 * time.Millisecond
	// An election takes up to electionPolls of those. A shard that needs more is in no hurry.
	electionPolls = 32
	// Without budget for reactions, the lanes take turns at one try in maxBackoff, but none waits over rationedBackoff.
	rationedBackoff = 100 * time.Millisecond
	// failingMemory is how long a shard that nobody calls is still taken to be failing.
	failingMemory = 30 * time.Second
)

// lane holds one kind of a shard's calls, while the shard cannot take them.
// One call at a time goes ahead, so polling costs the same however many wait.
type lane struct {
	shard    cluster.ShardID
	kind     uint64
	calls    queue
	obstacle obstacle
	// hopeless means that a call has been failed early since the last poll.
	hopeless bool
	polls    int
	due      time.Duration
}

func (l *lane) join(c *call) {
	c.lane = l
	c.waits++
	l.calls.push(placeLink, c)
}

// hold makes a call wait, or fails it if waiting is known to be useless.
func (r *Router) hold(c *call, why obstacle) {
	s, kind := c.shard, c.kind()
	if c.obstacle = why; c.eager {
		r.fail(c, why.describe(c.Shard))
		return
	}
	if why != busy { // it no longer fills a link
		c.window.leaveBulk(c)
	}
	if why != busy && why != parked {
		r.routes.hurryMap(c.Shard)
	}
	// A read that has long been behind other commands also takes the word of a write that found no leader.
	failing := s.failingUntil[kind] > r.now.Mono || (c.Waited > SlowAfter && s.outages[kind].at != 0)
	if failing {
		s.failingUntil[kind] = r.now.Mono + failingMemory
	}
	hopeless := why == parked || (failing && (!c.Write || s.isDown(r.now.Mono)) && r.routes.conclusive(c.Shard, why))
	if c.Write {
		s.unserved.note(r.now.Mono, r.now.Mono, s.served[1])
		r.noteRefused(c.Shard, why)
	}
	l := s.lanes[c.laneKind()]
	if hopeless && r.mayFailEarly(c) {
		r.failEarly(c)
	} else {
		if l == nil {
			l = &lane{shard: c.Shard, kind: c.laneKind(), obstacle: why, polls: c.waits}
			s.lanes[l.kind] = l
			r.schedule(l)
		}
		l.join(c)
	}
	if l != nil {
		l.obstacle, l.hopeless = why, hopeless
	}
}

// failEarly refuses a call for its obstacle, before its hold is over.
func (r *Router) failEarly(c *call) {
	if c.obstacle.leaderless() {
		r.noteOutage(c) // each such refusal takes a round of the voters
	}
	r.fail(c, c.obstacle.describe(c.Shard))
}

// mayFailEarly reports whether a call may be refused before its hold is over. A fence's
// write may not: it would only be made again, and the lane is what paces its attempts.
func (r *Router) mayFailEarly(c *call) bool {
	f := c.shard.fence
	return !c.mayApply() && (f == nil || f.emptyWrite != c)
}

func (r *Router) schedule(l *lane) {
	longest := maxBackoff
	if l.obstacle == noLeader || l.obstacle == silentLeader {
		longest = electionBackoff
	}
	l.due = r.now.Mono + min(time.Duration(len(r.lanes)+1)*maxBackoff, rationedBackoff)
	need := useful
	if l.polls > electionPolls {
		need = optional
	}
	if r.fleet.mayReact(r.routes.cellOf(l.shard), need) {
		l.due = r.now.Mono + min(minBackoff<<min(l.polls, 8), longest)
	}
	heap.Push(&r.lanes, l)
}

// pollLanes sends one call from each lane that is due.
func (r *Router) pollLanes() {
	for len(r.lanes) > 0 && r.lanes[0].due <= r.now.Mono {
		l := heap.Pop(&r.lanes).(*lane)
		s := r.routes.shards[l.shard]
		l.polls++
		// A leader that is cut off may have been replaced without knowing it.
		var avoid *peer
		if l.obstacle == unsafe && l.polls%4 == 0 {
			avoid = r.fleet.byID[s.leader]
		}
		if l.hopeless {
			r.failWaiting(l)
		}
		if c := l.calls.first; c != nil {
			c.detach()
			r.send(c, avoid)
		}
		if l.calls.first != nil {
			r.schedule(l)
		} else if s.lanes[l.kind] == l {
			s.lanes[l.kind] = nil
		}
	}
}

func (r *Router) failWaiting(l *lane) {
	l.hopeless = false
	reason := l.obstacle.describe(l.shard)
	for c := l.calls.first; c != nil; {
		next := c.links[placeLink].next
		if r.mayFailEarly(c) {
			r.fail(c, reason)
		}
		c = next
	}
}

// resume follows a success. An overloaded shard gets two calls for each that it
// finishes, so that its backlog returns no faster than it can be served.
func (r *Router) resume(l *lane) {
	l.hopeless = false
	for range 2 {
		if c := l.calls.first; c != nil && l.obstacle == busy {
			c.detach()
			r.send(c, nil)
		}
	}
	if l.obstacle != busy || l.calls.first == nil {
		r.release(l)
	}
}

// releaseAll gives all that wait for a shard another try.
func (r *Router) releaseAll(s *shard) {
	s.failingUntil, s.outages = [2]time.Duration{}, [2]outage{}
	for _, l := range s.lanes {
		if l != nil {
			r.release(l)
		}
	}
}

// release sends all of a lane's calls. The empty lane leaves the heap when due.
func (r *Router) release(l *lane) {
	r.routes.shards[l.shard].lanes[l.kind] = nil
	for c := l.calls.first; c != nil; c = l.calls.first {
		c.detach()
		r.send(c, nil)
	}
}

// laneHeap orders lanes by when they are due.
type laneHeap []*lane

func (h laneHeap) Len() int           { return len(h) }
func (h laneHeap) Less(i, j int) bool { return h[i].due < h[j].due }
func (h laneHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *laneHeap) Push(l any)        { *h = append(*h, l.(*lane)) }

func (h *laneHeap) Pop() any {
	last := len(*h) - 1
	l := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return l
}
