package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A reclaimed machine sends no reset, so silence is the only sign of death.
// Each node watches two neighbours, and probes any machine that a stalled
// request points at. The verdict is always the node's own, and a wrong one costs
// an election at most.
const (
	watchInterval = 400 * time.Millisecond
	watched       = 2
	// firstContactTimeout leaves room for a connection and its handshake.
	firstContactTimeout = 2 * time.Second
	// A machine whose frames arrive, but not its Pong, gets so many times the suspicion timeout.
	busyTimeouts = 10
	promptAnswer = 25 * time.Millisecond
	// replacedAfter is the least silence after which a machine may have lost replicas.
	replacedAfter = time.Second
	// plannerGrace is how long a planner may be silent and keep its place. Each
	// change costs a full report from every node.
	plannerGrace = 750 * time.Millisecond
	// forgetAfter is how long a machine that is Gone stays in the table.
	forgetAfter = 10 * time.Minute
)

type probe struct {
	started, nextPing time.Duration
	// extra is added to the suspicion timeout.
	extra time.Duration
	alarm bool // the cell is still to be told
	// told means that the cell has been, by this node or another.
	told bool
}

// Suspect reports whether the machine is silent or is keeping a probe waiting.
func (p *Peer) Suspect(now time.Duration) bool {
	return p.Silent() || (p.probe.started != 0 && now-max(p.probe.started, p.heard) > promptAnswer/2)
}

// Advance sets the time. Time in which this node itself did not run is not
// held against the machines that it was probing.
func (r *Roster) Advance(now time.Duration) {
	if late := now - max(r.wake, r.now); late > promptAnswer {
		for _, p := range r.peers {
			if p.probe.started != 0 {
				p.probe.started += late
			}
		}
	}
	r.now = now
}

// Heard notes a frame from a node, and returns its machine or nil.
func (r *Roster) Heard(id cluster.NodeID) *Peer {
	p := r.byID[id]
	if p != nil {
		if p.Silent() && r.now-p.heard > r.SuspicionTimeout() {
			p.probe.nextPing, r.wake = r.now, r.now // it may be back
		}
		p.heard = r.now
	}
	return p
}

// Check probes a machine that has kept this node or a gateway waiting.
func (r *Roster) Check(id cluster.NodeID) {
	if p := r.byID[id]; p != nil && r.now-p.answered > r.SuspicionTimeout()/6 {
		r.startProbe(p, 0, true)
	}
}

// CheckQuiet probes every machine that has sent nothing for a time.
func (r *Roster) CheckQuiet(quiet time.Duration) {
	for _, p := range r.peers {
		if r.now-p.heard > quiet {
			r.startProbe(p, 0, true)
		}
	}
}

// OnPing answers a ping, and a watcher whose table differs. It gives the agreed time to one that asks.
func (r *Roster) OnPing(from cluster.NodeID, ping *wire.Ping, agreed cluster.Millis) {
	if p := r.byID[ping.Suspect]; p != nil && p.probe.started == 0 {
		if r.Check(p.ID); p.probe.started > promptAnswer {
			p.probe.started -= promptAnswer // the gateway's own ping has gone unanswered so long
		}
	}
	pong := &wire.Pong{Cell: r.self.Cell, Sent: ping.Sent}
	if ping.Compare {
		pong.Latest = new(r.lagFor(from))
		pong.Lag = new(r.withPeaks(*pong.Latest))
	}
	if ping.AskTime {
		pong.Time = agreed
	}
	if ping.Measure {
		r.slowness.measureUntil = r.now + measureFor
	}
	r.out.Control(r.Contact(from), pong)
	if ping.Digest != 0 && ping.Digest != r.Digest() {
		news, _ := r.Since(ping.Digest)
		r.out.Control(r.Contact(from), &wire.Machines{List: news})
		if p := r.byID[from]; p == nil {
			// It holds a record that this node lacks: its own.
			r.out.Control(r.Contact(from), &wire.Ping{Digest: r.Digest()})
		}
	}
}

// OnPong clears a machine. Only a Pong does: other frames show that it can
// send, but not that it can hear.
func (r *Roster) OnPong(from cluster.NodeID, pong *wire.Pong) {
	p := r.byID[from]
	if p == nil || pong.Cell != r.self.Cell {
		return
	}
	// A first contact includes a handshake, and says nothing of the load.
	if trip := r.now - pong.Sent; p.answered != 0 && pong.Sent != 0 && trip > 0 && trip < mostSuspicionTimeout {
		p.trip = min(cmp.Or(p.trip, trip), trip)
	}
	if pong.Lag != nil {
		r.onOpinion(p, pong)
	}
	if p.probe.told {
		r.noteFalseAlarm()
	}
	if p.probe.started != 0 {
		r.wake = r.now // to find out that nothing is due at the probe's next step
	}
	p.answered, p.probe = r.now, probe{}
	if p.Silent() {
		if r.now-p.SilentSince >= replacedAfter {
			// It may have no other way to find out what it has lost.
			r.out.Control(p.Contact(), &wire.Suspect{Node: from})
		}
		p.SilentSince = 0
		r.changes = append(r.changes, Change{Node: from, Returned: true})
	}
}

