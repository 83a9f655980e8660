package conn

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestALoneReadWaitsForMemoryForItsReply(t *testing.T) {
	for _, read := range []string{"get session", "mget session a b c"} {
		synctest.Test(t, func(t *testing.T) {
			w, value := newWorld(t, 1, Options{}), strings.Repeat("v", 30_000)
			s := w.dial()
			s.ask("set session " + value)
			others := int64(w.shared.Memory.Commands) * 7 / 8
			w.shared.held.Add(others)
			w.after(5*time.Second, func() { w.shared.held.Add(-others) })
			if reply := s.ask(read); !strings.Contains(reply, value) {
				t.Errorf("%s got %.60s", read, reply)
			}
			w.finish()
		})
	}
}

func TestEndingAReadsWaitGivesUpNoOtherCommand(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{Unordered: true})
			s := w.dial()
			w.refusals = 1
			s.send("get a")
			w.run(100 * ms)
			w.refusals = 0
			w.stall(time.Second)
			w.runUntil(time.Second, func() bool { return len(w.calls) > 0 }) // its next try
			s.send("set b 1")
			w.runUntil(time.Minute, func() bool { return len(s.replies) == 2 })
			if s.replies[1].Err() != nil {
				t.Errorf("seed %d: the write got %s", seed, s.replies[1])
			}
			w.finish()
		})
	}
}

func TestAReadBehindAClosedClientsTransactionIsNotGivenUpWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.prompt = true
		s := w.dial()
		s.ask("ping")
		w.awayUntil[w.Map().ShardOf(cluster.Hash([]byte("slow")))] = w.Mono() + 5*batchGrace
		var keys []string
		for i := 0; len(keys) < 8; i++ {
			if key := fmt.Sprint("k", i); w.Map().ShardOf(cluster.Hash([]byte(key))) != w.Map().ShardOf(cluster.Hash([]byte("slow"))) {
				keys = append(keys, key, "1")
			}
		}
		s.replies = nil
		s.send("mset " + strings.Join(keys, " "))
		w.runUntil(time.Second, func() bool { return len(w.calls) > 0 })
		s.send("get slow")
		s.turn(s.conn.HangUp)
		w.runUntil(time.Minute, func() bool { return len(s.replies) == 2 })
		if s.replies[0].Err() != nil || s.replies[1].Err() != nil {
			t.Errorf("it got %s", s.replies)
		}
		w.finish()
	})
}

func TestAFailedPingLetsTheNextSeatTry(t *testing.T) {
	room := waitingRoom{lines: map[cluster.ShardID]*line{}}
	first, second := room.enter(1, func() {}), room.enter(1, func() {})
	room.leave(first, false)
	if second.call.Load() != calledAfterFailure {
		t.Error("the second seat was not called")
	}
	room.leave(second, false)
	if len(room.lines) > 0 {
		t.Error("the line is left")
	}
}
