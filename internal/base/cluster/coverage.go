package cluster

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
)

// Coverage is a fingerprint of some ranges of hashes, which add up as their coverages do. It is the
// sum of a hash of each range's end, less one of its start, so it does not depend on where ranges were split.
type Coverage uint64

// Coverage returns that of one range.
func (r HashRange) Coverage() Coverage {
	seam := func(last uint64) Coverage {
		return Coverage(xxhash.Sum64(binary.BigEndian.AppendUint64(make([]byte, 0, 8), last)))
	}
	if r.First == 0 {
		return seam(r.Last)
	}
	return seam(r.Last) - seam(r.First-1)
}

// Whole reports whether the ranges have every hash once.
func (c Coverage) Whole() bool { return c == HashRange{Last: math.MaxUint64}.Coverage() }
