package detsim

import "time"

const expiryAfterALeap = "hazard: a key is to outlast a leap of its leader's counter"

// leap has all of a machine's clocks but the wall clock gain some time, as in a faulty migration.
// After a suspend that the kernel overrates, the monotonic clock is left out.
func (m *machine) leap(by time.Duration, monotonic bool) {
	if m.counter += by; monotonic {
		m.process.origin -= by
	}
}

// leapCounter is for one machine of a run, since two that leap alike are believed where no others have run through.
func (w *world) leapCounter(m *machine) {
	if !m.up() || len(w.machinesWhere(func(other *machine) bool { return other != m && other.leapt })) > 0 {
		return
	}
	by, monotonic := time.Second+w.drawJump(), w.chance(0.5)
	w.note("fault: a counter leaps", "%s by %v (Mono too: %t)", m.name, by, monotonic)
	m.leapt = true
	if m.leap(by, monotonic); w.mayBeFast(m) {
		w.setClock(&m.host, by, w.outage())
	}
}

// leapLeaderCounter does that in the middle of a lifetime, and of a read and a write.
func (s *stage) leapLeaderCounter() {
	write, ok := s.useSessionKey(5 * time.Second)
	m := s.leader(s.shard)
	if !ok || m == nil {
		return
	}
	set := s.call(s.near, s.key, write())
	s.leapCounter(m)
	s.reachedIf(set.err == nil && m.leapt, expiryAfterALeap)
	s.readUntil(s.now + time.Second)
	s.readUntil(s.call(s.near, s.key, write()).expires + time.Second)
}

// stopTimeDaemons leaves most kernels unsynchronized, so that a loss of power everywhere may go uncounted. The
// date is then found anew from the wall clocks.
func (w *world) stopTimeDaemons(*machine) {
	w.note("fault: time daemons stop", "")
	for _, m := range w.machinesWhere(func(*machine) bool { return w.chance(0.7) }) {
		m.unsynchronized, w.earlyBy = true, believedLead
	}
}
