package conn

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriteDoesNotLandAfterAPauseJustBeforeItIsDispatched(t *testing.T) {
	const pause = 20 * time.Second
	for _, commands := range [][]string{
		{"set k 1"}, {"set rq:k 1"}, {"mset k 1 a 1 b 1 c 1"}, {"incr k", "incr a", "incr b", "incr c"},
		{"eval return(redis.call('set',KEYS[1],1)) 4 k a b c"},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dial()
			s.ask("ping")
			s.replies, w.stopsInSubmit = nil, pause
			s.send(commands...)
			w.run(pause + 5*time.Second)
			patient := strings.Contains(commands[0], "rq:")
			if w.dial().ask("exists k rq:k a b c") != "0" || (!patient && strings.Count(fmt.Sprint(s.replies), notApplied) != len(commands)) {
				t.Errorf("%q has landed, or got %s", commands, s.replies)
			}
			w.finish()
		})
	}
}

func TestATransactionDoesNotLandAfterAPauseJustBeforeItIsPlanned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		s.ask("ping")
		w.stopsAtMap = 20 * time.Second
		if reply := s.ask("mset k 1 a 1 b 1 c 1"); !strings.HasPrefix(reply, "-"+notApplied) || s.ask("exists k a b c") != "0" {
			t.Errorf("it has landed, or got %s", reply)
		}
		w.finish()
	})
}
