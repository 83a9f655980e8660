package detsim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/lab/check"
)

// These stories upset the clocks. The model of a
// key judges them against the true time: see expiry.

const (
	expiryUnderOverload = "hazard: a key expires while all frames are late"
	lifetimeAtWakening  = "hazard: a lifetime starts as its leader wakes from a suspend"
	expiryUnderSlew     = "hazard: a key expires while its leader's clock is slewed"
	fastVotersCutOff    = "hazard: most of a shard's voters have fast clocks, and are cut off"
)

// kernel vouches for a wall clock only while that is right.
func (h *host) kernel() cluster.Kernel {
	return cluster.Kernel{Boot: cluster.Hash([]byte(h.name)) + h.boots, Synchronized: h.jump == 0 && !h.unsynchronized}
}

// expiry returns the span of true time in which the key that a call writes expires.
// Right clocks are off by maxSkew, and a lifetime is begun by one and ended by another.
func (op *operation) expiry() check.Expiry {
	const rounding, hop = 2 * time.Millisecond, 20 * time.Millisecond
	switch {
	case op.expires == 0:
		return check.Expiry{}
	case op.lifetime == 0:
		return check.Expiry{Earliest: op.expires - maxSkew - rounding, Latest: op.expires + maxSkew + hop}
	case op.err != nil:
		return check.Expiry{Earliest: op.expires - 2*maxSkew - 2*rounding, Latest: math.MaxInt64}
	}
	return check.Expiry{Earliest: op.expires - 2*maxSkew - 2*rounding, Latest: op.end + op.lifetime + 2*maxSkew + hop}
}

// punctual reports whether keys must expire on time. They may be late after a
// restart or a suspend, or while clocks are behind, but never early.
func (w *world) punctual() bool {
	return w.setup.profile == steady || w.setup.profile == waves || w.traffic.punctual
}

// useSessionKey turns the story to a key that may expire, and returns a write for it.
func (s *stage) useSessionKey(lifetime time.Duration) (write func() request, ok bool) {
	i := slices.IndexFunc(s.traffic.keys, func(k *key) bool { return k.kind == session })
	if i < 0 {
		return nil, false
	}
	s.rest()
	s.key, s.shard = s.traffic.keys[i], s.traffic.keys[i].shard
	s.call(s.near, s.key, request{verb: "DEL"})
	return func() request {
		return request{verb: "SET", value: fmt.Sprint("v", s.traffic.clock), expires: s.now + lifetime, lifetime: lifetime}
	}, true
}

// delayAmongNodes holds each frame between two nodes for as long as lag then says.
func (s *stage) delayAmongNodes(lag *time.Duration) (end func()) {
	queue := &snare{}
	queue.match = func(from, to *host, _ *wire.Frame) bool {
		if s.machineAt(from) == nil || s.machineAt(to) == nil {
			return false
		}
		s.after(*lag, func() {
			arrive := queue.held[0]
			queue.held = queue.held[1:]
			arrive()
		})
		return true
	}
	s.network.snares = append(s.network.snares, queue)
	return func() {
		s.network.snares = slices.DeleteFunc(s.network.snares, func(other *snare) bool { return other == queue })
	}
}

// expireUnderOverload has frames grow late, and deletes a key just after its time.
func (s *stage) expireUnderOverload() {
	write, ok := s.useSessionKey(4 * time.Second)
	if !ok {
		return
	}
	lag := time.Millisecond
	defer s.delayAmongNodes(&lag)()
	for ; lag < 400*time.Millisecond; lag += 10 * time.Millisecond {
		s.pass(300 * time.Millisecond)
	}
	absolute := write()
	absolute.lifetime = 0
	set := s.call(s.near, s.key, absolute)
	s.pass(max(set.expiry().Latest+time.Millisecond-s.now, 0))
	s.traffic.punctual = true
	deleted := s.call(s.near, s.key, request{verb: "DEL"})
	s.traffic.punctual = false
	s.reachedIf(set.err == nil && deleted.err == nil, expiryUnderOverload)
}

