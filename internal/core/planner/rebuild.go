package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/scheduler"
)

// Standbys are built without a deadline, as routine moves. Built on the survivors of a wave, they
// would move again when its replacements came. So they wait for those, for a while.

const (
	// longestWait bounds the wait for a machine's replacement, from its notice on. Clouds take three to eight minutes.
	longestWait = 10 * time.Minute
	// standbyRest is the pause after a standby was refused, or outrun by the shard's writers.
	standbyRest = time.Minute
	// standbyWindow is how many standbys a machine is to send, or to receive, at a time. That keeps it busy between orders.
	standbyWindow = 3
	// A machine takes standbys up to standbyFill of its space, and gives them up above routineFill,
	// both with room for the cell's largest shard counted in. So no voter ever lacks room for their sake.
	standbyFill = cluster.StandbyFill
)

// rebuild is what the planner remembers while it builds standbys.
type rebuild struct {
	// awaited are the lost machines for which no other has joined yet, the earliest first.
	awaited []*machine
	// placed has the machine that each copyset's standbys go to, so that promotions make few new copysets.
	placed map[uint64]*machine
	// sending counts the standbys that are being built from each machine.
	sending map[cluster.NodeID]int
	// largest is the bytes of the largest shard.
	largest int64
}

// patience returns how long a lost machine's replacement is waited for: twice
// the time that it would take to fill. With less data, moving it twice costs less than the wait.
func (p *Planner) patience(lost *machine) time.Duration {
	fill := p.mean.weight / min(scheduler.SpareRate, lost.rate()/2)
	return min(time.Duration(2*fill*float64(time.Second)), longestWait)
}

func (p *Planner) endWaits() {
	r := &p.rebuild
	before := len(r.awaited)
	r.awaited = slices.DeleteFunc(r.awaited, func(m *machine) bool {
		// One that goes before its deadline is lost from then.
		return !m.lost || p.now-min(m.lostAt, cmp.Or(m.SilentSince, m.lostAt)) > p.patience(m) || p.now-m.awaitedAt > longestWait
	})
	if len(r.awaited) < before {
		p.stir()
	}
}

// noteArrival takes a new spot machine for the replacement of the first that is awaited.
func (r *rebuild) noteArrival() { r.awaited = r.awaited[min(len(r.awaited), 1):] }

func (p *Planner) awaiting() bool { return p.standbys && len(p.rebuild.awaited) > 0 }

// rebuilding reports whether standbys are yet to be placed. Until they are, the weights are not worth levelling.
func (p *Planner) rebuilding() bool {
	return p.awaiting() || p.balancer.wanted[0].standbys || p.balancer.wanted[1].standbys
}

// newcomer reports whether a machine has joined lately, and is still below the cell's level.
func (p *Planner) newcomer(m *machine) bool {
	return m.joined != 0 && p.now-m.joined < 2*longestWait && float64(m.weight) < p.mean.weight
}

// tendStandby reports whether a shard's standby is to be built, replaced or dropped, and orders that unless it must wait.
func (p *Planner) tendStandby(s *shard) bool {
	if !s.orderable() || s.short() || s.called != 0 {
		return false
	}
	if s.standby != 0 && !p.crowdsDisk(s.nodes[first(s.standby)]) {
		return false
	}
	if p.now < s.standbyAt && s.config.Standby() < 0 {
		return true
	}
	var to *machine
	if p.standbys && s.standby == 0 && s.atRest() {
		to = p.standbyDestination(s)
	}
	if to != nil {
		p.balancer.wanted[0].standbys = true
		if p.mayOrder() && p.ready(to) && p.windowsOpen(s, to) && !p.wantedForVoters(to) {
			p.rebuild.placed[s.copyset] = to
			p.startStandby(s, to)
			return true
		}
	}
	old := s.standby | s.lapsed
	if old == 0 || p.mayReturn(s.nodes[first(old)]) {
		return to != nil
	}
	if p.mayOrder() {
		p.send(s, order{action: wire.DropLearner, replica: s.config.Members[first(old)].ID, standby: true})
	}
	return true
}

