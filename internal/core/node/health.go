package node

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

const (
	// LongestNotice is what AWS gives a spot machine, the most of any cloud.
	LongestNotice = 2 * time.Minute
	// provenAfter is how long a restarted node leaves planning to others. It is several times a planner's wait for an absent machine.
	provenAfter = 20 * time.Second
	// hintFor is how long a cloud's hint is heeded. Most lead nowhere.
	hintFor = 5 * time.Minute
	// hungAfter is how long a read, or a write to the log, may take. It leaves time to
	// hand over before a shard has been away for 2 s.
	hungAfter = time.Second
	// tablesHungAfter is the same for a write of a table, which is large and may queue behind others.
	tablesHungAfter = 4 * time.Second
	// driftFor is how long an announced deadline may be off because the running time
	// has moved. That also trails while frames are late, and an overloaded cell can
	// least afford a broadcast from every doomed machine.
	driftFor = time.Second
)

// health is what a node knows of its own prospects, on its monotonic clock.
type health struct {
	doomedAt, atRiskUntil time.Duration
	// signalled is when SIGTERM came, or zero.
	signalled time.Duration
	// dated is Notice.At, and the rest are the fields of Notice with those names.
	dated                              cluster.Millis
	final, behind, reclaimed, stopping bool
	// accurate is when the announced deadline was last right, or zero after a notice.
	accurate time.Duration
	// probing is when an empty write to the log began, until it is durable.
	probing time.Duration
	// tablesLate is since when each look has found a write of a table that is about to count as hung, or zero.
	tablesLate  time.Duration
	standstills standstills
}

// Notify takes the cloud's latest word on this machine.
func (n *Node) Notify(notice Notice) {
	n.env.Log.Info("notice", "doomed", notice.Doomed, "left", notice.Left, "at_risk", notice.AtRisk)
	n.health.doomedAt, n.health.dated, n.health.atRiskUntil, n.health.accurate = 0, 0, 0, 0
	if notice.Doomed {
		n.health.doomedAt, n.health.dated = n.now.Mono+max(notice.Left, 0), notice.At
		n.health.final, n.health.behind, n.health.reclaimed = notice.Final, notice.Behind, notice.Reclaimed
	}
	if notice.Doomed && notice.Final && n.health.signalled == 0 {
		n.health.signalled = n.now.Mono
	}
	n.health.stopping = notice.Stopping
	if notice.Stopping {
		n.roster.CheckQuiet(0) // so that it names no dead witness
	}
	if notice.AtRisk {
		n.health.atRiskUntil = n.now.Mono + hintFor
	}
}

// blame returns how much of a wait can be the fault of a single call to the disk.
func blame(wait time.Duration, longestCall func() time.Duration) time.Duration {
	if wait == 0 || longestCall == nil {
		return wait
	}
	return min(wait, longestCall())
}

// readWait returns how long one read has kept a job waiting. A job may make thousands.
func (n *Node) readWait() time.Duration { return blame(n.host.Serving.ReadWait(), n.env.LongestRead) }

// hung reports whether one read or one write to the log takes too long. A disk that works off a queue is at worst slow.
func (n *Node) hung() bool {
	return n.readWait() > hungAfter || (n.host.DiskWait() > hungAfter && blame(n.host.DiskWait(), n.env.LongestLogWrite) > hungAfter)
}

// tablesHung reports whether a checkpoint, a merge or a copy that arrives is stuck in one write.
// The node must have watched that write for a time, since a pause of the process makes a call look long too.
func (n *Node) tablesHung() bool {
	h := &n.health
	if n.env.LongestTableWrite == nil || n.env.LongestTableWrite() <= tablesHungAfter-hungAfter {
		h.tablesLate = 0
		return false
	}
	h.tablesLate = cmp.Or(h.tablesLate, n.now.Mono)
	return n.now.Mono-h.tablesLate >= hungAfter
}

// timeDisk must run before a step learns what the disk has finished.
func (n *Node) timeDisk() {
	wait := max(n.host.DiskWait(), n.readWait())
	if n.health.probing != 0 {
		wait = max(wait, n.now.Mono-n.health.probing)
	}
	n.slowness.TimeDisk(wait)
	if n.env.Packets != nil {
		n.slowness.CountPackets(n.env.Packets)
	}
}

func (n *Node) probeDisk() {
	if n.slowness.WantsDiskProbe() && n.health.probing == 0 {
		n.health.probing = n.now.Mono
		n.host.ProbeDisk(func() { n.health.probing = 0 })
	}
}

// timeNotice has a time that the cloud has named without its own fall due by the machine's clock or the cell's date, whichever is ahead.
func (n *Node) timeNotice() {
	h, date := &n.health, n.clock.Date()
	if h.behind { // so clocks that have gone back are wrong, and no correction
		date = max(date, n.time-n.cells.trails())
	}
	if h.dated != 0 {
		h.doomedAt = min(h.doomedAt, n.now.Mono+max(h.dated.Sub(date), 0))
	}
}

// tickHealth tells the cell of any change in the node's prospects. Its replicas
// hear too, and hand their leadership on.
func (n *Node) tickHealth() {
	h, self := &n.health, n.roster.Self()
	n.timeNotice()
	n.roster.Reclaimed = h.reclaimed && h.doomedAt != 0
	var deadline cluster.Millis
	jumped := false // its time has, so others misread its own deadline
	left := h.doomedAt - n.now.Mono
	// A notice that was near stays so as the machine empties. One that is much later is another.
	near := self.Doomed() && n.time.Add(left).Sub(self.Deadline) <= LongestNotice
	// A date that the cloud names without its own time may only seem far off, by clocks that have gone back, or that no time daemon keeps right.
	lead := leadFor(n.space.used, &self.Machine)
	timed := h.dated == 0 || (n.env.Kernel.Synchronized && !h.behind && h.dated.Sub(n.time-n.cells.trails()) > lead)
	distant := h.doomedAt != 0 && !h.final && timed && !near && left > lead
	if h.doomedAt != 0 && !distant {
		deadline = n.time.Add(left)
		n.roster.ReadClock(self, n.time)
		announced, _ := n.roster.NoticeLeft(self)
		jumped = (announced - left).Abs() > time.Second/2
	}
	atRisk := n.now.Mono < h.atRiskUntil || distant
	h.standstills.announce(n.roster, n.inquiry.began, n.now.Mono)
	n.space.tick()
	n.probeDisk()
	shortage := n.env.Disk.Shortage()
	ailing := n.tablesHung() || n.hung() || n.space.outOfSpace() || shortage != nil
	if deadline.Sub(self.Deadline).Abs() <= time.Second/2 {
		h.accurate = n.now.Mono
	}
	if h.accurate == 0 || jumped || n.now.Mono-h.accurate >= driftFor || (deadline == 0 && self.Doomed()) || atRisk != self.AtRisk || ailing != self.Ailing {
		if ailing != self.Ailing {
			n.env.Log.Warn("disk health changed", "ailing", ailing, "waiting", n.host.DiskWait(), "free", n.env.Disk.Free(), "shortage", shortage)
		}
		n.roster.Announce(func(m *cluster.Machine) {
			m.SetDeadline(deadline, deadline)
			m.SetStopping(h.stopping)
			m.SetSignalled(deadline != 0 && h.final && !h.reclaimed)
			m.AtRisk, m.Ailing = atRisk, ailing
		})
		h.accurate = n.now.Mono
	}
}
