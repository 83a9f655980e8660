package serve

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A client that gives a write up may go on through another gateway, which knows of no fence. So a leader sends an attempt back
// if it has already logged a write on its tag that was sent later. Only a gateway whose client still waits repeats it.
// The times decide nothing but that round trip. docs/replication.md has the argument.

// sentByTag has, for each group of tags, when the latest write that a node's leaders have logged was sent.
type sentByTag [wire.TagGroups]cluster.Millis

// sentInShard is the same for a leader's writes that may change any key, and for all of its writes.
type sentInShard struct{ anyKey, all cluster.Millis }

// note takes in a write that may change any key.
func (s *sentInShard) note(sent cluster.Millis) {
	s.anyKey, s.all = max(s.anyKey, sent), max(s.all, sent)
}

// returned has what jobs had gained towards ending when they were sent back, oldest first. The next attempt of each
// goes on from there. Each has cost a run and is kept for WaitFor, so they are few.
type returned []gains

type gains struct {
	from     cluster.NodeID
	seq      uint64
	lane     eval.Lane
	rows     []string
	lost, at time.Duration
	claim    *claim
}

// overtaken reports whether a write must go back to its gateway. That is asked before each evaluation, since others may pass
// a write that waits. After its run a slow job goes back only
// for a write that has used its rows (looks.go), or every run on a busy tag would be made twice.
func (l *Leader) overtaken(q *request) bool {
	if q.Sent == 0 {
		return false
	}
	now, group := l.front.time, &l.front.sent[q.TagGroup%wire.TagGroups]
	// The time falls when a fast counter is corrected. Notes from the future would send back every slow write until it had caught up.
	*group, l.sent = min(*group, now), sentInShard{min(l.sent.anyKey, now), min(l.sent.all, now)}
	latest := l.sent.all
	if q.TagGroup != 0 {
		latest = max(*group, l.sent.anyKey)
	}
	return q.Leeway != 0 && q.Sent+q.Leeway < latest
}

// NoteLogged is for when the replica starts, and whenever its log takes an entry that may hold a write.
func (s *Shard) NoteLogged() { s.loggedAt = s.front.now }

// inheritSent takes in the writes of earlier leaders. The write that has brought a takeover about was sent later, and need not go back.
func (l *Leader) inheritSent() { l.sent.note(l.front.time.Add(l.shard.loggedAt - l.front.now)) }

// noteSent takes in a write that has its place in the log.
func (l *Leader) noteSent(q *request) {
	sent := min(q.Sent, l.front.time) // or one clock that is ahead would send everybody's writes back
	if q.TagGroup == 0 {
		l.sent.note(sent)
	} else {
		group := &l.front.sent[q.TagGroup%wire.TagGroups]
		*group, l.sent.all = max(*group, sent), max(l.sent.all, sent)
	}
}

func (l *Leader) sendBack(q *request) {
	f := l.front
	if q.claim != nil {
		f.returned = append(f.returned, gains{q.from, q.Seq, q.lane, q.rows, q.lost, f.now, q.claim})
	}
	f.reply(q, wire.Reply{Status: wire.Overtaken, Term: l.term, Time: f.time})
}

// restore gives a new attempt what its last one had.
func (r *returned) restore(q *request, now time.Duration) {
	if len(*r) == 0 || q.Offer != 0 || q.Inquiry {
		return
	}
	*r = slices.DeleteFunc(*r, func(g gains) bool {
		own := g.from == q.from && g.seq == q.Seq
		if own {
			q.lane, q.rows, q.lost, q.claim = g.lane, g.rows, g.lost, g.claim
		}
		return own || now-g.at > WaitFor
	})
}
