package planner

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The model is a cell without data. Its leaders follow orders as real ones do, one
// change a tick, and its copies take only the time that the two links and the pace need.

const (
	tick       = 20 * time.Millisecond
	detectTime = 300 * time.Millisecond
	mb         = 1_000_000
	mbit       = 125_000
)

var large = flag.Bool("large", false, "also run the fleets of 1,000 shards or more, and every seed")

// seeds returns how many of a test's seeds to run: as many as its flag says, all with -large, and otherwise two.
func seeds(flagged, all uint64) uint64 {
	if !*large {
		all = 2
	}
	return cmp.Or(flagged, all)
}

// layout describes a fleet and its data.
type layout struct {
	// pools are the sizes of the spot pools. Pool i is in zone i%3 and family i/3.
	pools    []int
	onDemand int
	shards   int
	bytes    int64
	linkRate int64
	// fill is the share of the fullest disk in use at the start. Zero is no limit.
	fill float64
	// sets overrides setsPerTeam.
	sets int
	// spare, if not zero, is the rate of each machine's routine copies, both ways. Those then keep to their zone, as real ones do.
	spare float64
	// standbys gives shards one each.
	standbys bool
	seed     uint64
}

// host is a machine of the model.
type host struct {
	cluster.Machine
	diesAt, diedAt time.Duration
	// A refusing host turns every copy down, and a stalled one never gets on with it.
	refusing, stalled      bool
	used                   int64
	fetches                []*fetch
	sending, sendingBefore int
	// pace is the last that the planner gave it.
	pace float64
	// Until anyZoneUntil it passes a source in its zone that is busy.
	anyZoneUntil time.Duration
	// full, changed and resigned make up its next report.
	seq      uint64
	full     bool
	reportAt time.Duration
	changed  []*replicaSet
	resigned []cluster.ShardID
}

func (h *host) up() bool { return h.diedAt == 0 }

type model struct {
	tb      testing.TB
	layout  layout
	spec    cluster.Spec
	cell    cluster.CellID
	rnd     *rand.Rand
	now     time.Duration
	planner *Planner
	planAt  time.Duration

	hosts  []*host
	byID   map[cluster.NodeID]*host
	sets   []*replicaSet
	active []*replicaSet
	// tableAt are the times at which the planner learns of a change of machines.
	tableAt []time.Duration

	// loss is the share of reports and orders that are dropped, repeated or late.
	loss float64
	late []lateReport
	// shortfall is the share of its pace that a host misses, as a busy one does by waking late.
	shortfall float64
	noParking bool

	orders [wire.SplitShard + 1]int
	// copied is the bytes of all snapshots, and crossed of those that had no source in their own zone.
	copied, crossed int64
	parkedTime      time.Duration
	// calls are the durations of the planner's calls.
	calls []time.Duration
	timed bool
}

type lateReport struct {
	from   *host
	report *wire.Report
}

func (l layout) machine(id cluster.NodeID, pool int) cluster.Machine {
	return cluster.Machine{
		ID: id, Boot: 1, LinkRate: l.linkRate, Pool: poolName(pool), Formats: cluster.BuildFormats,
		Zone: cluster.ZoneID(fmt.Sprint("zone", pool%3)), Family: fmt.Sprint("family", pool/3),
	}
}

func poolName(pool int) cluster.PoolID { return cluster.PoolID(fmt.Sprint("pool", pool)) }

func (l layout) founders(rnd *rand.Rand) []cluster.Machine {
	var machines []cluster.Machine
	for pool, size := range l.pools {
		for range size {
			machines = append(machines, l.machine(cluster.NodeID(rnd.Uint64()), pool))
		}
	}
	for i := range l.onDemand {
		m := l.machine(cluster.NodeID(rnd.Uint64()), i%3)
		m.Pool, m.OnDemand = cluster.PoolID("on-demand-"+m.Zone), true
		machines = append(machines, m)
	}
	return machines
}

func newModel(tb testing.TB, l layout) *model { return newCellModel(tb, l, 0, 1) }

