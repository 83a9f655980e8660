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

func TestANewLeaderTakesAWriteThatWasSentAfterAllInItsLog(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	w.arrives("1", w.attempt(1, "SET k old"), "OK")
	w.run(time.Second)
	waiting := w.attempt(1, "SET k new")
	w.do("transfer", []string{"2"})
	w.run(time.Second)
	w.arrives("2", waiting, "OK")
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
	ahead.Sent, ahead.Deadline = ahead.Sent.Add(wire.DatingSlack), ahead.Deadline.Add(time.Hour) // any more is refused as early
	w.arrives("1", ahead, "OK")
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
		w.machine("1").skew = time.Hour
		w.run(time.Millisecond)
		w.arrives("1", ahead, "OK")
		w.machine("1").skew = 0
		w.run(time.Millisecond)
		prompt := w.attempt(1, "SET k prompt")
		prompt.Deadline = ahead.Deadline // the log's time stands still
		w.arrives("1", prompt, "OK")
		w.run(time.Second)
		slow := w.attempt(group, "SET k slow")
		slow.Deadline = ahead.Deadline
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

// slowScript is too much for a light job.
const slowScript = "EVAL string.rep('x',2000000)return(redis.call('MSET',KEYS[1],'old',KEYS[2],'old'))"

// Each old write is taken before the new one is sent, and then waits while that one lands.
func TestAWriteThatIsOvertakenWhileItWaitsGoesBackToItsGateway(t *testing.T) {
	const set, mset, unstall = "SET {t}k new", "MSET {t}cold old {t}k old", "unstall workers 1"
	for name, tt := range map[string]struct{ before, old, fresh, reply, after string }{
		"for a lock":   {"send 1 prepare P1 SET {t}a locked", "MSET {t}a old {t}k old", set, "OK", "send 1 commit P1"},
		"for the disk": {"checkpoint 1; stall workers 1", mset, set, "OK", unstall},
		"for the disk, by a write that changes nothing": {"send 1 DEL {t}k; stall workers 1", mset, "DEL {t}k", "0", unstall},
		"for a worker": {"post 1 " + slowScript + " 2 {u}a {u}k; wait 1ms; stall workers 1", slowScript + " 2 {t}a {t}k", set, "OK", unstall},
		"in its run":   {"stall workers 1", slowScript + " 2 {t}a {t}k", set, "OK", unstall},
	} {
		t.Run(name, func(t *testing.T) {
			w := newStory(t)
			w.play("cluster 5 5; send 1 MSET {t}a 0 {t}k 0; wait 500ms; " + tt.before)
			old := w.attempt(1, tt.old)
			w.post(w.machine("1"), old)
			w.run(20 * time.Millisecond)
			if w.arrives("1", w.attempt(1, tt.fresh), tt.reply); old.answered {
				t.Fatalf("the old write did not wait: %v", old.outcomes)
			}
			w.play(tt.after + "; wait 50ms")
			if old.outcomes["refused, overtaken"] != 1 {
				t.Fatalf("the old write got %v", old.outcomes)
			}
			old.Sent = w.wall()
			w.arrives("1", old, "OK")
		})
	}
}

func (w *world) play(commands string) {
	for command := range strings.SplitSeq(commands, ";") {
		words := strings.Fields(command)
		w.do(words[0], words[1:])
	}
}

func TestASlowJobIsNotSentBackForWritesThatWaitBehindItOrSpareItsRows(t *testing.T) {
	w := newStory(t)
	w.play("cluster 5 5; send 1 MSET {t}a 0 {t}b 0 {t}k 0; stall workers 1")
	waiting := []*storyRequest{w.attempt(1, slowScript+" 2 {t}a {t}b")}
	w.post(w.machine("1"), waiting[0])
	w.play("wait 2ms; unstall workers 1; wait 1ms; stall workers 1; wait 20ms") // its light run ends
	w.arrives("1", w.attempt(1, "SET {t}k new"), "OK")
	for range 3 {
		waiting = append(waiting, w.attempt(1, "SET {t}a new"))
		w.post(w.machine("1"), waiting[len(waiting)-1])
		w.run(20 * time.Millisecond)
	}
	w.play("unstall workers 1; wait 50ms")
	for _, q := range waiting {
		if q.outcomes["OK"] != 1 {
			t.Errorf("%s got %v", q.text, q.outcomes)
		}
	}
}

func TestAJobThatIsSentBackKeepsItsClaim(t *testing.T) {
	w := newStory(t)
	w.play("cluster 5 5; send 1 MSET {t}a 0 {t}b 0 {t}c 0 {t}d 0; stall workers 1")
	slow := w.attempt(1, "EVAL return(redis.call('SET',KEYS[1],table.concat(redis.call('MGET',unpack(KEYS))))) 4 {t}a {t}b {t}c {t}d")
	const endRun = "unstall workers 1; wait 1ms; stall workers 1"
	w.post(w.machine("1"), slow)
	w.play("wait 20ms; send 1 INCR {t}b; " + endRun)
	w.arrives("1", w.attempt(1, "INCR {t}c"), "1")
	if w.play(endRun + "; wait 10ms"); slow.outcomes["refused, overtaken"] != 1 {
		t.Fatalf("after two lost runs it got %v", slow.outcomes)
	}
	slow.Sent = w.wall()
	w.post(w.machine("1"), slow)
	w.play("wait 20ms; post 1 INCR {t}d; wait 20ms; " + endRun + "; wait 20ms")
	if slow.outcomes["OK"] != 1 {
		t.Errorf("its next attempt lost a run too: %v", slow.outcomes)
	}
}

// Its client may still wait, so it must be served. If that has left, this is the term on writes without an answer.
func TestAWriteThatIsOvertakenWithinItsLeewayIsServed(t *testing.T) {
	w := newStory(t)
	w.play("cluster 5 5")
	old := w.attempt(1, "SET k old")
	old.Leeway = 1
	w.run(time.Millisecond) // in which its client gives it up
	w.arrives("1", w.attempt(1, "SET k new"), "OK")
	w.post(w.machine("1"), old)
	if w.run(answerWait); old.outcomes["OK"] != 1 {
		t.Errorf("it got %v", old.outcomes)
	}
}

func TestARunningScriptGoesBackForALaterWriteThatChangesNothing(t *testing.T) {
	w := newStory(t)
	w.play("cluster 5 5; send 1 MSET {t}a 0 {t}k 0; send 1 DEL {t}k; stall workers 1")
	old := w.attempt(1, slowScript+" 2 {t}a {t}k")
	w.post(w.machine("1"), old)
	w.play("wait 2ms; unstall workers 1; wait 1ms; stall workers 1; wait 20ms") // its light run ends, and its client gives it up
	w.arrives("1", w.attempt(1, "DEL {t}k"), "0")
	if old.answered {
		t.Fatalf("the script did not wait: %v", old.outcomes)
	}
	if w.play("unstall workers 1; wait 50ms; stall workers 1"); old.outcomes["refused, overtaken"] != 1 {
		t.Fatalf("the script got %v", old.outcomes)
	}
	w.arrives("1", w.attempt(1, "EXISTS {t}k"), "0")

	// If its client still waits, such writes wait for its next run, so they cannot starve it.
	old.Sent = w.wall()
	w.post(w.machine("1"), old)
	w.run(20 * time.Millisecond)
	later := w.attempt(1, "DEL {t}k")
	w.post(w.machine("1"), later)
	if w.play("wait 20ms; unstall workers 1; wait 50ms"); old.outcomes["OK"] != 1 || later.outcomes["1"] != 1 {
		t.Errorf("its next attempt got %v, and the DEL %v", old.outcomes, later.outcomes)
	}
}

func TestJobsThatAreSentBackTogetherEachKeepTheirClaim(t *testing.T) {
	w := newStory(t)
	w.play("cluster 5 5; send 1 MSET {t}a 0 {t}k 0 {u}a 0 {u}k 0; send 1 DEL {t}k {u}k")
	var scripts []*storyRequest
	for _, tag := range []string{"{t}", "{u}"} {
		old := w.attempt(1, slowScript+" 2 "+tag+"a "+tag+"k")
		w.play("stall workers 1")
		w.post(w.machine("1"), old)
		w.play("wait 2ms; unstall workers 1; wait 1ms; stall workers 1; wait 20ms")
		w.arrives("1", w.attempt(1, "DEL "+tag+"k"), "0")
		w.play("unstall workers 1; wait 10ms")
		scripts = append(scripts, old)
	}
	first := scripts[0]
	w.play("stall workers 1")
	first.Sent = w.wall()
	w.post(w.machine("1"), first)
	w.play("wait 2ms; unstall workers 1; wait 1ms; stall workers 1") // a job that had to begin anew would be in its slow run now
	if first.outcomes["refused, overtaken"] != 1 || scripts[1].outcomes["refused, overtaken"] != 1 {
		t.Fatalf("they got %v and %v", first.outcomes, scripts[1].outcomes)
	}
	if w.run(20 * time.Millisecond); first.outcomes["OK"] != 1 {
		t.Errorf("the first needed more than one more run: %v", first.outcomes)
	}
}
