package conn

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func (w *world) beat() {
	w.shared.Beat()
	w.after(BeatEvery, w.beat)
}

func TestLaterInputDoesNotMakeAnOldWriteNew(t *testing.T) {
	for pause, refused := range map[time.Duration]bool{8 * time.Second: true, time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.beat()
			s := w.dial()
			s.ask("ping")
			w.run(time.Minute)
			s.replies = nil
			s.send("set cart old")
			time.Sleep(pause)
			s.send("get other")
			w.run(time.Second)
			if strings.Contains(s.replies[0].String(), notApplied) != refused {
				t.Errorf("after a pause of %v it got %s", pause, s.replies)
			}
			if got := s.ask("set cart new"); got != "+OK" {
				t.Errorf("the next write got %s", got)
			}
			w.finish()
		})
	}
}

func TestShortPausesInARowMakeNoWriteOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.beat()
		s := w.dial()
		for range 20 {
			s.send("set cart new")
			time.Sleep(550 * ms)
			w.run(100 * ms)
		}
		if replies := fmt.Sprint(s.replies); strings.Contains(replies, notApplied) {
			t.Errorf("it got %s", replies)
		}
		w.finish()
	})
}

func TestAnIdleTimeIsNoPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.beat()
		s := w.dial()
		w.run(time.Minute)
		if got := s.ask("set cart new"); got != "+OK" {
			t.Errorf("it got %s", got)
		}
		w.finish()
	})
}

// Its client's timeout runs from before the pause.
func TestAPipelineThatWasReadLateIsKnownWhenItIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, pipeline := newWorld(t, 1, Options{}), slowly("incr n", 1)
		w.beat()
		first := w.dial()
		first.ask("ping")
		first.send(pipeline...)
		time.Sleep(time.Second)
		w.run(2 * time.Second)
		first.close()
		w.run(10 * ms)
		again := w.dial()
		again.ask(pipeline...)
		if !strings.HasPrefix(string(again.replies[0].Text), unknown) {
			t.Errorf("the resend got %s", again.replies[0])
		}
		w.finish()
	})
}
