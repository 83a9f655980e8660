package detsim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/core/router"
)

const (
	// diskReserve is what nodes keep free, in proportion to their small checkpoints.
	diskReserve = 256 << 10
	// spareBytes is what a disk that is about to fill has beyond its reserve.
	spareBytes  = 96 << 10
	fillerBytes = 4 << 10

	disksFilled = "hazard: writes go on until disks are full"
)

// size returns the bytes that an image takes.
func (i *image) size() int64 {
	size := len(i.Identity)
	for _, state := range i.States {
		size += len(state)
	}
	for _, r := range i.Log {
		for _, e := range r.Entries {
			size += len(e.Data)
		}
	}
	return int64(size) + i.rowBytes
}

// free returns the bytes left on a machine's disk.
func (m *machine) free() int64 {
	switch h := &m.health; {
	case h.full:
		return 0
	case h.tight:
		return diskReserve - 1
	case h.size == 0:
		return 1 << 40
	default:
		return max(h.size-m.image.size(), 0)
	}
}

var errNoInodes = errors.New("no inodes are left")

func (d *drive) Shortage() error {
	if d.m.health.noInodes {
		return errNoInodes
	}
	return nil
}

// outOfSpace reports whether writes must wait. The store keeps a little for deleting a replica.
func (d *drive) outOfSpace() bool {
	dropping := slices.ContainsFunc(d.changes, func(c *change) bool { return c.kind == deletion })
	return d.m.health.full || (d.m.free() == 0 && !dropping)
}

// fillDisks leaves every disk, or all but the leader's, little room, and writes far more than that.
func (s *stage) fillDisks() {
	small := s.running()
	if s.chance(0.3) {
		small = slices.DeleteFunc(small, func(m *machine) bool { return m == s.lead })
	}
	s.shrinkDisks(small)
	saved := s.overfill(func(m *machine) bool { return m.free() < diskReserve/8 })
	if s.staysOneCell() && s.chance(0.5) { // or they might join another cell
		s.addEmptyMachines()
		s.mustGrow("writes stay refused after empty machines joined", healTime)
	}
	s.deleteAll(saved)
	s.mustGrow("writes stay refused after deletes", healTime)
}

func (s *stage) shrinkDisks(machines []*machine) {
	s.note("fault: small disks", "%v", machines)
	for _, m := range machines {
		held := m.image.size()
		m.health.size = held + diskReserve + spareBytes
		if held > spareBytes/2 { // the room that a node keeps to compact this would leave it full after any deletes
			m.health.size += held + held/disk.RowsPerGarbage
		}
		s.undoAfter(time.Hour, func() { m.health.size = 0 })
	}
}

func (s *stage) addEmptyMachines() {
	for _, m := range s.members(s.shard) {
		s.spare(m)
	}
}

// grow writes a new key in the story's shard.
func (s *stage) grow() (*key, error) {
	k := &key{name: fmt.Sprintf("{%s}%d", s.key.name, s.traffic.clock), shard: s.shard}
	return k, s.call(s.near, k, request{verb: "SET", value: strings.Repeat("x", fillerBytes)}).err
}

// overfill writes more than fits, and returns the keys that were saved. No machine may pass its limit.
func (s *stage) overfill(overrun func(*machine) bool) (saved []*key) {
	refused := 0
	for range (diskReserve + 2*spareBytes) / fillerBytes {
		k, err := s.grow()
		switch {
		case err == nil:
			saved = append(saved, k)
		case errors.Is(err, router.ErrNotApplied):
			refused++
		default:
			fail("a write to a full disk got no clear refusal", "%v", err)
		}
		if i := slices.IndexFunc(s.running(), overrun); i >= 0 {
			fail("writes were taken beyond a machine's space", "%s, after %d keys", s.running()[i].name, len(saved))
		}
	}
	s.reachedIf(refused > 0, disksFilled)
	s.mustServe("a full disk stopped reads", maxStall, s.far, s.key, s.key.read)
	return saved
}

func (s *stage) deleteAll(keys []*key) {
	for _, k := range keys {
		s.mustServe("a full disk stopped deletes", hold, s.far, k, func() request { return request{verb: "DEL"} })
	}
}

func (s *stage) mustGrow(check string, limit time.Duration) {
	var k *key
	var err error
	if !s.await(limit, func() bool {
		s.pass(200 * time.Millisecond)
		k, err = s.grow()
		return err == nil
	}) {
		fail(check, "shard %d, after %v: %v", s.shard, limit, err)
	}
	s.deleteAll([]*key{k})
}
