package command

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// An alarm is a head at its shard's first hash, named by a time, a stamp and a key's row. A key gets one only if its
// expiry comes nearer, and an alarm that finds its key alive is set again. So to renew a lifetime costs nothing.

const (
	// longestAlarm bounds how long one can outlive its key.
	longestAlarm = 24 * time.Hour
	// alarmLife is when one that nobody has looked at becomes ordinary garbage, and snooze when a key that could not go is tried again.
	alarmLife, snooze = time.Hour, 100 * time.Millisecond

	alarmKeyOffset = 1 + 8 + idLen
)

func alarmName(at cluster.Millis) []byte {
	return binary.BigEndian.AppendUint64([]byte{ofAlarm}, uint64(at))
}

func alarmTime(name []byte) cluster.Millis { return cluster.Millis(binary.BigEndian.Uint64(name[1:])) }

// alarmDue returns when a key or one of its fields expires, or zero.
func (rec *record) alarmDue() cluster.Millis {
	switch rec.kind {
	case absent:
		return 0
	case timedHash:
		s, _ := rec.decodeShape()
		return cluster.Earliest(rec.expiry, s.due)
	}
	return rec.expiry
}

func alarmHead(x *request, at cluster.Millis, id ownerID, keyRow []byte) head {
	return head{hash: rowHash(x.Span.Lo), class: stagedRows, name: append(append(alarmName(at), id[:]...), keyRow...)}
}

func removeAlarm(x *request, alarm head) {
	if x.read(&alarm) == nil && alarm.size > 0 {
		x.removeHead(&alarm)
	}
}

// setAlarm stores one. A write's has a new id, and so needs no read. The sweep's have none, so that a key's alarms merge.
func setAlarm(x *request, at cluster.Millis, id ownerID, keyRow []byte) {
	at = min(at, x.Now.Add(longestAlarm))
	h := alarmHead(x, at, id, keyRow)
	if id == (ownerID{}) && x.read(&h) != nil {
		return
	}
	h.kind, h.expiry = stringKind, at.Add(alarmLife)
	if key := parseHead(keyRow); key.isBell() {
		h.expiry = at.Add(bellLife)
	}
	putExcused(x, &h)
	x.Alarm = cluster.Earliest(x.Alarm, at)
}

// putExcused stores a head that a full machine takes too, since it must not refuse lifetimes.
func putExcused(x *request, h *head) {
	added, stored := x.AddedBytes, x.StoredBytes
	x.putHead(h)
	x.ExcusedBytes, x.StoredBytes = x.ExcusedBytes+x.AddedBytes-added, stored
}

// findAlarmed is FindGarbage for the keys whose alarms are due. It sets Alarm to the time of the next.
func findAlarmed(x *request, s eval.Search, limit int) (f eval.Findings) {
	first, from := rowHash(x.Span.Lo), s.From
	if from == nil {
		from = appendRowKey(nil, first, stagedRows, alarmName(s.Alarms))
	}
	later := appendRowKey(nil, first, stagedRows, alarmName(x.Now+1))
	f.Next = x.walk(from, later, limit, func(h *head) {
		f.Garbage = append(f.Garbage, eval.Garbage{Row: bytes.Clone(h.name[alarmKeyOffset:]), Alarm: h.appendKey(nil)})
	})
	if f.Next == nil {
		rest := x.walk(later, appendRowKey(nil, first, stagedRows, []byte{ofAlarm + 1}), 1, func(h *head) { f.Next = h.appendKey(nil) })
		if f.Next == nil {
			f.Next = rest
		}
	}
	if f.Next != nil {
		x.Alarm = alarmTime(f.Next[nameOffset:])
	}
	return f
}

// resetAlarm removes the alarm by which some garbage was found, and sets the next if the key still needs one.
func resetAlarm(x *request, g *eval.Garbage) {
	removeAlarm(x, parseHead(g.Alarm))
	if !x.Span.Contains(g.Row) {
		return // it went with a split
	}
	key, due := parseHead(g.Row), x.Now
	if !x.lockedOut(g.Row) && x.read(&key) == nil {
		if due = key.stored.alarmDue(); key.isBell() {
			judgeBell(x, &key)
			return
		}
	}
	if due != 0 && EventKinds(x.Notify)&expiredEvents != 0 || key.isBell() {
		setAlarm(x, max(due, x.Now.Add(snooze)), ownerID{}, g.Row)
	}
}
