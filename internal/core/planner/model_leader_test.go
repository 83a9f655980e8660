package planner

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/membership"
)

const (
	parkBefore    = 3 * time.Second
	fetchesAtOnce = 4
)

// replicaSet is a shard of the model.
type replicaSet struct {
	id     cluster.ShardID
	term   uint64
	config cluster.Config
	leader *host
	bytes  int64
	load   float64
	oneTag bool
	// empty are the learners that have no copy yet.
	empty  []cluster.ReplicaID
	behind []cluster.ReplicaID
	awake  bool
}

// fetch is a copy that a host has to make.
type fetch struct {
	set     *replicaSet
	replica cluster.ReplicaID
	left    float64
	source  *host
	urgency wire.Urgency
}

func (m *model) wake(s *replicaSet) {
	if !s.awake {
		s.awake, m.active = true, append(m.active, s)
	}
}

func (m *model) touch(s *replicaSet) {
	if h := s.leader; h != nil && !slices.Contains(h.changed, s) {
		h.changed = append(h.changed, s)
	}
	m.wake(s)
}

// holders returns the members that are up and have a copy.
func (m *model) holders(s *replicaSet) cluster.MemberSet {
	return s.config.Select(func(r *cluster.Member) bool { return m.byID[r.Node].up() && !slices.Contains(s.empty, r.ID) })
}

func (m *model) quorate(s *replicaSet) bool { return s.config.Quorum(m.holders(s)) }

func (h *host) staying() bool { return h.up() && h.diesAt == 0 && !h.Failing() }

func (h *host) horizon() cluster.Millis {
	if !h.up() {
		return cluster.Past
	}
	return h.Horizon()
}

func (m *model) safe(s *replicaSet) (n int) {
	for _, r := range s.config.Members {
		if r.Role&cluster.Incoming != 0 && m.byID[r.Node].staying() {
			n++
		}
	}
	return n
}

func (m *model) shardReport(s *replicaSet) wire.ShardReport {
	report := wire.ShardReport{Shard: s.id, Term: s.term, Config: s.config, Bytes: s.bytes, Load: s.load, Behind: m.behind(s)}
	if holders := m.holders(s); s.config.Saves(holders) {
		report.Service = wire.ServesWrites
	} else if s.config.Quorum(holders) {
		report.Service = wire.ServesReads
	}
	return report
}

