package cluster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// MaxShards bounds a cluster's shard count.
const MaxShards = 1 << 22

// Spec is what is fixed when a cluster is created. The zero value means that
// there is no cluster yet.
type Spec struct {
	ID     ID     `json:"id"`
	Shards uint32 `json:"shards"`
	Cells  uint16 `json:"cells"`
}

// Validate says why no cluster can have these counts.
func (s Spec) Validate() error {
	if s.Shards < 1 || s.Shards > MaxShards {
		return fmt.Errorf("a cluster needs 1 to %d shards, not %d", MaxShards, s.Shards)
	}
	if s.Cells < 1 || uint32(s.Cells) > s.Shards {
		return fmt.Errorf("a cluster needs at least one cell and a shard for each, not %d cells for %d shards", s.Cells, s.Shards)
	}
	return nil
}

// Tag returns the part of a key that decides its place: the text between its
// first pair of braces if there is any, or else the whole key.
func Tag(key []byte) []byte {
	if _, rest, ok := bytes.Cut(key, []byte{'{'}); ok {
		if end := bytes.IndexByte(rest, '}'); end > 0 {
			return rest[:end]
		}
	}
	return key
}

// Hash returns a key's position in the hash space. Stored data depends on it.
func Hash(key []byte) uint64 { return xxhash.Sum64(Tag(key)) }

// ShardOf returns the shard whose range holds a hash.
func (s Spec) ShardOf(hash uint64) ShardID {
	shard, _ := bits.Mul64(hash, uint64(s.Shards))
	return ShardID(shard)
}

// FirstHash returns the lowest hash in a data shard.
func (s Spec) FirstHash(shard ShardID) uint64 {
	first, rest := bits.Div64(uint64(shard), 0, uint64(s.Shards))
	if rest != 0 {
		first++
	}
	return first
}

// CellOf returns the cell whose machines hold a shard.
func (s Spec) CellOf(shard ShardID) CellID {
	return CellID(uint32(shard) % uint32(s.Cells))
}

// CountIn counts a cell's shards.
func (s Spec) CountIn(cell CellID) int {
	return int((s.Shards - uint32(cell) + uint32(s.Cells) - 1) / uint32(s.Cells))
}

// ShardsIn lists a cell's shards in order.
func (s Spec) ShardsIn(cell CellID) []ShardID {
	var shards []ShardID
	for shard := uint32(cell); shard < s.Shards; shard += uint32(s.Cells) {
		shards = append(shards, ShardID(shard))
	}
	return shards
}

// Has reports whether the cluster has such a shard.
func (s Spec) Has(shard ShardID) bool {
	return uint32(shard) < s.Shards
}

// dataRows is the first byte of a row's key. Zero is left to the store for its
// own rows, and one was used by the first release.
const dataRows = 2

// RowPrefixLen is the length of what AppendRowPrefix adds.
const RowPrefixLen = 9

// AppendRowPrefix starts the key of a row that belongs to a hash.
func AppendRowPrefix(dst []byte, hash uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, dataRows), hash)
}

// RowHash returns the hash that AppendRowPrefix put in a row key.
func RowHash(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// Span returns the range of row keys that a shard owns.
func (s Spec) Span(shard ShardID) rows.Span {
	span := rows.Span{Lo: AppendRowPrefix(nil, s.FirstHash(shard)), Hi: []byte{dataRows + 1}}
	if uint32(shard)+1 < s.Shards {
		span.Hi = AppendRowPrefix(nil, s.FirstHash(shard+1))
	}
	return span
}
