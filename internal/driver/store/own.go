package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// The store's own rows sort before all others.
const (
	identityKey = "\x00identity"
	logMarkKey  = "\x00log"
	statePrefix = "\x00state"
)

// ownRow sets one of the store's own rows, or deletes it.
type ownRow struct {
	key     string
	value   []byte
	deleted bool
}

func stateKey(shard cluster.ShardID) string {
	return string(binary.BigEndian.AppendUint32([]byte(statePrefix), uint32(shard)))
}

// logMark says where the log starts. It moves atomically with a checkpoint.
type logMark struct{ salt, start uint64 }

func (m logMark) row() ownRow {
	return ownRow{key: logMarkKey, value: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.salt), m.start)}
}

func (s *Store) readOwnRows() (disk.Contents, logMark, error) {
	contents := disk.Contents{States: map[cluster.ShardID][]byte{}}
	var mark logMark
	v := view{db: s.db, fail: s.fail}
	v.Scan(rows.Span{Lo: []byte{0}, Hi: []byte{1}}, func(key, value []byte) bool {
		shard, isState := bytes.CutPrefix(key, []byte(statePrefix))
		switch {
		case isState && len(shard) == 4:
			contents.States[cluster.ShardID(binary.BigEndian.Uint32(shard))] = bytes.Clone(value)
		case string(key) == identityKey:
			contents.Identity = bytes.Clone(value)
		case string(key) == logMarkKey && len(value) == 16:
			mark = logMark{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}
		default:
			return v.ok(fmt.Errorf("%w: unknown row %q", disk.ErrDamaged, key))
		}
		return true
	})
	return contents, mark, v.Close()
}
