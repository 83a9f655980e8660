package command

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// Keys have no alarms from a time when expiry events were off, or their shard followed another server. When such a time ends,
// the shard is armed: a head joins the queue of deleted collections, and the sweep gives each key its alarm before that head goes.
// Its payload is the row to go on from.

// BeginArming does so from the first key, if some kinds of events need it.
func BeginArming(x *Request, kinds EventKinds) error {
	if kinds&expiredEvents == 0 || x.Keys == 0 {
		return nil
	}
	h := keyspace.Head{Hash: keyspace.RowHash(x.Span.Lo), Class: keyspace.GarbageRows, Name: keyspace.ArmingName}
	err := x.ReadHead(&h)
	if err == nil {
		h.Payload, x.Dead = nil, true
		x.PutExcused(&h)
	}
	return err
}

// Arm takes a step, and reports whether that was the last.
func (k housekeeper) Arm(h keyspace.Head, room int) (done bool) {
	x := k.x
	if EventKinds(x.Notify)&expiredEvents == 0 || h.Hash != keyspace.RowHash(x.Span.Lo) { // as after a split that was given up
		return true
	}
	var keys [][]byte
	var times []cluster.Millis
	h.Payload = x.Walk(h.Payload, x.Span.Hi, room, func(key *keyspace.Head) {
		if due := alarmDue(&key.Stored); key.Class == keyspace.KeyRows && due != 0 {
			keys, times = append(keys, key.AppendKey(nil)), append(times, max(due, x.Now))
		}
	})
	for i, key := range keys {
		SetAlarm(x, times[i], keyspace.OwnerID{}, key)
	}
	if h.Payload == nil {
		return true
	}
	x.PutExcused(&h)
	return false
}
