package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// attempt makes a write that its gateway has just sent, and that has yet to arrive.
func (w *world) attempt(group uint16, text string) *storyRequest {
	q := w.newRequest(strings.Fields(text))
	q.Sent, q.Leeway, q.TagGroup, q.outcomes = w.wall(), 10, group, map[string]int{}
	return q
}

func (w *world) arrives(at string, q *storyRequest, want string) {
	w.t.Helper()
	clear(q.outcomes)
	w.post(w.machine(at), q)
	if w.runUntil(answerWait, func() bool { return q.answered }); q.outcomes[want] != 1 {
		w.t.Errorf("%s: got %v, want %s", q.text, q.outcomes, want)
	}
}

func TestAWriteThatWasOvertakenGoesBackToItsGateway(t *testing.T) {
	const refused = "refused, overtaken"
	for name, tt := range map[string]struct {
		old, fresh uint16
		apart      time.Duration
		leeway     cluster.Millis
		leader     string
		want       string
	}{
		"on its tag":                     {1, 1, 20 * time.Millisecond, 10, "1", refused},
		"by a write to any key":          {1, 0, 20 * time.Millisecond, 10, "1", refused},
		"if it may change any key":       {0, 1, 20 * time.Millisecond, 10, "1", refused},
		"under an earlier leader":        {1, 1, 20 * time.Millisecond, 10, "2", refused},
		"not on another tag":             {1, 2, 20 * time.Millisecond, 10, "1", "OK"},
		"not within its leeway":          {1, 1, 5 * time.Millisecond, 10, "1", "OK"},
		"not if it does no harm if late": {1, 1, time.Second, 0, "1", "OK"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newStory(t)
			w.do("cluster", []string{"5", "5"})
			old := w.attempt(tt.old, "SET k old")
			old.Leeway = tt.leeway
			w.run(tt.apart)
			w.arrives("1", w.attempt(tt.fresh, "SET k new"), "OK")
			if tt.leader != "1" {
				w.do("transfer", []string{tt.leader})
				w.run(time.Second)
			}
			w.arrives(tt.leader, old, tt.want)
			old.Sent = w.wall()
			w.arrives(tt.leader, old, "OK")
		})
	}
}

func TestARepeatOfATakenWriteIsNotOvertaken(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	first := w.attempt(1, "INCR k")
	w.arrives("1", first, "1")
	w.run(time.Second)
	w.arrives("1", w.attempt(1, "INCR k"), "2")
	w.arrives("1", first, "1")
}

func TestAGatewaysFastClockSendsNoOthersWritesBack(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	ahead := w.attempt(1, "SET k ahead")
	ahead.Sent, ahead.Deadline = ahead.Sent.Add(time.Hour), ahead.Deadline.Add(time.Hour)
	w.machine("1").host.Wall = ahead.Sent // or it is refused as early
	w.arrives("1", ahead, "OK")
	w.run(time.Second)
	slow := w.attempt(1, "SET k slow")
	w.run(time.Second)
	w.arrives("1", slow, "OK")
}

func TestAMendedJumpDoesNotKeepSendingWritesBack(t *testing.T) {
	for _, group := range []uint16{0, 1} {
		w := newStory(t)
		w.do("cluster", []string{"5", "5"})
		ahead := w.attempt(group, "SET k ahead")
		ahead.Sent, ahead.Deadline = ahead.Sent.Add(time.Hour), ahead.Deadline.Add(time.Hour)
		w.machine("1").host.Sampled = ahead.Sent
		w.arrives("1", ahead, "OK")
		w.machine("1").host.Sampled = 0
		w.arrives("1", w.attempt(1, "SET k prompt"), "OK")
		w.run(time.Second)
		slow := w.attempt(group, "SET k slow")
		w.run(time.Second)
		w.arrives("1", slow, "OK")
	}
}

func TestAnAttemptLapsesBeforeItsWritesDeadline(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	q := w.attempt(1, "INCR k")
	q.Lapses = w.wall().Add(time.Second)
	w.run(2 * time.Second)
	w.arrives("1", q, statusNames[wire.Lapsed])
	q.Lapses = w.wall().Add(time.Second)
	w.arrives("1", q, "1")
}

func TestAWriteThatIsDatedAheadGoesBackToItsGateway(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	q := w.attempt(1, "SET k old")
	q.Sent, q.Deadline = q.Sent.Add(time.Hour), q.Deadline.Add(time.Hour)
	w.arrives("1", q, statusNames[wire.Early])
	q.Sent = w.wall()
	w.arrives("1", q, "OK")
}

func TestADeadlinePassesThoughTheClocksHaveGoneBack(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	q := w.attempt(1, "SET k old")
	w.machine("1").host.Unstepped = q.Deadline + 1
	w.arrives("1", q, statusNames[wire.Late])
}

func TestADeadlinePassesThoughItsGatewayAndItsLeaderAreBothAhead(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	q := w.attempt(1, "SET k old")
	q.Sent, q.Deadline = q.Sent.Add(time.Hour), q.Deadline.Add(time.Hour)
	w.machine("1").host.Wall = q.Deadline + 1
	w.arrives("1", q, statusNames[wire.Early])
	w.machine("1").host.Wall = q.Deadline - 1
	w.arrives("1", q, "OK")
}

func TestAnAttemptLapsesThoughTheLogsTimeStandsStill(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	w.machine("1").skew = time.Hour
	ahead := w.attempt(1, "SET k ahead")
	ahead.Sent, ahead.Deadline = ahead.Sent.Add(time.Hour), ahead.Deadline.Add(time.Hour)
	w.arrives("1", ahead, "OK")
	w.machine("1").skew = 0
	q := w.attempt(1, "SET k old")
	q.Sent, q.Deadline, q.Lapses = ahead.Sent, ahead.Deadline, w.wall().Add(time.Second)
	w.run(2 * time.Second)
	w.arrives("1", q, statusNames[wire.Lapsed])
	q.Lapses = w.wall().Add(time.Second)
	w.arrives("1", q, "OK")
}
