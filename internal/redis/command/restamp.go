package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// pendingStamp is the stamp of commands that run as a read. No write has it. The write that stages their changes puts its own in its place.
const pendingStamp = 0

// restamp gives a stamp to the keys and the new collections whose stamp is pending.
func (s *staged) restamp(x *Request) {
	renamed := func(id []byte) bool {
		pending := binary.BigEndian.Uint64(id) == pendingStamp
		if pending {
			binary.BigEndian.PutUint64(id, x.Stamp)
		}
		return pending
	}
	for i := range s.changes {
		c := &s.changes[i]
		if of := keyspace.Class(c.Key[keyspace.NameOffset-1]); (of == keyspace.MemberRows || of == keyspace.GarbageRows) && len(c.Key) >= keyspace.PartOffset {
			c.Key = bytes.Clone(c.Key)
			renamed(c.Key[keyspace.NameOffset:])
			continue
		}
		rec, ok := keyspace.DecodeRecord(c.Value)
		if !ok || !isHead(c.Key) || rec.Stamp != pendingStamp {
			continue
		}
		if shape, _ := rec.DecodeShape(); shape.ID != (keyspace.OwnerID{}) && renamed(shape.ID[:]) {
			_, rec.Payload = shape.Encode(rec.Kind.Family(), &x.Scratch)
		}
		c.Value = codec.AppendBytes(codec.AppendUints(nil, uint64(rec.Kind), x.Stamp, uint64(rec.Expiry)), rec.Payload)
		s.effects.AddedBytes += int64(keyspace.StampBytes(x.Stamp) - keyspace.StampBytes(pendingStamp))
		before, _ := x.Tx.Get(c.Key)
		if old, _ := keyspace.DecodeRecord(before); old.Kind != keyspace.Absent {
			s.effects.ExcusedBytes += int64(max(keyspace.StampBytes(x.Stamp)-keyspace.StampBytes(old.Stamp), 0))
		}
	}
	slices.SortFunc(s.changes, func(a, b rows.Change) int { return bytes.Compare(a.Key, b.Key) })
}
