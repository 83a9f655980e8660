package replica

import (
	"strconv"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAScriptsTimeIsTheDate(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	w.machine("1").lead = -3600_000
	w.run(25 * time.Second)
	w.arrives("1", w.attempt(1, "EVAL return(redis.call('time')[1]) 0"), strconv.Itoa(int(w.wall()/1000-3600)))
}

// A leader that wakes from a pause trails by its length, so an attempt from before it would still look good.
func TestALeaderThatIsUnsureOfTheTimeTakesNoWriteYet(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	q, m := w.attempt(1, "SET k old"), w.machine("1")
	q.Lapses = w.wall().Add(time.Second)
	w.run(2 * time.Second)
	m.skew, m.unsure = -2*time.Second, true
	w.post(m, q)
	w.run(50 * time.Millisecond)
	m.skew, m.unsure = 0, false
	if w.run(50 * time.Millisecond); q.outcomes[statusNames[wire.Lapsed]] != 1 {
		t.Errorf("got %v", q.outcomes)
	}
}

func TestADateThatIsYetToComeIsNotPastOnAShardWhoseLogIsAhead(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	m := w.machine("1")
	m.skew = time.Hour
	for i, text := range []string{"SET k ahead", "EVAL redis.call('SET',KEYS[1],'v','PXAT',ARGV[1])return(redis.call('EXISTS',KEYS[1])) 1 k " + strconv.Itoa(int(w.wall().Add(time.Minute)))} {
		q := w.attempt(1, text)
		q.Sent, q.Deadline = 0, q.Deadline.Add(time.Hour)
		w.arrives("1", q, []string{"OK", "1"}[i])
		m.skew = 0
	}
}

// timeRisesAfterAStep reports whether TIME does so, under the same leader and the next, when the date is set back.
func timeRisesAfterAStep(t *testing.T, back cluster.Millis) bool {
	w, told := newStory(t), []string(nil)
	tell := func(machine string, lines ...string) {
		w.narrate(": 1", append(lines, "send "+machine+" EVAL return(string.format('%d%06d',1e10+redis.call('time')[1],redis.call('time')[2])) 0")...)
		told = append(told, w.narration.String())
	}
	tell("1", "cluster 5 5")
	for _, m := range w.machines {
		m.lead = -back
	}
	tell("1")
	tell("2", "crash 1", "wait 1s")
	return told[0] < told[1] && told[1] < told[2]
}

func TestTimeRisesWhenTheDateIsSetBack(t *testing.T) {
	if !timeRisesAfterAStep(t, 5000) {
		t.Error("TIME went back")
	}
}

func TestTermTimeGoesBackWithALargeStepOfTheDate(t *testing.T) {
	if timeRisesAfterAStep(t, 3600_000) {
		t.Error("TIME does not follow a date that is set back by an hour, as it does on Valkey")
	}
}

// A script across shards takes its TIME from reads at their leaders, which may come before any write.
func TestAReadAtTheLeaderSeesTimeRiseWhenTheDateIsSetBack(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	const seconds = "return(tonumber(redis.call('time')[1])>=tonumber(ARGV[1])and(1)or(0))"
	before := strconv.Itoa(int(w.wall() / 1000))
	for _, m := range w.machines {
		m.lead = -5000
	}
	w.run(10 * time.Millisecond)
	read := w.attempt(1, "EVAL_RO "+seconds+" 0 "+before)
	read.Write, read.Sent = false, 0
	w.arrives("1", read, "1")
}

// Each run of the writer ends only after a reader has come, which is told a later time.
func TestAScriptIsLaterThanEveryOneThatReadItsKeyFirst(t *testing.T) {
	const now = "string.format('%d%06d',unpack(redis.call('TIME')))"
	const write = "EVAL return(redis.call('SET',KEYS[1]," + now + ")) 1 {t}written"
	const read = "EVAL return(redis.call('SET',KEYS[1],redis.call('GET',KEYS[2])=='0'and(" + now + ")or(redis.call('GET',KEYS[1])))) 2 {t}missed {t}written"
	w := newStory(t)
	w.play("cluster 5 5; send 1 MSET {t}written 0 {t}missed 0")
	m, writer := w.machine("1"), w.attempt(1, write)
	writer.Leeway = 0
	var endRun func()
	holdNextJob := func(done func()) {
		endRun = done
		m.finishJob = nil
	}
	m.finishJob = holdNextJob
	w.post(m, writer)
	for runs := 0; !writer.answered; runs++ {
		if runs > 3 {
			t.Fatal("the readers starve the writer")
		}
		w.run(20 * time.Millisecond)
		w.post(m, w.attempt(1, read))
		w.run(20 * time.Millisecond)
		m.finishJob = holdNextJob
		m.later(workerWork, endRun)
		w.run(20 * time.Millisecond)
	}
	if m.finishJob == nil { // the last reader has waited for the writer
		m.later(workerWork, endRun)
	}
	m.finishJob = nil
	w.arrives("1", w.attempt(1, "EVAL return(redis.call('GET',KEYS[1])<redis.call('GET',KEYS[2])and(1)or(0)) 2 {t}missed {t}written"), "1")
}
