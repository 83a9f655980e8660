package detsim

import (
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const stepUpset = "hazard: a transaction is upset at one of its steps"

// upsetTransactions writes all of a group's keys together, and upsets that just as its gateway sends one of the steps.
// Random faults seldom meet the few milliseconds between a transaction's prepares and its commits.
func (s *stage) upsetTransactions() {
	s.rest()
	writer, reader := s.clientOf(s.near), s.clientOf(s.far)
	for range 4 {
		g := s.drawGroup()
		s.cross.groups = append(s.cross.groups, g)
		write := callOf(pick(s.world, inMulti, inMulti, inScript))
		for _, key := range g.keys {
			write.Commands = append(write.Commands, []string{map[bool]string{true: "RPUSH", false: "APPEND"}[g.lists], key, s.drawValue(g)})
		}
		at, length := pick(s.world, wire.Prepare, wire.Try, wire.Try, wire.Try, wire.Decide, wire.Decide, wire.Commit), pick(s.world, s.between(0, 2*time.Second), hold+time.Second)
		sprung := false
		disarm := s.ensnare(func(from, _ *host, f *wire.Frame) bool {
			if !sprung && from == &s.near.host && slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return isStep(q.Body, at) }) {
				sprung = true
				s.upset(g, length)
			}
			return false
		})
		s.awaitGateway(s.near)
		s.send(writer, g, func() {}, write)
		s.await(hold, func() bool { return sprung || write.Returned != 0 })
		disarm(false)
		for end := s.now + length; sprung && s.now < end; s.pass(s.between(0, length/2)) {
			s.readGroup(reader, g)
		}
		s.stopFaults()
		s.awaitAnswers()
		s.awaitHealth("after a transaction was upset", healTime)
	}
}

func isStep(body []byte, kind wire.StepKind) bool {
	step := wire.DecodeStep(body)
	return step != nil && step.Kind == kind
}

// upset begins some of the troubles that bear on a transaction of the near gateway's, whose home is the group's first shard.
func (s *stage) upset(g *group, length time.Duration) {
	near, home := &s.near.host, g.shards[0]
	s.note(stepUpset, "shards %v, for %v", g.shards, length)
	shunned, unreached := pick(s.world, g.shards...), pick(s.world, g.shards...)
	s.holdBack("requests to one shard", length, func(from, _ *host, f *wire.Frame) bool {
		return from == near && slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Shard == shunned })
	})
	s.holdBack("replies", length, func(_, to *host, f *wire.Frame) bool { return to == near && len(f.Replies) > 0 })
	s.holdBack("errands to one shard", length, carriesErrand(func(to cluster.ShardID) bool { return to == unreached }))
	s.holdBack("all errands", length, carriesErrand(func(cluster.ShardID) bool { return true }))
	if leader := s.leader(pick(s.world, home, home, shunned)); leader != nil && s.chance(0.4) {
		s.deposeWithUnsavedEntries(leader, length)
	}
	if s.chance(0.2) {
		s.restartFromCheckpoint(g, pick(s.world, g.keys...), s.now+length)
	}
	s.after(s.between(0, s.roundTrip()), pick(s.world, func() {}, func() {}, func() { s.bootGateway(s.near) }, func() { s.pauseHost(near) }))
}

// holdBack may delay or lose some frames, for some time at most.
func (s *stage) holdBack(what string, length time.Duration, match func(from, to *host, f *wire.Frame) bool) {
	if s.chance(0.4) {
		s.note("fault: frames held back", "%s", what)
		release := s.ensnare(match)
		s.undoAfter(pick(s.world, length, length, s.between(0, length)), func() { release(s.chance(0.5)) })
	}
}

// restartFromCheckpoint writes enough beside a key to bring on a checkpoint, and then restarts its shard's leader and two more machines, unless a time has passed.
func (s *stage) restartFromCheckpoint(g *group, key string, until time.Duration) {
	ballast := []string{"SET", key + "ballast", strings.Repeat("~", s.setup.checkpointBytes)}
	s.after(s.roundTrip(), func() {
		s.sendWrite(g.shardOf(key), 0, [][]string{ballast}, func(_ resp.Value, err error) {
			s.after(3*s.roundTrip(), func() {
				if leader := s.leader(g.shardOf(key)); err == nil && leader != nil && s.now < until {
					s.restartThree(leader)
				}
			})
		})
	})
}

func carriesErrand(wanted func(to cluster.ShardID) bool) func(_, _ *host, f *wire.Frame) bool {
	return func(_, _ *host, f *wire.Frame) bool {
		return slices.ContainsFunc(f.Control, func(c wire.Control) bool {
			errand, ok := c.(*wire.Errand)
			return ok && wanted(errand.To)
		})
	}
}

// deposeWithUnsavedEntries loses a leader's appends while all else gets through, and then cuts it off.
func (s *stage) deposeWithUnsavedEntries(leader *machine, within time.Duration) {
	s.note("fault: frames held back", "the appends of %s", leader.name)
	release := s.ensnare(func(from, _ *host, f *wire.Frame) bool {
		return from == &leader.host && slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Kind == wire.Append })
	})
	cutOff := s.between(0, min(within, time.Second))
	s.undoAfter(cutOff, func() {
		release(false)
		s.undoAfter(within, s.sever(&leader.host))
	})
}