// wakeToALifetime suspends every node, so that none elects another leader. A write
// waits for them, and then they know only what their peers' clocks said long ago.
func (s *stage) wakeToALifetime() {
	write, ok := s.useSessionKey(10 * time.Second)
	if !ok {
		return
	}
	s.pass(200 * time.Millisecond)
	s.note("fault: every node is suspended", "")
	const length = 20 * time.Second
	var resumes []func()
	for _, m := range s.running() {
		resumes = append(resumes, m.process.pause(true))
		m.counter += length // its kernel knows of it
	}
	s.pass(length)
	set := s.start(s.near, write())
	s.pass(2 * s.setup.networkDelay)
	for _, resume := range resumes {
		resume()
	}
	s.finish(set)
	s.reachedIf(set.err == nil, lifetimeAtWakening)
	s.readUntil(set.expires)
}

// slewLeaderClock has a time daemon run both of a leader's clocks a twelfth fast, as chrony can.
func (s *stage) slewLeaderClock() {
	write, ok := s.useSessionKey(10 * time.Second)
	m := s.leader(s.shard)
	if !ok || m == nil {
		return
	}
	set := s.call(s.near, s.key, write())
	s.note("fault: slewed clock", "%s", m.name)
	s.undoAfter(time.Hour, func() { m.jump = 0 })
	for s.now < set.expires+time.Second {
		const step = 20 * time.Millisecond
		m.jump, m.process.origin = m.jump+step, m.process.origin-step
		s.readUntil(s.now + 12*step)
	}
	s.reachedIf(set.err == nil, expiryUnderSlew)
}

// cutOffFastVoters puts a leader's clock and two followers' ahead, and leaves them only
// each other, perhaps across a restart. A key must neither expire early nor outstay its
// time by more than they were down, since it may be a lock.
func (s *stage) cutOffFastVoters() {
	s.awaitTrueTime() // an earlier story's clocks may have just been put right, and those cut off would never hear of it
	write, ok := s.useSessionKey(15 * time.Second)
	lead := s.leader(s.shard)
	voters := slices.DeleteFunc(s.voters(s.shard), func(m *machine) bool { return m == lead })
	if !ok || lead == nil || len(voters) != cluster.ReplicationFactor-1 {
		return
	}
	voters = append(voters[:2], lead)
	if slices.ContainsFunc(voters, func(m *machine) bool { return !s.mayBeFast(m) }) {
		return
	}
	set := s.call(s.near, s.key, write())
	inside := []*host{&s.near.host}
	for _, m := range voters {
		s.setClock(&m.host, 2*time.Hour, time.Hour)
		inside = append(inside, &m.host)
	}
	defer s.sever(inside...)()
	if s.chance(0.5) {
		for _, m := range voters {
			s.kill(m)
			s.boot(m)
		}
	}
	s.readUntil(set.expiry().Earliest)
	s.pass(5 * time.Second)
	if last := s.call(s.near, s.key, s.key.read()); set.err == nil && last.err == nil {
		s.reached[fastVotersCutOff]++
		if last.reply != null {
			fail("time stood still without a majority of clocks", "%v", last)
		}
	}
	// A date is turned into a lifetime here, so it shows what they take the date for.
	s.call(s.near, s.key, request{verb: "SET", value: fmt.Sprint("v", s.traffic.clock), expires: s.now + time.Minute})
	s.call(s.near, s.key, s.key.read())
}

func (w *world) awaitTrueTime() {
	if !w.await(20*time.Second, func() bool {
		return !slices.ContainsFunc(w.running(), func(m *machine) bool {
			seen, ok := ask[*wire.Inspection](w, m, &wire.Inspect{})
			return !ok || seen.Time.Sub(epoch.Add(w.now)).Abs() > time.Second
		})
	}) {
		fail("the date stays wrong after the clocks were put right", "")
	}
}

func (s *stage) readUntil(end time.Duration) {
	for s.now < end {
		s.call(s.near, s.key, s.key.read())
		s.pass(240 * time.Millisecond)
	}
}
