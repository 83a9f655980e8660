package rescue

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/window"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// One shard parks in milliseconds. But a node that survives a wave may lead thousands that must, with one processor and
// one link, and any that is late loses its majority. So the node schedules them backwards from their deadlines, and each
// leader writes its doomed voters off at its turn. The pace is measured by a rehearsal: some of those shards commit a
// configuration that changes nothing, on the links, disks and processors that parking will need.

const (
	// maxParkings is how many shards park at once, unless they are late, and so how many rehearse.
	// With all at once, the queues would outgrow every timeout.
	maxParkings = 32
	// parkingSteps is a parking's work in rehearsed commits. It has two configurations and three
	// smaller rounds, which go to all members, while a commit waits for only half of those.
	parkingSteps = 8
)

// parkingQueue has the leaders that will demote voters or park, unless a copy comes first.
type parkingQueue struct {
	// waiting are in order. The first few are due, and start as others finish.
	waiting, due, running []parkingTurn
	rehearsal             rehearsal
	window                window.Window
	// next is when to plan again.
	next time.Duration
	// begun counts the turns since the queue was last empty.
	begun int
}

type parkingTurn struct {
	l *Leader
	// at is the deadline that calls for it, by this node's own count.
	at, began time.Duration
	// hope is the number of copies that stay, made or under way.
	hope int
}

// Watching reports whether the node needs every lazy tick.
func (n *Node) Watching() bool { return len(n.parkings.waiting) > 0 || n.lastCall.near }

// WatchDeadlines is for each lazy tick.
func (n *Node) WatchDeadlines() {
	n.callLast()
	if n.now >= n.parkings.next {
		n.planParkings()
	}
}

// planParkings queues the leaders, and finds those that cannot wait for the next plan.
func (n *Node) planParkings() {
	p := &n.parkings
	p.waiting, p.due = nil, nil
	p.next = n.now
	if slices.ContainsFunc(n.roster.Known(), func(peer *roster.Peer) bool { return !peer.Silent() && peer.Doomed() }) {
		for i := range n.shards.Len() {
			if l := n.shards.RescueAt(i).leader; l != nil {
				n.queueParking(l)
				p.next += planEach
			}
		}
	}
	n.rehearse()
	slices.SortStableFunc(p.waiting, func(a, b parkingTurn) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.hope, b.hope)) })
	if len(p.waiting) == 0 {
		p.begun, p.window = 0, 0
	}
	// The last takes six round trips. A queue that has begun keeps half of each turn's time in hand, so it
	// runs up to twice as fast as it must, and a pace that falls later finds little left to do.
	takes := 2*n.roster.SuspicionTimeout() + time.Duration(p.begun)*p.rehearsal.pace/2
	start := time.Duration(math.MaxInt64)
	for i, turn := range slices.Backward(p.waiting) {
		start = min(start, turn.at-parkedAhead-takes)
		if start <= p.next {
			p.due = p.waiting[:i+1]
			return
		}
		start -= p.rehearsal.pace
	}
}

// StartParkings is for each step. It starts as many as there is room for. A parking that is stuck holds no other up.
func (n *Node) StartParkings() {
	p, now := &n.parkings, n.now
	p.rehearsal.measure(now)
	p.running = slices.DeleteFunc(p.running, func(turn parkingTurn) bool {
		l := turn.l
		ended := l.resigned() || now-turn.began >= window.TooSlow || (l.steady() && !l.Parking())
		if ended {
			p.window.Note(now-turn.began, maxParkings, len(p.due), turn.at-parkedAhead-now)
		}
		return ended
	})
	for len(p.due) > 0 && len(p.running) < p.window.Over(maxParkings) {
		turn := p.due[0]
		p.due = p.due[1:]
		if turn.l.resigned() {
			continue
		}
		// Voters that go moments later go with them, or the shard would shrink in two or three steps.
		turn.l.writtenOff = turn.at + roster.ParkAhead
		turn.began = now
		turn.l.term.Review()
		p.running = append(p.running, turn)
		p.begun++
	}
}

// steady reports whether no change of members is under way.
func (l *Leader) steady() bool { return l.term.MayChange() && !l.config.Joint() }

// queueParking queues a leader if a deadline that it has not acted on leaves it three voters or fewer, and some member outlasts that.
func (n *Node) queueParking(l *Leader) {
	deadlines := make([]cluster.Millis, 0, cluster.MaxMembers)
	for i := range l.followers.Followers {
		f := &l.followers.Followers[i]
		if f.Able() && l.config.Members[i].Role&cluster.Incoming != 0 && !n.TakenWithin(f.Peer, l.WriteOffAhead()) {
			deadlines = append(deadlines, n.deadline(f.Peer))
		}
	}
	if len(deadlines) == 0 {
		return
	}
	slices.Sort(deadlines)
	due, hope := deadlines[max(len(deadlines)-1-cluster.SavePools, 0)], 0
	for i := range l.followers.Followers {
		p := l.followers.Followers[i].Peer
		if !p.Silent() && n.deadline(p) > due {
			hope++
		}
	}
	// A leader that goes by then hands over first, and its successor queues.
	if hope > 0 && (n.deadline(n.self()) > due || l.term.TransferFailed()) {
		n.parkings.waiting = append(n.parkings.waiting, parkingTurn{l: l, at: n.now + due.Sub(n.time), hope: hope})
	}
}

// WriteOffAhead returns how long before its deadline the leader does without a machine.
func (l *Leader) WriteOffAhead() time.Duration { return max(roster.ParkAhead, l.writtenOff-l.node.now) }

// rehearsal measures how fast a node can park.
type rehearsal struct {
	// pending are the leaders whose configurations have yet to commit, of size that began together.
	pending []*Leader
	size    int
	began   time.Duration
	// round numbers the latest by the running time.
	round cluster.Millis
	// took is the time for each parking by the last rehearsal that ended, and pace what the queue allows.
	took, pace time.Duration
}

// rehearse starts a rehearsal among the queue's leaders, if that is due.
func (n *Node) rehearse() {
	r, queue := &n.parkings.rehearsal, n.parkings.waiting
	round := n.time / cluster.Millis(rehearsalGap.Milliseconds())
	if len(queue) == 0 {
		*r = rehearsal{}
	}
	if round == r.round || len(r.pending) > 0 || len(queue) <= maxParkings {
		return
	}
	for _, i := range n.rand.Perm(len(queue)) {
		l := queue[i].l
		if len(r.pending) < maxParkings && l.steady() {
			l.term.ProposeConfig(l.config.Next())
			r.pending = append(r.pending, l)
		}
	}
	r.round = round
	r.size = len(r.pending)
	r.began = n.now
}

// measure follows a rehearsal. The pace is the better of the last two, since a shard that parks early refuses writes for longer.
func (r *rehearsal) measure(now time.Duration) {
	if len(r.pending) == 0 {
		return
	}
	r.pending = slices.DeleteFunc(r.pending, func(l *Leader) bool {
		return l.resigned() || l.shard.log.Applied() >= l.term.ConfigIndex()
	})
	if len(r.pending) == 0 {
		took := parkingSteps * (now - r.began) / time.Duration(r.size)
		r.pace = min(took, r.took)
		r.took = took
	}
}
