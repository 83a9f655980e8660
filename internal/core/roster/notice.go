package roster

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// notice times a machine's deadline against the clock on that machine's frames. The error of
// that clock cancels out, and no other has a say, so this holds where no time is agreed.
type notice struct {
	// clock is that clock less our monotonic one, or zero until it has been read.
	clock cluster.Millis
	// deadline is the record's OwnDeadline, which was last decoded from encoded.
	deadline cluster.Millis
	encoded  codec.Opaque
}

// ReadClock notes what a machine's clock has just said. The machine may be this one.
func (r *Roster) ReadClock(p *Peer, wall cluster.Millis) { p.transit.notice.clock = wall.Add(-r.now) }

// NoticeLeft returns how long a doomed machine has by its own word, if that is known.
// It is too long by the delay of the machine's last frame.
func (r *Roster) NoticeLeft(p *Peer) (left time.Duration, known bool) {
	n := &p.transit.notice
	if n.encoded != p.Later {
		n.deadline, n.encoded = p.OwnDeadline(), p.Later
	}
	return n.deadline.Sub(n.clock.Add(r.now)), n.deadline != 0 && n.clock != 0
}

// Rescale keeps the deadlines of the cell's machines on the running time, which its clock now trails by so much.
func (r *Roster) Rescale(trails cluster.Millis) {
	if trails == r.trails {
		return
	}
	r.trails = trails
	r.self.Rescale(trails)
	for _, p := range r.peers {
		if p.Doomed() {
			p.Rescale(trails)
			r.changed(Change{Node: p.ID})
		}
	}
}

const (
	// NoDeadline is the deadline of a machine without a notice.
	NoDeadline = cluster.Millis(math.MaxInt64)
	// ParkAhead is how long before its deadline a machine is written off. Parking
	// takes milliseconds, but a cloud's deadline is only approximate.
	ParkAhead = 3 * time.Second
	// deadlineSlack is how late a deadline in running time may be. Those are the same for all who compare them.
	deadlineSlack = 100 * time.Millisecond
)

// Deadline returns when a machine is taken, on a node whose running time is now. That time may trail the machine's,
// as it does until a majority of the cell has been heard. So the machine's own count prevails where it is clearly shorter.
func (r *Roster) Deadline(p *Peer, now cluster.Millis) cluster.Millis {
	if p == nil || !p.Doomed() {
		return NoDeadline
	}
	left, known := r.NoticeLeft(p)
	if known && p.Deadline.Sub(now)-left > deadlineSlack {
		return now.Add(left)
	}
	return p.Deadline
}

// AnyDoomed reports whether some machine that answers has a notice.
func (r *Roster) AnyDoomed() bool {
	return slices.ContainsFunc(r.known, func(p *Peer) bool { return p.Doomed() && !p.Silent() })
}
