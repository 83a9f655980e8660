package router

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A request may be what ends the node that runs it, and a third such node would take the shard's majority.
// So a call keeps its holders: the nodes that have been sent it, and have not answered. A node answers only once it has stopped running it.
// With two holders, the call goes to another node only as follows:
//
//   - While one of them is still heard, it goes to that one instead, whose refusal makes room.
//   - Otherwise the next leader is the judge (wire.Request.Casualties). The gateway may only be cut off, or the request too light to do harm.
//
// docs/replication.md has the argument.

// endedAfter is how long a holder must have been silent, to the shard's leader too, to count as ended. Until then it may only be paused.
const endedAfter = time.Minute

// Holders are the nodes that may have run a request without answering. A failure hands them to the request's next call.
// It never changes, and nil has none.
type Holders struct{ byShard []holders }

// With returns those of both. Where both have a shard, the newer count.
func (h *Holders) With(newer *Holders) *Holders {
	if h == nil || newer == nil || h == newer {
		return cmp.Or(newer, h)
	}
	both := &Holders{byShard: slices.Clone(newer.byShard)}
	for _, own := range h.byShard {
		if newer.of(own.shard) == nil {
			both.byShard = append(both.byShard, own)
		}
	}
	if len(both.byShard) == len(newer.byShard) {
		return newer
	}
	return both
}

// of returns those in one shard, or nil.
func (h *Holders) of(shard cluster.ShardID) *holders {
	for i := 0; h != nil && i < len(h.byShard); i++ {
		if h.byShard[i].shard == shard {
			return &h.byShard[i]
		}
	}
	return nil
}

// holders are a request's in one shard.
type holders struct {
	shard cluster.ShardID
	// nodes has the earlier first. An unused place has the node zero, and comes last.
	nodes [2]holder
	// firstSentAt is when the call that the first one has began. It was last known to be running at about firstAt, in the shard's term.
	firstSentAt, firstAt time.Duration
	term                 uint64
}

// HoldersIn returns those of a failure, or nil.
func HoldersIn(err error) *Holders {
	if cause, ok := errors.AsType[*Error](err); ok {
		return cause.Holders
	}
	return nil
}

// holder is one process of a node, and the last attempt that it was sent.
type holder struct {
	node    cluster.NodeID
	boot    cluster.BootID
	seq     uint64
	attempt uint32
	// led means that it was taken for the leader. Any other node most likely only kept the request waiting.
	led bool
	// leftAt is when the router stopped waiting for that attempt.
	leftAt time.Duration
}

func (h *holder) is(p *peer) bool { return h.node == p.ID && h.boot == p.boot() }

// running returns the holder's peer, or nil once that is known to have restarted or is forgotten.
func (h *holder) running(fl *fleet) *peer {
	p := fl.byID[h.node]
	if p == nil || !h.is(p) {
		return nil
	}
	return p
}

// boot names the node's process that was last heard, or else the one in its record.
func (p *peer) boot() cluster.BootID {
	if p.progress.boot != 0 {
		return p.progress.boot
	}
	return p.Boot
}

func (hs *holders) full() bool { return hs.nodes[1].node != 0 }

func (hs *holders) has(p *peer) bool { return hs.nodes[0].is(p) || hs.nodes[1].is(p) }

func (hs *holders) remove(gone func(*holder) bool) {
	for i := len(hs.nodes) - 1; i >= 0; i-- {
		if hs.nodes[i].node == 0 || !gone(&hs.nodes[i]) {
			continue
		}
		if i == 0 {
			hs.nodes[0] = hs.nodes[1]
			hs.firstAt = hs.nodes[0].leftAt
		}
		hs.nodes[1] = holder{}
	}
}

// release takes in that a node has answered an attempt.
func (hs *holders) release(p *peer, seq uint64, attempt uint32) {
	hs.remove(func(h *holder) bool { return h.is(p) && (seq > h.seq || attempt >= h.attempt) })
}

// inherit gives a new call the holders of its request's last.
func (c *call) inherit() {
	if last := c.Holders.of(c.Shard); last != nil {
		c.holders = *last
	}
}