func (r *Roster) startProbe(p *Peer, extra time.Duration, alarm bool) {
	if p == r.self || p.Silent() || p.probe.started != 0 {
		return
	}
	p.probe = probe{started: r.now, extra: extra, nextPing: r.now, alarm: alarm}
	r.wake = r.now
}

// Tick sends the pings and reaches the verdicts that are due. It returns when
// to call it next.
func (r *Roster) Tick() time.Duration {
	return min(r.tickProbes(), r.tickSlowness())
}

func (r *Roster) tickProbes() time.Duration {
	if r.now < r.wake {
		return r.wake
	}
	if r.now >= r.nextWatch {
		r.weighTrips()
		r.watch()
		// Falling in with the clock lets all the node's periodic work share a wake-up.
		r.nextWatch = r.now.Truncate(watchInterval) + watchInterval
	}
	r.wake = r.nextWatch
	for _, p := range r.peers {
		if p.probe.started != 0 {
			r.pursue(p)
		}
		if p.Silent() && !p.Fenced {
			r.recall(p)
		}
	}
	return r.wake
}

// forget drops the machines that were given up long ago. While no majority of the table
// answers, this node may be the one that is cut off, so it keeps those that gave no
// warning: otherwise the few on its side would pass for the whole cell, and decide its time.
func (r *Roster) forget() {
	absent, known := 0, 0
	for _, p := range r.peers {
		if !p.Fenced && !p.departed() {
			if known++; p.Silent() {
				absent++
			}
		}
	}
	r.peers = slices.DeleteFunc(r.peers, func(p *Peer) bool {
		forget := p.Gone && !p.Fenced && p.Silent() && r.now-p.SilentSince > forgetAfter && (p.departed() || 2*absent < known)
		if forget {
			delete(r.byID, p.ID)
			clear(r.past) // only a whole list tells a gateway to forget it too
		}
		return forget
	})
}

// watch probes the next machines in id order, and compares tables with them and
// with one more at random, which spreads any news that a broadcast missed.
func (r *Roster) watch() {
	r.forget()
	at, left := slices.Index(r.peers, r.self), watched
	for i := 1; i < len(r.peers) && left > 0; i++ {
		if p := r.peers[(at+i)%len(r.peers)]; !p.Silent() {
			r.compare(p)
			left--
		}
	}
	if p := r.peers[r.rand.IntN(len(r.peers))]; p != r.self && !p.Fenced && r.rand.IntN(2) == 0 {
		r.compare(p)
	}
}

func (r *Roster) compare(p *Peer) {
	r.out.Control(p.Contact(), &wire.Ping{Digest: r.Digest(), Sent: r.now})
	if r.startProbe(p, 0, true); p.probe.started == r.now {
		p.probe.nextPing = r.now + r.alarmAfter()
	}
}

// pursue takes a probe one step on.
func (r *Roster) pursue(p *Peer) {
	waited, unheard := r.now-p.probe.started, r.now-max(p.probe.started, p.heard)
	silent := unheard >= r.SuspicionTimeout()+p.probe.extra || waited >= busyTimeouts*r.SuspicionTimeout()+p.probe.extra
	if p.probe.alarm && unheard >= r.alarmAfter() && (silent || !r.tiredOfAlarms()) {
		p.probe.alarm, p.probe.told = false, true
		r.Broadcast(&wire.Suspect{Node: p.ID})
	}
	if silent {
		p.SilentSince, p.probe = r.now, probe{}
		r.changes = append(r.changes, Change{Node: p.ID})
		return
	}
	if r.now >= p.probe.nextPing {
		r.out.Control(p.Contact(), &wire.Ping{Sent: r.now})
		p.probe.nextPing = r.now + max(r.SuspicionTimeout()/6, waited)
	}
	// Pings thin out, but alarms and verdicts keep their times.
	r.wake = min(r.wake, p.probe.nextPing, r.now+r.SuspicionTimeout()/6)
}

// recall pings a silent machine, ever less often.
func (r *Roster) recall(p *Peer) {
	longest := time.Second
	if p.Gone {
		longest = 10 * time.Second
	}
	if r.now >= p.probe.nextPing {
		r.out.Control(p.Contact(), &wire.Ping{Sent: r.now})
		p.probe.nextPing = r.now + min(max(r.SuspicionTimeout(), r.now-p.SilentSince), longest)
	}
	if p.probe.nextPing-r.now < watchInterval/2 {
		r.wake = min(r.wake, p.probe.nextPing)
	}
}
