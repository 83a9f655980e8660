package admin

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Sizing is how much a spot machine should carry after the loss of a whole pool.
type Sizing struct {
	// Fill is a share of the bytes that it could hold.
	Fill float64
	// Ops is operations a second, in the shards that it leads.
	Ops float64
}

// Check says why the figures make no sense.
func (z Sizing) Check() error {
	if z.Fill >= 0.01 && z.Fill <= 1 && z.Ops >= 1 {
		return nil
	}
	return errors.New("--target-fill must be from 0.01 to 1, and --target-ops at least 1")
}

// Pool sums up a pool's machines, but for those that are gone or fenced.
type Pool struct {
	Name     cluster.PoolID `json:"name"`
	Zone     cluster.ZoneID `json:"zone"`
	OnDemand bool           `json:"on_demand,omitempty"`
	// A machine is silent, or else leaving (doomed, draining or ailing), or else staying.
	Staying int `json:"staying"`
	Leaving int `json:"leaving"`
	Silent  int `json:"silent"`
	// Wanted is how many should be staying.
	Wanted int   `json:"wanted"`
	Bytes  int64 `json:"bytes"`

	// space is what the measured machines could hold.
	space, measured float64
	// full means that one that is staying has no room.
	full bool
}

// SumPools returns the spot pools and then the on-demand ones, each by name.
func (s *Status) SumPools(sizing Sizing) []Pool {
	byName := map[cluster.PoolID]Pool{}
	// A machine without room seems to shrink as it is emptied. Such ones count only if they are all there is to go by.
	anyRoom := slices.ContainsFunc(s.Machines, func(m wire.MachineStatus) bool { return measurable(&m) && hasRoom(&m) })
	var all Pool
	var ops float64
	poolsOf := map[cluster.CellID]map[cluster.PoolID]bool{} // those in which a cell has a machine that stays
	for _, m := range s.Machines {
		if m.Bygone || (m.Fenced && m.Pool == "") {
			continue // only its id is of any use
		}
		name := cluster.PoolID(strings.ToValidUTF8(string(m.Pool), "\uFFFD"))
		p, seen := byName[name]
		p.Name, p.Zone, p.OnDemand = name, m.Zone, m.OnDemand && (p.OnDemand || !seen)
		switch {
		case m.Gone || m.Fenced:
		case m.Silent:
			p.Silent++
		case m.Leaving():
			p.Leaving++
		default:
			if p.Staying++; poolsOf[m.Cell] == nil {
				poolsOf[m.Cell] = map[cluster.PoolID]bool{}
			}
			poolsOf[m.Cell][name] = true
		}
		p.full = p.full || (m.Room < 0 && stayingSpot(&m) && !m.Gone && !m.Fenced)
		if space := float64(m.Bytes + m.Room); measurable(&m) && (hasRoom(&m) || !anyRoom) {
			p.space, p.measured = p.space+space, p.measured+1
			all.space, all.measured = all.space+space, all.measured+1
		}
		p.Bytes, ops = p.Bytes+m.Bytes, ops+m.Load
		byName[name] = p
	}
	pools := slices.AppendSeq([]Pool{}, maps.Values(byName))
	rank := map[bool]int{true: 1}
	slices.SortFunc(pools, func(a, b Pool) int { return cmp.Or(rank[a.OnDemand]-rank[b.OnDemand], cmp.Compare(a.Name, b.Name)) })

	// A pool with nobody staying may be dry for hours, so the others must do without it.
	spot, live := 0, 0
	for _, p := range pools {
		if !p.OnDemand {
			spot, live = spot+1, live+min(p.Staying, 1)
		}
	}
	standbys := s.StandbysOn && spot >= standbyPools
	copies := cluster.ReplicationFactor
	if standbys {
		copies++
	}
	// The bytes are those that there should be, since after a wave many are missing. A pool
	// holds at most one replica of a shard, however few pools are left.
	replica := meanReplica(s.Machines)
	poolBytes := replica * float64(s.Shards.Total*copies) / float64(max(live-1, copies))
	poolOps := ops / float64(max(live-1, cluster.ReplicationFactor))
	least := max(int(s.Spec.Cells), len(slices.DeleteFunc(slices.Clone(s.Cells), func(c CellStatus) bool { return c.Vacant })))
	if live <= cluster.ReplicationFactor {
		least *= 2 // a replica can only move within its pool
	}
	for i := range pools {
		p := &pools[i]
		if p.OnDemand {
			p.Wanted = p.Staying + p.Leaving + p.Silent
			continue
		}
		forBytes := func(like *Pool) float64 {
			space := like.space / like.measured
			usable := sizing.Fill * space
			if standbys {
				usable = min(usable, max(standbySpace(space, replica), replica))
			}
			return poolBytes / usable
		}
		need := poolOps / sizing.Ops
		switch {
		case p.measured > 0:
			// Machines may only seem small, since another program has filled their disks. New ones will show that, so a pool at most doubles for it.
			need = max(need, min(forBytes(p), max(forBytes(&all), 2*max(p.measured, float64(p.Staying)))))
		case all.measured > 0:
			need = max(need, forBytes(&all))
		}
		p.Wanted = max(int(math.Ceil(need)), least)
		if p.full && p.measured == 0 { // its machines may be smaller than the others, which one more will show
			p.Wanted = max(p.Wanted, p.Staying+1)
		}
		// No machine changes its cell, so one cell's surplus does not make up for another's lack.
		lacking := 0
		for _, has := range poolsOf {
			if len(has) < cluster.ReplicationFactor && !has[p.Name] {
				lacking++
			}
		}
		if lacking > 0 {
			p.Wanted = max(p.Wanted, p.Staying+lacking)
		}
		if s.Unknown > 0 { // any of its machines may have a last copy
			p.Wanted = max(p.Wanted, p.Staying)
		}
	}
	return pools
}

// measurable reports whether a machine says what a spot machine of its pool could hold.
func measurable(m *wire.MachineStatus) bool {
	return m.Room != 0 && m.Bytes+m.Room > 0 && !m.OnDemand && !m.Gone && !m.Fenced && !m.Silent
}

func hasRoom(m *wire.MachineStatus) bool { return m.Room > 0 && !m.Ailing }

// meanReplica returns the mean bytes of the replicas that have arrived.
func meanReplica(machines []wire.MachineStatus) float64 {
	var bytes int64
	var replicas int
	for i := range machines {
		bytes, replicas = bytes+machines[i].Bytes, replicas+machines[i].Replicas-machines[i].Incoming
	}
	return float64(bytes) / float64(max(replicas, 1))
}

func stayingSpot(m *wire.MachineStatus) bool { return !m.OnDemand && !m.Silent && !m.Leaving() }