// noteHolder takes in that the router stops waiting for a call's latest attempt.
func (r *Router) noteHolder(c *call) {
	hs, p, s := &c.holders, c.peer, c.shard
	if p == nil || c.offered {
		return
	}
	h := holder{node: p.ID, boot: c.peerBoot, seq: c.seq, attempt: c.attempt, led: c.peerLed || p.ID == s.leader, leftAt: r.now.Mono}
	for i := range hs.nodes {
		if known := &hs.nodes[i]; known.node == h.node && known.boot == h.boot {
			h.led = h.led || known.led
			*known = h
			return
		}
	}
	switch {
	case hs.nodes[0].node == 0:
		*hs = holders{shard: c.Shard, nodes: [2]holder{h}, firstSentAt: c.began, firstAt: r.now.Mono - max(r.fleet.quiet(p), 0)/2, term: s.ledTerm}
	case p.heard <= hs.firstAt && (!h.led || s.term <= hs.term):
		// It was neither heard nor elected since the first fell silent, so it may have died with that one.
	case hs.full() && !p.silent && h.is(p):
		// It is the judge, and still lives. If it took a holder's place, it would be sent the request unaccused.
	case hs.full() && hs.nodes[0].running(&r.fleet) != nil:
		hs.nodes = [2]holder{hs.nodes[1], h} // a judge has heard one of the two, and this gateway cannot tell which
	default:
		hs.nodes[1] = h
	}
}

// abandon stops waiting for a call's latest attempt, which may still be answered.
func (r *Router) abandon(c *call) {
	r.noteHolder(c)
	if !c.offered {
		c.abandoned = append(c.abandoned, c.attempt)
	}
	c.obstacle = unanswered
	c.detach()
}

// mayLeave reports whether a takeover may move a call on from its peer. It stays while another holder has not been
// heard again, and so waits for an answer or for a verdict on its peer.
func (r *Router) mayLeave(c *call, leader *peer) bool {
	for i := range c.holders.nodes {
		h := &c.holders.nodes[i]
		p := h.running(&r.fleet)
		if h.node != 0 && p != c.peer && p != leader && (p == nil || p.heard <= h.leftAt) {
			return false
		}
	}
	return true
}

// destination returns the node for a call's next attempt: the one proposed, or a holder in its place.
func (r *Router) destination(c *call, proposed *peer) *peer {
	hs := &c.holders
	hs.remove(func(h *holder) bool { return !h.led && h.running(&r.fleet) == nil })
	if !hs.full() || hs.has(proposed) {
		return proposed
	}
	first, second := hs.nodes[0].running(&r.fleet), hs.nodes[1].running(&r.fleet)
	var latest *peer
	for _, p := range [...]*peer{first, second} {
		if p != nil && r.fleet.answers(p) && (latest == nil || p.heard > latest.heard) {
			latest = p
		}
	}
	if latest == nil {
		return proposed
	}
	return latest
}

// accuse has an attempt at a third node name the holders.
func (r *Router) accuse(c *call, to *peer, q *wire.Request) {
	hs := &c.holders
	if !hs.full() || hs.has(to) {
		return
	}
	for i := range hs.nodes {
		q.Casualties[i], q.CasualtyBoots[i] = hs.nodes[i].node, hs.nodes[i].boot
	}
	q.Age = cluster.Millis(0).Add(r.now.Mono - hs.firstSentAt)
}

// failure returns the error of a call that ends now.
func (r *Router) failure(c *call, reason string) *Error {
	err := &Error{Outcome: ErrNotApplied, Reason: reason, Blame: OnShard, Shard: c.Shard, Full: c.obstacle == full, Parked: c.obstacle == parked}
	if c.mayApply() {
		err.Outcome = ErrUnknown
	}
	r.noteHolder(c)
	if c.holders.nodes[0].node != 0 || c.Holders.of(c.Shard) != nil { // an empty list replaces the last try's too
		c.holders.shard = c.Shard
		err.Holders = &Holders{byShard: []holders{c.holders}}
	}
	if c.obstacle == harmed && r.hasEnded(&c.holders.nodes[0]) && r.hasEnded(&c.holders.nodes[1]) {
		err.Blame = OnRequest
	}
	return err
}

func (r *Router) hasEnded(h *holder) bool {
	p := h.running(&r.fleet)
	return p == nil || (p.silent && r.now.Mono-p.silentSince >= endedAfter)
}
