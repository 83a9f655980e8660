package detsim

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// An old disk comes in three ways. One that is *reverted* in place cannot be told from the true one. A *copy* has another
// cluster.Seal, as the store would give it. A *twin* is a copy that runs beside its original. These stories start copies.

const (
	copiedDisk  = "fault: copied disk"
	clonedDisks = "fault: clones that only their addresses tell apart"
	cellCopied  = "hazard: every machine starts from a copy of an old disk"
)

// copyOf returns another disk with an image's contents.
func (w *world) copyOf(i *image) *image {
	c := i.clone()
	c.Seal = i.Seal.OfCopy(w.rand.Uint64())
	return c
}

// copied puts copies in the place of some snapshots.
func (w *world) copied(taken *snapshots) *snapshots {
	for i := range taken.images {
		taken.images[i] = w.copyOf(taken.images[i])
	}
	return taken
}

// copyDisk restarts a machine on a copy of its disk, or of an earlier image.
func (w *world) copyDisk(m *machine) {
	if m.image.Identity != nil {
		w.rollBack(copiedDisk, m, func() { m.image = w.copyOf(pick(w, append(slices.Clone(m.backups), m.image)...)) })
	}
}

// startAllOnCopies starts every machine from a copy that lacks a write. Nobody is left who knows better, and yet they must serve nothing.
// When the true disks are back, that was a power loss. Half of the time only their addresses tell the copies from their originals.
func (s *stage) startAllOnCopies() {
	s.rest()
	taken := snapshot(s.running())
	everyone := func() bool { return slices.Equal(taken.of, s.machinesWhere(func(*machine) bool { return true })) }
	if !s.overwrite() || !everyone() || !s.withinPromise(harm{restarted: taken.of}) {
		return
	}
	moveBack := func() {}
	if s.chance(0.5) {
		s.copied(taken)
	} else {
		moveBack = s.moveAnonymously(taken.of)
	}
	mend := s.restoreUnheard(taken, cellCopied)
	moveBack()
	s.swapDisks(taken)
	mend()
}

// moveAnonymously gives each machine the address of another for its next start, and no fact that would tell its disk from a clone.
func (w *world) moveAnonymously(machines []*machine) (moveBack func()) {
	w.note(clonedDisks, "%v", machines)
	addrs := map[*machine]string{}
	for _, m := range machines {
		addrs[m], m.anonymous = m.facts.Addr, true
	}
	w.rotateAddresses(slices.Clone(machines))
	return func() {
		for _, m := range machines {
			m.facts.Addr, m.anonymous = addrs[m], false
		}
	}
}

// trustCopies gives --trust-copy where the manual asks for it: a shard waits for the vote of a disk whose original is gone.
// The faults avoid that, but cannot foresee that a twin which has given way is still admitted. No write may be lost by it.
func (w *world) trustCopies() {
	for _, m := range w.running() {
		awaited := func(shard cluster.ShardID) bool { return w.stopped(shard) && w.mustDoubtCopy(shard, m) }
		if m.twinned() || !slices.ContainsFunc(w.shards(), awaited) {
			continue
		}
		w.note("state: the operator trusts a copy", "%s", m.name)
		w.kill(m)
		m.trustCopy = true
		w.boot(m)
		m.trustCopy = false
		w.await(operatorDelay, func() bool { return !slices.ContainsFunc(w.shards(), w.stopped) })
	}
}

// mustDoubtCopy reports whether a machine is a shard's voter on a copy, and the shard has no other reason to wait than the tolerance:
// all voters are there, and the copies are a minority, but a majority together with two that may have been reverted. It counts without the product's rule.
func (w *world) mustDoubtCopy(shard cluster.ShardID, m *machine) bool {
	voters, copies, doubtful, among := 0, 0, 0, false
	for _, member := range w.ledger(shard).newest().Members {
		if !votes(&member) {
			continue
		}
		voters++
		switch home, s := w.survivor(shard, &member, harm{}); {
		case s == nil:
			return false
		case w.takenForCopy(shard, s):
			copies++
			among = among || home == m
		case s.doubtful:
			doubtful++
		}
	}
	return among && 2*copies <= voters && 2*(copies+min(doubtful, 2)) > voters
}
