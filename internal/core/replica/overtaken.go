package replica

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A client that gives a write up may go on through another gateway, which knows of no fence. So a leader sends an attempt back
// if it has already taken a write on its tag that was sent later. Only a gateway whose client still waits repeats it.
// The times decide nothing but that round trip. docs/replication.md has the argument.

// sentByTag has, for each group of tags, when the latest write that a node's leaders have taken was sent.
type sentByTag [wire.TagGroups]cluster.Millis

// sentInShard is the same for a leader's writes that may change any key, and for all of its writes.
type sentInShard struct{ anyKey, all cluster.Millis }

// note takes in a write that may change any key.
func (s *sentInShard) note(sent cluster.Millis) {
	s.anyKey, s.all = max(s.anyKey, sent), max(s.all, sent)
}

// overtaken reports whether a write must go back to its gateway, and otherwise notes it. One that the leader
// has begun on is not asked again, or a slow write would never end on a busy tag.
func (l *leader) overtaken(q *request) bool {
	if q.Sent == 0 || q.takenIn == l.term {
		return false
	}
	now, group := l.r.host.requestTime(), &l.r.host.sent[q.TagGroup%wire.TagGroups]
	// The time falls when a jump is mended. Notes from the future would send back every slow write until it had caught up.
	*group, l.sent = min(*group, now), sentInShard{min(l.sent.anyKey, now), min(l.sent.all, now)}
	latest := l.sent.all
	if q.TagGroup != 0 {
		latest = max(*group, l.sent.anyKey)
	}
	if q.Leeway != 0 && q.Sent+q.Leeway < latest {
		return true
	}
	sent := min(q.Sent, now) // or one clock that is ahead would send everybody's writes back
	if q.takenIn = l.term; q.TagGroup == 0 {
		l.sent.note(sent)
	} else {
		*group, l.sent.all = max(*group, sent), max(l.sent.all, sent)
	}
	return false
}
