package cluster

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// MaxShards bounds a cluster's shard count.
const MaxShards = 1 << 22

// Spec is what is fixed when a cluster is created. The zero value means that
// there is no cluster yet. Shards and Cells are only the founding counts, and only a Map says where a key is.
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
