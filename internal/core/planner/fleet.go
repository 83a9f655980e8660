package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// deadAfter is the silence that costs a machine its replicas, and missingAfter
	// the silence that does so in a shard which is down to three.
	deadAfter    = 5 * time.Second
	missingAfter = 1500 * time.Millisecond
	// ailingAfter lets a disk hiccup pass without a copy.
	ailingAfter = 3 * time.Second
	// reportTimeout is how long a node's last report is believed.
	reportTimeout = 3 * wire.ReportInterval
	// forgetAfter is the silence after which an empty machine is taken to be gone.
	forgetAfter = time.Minute
	// defaultLinkRate, 1 Gbit/s, stands in for a rate that a machine does not state.
	defaultLinkRate = 125e6
)

// condition is what a machine's health and silence, and how long they have lasted, mean
// for the replicas on it.
type condition uint8

const (
	fit     condition = iota
	suspect           // silent or ailing, too briefly to act on
	missing           // silent for missingAfter
	leaving           // may still answer, but its replicas must go
	dead
)

// machine is a Machine and the planner's books on it.
type machine struct {
	Machine
	// listed is false for a node that is known only from reports.
	listed bool
	group  *group
	cond   condition
	// joined is when it appeared, or zero if it was here before the planner.
	joined, ailingSince time.Duration
	// answeringSince is when its last silence ended, or the planner first saw it.
	answeringSince time.Duration
	loss

	// seq and heardAt belong to its last report. While synced, none has been
	// missed, and currentAt is the last time that was so.
	seq                         uint64
	heardAt, currentAt, askedAt time.Duration
	reported, synced            bool
	room, space, diskFree       int64
	received                    wire.Received

	// refusals counts the copies that it turned down in a row.
	refusals   int
	avoidUntil time.Duration
	// noticed is when the planner heard of its notice, and pacedAt when it was last told its pace.
	noticed cluster.Millis
	pacedAt time.Duration
	// queuedMoves are the shards that are to come to it next, from queuedFrom.
	queuedMoves []*shard
	queuedFrom  *machine

	holds, leads bitset.BitSet
	books
}

// books are the sums over the shards that name a machine, orders included.
type books struct {
	replicas, leaders, standbys int
	// bytes is what it holds or is to receive. Weight is what it will hold once
	// the moves under way are done, counting each replica's overhead. Standing is its standbys' part of that.
	bytes, weight, standing int64
	load                    float64
	// inbound are the copies that it has yet to receive, by urgency.
	inbound [cluster.ReplicationFactor + 1]transfers
}

type transfers struct {
	copies int
	bytes  int64
}

// group is the machines that placement cannot tell apart: normally one pool.
type group struct {
	site
	machines []*machine
	// thinning and waved are as in waves.go. Shaken says that a pool of its family is thinning.
	thinning, waved, shaken bool
	intake
}

// fleet is the cell's machines.
type fleet struct {
	byID map[cluster.NodeID]*machine
	// machines is in order of id.
	machines []*machine
	groups   []*group
	labels   labels
	// mean and linkRate, the sum over the willing machines, are set by survey.
	mean     means
	linkRate float64
	// tabled says that the table has been seen at least once.
	tabled bool
}

// machine returns the record of a node. One that the table lacks starts out silent.
func (p *Planner) machine(id cluster.NodeID) *machine {
	m := p.byID[id]
	if m == nil {
		m = &machine{cond: suspect, heardAt: p.now, group: &group{}}
		m.ID, m.SilentSince = id, p.now
		if p.tabled {
			m.joined = p.now
		}
		p.byID[id] = m
		at, _ := slices.BinarySearchFunc(p.machines, id, func(m *machine, id cluster.NodeID) int { return cmp.Compare(m.ID, id) })
		p.machines = slices.Insert(p.machines, at, m)
	}
	return m
}

// SetMachines replaces the table. Call it when a row or a suspicion changes.
func (p *Planner) SetMachines(table []Machine) {
	for _, m := range p.machines {
		m.listed = false
	}
	for i := range table {
		if row := &table[i]; row.Cell == p.cell {
			p.setMachine(p.machine(row.ID), row)
		}
	}
	p.tabled = true
	p.machines = slices.DeleteFunc(p.machines, func(m *machine) bool {
		if m.listed {
			return false
		}
		m.SilentSince = cmp.Or(m.SilentSince, p.now)
		if m.replicas > 0 || m.leaders > 0 || len(m.queuedMoves) > 0 || m.leads.Any() || p.now-m.SilentSince < waveMemory {
			return false
		}
		delete(p.byID, m.ID)
		return true
	})
	p.regroup()
	p.review()
	p.stir()
}

