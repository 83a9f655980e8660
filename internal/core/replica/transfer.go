package replica

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

const (
	// maxTransfers bounds a node's leadership transfers at one time. Each pauses its shard
	// for as long as the whole group takes, so small groups keep the pause short.
	maxTransfers = 16
	// hintedTime is for the leadership transfers after a hint or a drain. A whole pool may get a hint at once.
	hintedTime = 2 * time.Second
	// hintedGap is the most that is left between two of those, so that a small node is quick.
	hintedGap = 20 * time.Millisecond
)

// transfer passes leadership on in three stages. The successor is asked first,
// while writes go on. Then writes are held until it has every entry. Then it is
// told to campaign.
type transfer struct {
	to    cluster.ReplicaID
	stage transferStage
	// until is when the stage runs out of time. With no stage, it is when another may begin.
	until time.Duration
}

// transfers paces the leadership transfers of a whole node.
type transfers struct {
	running int
	waiting []*Replica
	// mostWaiting is the longest that waiting has been since the node was last fit to lead.
	mostWaiting int
	// next is when the node may start another.
	next time.Duration
}

type transferStage uint8

const (
	offered transferStage = iota + 1
	draining
	passed
)

// pausing reports whether the leader must propose nothing.
func (h *transfer) pausing() bool { return h.stage >= draining }

// stageDeadline bounds each stage, and so how long writes wait on a bad successor.
func (l *leader) stageDeadline() time.Duration { return l.r.now() + l.r.suspicionTimeout()*2/3 }

// standing ranks machines as leaders: by health, and the doomed by their deadlines.
// A leader yields to any that stands higher.
func standing(p *roster.Peer) cluster.Millis {
	switch health := p.Health(); {
	case health < cluster.Doomed:
		return 0
	case health == cluster.Doomed:
		return p.Deadline
	default:
		return math.MaxInt64 - cluster.Millis(cluster.Well-health)
	}
}

// wantsSuccessor reports whether this replica should not be the one that leads.
func (l *leader) wantsSuccessor() bool { return !l.r.host.self().FitToLead() || l.outgoing() }

func (l *leader) outgoing() bool { return l.config().Member(l.r.ID()).Role&cluster.Incoming == 0 }

// awaitsNewVoters reports whether a majority of a joint configuration's new half has yet to acknowledge it.
// A successor could commit nothing until then, and may have kept too little of the log to bring them there.
func (l *leader) awaitsNewVoters() bool {
	return l.config().Joint() && !l.config().Quorum(l.members(func(f *follower) bool { return f.match >= l.configIndex }))
}

// chooseSuccessor returns the best voter that would be a better leader, or nil.
func (l *leader) chooseSuccessor() *follower {
	if l.awaitsNewVoters() {
		return nil
	}
	h := l.r.host
	floor := standing(h.self())
	switch {
	case l.outgoing():
		floor = -1
	case h.self().Doomed() && !h.takenWithin(h.self(), parkAhead):
		floor = floor.Add(parkAhead) // one that is taken moments later is no gain
	case l.r.Unreadable():
		floor-- // an equal will do
	}
	var best *follower
	var bestLuck float64
	for i := range l.followers {
		f := &l.followers[i]
		if !l.mayLead(i) || standing(f.peer) <= floor {
			continue
		}
		luck := h.Rand.Float64()
		if !f.peer.OnDemand && !h.Roster.HasNotice(f.peer.Pool) {
			luck++
		}
		if best == nil || standing(f.peer) > standing(best.peer) || (standing(f.peer) == standing(best.peer) && luck > bestLuck) {
			best, bestLuck = f, luck
		}
	}
	return best
}

func (l *leader) mayLead(position int) bool {
	f := &l.followers[position]
	return f.id != l.r.ID() && l.config().Members[position].Role&cluster.Incoming != 0 && l.caughtUp(f) && !f.peer.Suspect(l.r.now())
}

// offerLead starts a leadership transfer, now or when the node has room for one more.
func (l *leader) offerLead(f *follower) {
	h, line := l.r.host, &l.r.host.transfers
	if h.now < l.transfer.until {
		return
	}
	// An outgoing leader holds up a move, and moves are spread out already.
	if line.running >= maxTransfers || (h.now < line.next && !l.outgoing()) {
		h.awaitTransfer(l.r)
		return
	}
	line.running++
	if !l.outgoing() {
		// An idle node wakes only for lazy ticks, and then catches up.
		if h.now-line.next > lazyInterval {
			line.next = h.now
		}
		line.next += h.transferGap()
	}
	l.transfer = transfer{f.id, offered, l.stageDeadline()}
	l.hurry()
	l.send(f, wire.Offer, 0)
	l.r.wake()
}

// transferGap spreads a doomed node's leadership transfers over about half of its spare time.
// It is taken to lead a fifth of its replicas, unless more have queued. A whole pool's at once would
// keep the cell's processors from requests, and every new leader starts with a cold cache.
func (h *Host) transferGap() time.Duration {
	leaders := time.Duration(max(len(h.ordered)/cluster.ReplicationFactor, h.transfers.mostWaiting+1))
	switch self := h.self(); {
	case !self.Prompt():
	case self.Doomed():
		return max(self.Deadline.Sub(h.time)-parkAhead, 0) / 2 / leaders
	case self.AtRisk || self.Draining:
		return min(hintedTime/leaders, hintedGap)
	}
	return 0
}

// wouldLead is a follower's answer to an offer.
func (r *Replica) wouldLead() bool {
	return r.mayCampaign() && r.doubt == 0 && !r.host.self().Ailing
}

func (l *leader) onOfferReply(f *follower, accepted bool) {
	if l.transfer.stage == offered && l.transfer.to == f.id && accepted {
		l.transfer = transfer{f.id, draining, l.stageDeadline()}
		l.r.touch()
	}
}

// passLead tells the successor to campaign, once every write has been answered.
func (l *leader) passLead() {
	if l.transfer.stage != draining || l.r.Applied() < l.end() {
		return
	}
	if f := l.follower(l.transfer.to); f != nil && f.match >= l.last {
		// It will not campaign with a committed configuration still to apply.
		l.send(f, wire.Committed, 0)
		l.send(f, wire.TimeoutNow, 0)
		l.transfer = transfer{f.id, passed, l.stageDeadline()}
	}
}

func (l *leader) tickTransfer() {
	if l.transfer.stage != 0 && l.r.now() >= l.transfer.until {
		l.endTransfer()
		// Transfers that keep failing must leave room for writes, and for parking.
		l.transfer.until = l.stageDeadline()
		l.r.retryHeld()
		l.reconsider()
	}
}

func (l *leader) endTransfer() {
	if l.transfer.stage != 0 {
		l.transfer = transfer{}
		l.r.host.transfers.running--
	}
}

func (h *Host) awaitTransfer(r *Replica) {
	if !slices.Contains(h.transfers.waiting, r) {
		h.transfers.waiting = append(h.transfers.waiting, r)
		h.transfers.mostWaiting = max(h.transfers.mostWaiting, len(h.transfers.waiting))
	}
}

func (h *Host) resumeTransfers() {
	line := &h.transfers
	if h.self().FitToLead() {
		line.mostWaiting = 0
	}
	if h.now < line.next { // the node's prospects may have worsened since
		line.next = min(line.next, h.now+h.transferGap())
	}
	for room := maxTransfers - line.running; room > 0 && len(line.waiting) > 0 && h.now >= line.next; room-- {
		if l := line.waiting[0].leader; l != nil {
			l.reconsider()
		}
		line.waiting = fifo.Drop(line.waiting, 1)
	}
}
