package command

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// An alarm is a head at its shard's first hash, named by a time, a stamp and a key's row. A key gets one only if its
// expiry comes nearer, and an alarm that finds its key alive is set again. So to renew a lifetime costs nothing.

const (
	// longestAlarm bounds how long one can outlive its key.
	longestAlarm = 24 * time.Hour
	// alarmLife is when one that nobody has looked at becomes ordinary garbage, and snooze when a key that could not go is tried again.
	alarmLife, snooze = time.Hour, 100 * time.Millisecond
)

func alarmName(at cluster.Millis) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace.OfAlarm}, uint64(at))
}

func alarmTime(name []byte) cluster.Millis { return cluster.Millis(binary.BigEndian.Uint64(name[1:])) }

// alarmDue returns when a key or one of its fields expires, or zero.
func alarmDue(rec *keyspace.Record) cluster.Millis {
	switch rec.Kind {
	case keyspace.Absent:
		return 0
	case keyspace.TimedHash:
		s, _ := rec.DecodeShape()
		return cluster.Earliest(rec.Expiry, s.Due)
	}
	return rec.Expiry
}

func alarmHead(x *Request, at cluster.Millis, id keyspace.OwnerID, keyRow []byte) keyspace.Head {
	return keyspace.Head{Hash: keyspace.RowHash(x.Span.Lo), Class: keyspace.StagedRows, Name: append(append(alarmName(at), id[:]...), keyRow...)}
}

// CancelAlarm removes the alarm without an id that was set for a key's row and some time.
func CancelAlarm(x *Request, at cluster.Millis, keyRow []byte) {
	removeAlarm(x, alarmHead(x, at, keyspace.OwnerID{}, keyRow))
}

func removeAlarm(x *Request, alarm keyspace.Head) {
	if x.ReadHead(&alarm) == nil && alarm.Size > 0 {
		x.RemoveHead(&alarm)
	}
}

// SetAlarm stores an alarm for a key's row. A write's has a new id, and so needs no read. The sweep's have none, so that a key's alarms merge.
func SetAlarm(x *Request, at cluster.Millis, id keyspace.OwnerID, keyRow []byte) {
	at = min(at, x.Now.Add(longestAlarm))
	h := alarmHead(x, at, id, keyRow)
	if id == (keyspace.OwnerID{}) && x.ReadHead(&h) != nil {
		return
	}
	h.Kind, h.Expiry = keyspace.StringKind, at.Add(alarmLife)
	if key := keyspace.ParseHead(keyRow); isBell(&key) {
		h.Expiry = at.Add(BellLife)
	}
	x.PutExcused(&h)
	x.Alarm = cluster.Earliest(x.Alarm, at)
}

// findAlarmed is FindGarbage for the keys whose alarms are due. It sets Alarm to the time of the next.
func findAlarmed(x *Request, s eval.Search, limit int) (f eval.Findings) {
	first, from := keyspace.RowHash(x.Span.Lo), s.From
	if from == nil {
		from = keyspace.AppendRowKey(nil, first, keyspace.StagedRows, alarmName(s.Alarms))
	}
	later := keyspace.AppendRowKey(nil, first, keyspace.StagedRows, alarmName(x.Now+1))
	f.Next = x.Walk(from, later, limit, func(h *keyspace.Head) {
		f.Garbage = append(f.Garbage, eval.Garbage{Row: bytes.Clone(h.Name[keyspace.AlarmKeyOffset:]), Alarm: h.AppendKey(nil)})
	})
	if f.Next == nil {
		rest := x.Walk(later, keyspace.AppendRowKey(nil, first, keyspace.StagedRows, []byte{keyspace.OfAlarm + 1}), 1, func(h *keyspace.Head) { f.Next = h.AppendKey(nil) })
		if f.Next == nil {
			f.Next = rest
		}
	}
	if f.Next != nil {
		x.Alarm = alarmTime(f.Next[keyspace.NameOffset:])
	}
	return f
}

// resetAlarm removes the alarm by which some garbage was found, and sets the next if the key still needs one.
func resetAlarm(x *Request, g *eval.Garbage) {
	removeAlarm(x, keyspace.ParseHead(g.Alarm))
	if !x.Span.Contains(g.Row) {
		return // it went with a split
	}
	key, due := keyspace.ParseHead(g.Row), x.Now
	if !x.LockedOut(g.Row) && x.ReadHead(&key) == nil {
		if due = alarmDue(&key.Stored); isBell(&key) {
			broker.JudgeBell(x, key)
			return
		}
	}
	if due != 0 && EventKinds(x.Notify)&expiredEvents != 0 || isBell(&key) {
		SetAlarm(x, max(due, x.Now.Add(snooze)), keyspace.OwnerID{}, g.Row)
	}
}