// newCellModel returns one cell of a cluster whose cells all have the same layout.
func newCellModel(tb testing.TB, l layout, cell cluster.CellID, cells int) *model {
	if t, ok := tb.(*testing.T); ok && l.shards >= coarse.shards && !*large {
		t.Skip("it needs -large")
	}
	m := &model{
		tb: tb, layout: l, cell: cell, now: time.Second, byID: map[cluster.NodeID]*host{},
		spec: cluster.Spec{ID: cluster.ID(l.seed + 1), Shards: uint32(l.shards * cells), Cells: uint16(cells)},
		rnd:  rand.New(rand.NewPCG(l.seed, uint64(cell))),
	}
	founders := l.founders(m.rnd)
	for i := range founders {
		founders[i].Cell = cell
		m.addHost(founders[i])
	}
	if l.sets == 0 {
		l.sets = setsPerTeam
	}
	for _, placed := range place(m.spec.ID, m.spec.FoundingMap().ShardsIn(cell), cell, founders, l.sets, l.standbys) {
		s := &replicaSet{id: placed.Shard, term: 1, config: placed.Config, leader: m.byID[placed.Config.Members[0].Node]}
		s.bytes = int64(float64(l.bytes) * (0.8 + 0.4*m.rnd.Float64()))
		for _, member := range s.config.Members {
			m.byID[member.Node].used += s.bytes
		}
		m.sets = append(m.sets, s)
	}
	if l.fill > 0 {
		fullest := slices.MaxFunc(m.hosts, func(a, b *host) int { return int(a.used - b.used) }).used
		for _, h := range m.hosts {
			h.Capacity = int64(float64(fullest) / l.fill)
		}
	}
	m.takeOver()
	m.run(time.Second)
	return m
}

func (m *model) addHost(machine cluster.Machine) *host {
	h := &host{Machine: machine, full: true, reportAt: m.now + time.Duration(m.rnd.Int64N(int64(wire.ReportInterval)))}
	m.hosts, m.byID[h.ID] = append(m.hosts, h), h
	m.tableAt = append(m.tableAt, m.now)
	return h
}

// join adds new machines to a pool.
func (m *model) join(pool, count int) (joined []*host) {
	for range count {
		machine := m.layout.machine(cluster.NodeID(m.rnd.Uint64()), pool)
		machine.Cell, machine.Capacity = m.cell, m.hosts[0].Capacity
		joined = append(joined, m.addHost(machine))
	}
	return joined
}

// takeOver replaces the planner with one that the nodes do not know is new.
func (m *model) takeOver() {
	m.planner = New(m.spec, m.cell, 1, rand.New(rand.NewPCG(m.rnd.Uint64(), 0)))
	m.planner.SetStandbys(m.layout.standbys)
	m.tableAt = append(m.tableAt, m.now)
}

func (m *model) pool(pools ...int) []*host {
	return slices.DeleteFunc(slices.Clone(m.hosts), func(h *host) bool {
		return !h.up() || !slices.ContainsFunc(pools, func(p int) bool { return h.Pool == poolName(p) })
	})
}

// reclaim takes machines after a notice, or with none at once and silently.
func (m *model) reclaim(notice time.Duration, hosts ...*host) {
	for _, h := range hosts {
		h.diesAt = m.now + notice
		if notice > 0 {
			h.Deadline = agreed(h.diesAt)
		}
	}
	m.changed()
}

// changed tells the planner and the leaders that a machine's row has changed.
func (m *model) changed() {
	m.tableAt = append(m.tableAt, m.now)
	for _, s := range m.sets {
		m.wake(s)
	}
}

func (m *model) restart(h *host) {
	h.Boot++
	h.diesAt, h.diedAt, h.Deadline, h.seq, h.full = 0, 0, 0, 0, true
	m.changed()
}

func agreed(now time.Duration) cluster.Millis { return cluster.Millis(1e12).Add(now) }

func (m *model) run(d time.Duration) {
	for end := m.now + d; m.now < end; {
		m.step()
	}
}

// heal runs until every shard that kept its majority has five safe copies, and
// returns how long that took.
func (m *model) heal(limit time.Duration) time.Duration {
	m.tb.Helper()
	start := m.now
	for left := m.sets; ; m.step() {
		for len(left) > 0 && m.done(left[0]) {
			left = left[1:]
		}
		if len(left) == 0 {
			if !slices.ContainsFunc(m.sets, func(s *replicaSet) bool { return !m.done(s) }) {
				return m.now - start
			}
			left = m.sets
		}
		if m.now-start > limit {
			m.tb.Fatalf("not healed after %v: %+v", limit, m.planner.Status().Troubles)
		}
	}
}

