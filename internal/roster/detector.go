package roster

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/cluster"
	"github.com/spotkv/spotkv/internal/wire"
)

// A reclaimed machine sends no reset, so silence is the only sign of death.
// Each node watches two neighbours, and probes any machine that a stalled
// request points at. The verdict is always the node's own, and a wrong one costs
// an election at most.
const (
	watchInterval = 400 * time.Millisecond
	watched       = 2
	// probeTimeout is how long a machine may leave pings unanswered.
	probeTimeout = 150 * time.Millisecond
	// A node tells the cell of a probe unanswered for alarmAfter, so that all
	// reach their verdicts together.
	alarmAfter = 50 * time.Millisecond
	// firstContactTimeout leaves room for a connection and its handshake.
	firstContactTimeout = 2 * time.Second
	// busyTimeout is for a machine whose frames arrive but whose Pong does not.
	busyTimeout  = 1500 * time.Millisecond
	pingInterval = 25 * time.Millisecond
	// forgetAfter is how long a machine that is Gone stays in the table.
	forgetAfter = 10 * time.Minute
)

type probe struct {
	started, timeout, nextPing time.Duration
	alarm                      bool // the cell is still to be told
}

// Dubious reports whether the machine is silent or is keeping a probe waiting.
func (p *Peer) Dubious(now time.Duration) bool {
	return p.Silent() || (p.probe.started != 0 && now-max(p.probe.started, p.heard) > pingInterval/2)
}

// Advance sets the time. Time in which this node itself did not run is not
// held against the machines that it was probing.
func (r *Roster) Advance(now time.Duration) {
	if late := now - max(r.wake, r.now); late > pingInterval {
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
		if p.Silent() && r.now-p.heard > pingInterval {
			p.probe.nextPing, r.wake = r.now, r.now // it may be back
		}
		p.heard = r.now
	}
	return p
}

// Check probes a machine that has kept this node or a gateway waiting.
func (r *Roster) Check(id cluster.NodeID) {
	if p := r.byID[id]; p != nil && r.now-p.answered > pingInterval {
		r.startProbe(p, probeTimeout, true)
	}
}

// CheckQuiet probes every machine that has sent nothing for a time.
func (r *Roster) CheckQuiet(quiet time.Duration) {
	for _, p := range r.peers {
		if r.now-p.heard > quiet {
			r.startProbe(p, probeTimeout, true)
		}
	}
}

// OnSuspect checks a machine for itself, on another node's word.
func (r *Roster) OnSuspect(id cluster.NodeID) {
	if p := r.byID[id]; p != nil {
		r.startProbe(p, probeTimeout-alarmAfter, false)
		p.probe.alarm = false
	}
}

// OnPing answers a ping, and a watcher whose table differs.
func (r *Roster) OnPing(from cluster.NodeID, ping *wire.Ping) {
	r.out.Control(r.Contact(from), &wire.Pong{Cell: r.self.Cell})
	if ping.Digest != 0 && ping.Digest != r.Digest() {
		r.out.Control(r.Contact(from), &wire.Machines{List: r.Machines()})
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
	p.answered, p.probe = r.now, probe{}
	if p.Silent() {
		p.SilentSince = 0
		r.changes = append(r.changes, Change{Node: from, Returned: true})
		// It may have been replaced meanwhile, and have no other way to find out.
		r.out.Control(p.Contact(), &wire.Suspect{Node: from})
	}
}

func (r *Roster) startProbe(p *Peer, timeout time.Duration, alarm bool) {
	if p == r.self || p.Silent() || p.probe.started != 0 {
		return
	}
	p.probe = probe{started: r.now, timeout: timeout, nextPing: r.now, alarm: alarm}
	r.wake = r.now
}

// Tick sends the pings and reaches the verdicts that are due. It returns when
// to call it next.
func (r *Roster) Tick() time.Duration {
	if r.now < r.wake {
		return r.wake
	}
	if r.now >= r.nextWatch {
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

// watch probes the next machines in id order, and compares tables with them and
// with one more at random, which spreads any news that a broadcast missed.
func (r *Roster) watch() {
	r.peers = slices.DeleteFunc(r.peers, func(p *Peer) bool {
		forget := p.Gone && !p.Fenced && p.Silent() && r.now-p.SilentSince > forgetAfter
		if forget {
			delete(r.byID, p.ID)
		}
		return forget
	})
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
	r.out.Control(p.Contact(), &wire.Ping{Digest: r.Digest()})
	if r.startProbe(p, probeTimeout, true); p.probe.started == r.now {
		p.probe.nextPing = r.now + alarmAfter
	}
}

// pursue takes a probe one step on.
func (r *Roster) pursue(p *Peer) {
	waited, unheard := r.now-p.probe.started, r.now-max(p.probe.started, p.heard)
	if unheard >= p.probe.timeout || waited >= max(p.probe.timeout, busyTimeout) {
		p.SilentSince, p.probe = r.now, probe{}
		r.changes = append(r.changes, Change{Node: p.ID})
		return
	}
	if p.probe.alarm && unheard >= alarmAfter {
		p.probe.alarm = false
		r.Broadcast(&wire.Suspect{Node: p.ID})
	}
	if r.now >= p.probe.nextPing {
		r.out.Control(p.Contact(), &wire.Ping{})
		p.probe.nextPing = r.now + max(pingInterval, waited/4)
	}
	r.wake = min(r.wake, p.probe.nextPing)
}

// recall pings a silent machine, ever less often.
func (r *Roster) recall(p *Peer) {
	longest := time.Second
	if p.Gone {
		longest = 10 * time.Second
	}
	if r.now >= p.probe.nextPing {
		r.out.Control(p.Contact(), &wire.Ping{})
		p.probe.nextPing = r.now + min(max(pingInterval, (r.now-p.SilentSince)/4), longest)
	}
	if p.probe.nextPing-r.now < watchInterval/2 {
		r.wake = min(r.wake, p.probe.nextPing)
	}
}
