package command

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Keys have no alarms from a time when expiry events were off, or their shard followed another server. When such a time ends,
// the shard is armed: a head joins the queue of deleted collections, and the sweep gives each key its alarm before that head goes.
// Its payload is the row to go on from.

var armingName = []byte("arm")

func (h *head) isArming() bool { return h.class == garbageRows && bytes.Equal(h.name, armingName) }

// beginArming does so from the first key, if some kinds of events need it.
func beginArming(x *request, kinds EventKinds) error {
	if kinds&expiredEvents == 0 || x.Keys == 0 {
		return nil
	}
	h := head{hash: rowHash(x.Span.Lo), class: garbageRows, name: armingName}
	err := x.read(&h)
	if err == nil {
		h.payload, x.Dead = nil, true
		putExcused(x, &h)
	}
	return err
}

// arm takes a step, and reports whether that was the last.
func (s *sweeper) arm(h *head) (done bool) {
	x := s.x
	if EventKinds(x.Notify)&expiredEvents == 0 || h.hash != rowHash(x.Span.Lo) { // as after a split that was given up
		return true
	}
	var keys [][]byte
	var times []cluster.Millis
	h.payload = x.walk(h.payload, x.Span.Hi, s.room(), func(key *head) {
		if due := key.stored.alarmDue(); key.class == keyRows && due != 0 {
			keys, times = append(keys, key.appendKey(nil)), append(times, max(due, x.Now))
		}
	})
	for i, key := range keys {
		setAlarm(x, times[i], ownerID{}, key)
	}
	if h.payload == nil {
		return true
	}
	putExcused(x, h)
	return false
}