func (p *Planner) setMachine(m *machine, row *Machine) {
	if m.Pool == "" && m.joined != 0 && !row.OnDemand {
		p.rebuild.noteArrival()
	}
	if m.Boot != 0 && m.Boot != row.Boot {
		m.seq, m.synced, m.received = 0, false, wire.Received{}
		p.resign(m, &m.leads, 0)
	}
	if m.Deadline != row.Deadline || m.Pool != row.Pool || m.Full != row.Full {
		p.markStale(&m.holds)
	}
	if !m.Doomed() {
		m.noticed = p.agreed
	}
	if m.silent() && row.SilentSince == 0 {
		m.answeringSince = p.now
	}
	if row.Ailing && !m.Ailing {
		m.ailingSince = p.now
	}
	m.Machine, m.listed = *row, true
}

func (p *Planner) regroup() {
	p.groups = nil
	bySite := map[site]*group{}
	for _, m := range p.machines {
		if m.Pool == "" {
			continue
		}
		at := p.labels.site(&m.Machine.Machine)
		if bySite[at] == nil {
			bySite[at] = &group{site: at}
			p.groups = append(p.groups, bySite[at])
		}
		m.group = bySite[at]
		m.group.machines = append(m.group.machines, m)
	}
}

// stir makes the planner look again at what it had found no answer to.
func (p *Planner) stir() {
	p.repairs.stirred = true
	p.balancer.stir(len(p.shards))
}

// review applies the passing of time to machines and pools.
func (p *Planner) review() {
	p.reviewAt = p.now + reviewEvery
	for _, m := range p.machines {
		if cond := p.conditionOf(m); cond != m.cond {
			m.cond = cond
			p.markStale(&m.holds)
			p.stir()
		}
		if m.avoidUntil != 0 && p.now >= m.avoidUntil {
			m.avoidUntil = 0
			p.stir()
		}
		p.noteLoss(m)
	}
	p.findWaves()
	p.endWaits()
}

func (p *Planner) conditionOf(m *machine) condition {
	silence, lasting := p.now-m.SilentSince, m.Machine.Machine
	lasting.Ailing = m.Ailing && p.now-m.ailingSince >= ailingAfter
	switch {
	case m.Health() == cluster.Gone:
		return dead
	case m.silent() && (silence >= deadAfter || p.overdue(m)):
		return dead
	case lasting.Leaving():
		return leaving
	case m.silent() && silence >= missingAfter:
		return missing
	case m.silent() || m.Ailing:
		return suspect
	}
	return fit
}

// Forgettable returns the machines to mark as gone: those that have long been
// silent, or are silent past their deadline, and that no shard names.
func (p *Planner) Forgettable() []cluster.NodeID {
	if p.known < len(p.shards) {
		return nil
	}
	var ids []cluster.NodeID
	for _, m := range p.machines {
		if m.listed && !m.Gone && m.replicas == 0 && m.silent() && (p.now-m.SilentSince >= forgetAfter || p.overdue(m)) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (p *Planner) overdue(m *machine) bool { return m.Doomed() && m.Deadline <= p.agreed }

func (m *machine) silent() bool { return m.SilentSince != 0 }

// willing reports whether a machine could take a replica, now or in a moment.
func (p *Planner) willing(m *machine) bool {
	return m.listed && m.cond <= suspect && !m.AtRisk && p.now-m.heardAt < reportTimeout+p.slack &&
		(m.refusals < patientRefusals || p.now >= m.avoidUntil)
}

// ready reports whether a machine could take a replica now.
func (p *Planner) ready(m *machine) bool {
	return m.cond == fit && m.reported && p.now >= m.avoidUntil && p.willing(m)
}

// free returns how many more bytes may be sent to a machine. Its own figure lags
// behind finished copies, and ours is too low while shards are unknown.
func (m *machine) free() int64 {
	free := int64(math.MaxInt64)
	if m.reported && (m.room != 0 || m.Capacity > 0) {
		free = m.room - m.queued(cluster.ReplicationFactor).bytes
	}
	if m.Capacity > 0 {
		free = min(free, m.Capacity-m.bytes)
	}
	return free
}

// queued sums the inbound copies that would go before one of some urgency.
func (m *machine) queued(safe int) transfers {
	var sum transfers
	for _, t := range m.inbound[:safe+1] {
		sum.copies += t.copies
		sum.bytes += t.bytes
	}
	return sum
}

func (m *machine) rate() float64 {
	if m.LinkRate > 0 {
		return float64(m.LinkRate)
	}
	return defaultLinkRate
}

// timeFor returns how long a machine's link needs for some bytes.
func (m *machine) timeFor(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / m.rate() * float64(time.Second))
}
