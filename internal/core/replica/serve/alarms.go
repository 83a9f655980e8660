package serve

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A pass over a large shard can take hours, which is too late to tell of an expiry. So while events are wanted,
// writes leave alarms: rows in the order of their times, which name their keys. A listening gateway has one too. The sweep looks at those first.

// alarms is what a leader knows of them.
type alarms struct {
	// next is no later than the first, or zero if there is none. From, unless it is nil, is a row that is no later either.
	next cluster.Millis
	from []byte
	// rested is when it may look again, so that keys which expire close together share an entry.
	rested time.Duration
	// found are the keys of those that the last look found due, and that are still there.
	found []eval.Garbage
}

func (a *alarms) note(at cluster.Millis, row []byte) {
	if at != 0 && at == a.next {
		a.from = nil
	} else if at != 0 && (a.next == 0 || at < a.next) {
		a.next, a.from = at, row
	}
}

// noteAlarm takes in that there may be one at some time, unless that is zero.
func (s *sweep) noteAlarm(at cluster.Millis) {
	s.alarms.note(at, nil)
	if at != 0 {
		s.reviewBy(max(s.alarmAt(), s.leader.front.now+TickInterval))
	}
}

// alarmAt returns when to take a step for the alarms, or never.
func (s *sweep) alarmAt() time.Duration {
	f := s.leader.front
	if (s.alarms.next == 0 && len(s.alarms.found) == 0) || !s.leader.mayWrite() {
		return never
	} else if len(s.alarms.found) > 0 {
		return f.now
	}
	return max(f.now+s.alarms.next.Sub(max(s.leader.tip.Time, s.leader.shard.time())), s.alarms.rested)
}

// alarmTask is a look at the alarms that are due.
type alarmTask struct {
	searchTask
	looked alarms
}

func (t *alarmTask) prepare(call *eval.Call) ([]*rows.Layer, bool) {
	s := t.sweep
	if t.limit = s.prepareStep(call); t.limit == 0 {
		s.dropStep()
		return nil, false
	}
	t.looked, s.alarms = s.alarms, alarms{} // what is written from now on tells of itself
	t.Search = eval.Search{Alarms: t.looked.next, From: t.looked.from}
	return s.leader.unappliedRows(), true
}

// finish goes past the alarms that it has found. They stay in the sweep's hands until they are removed.
func (t *alarmTask) finish(call *eval.Call) {
	s := t.sweep
	if s.leader.shard.failed(call, "looking for expired keys") {
		t.fail()
		return
	}
	if s.alarms.note(call.Alarm, t.found.Next); call.Alarm == 0 || call.Alarm > call.Now {
		s.alarms.rested = s.leader.front.now + LazyInterval
	}
	s.alarms.found = t.found.Garbage
	s.endStep()
}

func (t *alarmTask) fail() {
	t.sweep.alarms.note(t.looked.next, t.looked.from)
	t.sweep.dropStep()
}
