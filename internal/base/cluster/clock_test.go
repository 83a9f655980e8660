package cluster

import (
	"testing"
	"time"
)

// trueTime is both the date and the running time of a cell whose clocks are right.
const trueTime Millis = 1e12

// watch is one node of a cell of five.
type watch struct {
	Clock
	now Now
}

func newWatch() *watch {
	w := &watch{now: Now{Mono: time.Hour, Wall: trueTime}}
	w.Clock = NewClock(w.now)
	w.hear(0, 0, 0, 0, 0)
	return w
}

func (w *watch) truth() Millis { return trueTime.Add(w.now.Mono - time.Hour) }

func (w *watch) pass(d time.Duration) {
	for end := w.now.Mono + d; w.now.Mono < end; w.Advance(w.now) {
		w.now.Mono, w.now.Wall = w.now.Mono+100*time.Millisecond, w.now.Wall+100
	}
}

// hear takes answers that were so late, from peers whose wall clocks are so far ahead.
func (w *watch) hear(late time.Duration, walls ...Millis) {
	var answers []Answer
	for _, ahead := range walls {
		t := w.truth().Add(-late)
		answers = append(answers, Answer{Reading: Reading{Time: t, Count: t, Sure: true, Wall: t + ahead}, Asked: w.now.Mono - late, Heard: w.now.Mono})
	}
	w.Reckon(w.now, answers, 5, 5, true)
}

func (w *watch) want(t *testing.T, when string, lead Millis) {
	t.Helper()
	if !w.Sure() || w.Time() != w.truth() || w.Lead() != lead {
		t.Errorf("%s the time is off by %d, and the clock reads %+v", when, w.Time()-w.truth(), w.Reading())
	}
}

func TestLateAnswersMoveNeitherTheTimeNorTheDate(t *testing.T) {
	w := newWatch()
	for range 1000 {
		w.pass(2 * time.Second)
		w.hear(3*time.Second, 0, 0, 0, 0)
	}
	w.want(t, "after half an hour", 0)
}

func TestADaemonThatSlewsMovesNoTime(t *testing.T) {
	w := newWatch()
	for range 100 {
		w.pass(100 * time.Millisecond)
		w.now.Bias -= 8 * time.Millisecond
	}
	if w.Advance(w.now); w.Time() != w.truth()-800 {
		t.Errorf("of 800 ms that Mono has gained, %d count", w.Time()-w.truth()+800)
	}
}

func TestOnlyAMajorityOfTheCellChangesTheDate(t *testing.T) {
	const hour = 3600_000
	w := newWatch()
	w.hear(0, hour, hour, 0, 0)
	w.want(t, "with two of five ahead", 0)
	w.hear(0, hour, hour)
	w.want(t, "with two of the three that answer ahead", 0)
	w.hear(0, hour, hour, 2*hour, 0)
	w.want(t, "with three ahead", hour)
	w.hear(0, hour, 7, 9, 3)
	w.want(t, "with one left ahead", 0)
}

func TestAGapCountsOnlyOnceOthersBearItOut(t *testing.T) {
	for name, c := range map[string]struct{ paused, leapt time.Duration }{"a pause": {paused: time.Minute}, "a leap": {leapt: time.Minute}, "both": {time.Second, time.Hour}} {
		w := newWatch()
		w.now.Mono, w.now.Bias, w.now.Wall = w.now.Mono+c.paused, c.leapt, w.now.Wall.Add(c.paused)
		if disturbed := w.Advance(w.now); !disturbed || w.Sure() || w.Time() != trueTime {
			t.Errorf("just after %s the clock reads %+v", name, w.Reading())
		}
		w.hear(0, 0, 0)
		w.want(t, "after "+name, 0)
	}
}

func TestALeapIsNotBorneOutByTheOnlyPeerThatAnswers(t *testing.T) {
	w := newWatch()
	w.now.Bias = time.Hour
	w.Advance(w.now)
	w.hear(0, 0)
	w.want(t, "after the leap", 0)
}

// The last machine of a cell has a gap, and only new machines to ask. Either side may reckon first.
func TestNewMachinesWallClocksBearOutALoneMachinesGap(t *testing.T) {
	for name, leapt := range map[string]time.Duration{"a pause": 0, "a pause and a leap": time.Hour} {
		w := newWatch()
		w.now.Mono, w.now.Bias, w.now.Wall = w.now.Mono+time.Minute, leapt, w.now.Wall.Add(time.Minute)
		w.Advance(w.now)
		fresh := &watch{NewClock(w.now), w.now}
		answer := func(from *watch) Answer { return Answer{Reading: from.Reading(), Asked: w.now.Mono, Heard: w.now.Mono} }
		blank, lone := answer(fresh), answer(w)
		if fresh.Reckon(w.now, []Answer{blank, blank}, 5, 5, false); fresh.Sure() {
			t.Error("new machines have found a time among themselves")
		}
		fresh.Reckon(w.now, []Answer{lone, blank}, 5, 5, false)
		fresh.want(t, "on a new machine after "+name, 0)
		w.Reckon(w.now, []Answer{blank, blank}, 5, 5, false)
		w.want(t, "after "+name, 0)
	}
}

func TestARightWallClockMakesUpForTheRoundTrip(t *testing.T) {
	for ahead, want := range map[Millis]Millis{0: 0, 40: -20, 3600_000: -20, -3600_000: -20} {
		w := &watch{now: Now{Mono: time.Hour, Wall: trueTime + ahead}}
		w.Clock = NewClock(w.now)
		if w.hear(20*time.Millisecond, 0, 0, 0, 0); !w.Sure() || w.Time()-w.truth() != want {
			t.Errorf("with a wall clock %d ms ahead, a new node's time is off by %d, want %d", ahead, w.Time()-w.truth(), want)
		}
	}
}
