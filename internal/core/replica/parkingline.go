package replica

import (
	"cmp"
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
	// maxParkings is how many shards park at once, unless they are late, and so how many rehearse. With all at once, the queues would outgrow every timeout.
	maxParkings = 32
	// rehearsalGap is the time between rehearsals. Nodes take them at the same moments, as they will park.
	rehearsalGap = 2 * time.Second
	// parkingSteps is a parking's work in rehearsed commits. It has two configurations and three
	// smaller rounds, which go to all members, while a commit waits for only half of those.
	parkingSteps = 8
	// planEach is the time between two plans, for each shard that they look at. So planning takes a fixed share of the processor.
	planEach = 200 * time.Microsecond
	// parkedAhead is how long before its deadline the last should have ended. A short line in a
	// cell that is well starts later than parkAhead, and so changes nothing.
	parkedAhead = parkAhead - 500*time.Millisecond
)

// parkingLine has the leaders that will demote voters or park, unless a copy comes first.
type parkingLine struct {
	// waiting are in order. The first few are due, and start as others finish.
	waiting, due, running []parkingTurn
	rehearsal             rehearsal
	lastCall              lastCall
	window                window.Window
	next                  time.Duration
	// begun counts the turns since the line was last empty.
	begun int
}

// watching reports whether it needs every lazy tick.
func (p *parkingLine) watching() bool { return len(p.waiting) > 0 || p.lastCall.near }

type parkingTurn struct {
	l *leader
	// at is the deadline that calls for it, by this node's own count.
	at, began time.Duration
	// hope is the number of copies that stay, made or under way.
	hope int
}

// plan lines the leaders up, and finds those that cannot wait for the next plan.
func (p *parkingLine) plan(h *Host) {
	if h.now < p.next {
		return
	}
	p.waiting, p.due, p.next = nil, nil, h.now
	if slices.ContainsFunc(h.Roster.Known(), func(peer *roster.Peer) bool { return !peer.Silent() && peer.Doomed() }) {
		for _, r := range h.ordered {
			if r.leader != nil {
				p.add(r.leader)
				p.next += planEach
			}
		}
	}
	p.rehearsal.begin(h, p.waiting)
	slices.SortStableFunc(p.waiting, func(a, b parkingTurn) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.hope, b.hope)) })
	if len(p.waiting) == 0 {
		p.begun, p.window = 0, 0
	}
	// The last takes six round trips. A line that has begun keeps half of each turn's time in hand, so it
	// runs up to twice as fast as it must, and a pace that falls later finds little left to do.
	start, takes := never, 2*h.Roster.SuspicionTimeout()+time.Duration(p.begun)*p.rehearsal.pace/2
	for i, turn := range slices.Backward(p.waiting) {
		if start = min(start, turn.at-parkedAhead-takes); start <= p.next {
			p.due = p.waiting[:i+1]
			return
		}
		start -= p.rehearsal.pace
	}
}

// advance starts as many as there is room for. One that is stuck holds nobody up.
func (p *parkingLine) advance(now time.Duration) {
	p.rehearsal.measure(now)
	p.running = slices.DeleteFunc(p.running, func(turn parkingTurn) bool {
		l := turn.l
		ended := l.r.leader != l || now-turn.began >= stuckAfter || (l.mayChange() && l.parking == 0 && !l.config().Joint())
		if ended {
			p.window.Note(now-turn.began, maxParkings, len(p.due), turn.at-parkedAhead-now)
		}
		return ended
	})
	for ; len(p.due) > 0 && len(p.running) < p.window.Over(maxParkings); p.due = p.due[1:] {
		if turn := p.due[0]; turn.l.r.leader == turn.l {
			// Voters that go moments later go with them, or the shard would shrink in two or three steps.
			turn.l.writtenOff, turn.began = turn.at+parkAhead, now
			turn.l.reconsider()
			p.running, p.begun = append(p.running, turn), p.begun+1
		}
	}
}

// add lines a leader up if a deadline that it has not acted on leaves it three voters or fewer, and some member outlasts that.
func (p *parkingLine) add(l *leader) {
	h, ahead := l.r.host, writeOffAhead(l)
	deadlines := make([]cluster.Millis, 0, cluster.MaxMembers)
	for i := range l.replication.Followers {
		if f := &l.replication.Followers[i]; f.Able() && l.config().Members[i].Role&cluster.Incoming != 0 && !h.takenWithin(f.Peer, ahead) {
			deadlines = append(deadlines, h.deadline(f.Peer))
		}
	}
	if slices.Sort(deadlines); len(deadlines) == 0 {
		return
	}
	due, hope := deadlines[max(len(deadlines)-1-cluster.SavePools, 0)], 0
	for i := range l.replication.Followers {
		if f := &l.replication.Followers[i]; !f.Peer.Silent() && h.deadline(f.Peer) > due {
			hope++
		}
	}
	// One that goes by then hands over first, and its successor lines up.
	if hope > 0 && (h.deadline(h.self()) > due || l.transfer.Failed()) {
		p.waiting = append(p.waiting, parkingTurn{l: l, at: h.now + due.Sub(h.time), hope: hope})
	}
}

// writeOffAhead returns how long before its deadline a leader does without a machine.
func writeOffAhead(l *leader) time.Duration { return max(parkAhead, l.writtenOff-l.r.now()) }

// rehearsal measures how fast a node can park.
type rehearsal struct {
	// pending are the leaders whose configurations have yet to commit, of size that began together.
	pending []*leader
	size    int
	began   time.Duration
	// round numbers the latest by the running time.
	round cluster.Millis
	// took is the time for each parking by the last that ended, and pace what the line allows.
	took, pace time.Duration
}

// begin starts one among a line's leaders, if that is due.
func (r *rehearsal) begin(h *Host, line []parkingTurn) {
	round := h.time / cluster.Millis(rehearsalGap.Milliseconds())
	if len(line) == 0 {
		*r = rehearsal{}
	}
	if round == r.round || len(r.pending) > 0 || len(line) <= maxParkings {
		return
	}
	for _, i := range h.Rand.Perm(len(line)) {
		if l := line[i].l; len(r.pending) < maxParkings && l.mayChange() && !l.config().Joint() {
			l.proposeConfig(l.config().Next())
			r.pending = append(r.pending, l)
		}
	}
	r.round, r.size, r.began = round, len(r.pending), h.now
}

// measure follows it. The pace is the better of the last two, since a shard that parks early refuses writes for longer.
func (r *rehearsal) measure(now time.Duration) {
	if len(r.pending) == 0 {
		return
	}
	r.pending = slices.DeleteFunc(r.pending, func(l *leader) bool { return l.r.leader != l || l.r.Applied() >= l.configIndex })
	if len(r.pending) == 0 {
		took := parkingSteps * (now - r.began) / time.Duration(r.size)
		r.pace, r.took = min(took, r.took), took
	}
}
