package detsim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	busyShardMoved   = "hazard: a shard is moved while its writes outrun the link"
	copyOutlivedLead = "hazard: a busy shard's copy outlives its leader"
	memoryFilled     = "hazard: large writes fill a node's memory"

	copiedAgain = "a busy shard was copied again"

	// thinLink is in bytes a second. It takes a second to copy busyKeys, and they are written four times as fast.
	thinLink                = 2 << 20
	busyKeys, busyBytes     = 128, 16 << 10
	busyWriters, busyPeriod = 8, 16 * time.Millisecond
)

// ballast is heavy traffic on the stage's shard. Its keys are outside the
// history, whose values are short enough to print.
type ballast struct {
	*stage
	value   string
	keys    int
	running int
	stopped bool
	// failure is the first error that a write got.
	failure error
	slowest time.Duration
}

func (b *ballast) name(i int) string { return fmt.Sprint("{", b.key.name, "}ballast", i%b.keys) }

func (b *ballast) send(then func(), words ...string) {
	b.running++
	began := b.now
	b.far.process.post(func() {
		b.far.router.Submit(router.Call{To: b.far.router.Map().Start(b.shard), Write: true, Body: command.Body(words), Done: func(r router.Result) {
			if b.running--; b.failure == nil {
				b.failure = r.Err
			}
			b.slowest = max(b.slowest, b.now-began)
			then()
		}})
	})
}

// keepWriting repeats a command on one key after another, at most once in a period.
func (b *ballast) keepWriting(verb string, i int, period time.Duration) {
	if began := b.now; !b.stopped {
		b.send(func() { b.after(max(began+period-b.now, 0), func() { b.keepWriting(verb, i+1, period) }) }, verb, b.name(i), b.value)
	}
}

func (b *ballast) settle() { b.await(2*hold, func() bool { return b.running == 0 }) }

// remove stops the writers, deletes their keys, and waits until every member has done so.
func (b *ballast) remove() {
	b.stopped = true
	b.settle()
	words := []string{"DEL"}
	for i := range b.keys {
		words = append(words, b.name(i))
	}
	b.send(func() {}, words...)
	b.settle()
	applied := b.furthestApplied()
	if !b.await(30*time.Second, func() bool {
		return !slices.ContainsFunc(b.members(b.shard), func(m *machine) bool { return m.replicas[b.shard] == nil || m.replicas[b.shard].applied < applied })
	}) {
		fail("a member stayed behind after heavy writes", "shard %d", b.shard)
	}
}

func (s *stage) furthestApplied() (index uint64) {
	for _, m := range s.running() {
		if r := m.replicas[s.shard]; r != nil {
			index = max(index, r.applied)
		}
	}
	return index
}

// thinLinks makes copies, and the shard's entries to all but some machines, travel at thinLink.
func (s *stage) thinLinks(spared []*machine) (lift func()) {
	freeAt := map[*host]time.Duration{}
	var snares []*snare
	for _, m := range s.machinesWhere(func(m *machine) bool { return !slices.Contains(spared, m) }) {
		queue := &snare{}
		queue.match = func(_, to *host, f *wire.Frame) bool {
			if to != &m.host || !s.carries(f, wire.Append) {
				return false
			}
			freeAt[to] = max(freeAt[to], s.now) + time.Duration(f.Size())*time.Second/thinLink
			s.after(freeAt[to]-s.now, func() {
				arrive := queue.held[0]
				queue.held = queue.held[1:]
				arrive()
			})
			return true
		}
		snares = append(snares, queue)
	}
	s.network.snares, s.setup.copyRate = append(s.network.snares, snares...), thinLink
	return func() {
		s.network.snares = slices.DeleteFunc(s.network.snares, func(other *snare) bool { return slices.Contains(snares, other) })
		s.setup.copyRate = 0
	}
}

// These stories take ten times as long as a whole seed, so only some seeds end with one.
const overloadChance = 0.1

func overloadStories() []func(*stage) {
	return []func(*stage){func(s *stage) { s.moveBusy(false) }, func(s *stage) { s.moveBusy(true) }, (*stage).floodWithLargeWrites, (*stage).outrunStandby}
}

// outrunLinks fills the shard, and keeps writing it faster than all but some machines can take it.
func (s *stage) outrunLinks(spared []*machine) (b *ballast, lift func()) {
	b = &ballast{stage: s, value: strings.Repeat("v", busyBytes), keys: busyKeys}
	for i := range busyKeys {
		b.send(func() {}, "SET", b.name(i), b.value)
		if i%busyWriters == 0 {
			b.settle()
		}
	}
	lift = s.thinLinks(spared)
	for i := range busyWriters {
		b.keepWriting("SET", i*busyKeys/busyWriters, busyPeriod)
	}
	s.nemesis.installs = map[placement]int{}
	return b, lift
}