func (m *model) behind(s *replicaSet) (ids []cluster.ReplicaID) {
	holders := m.holders(s)
	for i, r := range s.config.Members {
		if !holders.Has(i) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

func (m *model) elect(s *replicaSet, h *host) {
	if s.leader != nil {
		s.leader.resigned = append(s.leader.resigned, s.id)
	}
	s.leader = h
	s.term++
	m.touch(s)
}

func (m *model) commit(s *replicaSet, next cluster.Config) {
	if err := next.Validate(); err != nil {
		m.tb.Fatalf("shard %d: %v: %+v", s.id, err, next)
	}
	for _, r := range s.config.Members {
		if next.Member(r.ID) != nil {
			continue
		}
		h := m.byID[r.Node]
		if !slices.Contains(s.empty, r.ID) {
			h.used -= s.bytes
		}
		s.empty = slices.DeleteFunc(s.empty, func(id cluster.ReplicaID) bool { return id == r.ID })
		h.fetches = slices.DeleteFunc(h.fetches, func(f *fetch) bool { return f.set == s })
	}
	s.config = next
	m.touch(s)
}

func (m *model) remove(s *replicaSet, id cluster.ReplicaID) {
	next := s.config.Next()
	next.Members = slices.DeleteFunc(next.Members, func(r cluster.Member) bool { return r.ID == id })
	m.commit(s, next)
}

// obey carries out an order, and fails the test if it breaks a rule.
func (m *model) obey(o Order) {
	s := m.sets[m.planner.shard(o.Shard).index]
	if s.id != o.Shard { // the planner may have heard of children in another order
		s = m.sets[slices.IndexFunc(m.sets, func(s *replicaSet) bool { return s.id == o.Shard })]
	}
	if s.leader == nil || s.leader.ID != o.To || s.config.Version != o.Version || !m.quorate(s) {
		return
	}
	switch o.Action {
	case wire.MoveLeader:
		if r := s.config.On(o.Node); r == nil || r.Role != cluster.Voter {
			m.tb.Fatalf("leadership of %+v sent to %v", s.config, o.Node)
		}
		m.elect(s, m.byID[o.Node])
	case wire.DropReplica:
		next, ok := membership.Drop(&s.config, o.Replica, o.ForFirst, m.conditions(s))
		if r := s.config.Member(o.Replica); r.Role != cluster.Learner && m.layout.fill == 0 {
			m.tb.Fatalf("voter %d of %+v dropped, with room everywhere", o.Replica, s.config)
		}
		if ok {
			m.commit(s, next)
		}
	case wire.AddReplica:
		m.addLearner(s, m.byID[o.Node], o.Replica, o.Standby)
	case wire.SplitShard:
		m.split(s)
	case wire.Prefer:
		if next, ok := membership.Prefer(&s.config, o.Replica); ok {
			m.commit(s, next)
		}
	case wire.Promote:
		next, ok := membership.CallUp(&s.config, o.Replica, m.conditions(s))
		if !ok {
			m.tb.Fatalf("no standby to promote in %+v", s.config)
		}
		m.commit(s, next)
	}
}

func (m *model) addLearner(s *replicaSet, h *host, replaces cluster.ReplicaID, standby bool) {
	pool := h.Pool
	for _, r := range s.config.Members {
		old := m.byID[r.Node]
		lends := !standby && m.safe(s) < cluster.SavePools && old.Departing() && h.Horizon() > old.Horizon()
		awaitedAnchor := !standby && r.Standby && old.OnDemand && !old.up() // see awaitsAnchor
		if r.Pool == pool && !lends && !awaitedAnchor && (!standby || !r.Standby) && (r.Role == cluster.Learner || r.ID != replaces) {
			m.tb.Fatalf("a learner in %s to replace %d in %+v", pool, replaces, s.config)
		}
	}
	unfit := (h.Failing() && m.safe(s) >= cluster.SavePools) || ((h.AtRisk || h.LongSlow) && (standby || m.safe(s) == cluster.ReplicationFactor))
	if unfit || (standby && h.OnDemand) || (replaces == 0 && !standby && s.config.Voters(cluster.Incoming) == cluster.ReplicationFactor) {
		m.tb.Fatalf("a learner on %+v to replace %d in %+v", h.Machine, replaces, s.config)
	}
	next := s.config.Next()
	id := next.NextID
	next.Members = append(next.Members, cluster.Member{ID: id, Node: h.ID, Pool: pool, Replaces: replaces})
	next.NextID++
	if standby {
		next = membership.AddStandby(&s.config, h.ID, pool)
	}
	m.commit(s, next)
	s.empty = append(s.empty, id)
	h.fetches = append(h.fetches, &fetch{set: s, replica: id, left: float64(s.bytes)})
	if h.refusing {
		m.remove(s, id)
	}
}

// lead gives each shard that may have something to do one step.
func (m *model) lead() {
	active := m.active
	m.active = nil
	for _, s := range active {
		s.awake = false
		if behind := m.behind(s); !slices.Equal(behind, s.behind) {
			s.behind = behind
			m.touch(s)
		}
		if s.leader != nil && !s.leader.up() {
			s.leader = nil
		}
		if !m.quorate(s) {
			continue
		}
		if s.leader == nil || s.leader.Leaving() || s.config.On(s.leader.ID).Role&cluster.Incoming == 0 {
			m.transferLead(s)
		}
		if s.config.Parked() {
			m.parkedTime += tick
			m.wake(s)
		}
		m.reconfigure(s)
	}
}

func (m *model) transferLead(s *replicaSet) {
	var heir *host
	for _, i := range m.rnd.Perm(len(s.config.Members)) {
		r := s.config.Members[i]
		if h := m.byID[r.Node]; r.Role&cluster.Incoming != 0 && h.up() && (heir == nil || heir.Leaving() || (!h.Leaving() && r.ID < s.config.On(heir.ID).ID && s.config.On(heir.ID).Role == cluster.Incoming)) {
			heir = h
		}
	}
	if s.leader == nil || !heir.Leaving() || s.config.On(s.leader.ID).Role&cluster.Incoming == 0 {
		m.elect(s, heir)
	}
}

func (m *model) conditions(s *replicaSet) []membership.Condition {
	conditions, holders := make([]membership.Condition, len(s.config.Members)), m.holders(s)
	for i, r := range s.config.Members {
		h := m.byID[r.Node]
		conditions[i] = membership.Condition{
			Able: holders.Has(i), CaughtUp: holders.Has(i), Leaving: !h.up() || h.Failing(), Departing: h.Departing(), Horizon: h.horizon(),
			Expiring: !m.noParking && h.Doomed() && h.diesAt-m.now < parkBefore,
		}
	}
	return conditions
}

// reconfigure takes the step that a real leader would.
func (m *model) reconfigure(s *replicaSet) {
	lasting := 0
	for _, r := range s.config.Members {
		if h := m.byID[r.Node]; r.Role == cluster.Voter && h.up() && !h.Doomed() {
			lasting++
		}
	}
	if next, ok := membership.Next(&s.config, s.config.On(s.leader.ID).ID, m.conditions(s)); ok {
		m.commit(s, next)
	} else if lasting < cluster.SavePools {
		m.wake(s) // it may have to park
	}
}

func (m *model) urgency(f *fetch) wire.Urgency {
	safe := m.safe(f.set)
	var horizons []cluster.Millis
	for _, r := range f.set.config.Members {
		h := m.byID[r.Node]
		ahead := r.Role == cluster.Learner && !r.Retired && !r.Standby && r.ID < f.replica
		if ahead && h.staying() {
			safe++
		} else if (ahead || r.Role&cluster.Incoming != 0) && !h.staying() {
			horizons = append(horizons, h.horizon())
		}
	}
	return wire.UrgencyOf(safe, horizons)
}

// copy moves every running fetch on by a tick. Each link is shared evenly.
func (m *model) copy() {
	for _, h := range m.hosts {
		h.sendingBefore, h.sending = h.sending, 0
	}
	for _, h := range m.hosts {
		if h.up() {
			m.schedule(h)
		}
	}
	for _, h := range m.hosts {
		if !h.up() {
			continue
		}
		running := h.fetches[:min(len(h.fetches), fetchesAtOnce)]
		budget := float64(h.LinkRate) * tick.Seconds()
		if len(running) > 0 && wire.ClassOf(m.urgency(running[0]), bits.OnesCount16(uint16(m.holders(running[0].set)))) != wire.UrgentRepair {
			budget = min(budget, max(cmp.Or(m.layout.spare*tick.Seconds(), min(budget/2, 16*mb*tick.Seconds())), h.pace*tick.Seconds())*(1-m.shortfall)) // or what is spare
		}
		for i, f := range running {
			if f.source == nil || h.stalled {
				continue
			}
			sent := min(f.left, budget/float64(len(running)-i), cmp.Or(m.layout.spare, float64(f.source.LinkRate))*tick.Seconds()/float64(f.source.sending))
			f.left, budget = f.left-sent, budget-sent
		}
		h.fetches = slices.DeleteFunc(h.fetches, func(f *fetch) bool { return f.left == 0 && m.land(h, f) })
	}
}

func (m *model) schedule(h *host) {
	if len(h.fetches) > fetchesAtOnce {
		for _, f := range h.fetches {
			f.urgency = m.urgency(f)
		}
		slices.SortStableFunc(h.fetches, func(a, b *fetch) int { return a.urgency.Compare(b.urgency) })
	}
	for _, f := range h.fetches[:min(len(h.fetches), fetchesAtOnce)] {
		if f.source == nil || !f.source.up() {
			f.source, f.left = nil, float64(f.set.bytes)
			holders := m.holders(f.set)
			cost := func(from *host) float64 {
				passed := m.now < h.anyZoneUntil && from.sendingBefore >= minWindow
				return float64(from.sending) + 1000*truth(m.layout.spare > 0 && (from.Zone != h.Zone || passed)) + truth(m.layout.spare > 0)*float64(from.sendingBefore)
			}
			for i, r := range f.set.config.Members {
				if from := m.byID[r.Node]; holders.Has(i) && (f.source == nil || cost(from) < cost(f.source)) {
					f.source = from
				}
			}
		}
		if f.source != nil {
			f.source.sending++
		}
	}
}

func (m *model) land(h *host, f *fetch) bool {
	s := f.set
	s.empty = slices.DeleteFunc(s.empty, func(id cluster.ReplicaID) bool { return id == f.replica })
	h.used += s.bytes
	m.copied += s.bytes
	if (m.layout.spare > 0 && f.source.Zone != h.Zone) || !slices.ContainsFunc(s.config.Members, func(r cluster.Member) bool {
		from := m.byID[r.Node]
		return from != h && from.Zone == h.Zone && from.up() && !slices.Contains(s.empty, r.ID)
	}) {
		m.crossed += s.bytes
	}
	if h.Capacity > 0 && h.used > h.Capacity {
		m.tb.Fatalf("%s overfilled: %d bytes of %d", h.Pool, h.used, h.Capacity)
	}
	m.touch(s)
	return true
}
