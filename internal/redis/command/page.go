package command

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A slot whose names do not fit in one reply takes several pages. Each reads all of it, and keeps some of
// its slotParts, to which names belong by their hash. The cursor then has the next part above its cursorBits, and still fits a double.
const slotParts = 1 << (53 - cursorBits)

// page gathers the keys of one SCAN, which come in the order of their slots.
type page struct {
	keys Args
	size int
	// Of its first slot, it has only the parts from lo up to hi.
	slot, lo, hi uint64
	// dropped is told of each name that it does not keep, unless it is nil.
	dropped func(name []byte)
}

func keySlot(key []byte) uint64 { return cluster.Hash(key) >> slotBits }

func keyPart(key []byte) uint64 { return xxhash.Sum64(key) % slotParts }

// add takes the next key, and reports false if the page ends before that key's slot.
func (p *page) add(key []byte) bool {
	slot := keySlot(key)
	switch {
	case slot == p.slot && (keyPart(key) < p.lo || keyPart(key) >= p.hi):
		p.drop(key)
		return true
	case slot == p.slot:
	case p.hi < slotParts:
		return false
	case len(p.keys) == 0:
		p.slot, p.lo = slot, 0
	}
	p.keys, p.size = append(p.keys, bytes.Clone(key)), p.size+len(key) // or it would keep those that were dropped in memory
	if p.size > MaxReplyBytes && slot != p.slot {
		p.remove(func(key []byte) bool { return keySlot(key) == slot })
		return false
	}
	for p.size > MaxReplyBytes && p.hi > p.lo+1 {
		p.hi = (p.lo + p.hi) / 2
		p.remove(func(key []byte) bool { return keyPart(key) >= p.hi })
	}
	return true
}

func (p *page) remove(which func(key []byte) bool) {
	p.keys = slices.DeleteFunc(p.keys, func(key []byte) bool {
		goes := which(key)
		if goes {
			p.size -= len(key)
			p.drop(key)
		}
		return goes
	})
}

func (p *page) drop(key []byte) {
	if p.dropped != nil {
		p.dropped(key)
	}
}

// endBefore returns Scan's results, for a page that has read all up to a slot.
func (p *page) endBefore(slot uint64) (cursor uint64, keys Args, err error) {
	if p.hi < slotParts {
		return p.hi<<cursorBits | p.slot, p.keys, nil
	}
	return slot, p.keys, nil
}
