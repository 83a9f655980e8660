package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// pendingStamp is the stamp of commands that run as a read. No write has it. The write that stages their changes puts its own in its place.
const pendingStamp = 0

// restamp gives a stamp to the keys and the new collections whose stamp is pending.
func (s *staged) restamp(x *request) {
	renamed := func(id []byte) bool {
		pending := binary.BigEndian.Uint64(id) == pendingStamp
		if pending {
			binary.BigEndian.PutUint64(id, x.Stamp)
		}
		return pending
	}
	for i := range s.changes {
		c := &s.changes[i]
		if of := class(c.Key[nameOffset-1]); (of == memberRows || of == garbageRows) && len(c.Key) >= partOffset {
			c.Key = bytes.Clone(c.Key)
			renamed(c.Key[nameOffset:])
			continue
		}
		rec, ok := decodeRecord(c.Value)
		if !ok || !isHead(c.Key) || rec.stamp != pendingStamp {
			continue
		}
		if shape, _ := rec.decodeShape(); shape.id != (ownerID{}) && renamed(shape.id[:]) {
			_, rec.payload = shape.encode(rec.kind.family(), &x.payload)
		}
		c.Value = codec.AppendBytes(codec.AppendUints(nil, uint64(rec.kind), x.Stamp, uint64(rec.expiry)), rec.payload)
		s.effects.AddedBytes += int64(stampBytes(x.Stamp) - stampBytes(pendingStamp))
		before, _ := x.Tx.Get(c.Key)
		if old, _ := decodeRecord(before); old.kind != absent {
			s.effects.ExcusedBytes += int64(max(stampBytes(x.Stamp)-stampBytes(old.stamp), 0))
		}
	}
	slices.SortFunc(s.changes, func(a, b rows.Change) int { return bytes.Compare(a.Key, b.Key) })
}
