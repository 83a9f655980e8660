package wire

import (
	"github.com/klauspost/compress/snappy"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// In a wave nearly every shard has news, and all of it goes to a machine that stays, whose link has the shards to save.
// The reports of a node's shards are much alike, so several together are sent compressed.

const (
	leastPacked      = 4
	maxUnpackedBytes = 64 << 20
)

// Pack moves Shards and Strays into Packed, if they are more than a few.
func (r *Report) Pack() {
	if len(r.Shards)+len(r.Strays) >= leastPacked {
		r.Packed = snappy.Encode(nil, codec.Marshal(&Report{Shards: r.Shards, Strays: r.Strays}))
		r.Shards, r.Strays = nil, nil
	}
}

// Unpacked returns the report as it was before Pack, or nil if that cannot be read.
func (r *Report) Unpacked() *Report {
	if r.Packed == nil {
		return r
	}
	if size, err := snappy.DecodedLen(r.Packed); err != nil || size > maxUnpackedBytes {
		return nil
	}
	var lists Report
	if plain, err := snappy.Decode(nil, r.Packed); err != nil || codec.Unmarshal(plain, &lists) != nil {
		return nil
	}
	whole := *r
	whole.Shards, whole.Strays, whole.Packed = lists.Shards, lists.Strays, nil
	return &whole
}