// moveBusy replaces a follower of a shard that is far larger than the log in
// memory, and is written faster than the new member's link. That member must
// catch up from one copy, and no write may fail. A standby makes up for one
// follower without a copy, so beside it two must go.
func (s *stage) moveBusy(changeLeader bool) {
	s.rest()
	leaving := s.followers[:1:1]
	s.spare(leaving[0])
	s.pass(time.Second)
	firstNew := s.ledger(s.shard).newest().NextID
	b, lift := s.outrunLinks(s.members(s.shard))
	if s.standby(s.shard) != nil {
		leaving = append(leaving, s.followers[2])
	}
	for _, m := range leaving {
		s.announce(m, 5*time.Minute)
	}
	// The spare may have gone to another cell, which leaves nowhere to move to.
	moving := s.await(5*time.Second, func() bool {
		s.forgetOutrunStandby()
		return len(s.newcomers(firstNew)) > 0
	})
	if moving && changeLeader {
		s.pass(700 * time.Millisecond)
		s.moveLeader(s.followers[1])
		s.reachedIf(s.awaitSuccessor(300*time.Millisecond), copyOutlivedLead)
	}
	if moving && !s.await(time.Minute, func() bool { return s.newcomerKeepsUp(firstNew) }) {
		fail("a busy shard's new member never caught up", "shard %d", s.shard)
	}
	if b.failure != nil {
		fail("a write failed while its shard was moved", "shard %d: %v", s.shard, b.failure)
	}
	s.reachedIf(moving, busyShardMoved)
	s.nemesis.installs = nil
	lift()
	b.remove()
	s.traffic.resting = false
}

// newcomers returns the machines whose replicas, from some id on, are or are to become the shard's voters.
// A machine that was a member before may have been dropped and added again.
func (s *stage) newcomers(firstNew cluster.ReplicaID) []*machine {
	return s.machinesWhere(func(m *machine) bool {
		member := s.ledger(s.shard).newest().On(m.id)
		return member != nil && !member.Standby && member.ID >= firstNew
	})
}

// forgetOutrunStandby discounts the snapshot of a standby that has been dropped. That is what the
// writers should do to it, and its machine may be given a voter later.
func (s *stage) forgetOutrunStandby() {
	s.lastStandby = cmp.Or(s.standby(s.shard), s.lastStandby)
	if m := s.lastStandby; m != nil && s.ledger(s.shard).newest().On(m.id) == nil {
		delete(s.nemesis.installs, placement{m, s.shard})
	}
}

// newcomerKeepsUp reports whether one of those gets all that is applied now within half a second.
func (s *stage) newcomerKeepsUp(firstNew cluster.ReplicaID) bool {
	applied := s.furthestApplied()
	keepsUp := func() bool {
		s.forgetOutrunStandby()
		for _, m := range s.running() {
			if s.nemesis.installs[placement{m, s.shard}] > 1 {
				fail(copiedAgain, "shard %d to %s", s.shard, m.name)
			}
		}
		return slices.ContainsFunc(s.newcomers(firstNew), func(m *machine) bool {
			r := m.replicas[s.shard]
			return r != nil && r.applied >= applied
		})
	}
	return s.await(500*time.Millisecond, keepsUp)
}

// floodWithLargeWrites offers a leader several times its budget in large values
// and replies, while one follower's disk hangs. Small writes must get through.
func (s *stage) floodWithLargeWrites() {
	const writers, bytes = 48, 128 << 10
	s.rest()
	b := &ballast{stage: s, value: strings.Repeat("v", bytes), keys: writers}
	hung := s.followers[0]
	hung.health.hung = true
	s.undoAfter(time.Hour, func() { hung.health.hung = false })
	for i := range writers {
		b.keepWriting([]string{"SET", "GETSET"}[i%4/3], i, 250*time.Millisecond)
	}
	limits, filled := s.setup.memory(), false
	var watch func()
	watch = func() {
		for _, m := range s.running() {
			u := m.node.Stats().Memory
			filled = filled || !limits.Unsaved.Admits(u.Unsaved, bytes) || !limits.Backlog.Admits(u.Backlog, bytes)
			// A follower takes a last step of appends, and keeps replies that its leader has yet to release.
			if u.Waiting > int(limits.Waiting) || u.Unsaved > int(limits.Unsaved) || u.Remembered > 2*int(limits.Remembered) ||
				u.Backlog > int(limits.Backlog)*4/3+2*int(limits.Unsaved) {
				fail("a node went over its memory budget", "%s has %+v of %+v", m.name, u, limits)
			}
		}
		if !b.stopped {
			s.after(time.Millisecond, watch)
		}
	}
	watch()
	for end := s.now + time.Second; s.now < end || (!filled && s.now < end+4*time.Second); {
		if op := s.call(s.near, s.key, s.drawWrite(s.key)); op.err != nil || op.end-op.start > maxStall {
			fail("large writes starved a small one", "%v", op)
		}
	}
	s.reachedIf(filled, memoryFilled)
	hung.health.hung = false
	b.remove()
	s.traffic.resting = false
}

// awaitEmptyQueues requires an idle cluster to give back all that its work took.
func (w *world) awaitEmptyQueues() {
	var holder string
	if !w.await(time.Minute, func() bool {
		for _, m := range w.running() {
			if u := m.node.Stats().Memory; u.Waiting != 0 || u.Unsaved != 0 || u.Spooling != 0 || u.Spilled != 0 || u.Remembered > int(w.setup.memory().Remembered) {
				holder = fmt.Sprintf("%s has %+v", m.name, u)
				w.pass(100 * time.Millisecond)
				return false
			}
		}
		return true
	}) {
		fail("an idle node holds on to memory", "%s", holder)
	}
}
