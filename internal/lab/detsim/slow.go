package detsim

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// slowness is a way in which a host is slow. It outlasts a restart.
type slowness string

const (
	latePackets slowness = "packets are 40 ms late"
	lostPackets slowness = "5% of packets are lost"
	starvedCPU  slowness = "5% of a processor"
	pausingDisk slowness = "the disk pauses for 100 ms"

	// A machine with over busyRate, in bytes a second, may have a hot key, and is then busy and not slow. Stories keep to quietRate.
	busyRate, quietRate = 512 << 10, 256 << 10

	slowLeaderLeft = "hazard: a slow machine loses its leaders"
	allWereSlow    = "hazard: every machine is slow"
)

var slownesses = []slowness{latePackets, lostPackets, starvedCPU, pausingDisk}

// packetCounts is what a host's kernel has counted since its node last asked, for each peer.
type packetCounts []wire.Packets

func (c *packetCounts) to(peer cluster.NodeID) *wire.Packets {
	i := slices.IndexFunc(*c, func(link wire.Packets) bool { return link.Peer == peer })
	if i < 0 {
		i, *c = len(*c), append(*c, wire.Packets{Peer: peer})
	}
	return &(*c)[i]
}

func (h *host) takePackets() (links []wire.Packets) {
	links, h.packets = h.packets, nil
	return links
}

// sendDelay is what a frame from the host is late by. A lost packet is sent again once
// a later one has been acknowledged, or after TCP's least timeout.
func (w *world) sendDelay(h, to *host, peer cluster.NodeID) time.Duration {
	h.packets.to(peer).Sent++
	switch {
	case h.slow == latePackets || (w.network.farApart != nil && w.network.farApart(h, to)):
		return 40 * time.Millisecond
	case h.slow == lostPackets && w.chance(0.05):
		delay := w.between(5*time.Millisecond, 200*time.Millisecond)
		w.after(delay, func() { h.packets.to(peer).Lost++ })
		return delay
	}
	return 0
}

// untilRunning returns how long the host's processes must wait for their 1 ms in 20, or the end of a stall.
func (w *world) untilRunning(h *host) time.Duration {
	return max(w.waitOut(h, starvedCPU, 19*time.Millisecond, 20*time.Millisecond), h.stalls.left())
}

// untilDiskRuns returns what is left of its disk's pause.
func (w *world) untilDiskRuns(h *host) time.Duration {
	return w.waitOut(h, pausingDisk, 100*time.Millisecond, 200*time.Millisecond)
}

func (w *world) waitOut(h *host, kind slowness, pause, period time.Duration) time.Duration {
	if h.slow != kind {
		return 0
	}
	// The skew gives each host a phase of its own.
	return max(pause-(w.now+h.skew+maxSkew)%period, 0)
}

func (w *world) slowFor(length time.Duration, kind slowness, machines ...*machine) {
	w.note("fault: slow, "+string(kind), "%v for %v", machines, length)
	for _, m := range machines {
		m.slow = kind
		w.undoAfter(length, func() { m.slow = "" })
	}
}

func (w *world) slowDown(m *machine) {
	victims := []*machine{m}
	if w.chance(0.3) {
		victims = w.machinesWhere(func(other *machine) bool { return other.facts.Zone == m.facts.Zone })
	}
	w.slowFor(w.outage(), pick(w, slownesses...), victims...)
}

func (m *machine) saysSlow() bool { return m.up() && m.node.Self().Slow }

func (m *machine) leadsAny() bool {
	for _, s := range m.replicas {
		if s.leads {
			return true
		}
	}
	return false
}

// writeWhile keeps the story's shard busy for a time, or for as long as a condition holds.
func (s *stage) writeWhile(limit time.Duration, holds func() bool) (ended bool) {
	for end := s.now + limit; s.now < end; s.pass(25 * time.Millisecond) {
		if !holds() {
			return true
		}
		if len(s.far.pending) < 4 && s.lead.node.Stats().Lag.Rate < quietRate {
			s.start(s.far, s.drawWrite(s.key))
		}
	}
	return !holds()
}

// calmAndWell waits out what earlier stories left of slowness. It reports false if that takes too long.
func (s *stage) calmAndWell() bool {
	s.pass(4 * time.Second)
	return s.await(time.Minute, func() bool { return !slices.ContainsFunc(s.running(), (*machine).saysSlow) }) &&
		!s.liveMachineIsSilent() && s.leader(s.shard) == s.lead
}

// slowLeader requires a slow machine to lose its leaders, once. A story has too few frames to show their loss.
func (s *stage) slowLeader() {
	kind := pick(s.world, latePackets, starvedCPU, pausingDisk)
	// These are under twice what is usual with the margin, and so are not slow.
	slight := (kind == starvedCPU && s.setup.networkDelay > time.Millisecond) || (kind == pausingDisk && s.setup.syncTime > 10*time.Millisecond)
	if slight || !s.calmAndWell() {
		return
	}
	s.slowFor(time.Hour, kind, s.lead)
	// The planner may have moved its leaders a moment before it finds that it is slow.
	calmSince := s.now
	unfound := func() bool { return s.lead.leadsAny() || !s.lead.saysSlow() }
	s.writeWhile(10*time.Second, func() bool {
		if s.lead.node.Stats().Lag.Rate > busyRate { // a burst of the other clients, during which it need not be found
			calmSince = s.now
		}
		return unfound() && s.now-calmSince < 2*time.Second
	})
	if unfound() && s.feeds && s.now-calmSince < 2*time.Second { // with the feed's traffic it has been busy throughout
		return
	}
	if unfound() {
		fail("a slow machine kept its leaders", "%s: %s", s.lead.name, kind)
	}
	s.reached[slowLeaderLeft]++
	for end := s.now + 25*time.Second; s.now < end; s.pass(200 * time.Millisecond) {
		if slow := s.machinesWhere((*machine).saysSlow); len(slow) != 1 || slow[0] != s.lead || s.lead.leadsAny() {
			fail("a slow machine flapped", "%s: %s, and %v say that they are slow", s.lead.name, kind, slow)
		}
	}
}

// slowEverywhere requires that no machine is singled out when all are slow alike.
func (s *stage) slowEverywhere() {
	if !s.calmAndWell() {
		return
	}
	kind := pick(s.world, slownesses...)
	s.slowFor(time.Hour, kind, s.running()...)
	if s.writeWhile(4*time.Second, func() bool { return !slices.ContainsFunc(s.running(), (*machine).saysSlow) }) {
		fail("a machine was singled out though all were slow", "%v: %s", s.machinesWhere((*machine).saysSlow), kind)
	}
	s.reached[allWereSlow]++
}