func (m *model) done(s *replicaSet) bool {
	return m.safe(s) == cluster.ReplicationFactor || !m.quorate(s)
}

// settle runs until the planner has given no order for longer than it ever waits.
func (m *model) settle(limit time.Duration) {
	m.tb.Helper()
	for start := m.now; ; {
		before, awaited := m.orders, len(m.planner.fleet.awaited)
		if m.run(waveMemory + 10*time.Second); m.orders == before && awaited == 0 {
			return
		} else if awaited > 0 {
			start = m.now
		}
		if m.now-start > limit {
			m.tb.Fatalf("still giving orders after %v: %v, from %v", limit, m.orders, before)
		}
	}
}

func (m *model) call(f func()) {
	if !m.timed {
		f()
		return
	}
	start := time.Now()
	f()
	m.calls = append(m.calls, time.Since(start))
}

func (m *model) step() {
	m.now += tick
	died := false
	for _, h := range m.hosts {
		if h.up() && h.diesAt != 0 && m.now >= h.diesAt {
			h.diedAt, died = m.now, true
		}
	}
	if died {
		m.changed()
		m.tableAt = append(m.tableAt, m.now+detectTime)
	}
	m.copy()
	m.lead()

	m.planner.Advance(m.now, agreed(m.now))
	m.sendTable()
	m.sendReports()
	if m.planner.Busy() || m.now >= m.planAt {
		m.planAt = m.now + 200*time.Millisecond
		var orders []Order
		m.call(func() { orders = m.planner.Plan() })
		for _, o := range orders {
			m.orders[o.Action]++
			if !m.mishap() {
				m.obey(o)
			}
		}
		for _, pace := range m.planner.Paces() {
			if h := m.byID[pace.To]; pace.AnyZone {
				h.anyZoneUntil = m.now + 30*time.Second
			} else {
				h.pace = float64(pace.Rate)
			}
		}
	}
}

func (m *model) mishap() bool { return m.loss > 0 && m.rnd.Float64() < m.loss }

func (m *model) sendTable() {
	due := len(m.tableAt)
	if m.tableAt = slices.DeleteFunc(m.tableAt, func(at time.Duration) bool { return at <= m.now }); due == len(m.tableAt) {
		return
	}
	table := make([]Machine, len(m.hosts))
	for i, h := range m.hosts {
		table[i].Machine = h.Machine
		if !h.up() && m.now >= h.diedAt+detectTime {
			table[i].SilentSince = h.diedAt
		}
	}
	m.call(func() { m.planner.SetMachines(table) })
}

func (m *model) sendReports() {
	if len(m.late) > 0 && m.mishap() {
		for _, late := range m.late {
			m.deliver(late.from, late.report)
		}
		m.late = nil
	}
	for _, h := range m.hosts {
		if !h.up() || (m.now < h.reportAt && !h.full && len(h.changed)+len(h.resigned) == 0) {
			continue
		}
		report := m.report(h)
		if m.mishap() {
			m.late = append(m.late, lateReport{h, report})
		}
		if !m.mishap() {
			m.deliver(h, report)
		}
	}
}

func (m *model) deliver(h *host, report *wire.Report) {
	m.call(func() {
		if ack := m.planner.Observe(h.ID, report); ack != nil && ack.WantFull {
			h.full = true
		}
	})
}

func (m *model) report(h *host) *wire.Report {
	h.seq++
	report := &wire.Report{Seq: h.seq, Full: h.full, Room: max(h.Capacity-h.used, 0), Resigned: h.resigned}
	sets := h.changed
	if h.full {
		sets = m.sets
	}
	for _, s := range sets {
		if s.leader == h {
			report.Shards = append(report.Shards, m.shardReport(s))
		}
	}
	h.full, h.changed, h.resigned, h.reportAt = false, h.changed[:0], nil, m.now+wire.ReportInterval
	return report
}
