package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// median follows the median of a stream of durations, by a step of about 3% towards each.
type median struct{ value time.Duration }

func (m *median) observe(d time.Duration) {
	step := m.value/32 + time.Microsecond
	switch {
	case m.value == 0:
		m.value = d
	case d > m.value:
		m.value += step
	default:
		m.value = max(m.value-step, time.Microsecond)
	}
}

// zones finds the nearest zone by the round trips of polls, for a router that was not told its own.
type zones struct {
	trips   []zoneTrip
	nearest cluster.ZoneID
}

type zoneTrip struct {
	zone cluster.ZoneID
	median
}

func (z *zones) observe(zone cluster.ZoneID, trip time.Duration) {
	find := func(zone cluster.ZoneID) int {
		return slices.IndexFunc(z.trips, func(t zoneTrip) bool { return t.zone == zone })
	}
	at := find(zone)
	if at < 0 {
		at, z.trips = len(z.trips), append(z.trips, zoneTrip{zone: zone})
	}
	z.trips[at].observe(trip)
	// Each change of zone meets cold caches, so another must be clearly nearer.
	if current := find(z.nearest); current < 0 || z.trips[at].value < z.trips[current].value*3/4 {
		z.nearest = zone
	}
}

func (r *Router) homeZone() cluster.ZoneID { return cmp.Or(r.options.Zone, r.polls.zones.nearest) }
