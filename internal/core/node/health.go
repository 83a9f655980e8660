package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

const (
	// outlivedAfter is how long past its deadline a machine takes a notice for a false alarm, if that is neither final nor lasting.
	outlivedAfter = 5 * time.Second
	// LongestNotice is what AWS gives, the most of any cloud whose notices can be outlived.
	LongestNotice = 2 * time.Minute
	// provenAfter is how long a restarted node leaves planning to others. It is several times a planner's wait for an absent machine.
	provenAfter = 20 * time.Second
	// hintFor is how long a cloud's hint is heeded. Most lead nowhere.
	hintFor = 5 * time.Minute
	// hungAfter is how long a read, or a write to the log, may take. It leaves time to
	// hand over before a shard has been away for 2 s.
	hungAfter = time.Second
	// driftFor is how long an announced deadline may be off because the running time
	// has moved. That also trails while frames are late, and an overloaded cell can
	// least afford a broadcast from every doomed machine.
	driftFor = time.Second
)

// health is what a node knows of its own prospects, on its monotonic clock.
type health struct {
	doomedAt, atRiskUntil time.Duration
	// came is when the notice did, in running time, and left is Notice.Left.
	came cluster.Millis
	left time.Duration
	// dated is Notice.At, and the rest are the fields of Notice with those names.
	dated                     cluster.Millis
	final, lasting, reclaimed bool
	// accurate is when the announced deadline was last right, or zero after a notice.
	accurate time.Duration
	// probing is when an empty write to the log began, until it is durable.
	probing     time.Duration
	standstills standstills
}

// Notify takes the cloud's latest word on this machine.
func (n *Node) Notify(notice Notice) {
	n.env.Log.Info("notice", "doomed", notice.Doomed, "left", notice.Left, "at_risk", notice.AtRisk)
	n.health.doomedAt, n.health.dated, n.health.atRiskUntil, n.health.accurate = 0, 0, 0, 0
	if notice.Doomed {
		n.health.doomedAt, n.health.dated = n.now.Mono+max(notice.Left, 0), notice.At
		n.health.came, n.health.left = n.clock.Time(), max(notice.Left, 0)
		n.health.final, n.health.lasting, n.health.reclaimed = notice.Final, notice.Lasting, notice.Reclaimed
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

// timeNotice ends a notice that has been outlived, by the machine's own count and by the running time.
// A time that the cloud has named without its own is due by the machine's clock or the cell's date, whichever is ahead. It is outlived only
// by both, and stands again if either goes back before it. For as long as any notice lasts, it must have come as if no clock had ever jumped, too.
func (n *Node) timeNotice() {
	h, date := &n.health, n.clock.Date()
	surely := min(n.now.Wall, date)
	old := h.dated != 0 && n.clock.Time() > h.came.Add(LongestNotice+outlivedAfter)
	if !old {
		surely = min(surely, n.time)
	}
	past := surely.Sub(h.dated)
	if h.dated != 0 {
		if h.left > LongestNotice+time.Second { // so clocks that have gone back are wrong, and no correction
			date = max(date, n.time)
		}
		if due := n.now.Mono + max(h.dated.Sub(date), 0); due < h.doomedAt || (h.doomedAt == 0 && past < 0) {
			h.doomedAt = due
		}
	}
	counted := n.now.Mono > h.doomedAt+outlivedAfter && (old || n.clock.Time() > h.came.Add(h.left+outlivedAfter))
	if !h.final && !h.lasting && counted && (h.dated == 0 || past > outlivedAfter) {
		h.doomedAt = 0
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
	// A date that the cloud names without its own time may only seem far off, by clocks that are behind.
	distant := h.doomedAt != 0 && !h.final && h.dated == 0 && !near && left > leadFor(n.space.used, &self.Machine)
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
	ailing := n.hung() || n.space.outOfSpace() || shortage != nil
	if deadline.Sub(self.Deadline).Abs() <= time.Second/2 {
		h.accurate = n.now.Mono
	}
	if h.accurate == 0 || jumped || n.now.Mono-h.accurate >= driftFor || (deadline == 0 && self.Doomed()) || atRisk != self.AtRisk || ailing != self.Ailing {
		if ailing != self.Ailing {
			n.env.Log.Warn("disk health changed", "ailing", ailing, "waiting", n.host.DiskWait(), "free", n.env.Disk.Free(), "shortage", shortage)
		}
		n.roster.Announce(func(m *cluster.Machine) {
			m.SetDeadline(deadline, deadline)
			m.AtRisk, m.Ailing = atRisk, ailing
		})
		h.accurate = n.now.Mono
	}
}
