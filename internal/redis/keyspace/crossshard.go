package keyspace

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

// CrossShard is what limits and locks a request that is a part of a transaction across shards.
type CrossShard struct {
	// ReplyLimit, unless it is zero, bounds the bytes of the reply.
	ReplyLimit int
	// Versions has the version of each lockable head as it was first read, by the key of its row.
	Versions map[string]uint64
	// headBytes sums the lengths of those keys.
	headBytes int
	// Image is set if the rows are a copy of several shards'. No versions are noted then.
	Image Image
}

func (s *CrossShard) overLimit(reply []byte) bool {
	return s.ReplyLimit != 0 && len(reply) > s.ReplyLimit
}

// note takes in a key's row that was just read. The value is nil if there is none.
func (s *CrossShard) note(row, value []byte) {
	if _, known := s.Versions[string(row)]; !known && s.Image == nil {
		s.Use(row, VersionOf(value))
	}
}

// Use has a row locked or checked.
func (s *CrossShard) Use(row []byte, version uint64) {
	before := len(s.Versions)
	if s.Versions[string(row)] = version; len(s.Versions) > before {
		s.headBytes += len(row)
	}
}

// VersionOf returns a number that changes with any row of a key, or zero if it has none.
func VersionOf(head []byte) uint64 {
	if head == nil {
		return 0
	}
	rec, _ := DecodeRecord(head)
	if rec.Kind > SpilledHash { // some of whose rows the sweep removes without a new stamp
		return xxhash.Sum64(head) | 1
	}
	return rec.Stamp + 1
}

// LockedOut reports whether another transaction has locked a row.
func (x *Access) LockedOut(row []byte) bool {
	lock, locked := x.Locks.Get(row)
	return locked && !bytes.Equal(lock.Value, x.Owner)
}

// CheckLock gives the request up if it must wait for a row.
func (x *Access) CheckLock(row []byte) error {
	if x.Locks == nil || !x.LockedOut(row) {
		return nil
	}
	x.Block(bytes.Clone(row))
	return ErrDeferred
}
