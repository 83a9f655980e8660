package planner

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/scheduler"
)

// A standby is best built on the machine where it will stay, from the shard's other copy in that zone. But for a lost
// machine's standbys those are one replacement and a few sources, whose links need half an hour for 200 GB.
// So a machine is booked only for the standbys that it can take or send in time. The others go to
// further machines, from which levelling moves them on later, and come from other zones. See journal/dense-nodes.md.

const (
	// rebuildTime is how long a shard should lack its standby at most. One that is overdue still allows leastRebuildTime.
	rebuildTime      = 8 * time.Minute
	leastRebuildTime = time.Minute
)

// booking is the machines that a waiting standby is to go to and come from. The source may be nil.
type booking struct{ to, source *machine }

// bookings is the weight of the waiting standbys that a machine is to take, and to send.
type bookings struct{ in, out float64 }

func bookingFor(s *shard, next step) booking {
	if next.class != rebuild || next.action == 0 || next.to == nil {
		return booking{}
	}
	return booking{next.to, s.sourceFor(next.to)}
}

func (b booking) add(weight float64) {
	if b.to != nil {
		b.to.booked.in += weight
	}
	if b.source != nil {
		b.source.booked.out += weight
	}
}

// secondsToRebuild returns how long a shard's standby may still take.
func (c *clock) secondsToRebuild(s *shard) float64 {
	return max(s.bareSince+rebuildTime-c.now, leastRebuildTime).Seconds()
}

// leastRate is what a machine gives routine copies however much its requests feel them.
func (m *machine) leastRate() float64 { return min(scheduler.SpareRate, m.rate()/2) }

// bookedUp reports whether a machine might take a shard's standby too late.
func (f *fleet) bookedUp(m *machine, s *shard) bool {
	return m.booked.in+m.queued(cluster.ReplicationFactor).weight() > m.leastRate()*f.secondsToRebuild(s)
}

// sendsLate reports whether a source would send a shard's standby too late. Bytes between zones are paid for,
// so it is trusted with half of its link. If it proves slower, more standbys pass it as the time runs out.
func (f *fleet) sendsLate(source *machine, s *shard) bool {
	return s.bareSince != 0 && s.ticket.class == rebuild && source.booked.out > source.rate()/2*f.secondsToRebuild(s)
}

// passesSource reports whether a standby for a machine need not wait for the source in its zone.
func (f *fleet) passesSource(s *shard, to *machine) bool {
	source := s.sourceFor(to)
	return source != nil && source.swamped(source.outbound) && f.sendsLate(source, s)
}

// inTime returns the machine for a standby: the best one, unless that is booked up and another keeps the spread.
func (p *Planner) inTime(s *shard, o opening, best *machine) *machine {
	if !p.fleet.bookedUp(best, s) {
		return best
	}
	o.timely = true
	other := p.destination(s, &o)
	if other == nil || o.spreadGained(best, other) < 0 {
		return best
	}
	return other
}
