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
	// maxHandovers bounds a node's handovers at one time. Each pauses its shard
	// for as long as the whole group takes, so small groups keep the pause short.
	maxHandovers = 16
	// hintedTime is for the handovers after a hint or a drain. A whole pool may get a hint at once.
	hintedTime = 2 * time.Second
	// hintedGap is the most that is left between two of those, so that a small node is quick.
	hintedGap = 20 * time.Millisecond
)

// handover passes leadership on in three stages. The successor is asked first,
// while writes go on. Then writes are held until it has every entry. Then it is
// told to campaign.
type handover struct {
	to    cluster.ReplicaID
	stage handoverStage
	// until is when the stage runs out of time. With no stage, it is when another may begin.
	until time.Duration
}

// handovers paces those of a whole node.
type handovers struct {
	running int
	waiting []*Replica
	// next is when the node may start another.
	next time.Duration
}

type handoverStage uint8

const (
	offered handoverStage = iota + 1
	draining
	passed
)

// pausing reports whether the leader must propose nothing.
func (h *handover) pausing() bool { return h.stage >= draining }

// stageDeadline bounds each stage, and so how long writes wait on a bad successor.
func (l *leader) stageDeadline() time.Duration { return l.r.now() + l.r.patience()*2/3 }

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

// chooseSuccessor returns the best voter that would be a better leader, or nil.
func (l *leader) chooseSuccessor() *follower {
	h := l.r.host
	floor := standing(h.self())
	if l.outgoing() {
		floor = -1
	} else if h.self().Doomed() && !h.takenWithin(h.self(), parkAhead) {
		floor = floor.Add(parkAhead) // one that is taken moments later is no gain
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
	return f.id != l.r.ID() && l.config().Members[position].Role&cluster.Incoming != 0 && l.caughtUp(f) && !f.peer.Dubious(l.r.now())
}

// offerLead starts a handover, now or when the node has room for one more.
func (l *leader) offerLead(f *follower) {
	h, line := l.r.host, &l.r.host.handovers
	if h.now < l.handover.until {
		return
	}
	// An outgoing leader holds up a move, and moves are spread out already.
	if line.running >= maxHandovers || (h.now < line.next && !l.outgoing()) {
		h.awaitHandover(l.r)
		return
	}
	line.running++
	if !l.outgoing() {
		// An idle node wakes only for lazy ticks, and then catches up.
		if h.now-line.next > lazyInterval {
			line.next = h.now
		}
		line.next += h.handoverGap()
	}
	l.handover = handover{f.id, offered, l.stageDeadline()}
	l.hurry()
	l.send(f, wire.Offer, 0)
	l.r.wake()
}

// handoverGap spreads a doomed node's handovers over about half of its spare time,
// if it leads a fifth of its replicas. A whole pool's at once would keep the cell's
// processors from requests, and every new leader starts with a cold cache.
func (h *Host) handoverGap() time.Duration {
	leaders := time.Duration(max(len(h.ordered)/cluster.Copies, 1))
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
	if l.handover.stage == offered && l.handover.to == f.id && accepted {
		l.handover = handover{f.id, draining, l.stageDeadline()}
		l.r.touch()
	}
}

// passLead tells the successor to campaign, once every write has been answered.
func (l *leader) passLead() {
	if l.handover.stage != draining || l.r.Applied() < l.end() {
		return
	}
	if f := l.follower(l.handover.to); f != nil && f.match >= l.last {
		// It will not campaign with a committed configuration still to apply.
		l.send(f, wire.Committed, 0)
		l.send(f, wire.TimeoutNow, 0)
		l.handover = handover{f.id, passed, l.stageDeadline()}
	}
}

func (l *leader) tickHandover() {
	if l.handover.stage != 0 && l.r.now() >= l.handover.until {
		l.endHandover()
		// Transfers that keep failing must leave room for writes, and for parking.
		l.handover.until = l.stageDeadline()
		l.r.retryHeld()
		l.reconsider()
	}
}

func (l *leader) endHandover() {
	if l.handover.stage != 0 {
		l.handover = handover{}
		l.r.host.handovers.running--
	}
}

func (h *Host) awaitHandover(r *Replica) {
	if !slices.Contains(h.handovers.waiting, r) {
		h.handovers.waiting = append(h.handovers.waiting, r)
	}
}

func (h *Host) resumeHandovers() {
	line := &h.handovers
	if h.now < line.next { // the node's prospects may have worsened since
		line.next = min(line.next, h.now+h.handoverGap())
	}
	for room := maxHandovers - line.running; room > 0 && len(line.waiting) > 0 && h.now >= line.next; room-- {
		if l := line.waiting[0].leader; l != nil {
			l.reconsider()
		}
		line.waiting = fifo.Drop(line.waiting, 1)
	}
}