// windowsOpen reports whether both ends have room for one more standby. After a wave a few machines of one zone
// are the only sources, and a destination that queued behind one of them would leave the others idle.
func (p *Planner) windowsOpen(s *shard, to *machine) bool {
	source := s.sourceFor(to)
	return to.queued(cluster.ReplicationFactor).copies < standbyWindow && (source == nil || p.rebuild.sending[source.ID] < standbyWindow)
}

func (r *rebuild) countSending(source cluster.NodeID, change int) {
	r.sending[source] += change
	if r.sending[source] == 0 {
		delete(r.sending, source)
	}
}

// sourceFor returns the voter that a machine would fetch from, if that is the only one in its zone, or nil.
func (s *shard) sourceFor(to *machine) (source *machine) {
	for i, m := range s.nodes {
		if s.votes(i) && s.caughtUp(i) && m.group.zone == to.group.zone {
			if source != nil {
				return nil
			}
			source = m
		}
	}
	return source
}

func (p *Planner) startStandby(s *shard, to *machine) {
	p.send(s, order{action: wire.AddReplica, to: to, safe: cluster.ReplicationFactor, standby: true})
}

// mayReturn reports whether a machine is only silent, and still awaited. If it comes back, its standbys need only the log.
func (p *Planner) mayReturn(m *machine) bool {
	return m.silent() && !m.Leaving() && p.awaiting() && slices.Contains(p.rebuild.awaited, m)
}

// tidyRebuild forgets the places of a rebuild that has ended, and lets largest fall again, which reports only raise.
func (p *Planner) tidyRebuild() {
	if !p.rebuilding() {
		clear(p.rebuild.placed)
	}
	p.rebuild.largest = 0
	for i := range p.shards {
		p.rebuild.largest = max(p.rebuild.largest, p.shards[i].bytes)
	}
}

func (p *Planner) crowdsDisk(m *machine) bool {
	return m.Full || m.fill(p.rebuild.largest) > routineFill
}

func (p *Planner) hasStandbyRoom(m *machine, s *shard) bool {
	return !m.Full && m.fill(s.bytes+p.rebuild.largest) <= standbyFill && m.free() >= s.bytes
}

// wantedForVoters reports whether moves that mend the spread of voters, or hand them back, wait for a machine.
func (p *Planner) wantedForVoters(m *machine) bool {
	return max(p.balancer.wanted[0].groups[m.group.site], p.balancer.wanted[1].groups[m.group.site]) > 0
}

// standbyDestination returns the machine for a shard's new standby, which may be busy now, or nil. It is a spot
// machine in a sixth pool, in the zone with the fewest of the shard's voters that has one, and about the lightest there.
func (p *Planner) standbyDestination(s *shard) *machine {
	voters := s.company(make(company, 0, cluster.ReplicationFactor), s.staying)
	var lightest, usual *machine
	least := math.MaxInt
	for _, g := range p.groups {
		crowding := voters.zoneCrowding(g.site)
		if g.onDemand || crowding > least || voters.hasPool(g.pool) {
			continue
		}
		for _, m := range g.machines {
			newcomer := p.newcomer(m)
			if !p.willing(m) || (g.thinning && !newcomer) || !p.hasStandbyRoom(m, s) || !p.belowCeiling(m) || !s.admits(m, s.lapsed) {
				continue
			}
			if crowding < least {
				least, lightest, usual = crowding, nil, nil
			}
			if p.awaiting() && !newcomer {
				continue
			}
			if lightest == nil || p.burden(m) < p.burden(lightest) {
				lightest = m
			}
			if m == p.rebuild.placed[s.copyset] {
				usual = m
			}
		}
	}
	if usual != nil && float64(usual.weight-lightest.weight) <= weightSlack/2*p.mean.weight {
		return usual
	}
	return lightest
}
