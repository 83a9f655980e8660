package planner

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A copy is spare if its shard saves writes without it. Spare copies give up their room to a rescue that
// has none, and to the writes that a full machine would stop. Their shards are repaired once there is room again.
//
// A wave's notices come one by one, so a second or third copy may have taken the room before a shard is known to need its first.
// A first copy therefore takes the room of any other that stays, while three more voters, doomed or not, hold that shard's writes.

// freeingTime is about how long the room of a dropped copy takes to show in its machine's reports.
const freeingTime = 1500 * time.Millisecond

// claim is the room that a rescue needs. First means that no other copy of its shard stays.
type claim struct {
	bytes int64
	first bool
}

// shortage is a machine's want of room, in bytes.
type shortage struct {
	// wanted is what the rescues that wait for it need, and wantedFirst the first copies' part of that.
	wanted, wantedFirst int64
	// freeing is what it has been told to give up, and is taken to have by freedAt.
	freeing int64
	freedAt time.Duration
	// overSince is zero unless it holds more than its space.
	overSince time.Duration
}

// assessSpares notes how many safe copies the shard would keep without each spare one.
func (s *shard) assessSpares(now cluster.Millis) {
	if s.config.Joint() || s.leader == nil {
		return
	}
	whole := s.wholeVoters()
	holding := whole
	for i, m := range s.nodes {
		if s.votes(i) && !s.behind.Has(i) && outlasts(m.horizon(), now) {
			holding = holding.With(i)
		}
	}
	ahead := 0 // the copies that were begun earlier
	for i, m := range s.nodes {
		switch left := size(whole &^ only(i)); {
		case m.horizon() == cluster.Past:
		case s.sound.Has(i) && !s.votes(i):
			s.keeps[i], ahead = int8(min(left+ahead, cluster.ReplicationFactor)), ahead+1
		case left >= cluster.SavePools && (s.votes(i) || (s.config.Members[i].Standby && !s.short())),
			s.sound.Has(i) && size(holding&^only(i)) >= cluster.SavePools:
			s.keeps[i] = int8(left)
		}
	}
}

func (s *shard) wholeVoters() (whole cluster.MemberSet) {
	for i := range s.nodes {
		if s.sound.Has(i) && s.votes(i) && s.caughtUp(i) {
			whole = whole.With(i)
		}
	}
	return whole
}

// roomyVoters counts those that have reported room for more writes since some time. A fleet that fills evenly has none, and keeps its copies.
func (s *shard) roomyVoters(since time.Duration) (n int) {
	whole := s.wholeVoters()
	for i, m := range s.nodes {
		if whole.Has(i) && m.heardAt > since && m.takes(0, routineFill) {
			n++
		}
	}
	return n
}

// takes reports whether a machine would stay within some share of its space. The space is the most that it has lately had,
// so its present room must bear that out. On a disk that counts half, since a new replica needs as much again to be merged.
func (m *machine) takes(bytes int64, share float64) bool {
	return !m.Full && m.fill(bytes) <= share && float64(m.free()-m.wanted-bytes) >= (1-share)/2*float64(m.space)
}

// lastChance reports whether a shard's data ends at a deadline, unless it gains a copy.
func (s *shard) lastChance() bool { return s.safe == 0 && s.urgency.Deadline < cluster.Someday }

func (s *shard) claim() claim { return claim{s.bytes, s.lastChance()} }

// want adds a claim to those that wait for a machine, or with a sign of -1 takes it back.
func (sh *shortage) want(c claim, sign int) {
	if sh.wanted += int64(sign) * c.bytes; c.first {
		sh.wantedFirst += int64(sign) * c.bytes
	}
}

// hasRoom keeps what first copies wait for from all others.
func (m *machine) hasRoom(c claim) bool {
	return m.free() >= c.bytes && (c.first || m.free()-m.wantedFirst >= c.bytes)
}

// sacrifice returns what it costs to find room for a rescue: nothing, a standby or a fifth voter,
// a fourth, and for a first copy also a third or a second. It is -1 if that is not enough.
func (m *machine) sacrifice(c claim) int {
	if m.hasRoom(c) {
		return 0
	}
	before, least := m.wanted, cluster.SavePools
	if c.first {
		before, least = m.wantedFirst, 1
	}
	if keeps := m.keptAfter(before + c.bytes); keeps >= least {
		return max(cluster.ReplicationFactor-keeps, 1)
	}
	return -1
}

// keptAfter returns how few safe copies a shard may be left with, if a machine is to have some room. At zero it cannot.
func (m *machine) keptAfter(room int64) (keeps int) {
	lacking := room - m.free() - m.freeing
	for keeps = cluster.ReplicationFactor; keeps > 0 && lacking > m.spare[keeps]+m.spareAtHome[keeps]; keeps-- {
		lacking -= m.spare[keeps] + m.spareAtHome[keeps]
	}
	return keeps
}

// makeRoom picks the copies that a machine gives up, those of the best-off shards first.
func (p *Planner) makeRoom(m *machine) {
	if p.now >= m.freedAt {
		m.freeing = 0
	}
	if m.wanted > 0 {
		always := func(*shard) bool { return true }
		if p.giveUp(m, m.wanted-m.free(), cluster.SavePools, always); m.wantedFirst > 0 {
			p.giveUp(m, m.wantedFirst-m.free(), max(m.keptAfter(m.wantedFirst), 1), always)
		}
	}
	if m.overSince = p.since(m.overSince, m.Full || m.fill(0) > 1); m.overSince != 0 {
		excess := int64(math.MaxInt64) // something else takes its space, and nobody knows how much more
		if m.fill(0) > routineFill {
			excess = int64(float64(m.bytes) * (1 - crampedFill/max(m.fill(0), 1)))
		}
		p.giveUp(m, excess, cluster.SavePools, func(s *shard) bool { return s.roomyVoters(m.overSince) >= cluster.SavePools })
	}
}

func (p *Planner) giveUp(m *machine, bytes int64, least int, may func(*shard) bool) {
	for keeps := int8(cluster.ReplicationFactor); int(keeps) >= least; keeps-- {
		for i, ok := m.holds.NextSet(0); ok && m.freeing < bytes; i, ok = m.holds.NextSet(i + 1) {
			s := p.shards[i]
			if s.keeps[s.position(m)] == keeps && p.now >= s.yieldsUntil && s.orderable() && s.ignored < 2 && may(s) {
				m.freeing, m.freedAt = m.freeing+s.bytes, p.now+freeingTime
				s.yields, s.yieldsDownTo, s.yieldsUntil, p.anyStale = s.idOf(s.position(m)), min(keeps, cluster.SavePools), m.freedAt, true
				p.stale.Set(i)
			}
		}
	}
}

// yielding returns the copy that a shard is to give up, if that is still spare.
func (s *shard) yielding(now time.Duration) cluster.MemberSet {
	for i := range s.config.Members {
		if s.config.Members[i].ID == s.yields && now < s.yieldsUntil && s.keeps[i] >= s.yieldsDownTo {
			return only(i)
		}
	}
	return 0
}
