package planner

import (
	"math"
	"math/bits"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A copy is spare if its shard saves writes without it. Spare copies give up their room to a rescue that
// has none, and to the writes that a full machine would stop. Their shards are repaired once there is room again.

// freeingTime is about how long the room of a dropped copy takes to show in its machine's reports.
const freeingTime = 1500 * time.Millisecond

// shortage is a machine's want of room, in bytes.
type shortage struct {
	// wanted is what the rescues that wait for it need.
	wanted int64
	// freeing is what it has been told to give up, and is taken to have by freedAt.
	freeing int64
	freedAt time.Duration
	// overSince is zero unless it holds more than its space.
	overSince time.Duration
}

// assessSpares notes how many voters the shard would keep without each spare copy.
func (s *shard) assessSpares() {
	if s.config.Joint() {
		return
	}
	whole := s.wholeVoters()
	for i, m := range s.nodes {
		left := bits.OnesCount16(uint16(whole &^ only(i)))
		if m.horizon() > cluster.Past && left >= cluster.SavePools && (s.votes(i) || (s.config.Members[i].Standby && !s.short())) {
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

// sacrifice returns what it costs to find room for a rescue: nothing, a standby or a fifth voter, or a fourth. It is -1 if that is not enough.
func (m *machine) sacrifice(bytes int64) int {
	if m.free() >= bytes {
		return 0
	}
	switch lacking := bytes + m.wanted - m.free() - m.freeing; {
	case lacking <= m.spare[4]+m.spare[5]:
		return 1
	case lacking <= m.spare[3]+m.spare[4]+m.spare[5]:
		return 2
	}
	return -1
}

// makeRoom picks the copies that a machine gives up, those of the best-off shards first.
func (p *Planner) makeRoom(m *machine) {
	if p.now >= m.freedAt {
		m.freeing = 0
	}
	if m.wanted > 0 {
		p.giveUp(m, m.wanted-m.free(), func(*shard) bool { return true })
	}
	if m.overSince = p.since(m.overSince, m.Full || m.fill(0) > 1); m.overSince != 0 {
		excess := int64(math.MaxInt64) // something else takes its space, and nobody knows how much more
		if m.fill(0) > routineFill {
			excess = int64(float64(m.bytes) * (1 - crampedFill/max(m.fill(0), 1)))
		}
		p.giveUp(m, excess, func(s *shard) bool { return s.roomyVoters(m.overSince) >= cluster.SavePools })
	}
}

func (p *Planner) giveUp(m *machine, bytes int64, may func(*shard) bool) {
	for keeps := int8(cluster.ReplicationFactor); keeps >= cluster.SavePools; keeps-- {
		for i, ok := m.holds.NextSet(0); ok && m.freeing < bytes; i, ok = m.holds.NextSet(i + 1) {
			s := &p.shards[i]
			if s.keeps[s.position(m)] == keeps && p.now >= s.yieldsUntil && s.orderable() && s.ignored < 2 && may(s) {
				m.freeing, m.freedAt = m.freeing+s.bytes, p.now+freeingTime
				s.yields, s.yieldsUntil, p.anyStale = s.idOf(s.position(m)), m.freedAt, true
				p.stale.Set(i)
			}
		}
	}
}

// yielding returns the copy that a shard is to give up, if that is still spare.
func (s *shard) yielding(now time.Duration) cluster.MemberSet {
	for i := range s.config.Members {
		if s.config.Members[i].ID == s.yields && now < s.yieldsUntil && s.keeps[i] != 0 {
			return only(i)
		}
	}
	return 0
}
