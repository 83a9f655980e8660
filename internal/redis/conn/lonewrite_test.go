package conn

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALoneWriteFailsWithinItsHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		w.refusals = 1
		s.send("set a 1")
		w.run(writeHold + time.Second/2)
		if len(s.replies) != 1 || s.replies[0].Err() == nil {
			t.Errorf("a lone write has outlasted its hold: it has got %s", s.replies)
		}
		w.refusals = 0
		w.runUntil(time.Minute, func() bool { return len(s.replies) == 1 })
		w.finish()
	})
}
