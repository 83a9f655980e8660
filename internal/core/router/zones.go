package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/stat"
)

// zones finds the nearest zone by the round trips of polls, for a router that was not told its own.
type zones struct {
	trips   []zoneTrip
	nearest cluster.ZoneID
}

type zoneTrip struct {
	zone cluster.ZoneID
	stat.Median
}

func (z *zones) observe(zone cluster.ZoneID, trip time.Duration) {
	find := func(zone cluster.ZoneID) int {
		return slices.IndexFunc(z.trips, func(t zoneTrip) bool { return t.zone == zone })
	}
	at := find(zone)
	if at < 0 {
		at, z.trips = len(z.trips), append(z.trips, zoneTrip{zone: zone})
	}
	z.trips[at].Observe(trip)
	// Each change of zone meets cold caches, so another must be clearly nearer.
	if current := find(z.nearest); current < 0 || z.trips[at].Value() < z.trips[current].Value()*3/4 {
		z.nearest = zone
	}
}

func (r *Router) homeZone() cluster.ZoneID { return cmp.Or(r.options.Zone, r.zones.nearest) }
