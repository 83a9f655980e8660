package conn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func setsOf(count int) (commands []string) {
	for i := range count {
		commands = append(commands, fmt.Sprintf("set key:%d 1", i))
	}
	return commands
}

func TestAPipelineIsServedAfterItsClientHasEndedItsInput(t *testing.T) {
	for _, count := range []int{1, 100, 1000, 5000} {
		for _, name := range []string{"ordered", "unordered"} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, Options{})
				w.prompt = true
				s := w.dialAs(name)
				s.replies, s.reads = nil, true
				s.send(slices.Concat(setsOf(count), []string{"multi", "incr a", "incr b", "exec", "dbsize", "rpush jobs job", "lpop jobs"})...)
				s.close()
				w.runUntil(time.Minute, func() bool { return s.done })
				w.run(time.Second)
				if replies := fmt.Sprint(s.replies); !s.done || len(s.replies) != count+7 || strings.Contains(replies, "-") {
					t.Errorf("%d %s writes got %d replies: %.100s", count, name, len(s.replies), replies[max(strings.Index(replies, "-"), 0):])
				}
				w.finish()
			})
		}
	}
}

func TestAClientThatHasClosedGetsOneWriteAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		s.send(setsOf(1000)...)
		s.close()
		w.run(time.Second)
		if got := w.dial().ask("dbsize"); got != "0" && got != "1" {
			t.Errorf("%s writes have landed", got)
		}
		w.finish()
	})
}

// Once it has ended its input, its close sends nothing. Behind a proxy, replies draw no reset either.
func TestAHalfClosedClientsWritesDoNotFollowItsLaterOnes(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{})
			s, other := w.dial(), w.dial()
			s.reads = true
			s.send(slices.Repeat([]string{"set cart old"}, 2000)...)
			s.close()
			w.run(w.upTo(30 * ms))
			s.reads = seed%2 == 0
			other.ask("set cart new")
			w.run(5 * time.Second)
			if got := other.ask("get cart"); got != "$new" {
				t.Errorf("seed %d: the cart is %s", seed, got)
			}
			w.finish()
		})
	}
}

// The script is read first, and its connection's close only then, though that had come before.
func TestAClosedConnectionsFirstWriteDoesNotFollowAScriptThatStraysToItsKey(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{})
			s, other := w.dial(), w.dial()
			s.ask("ping")
			s.pauseReader(true)
			s.send("mset order old total old items old")
			s.close()
			other.send("eval return(redis.call('set',ARGV[1],'new')) 0 order")
			w.run(w.upTo(20 * ms))
			s.pauseReader(false)
			w.run(5 * time.Second)
			if got := other.ask("get order"); got != "$new" {
				t.Errorf("seed %d: the order is %s", seed, got)
			}
			w.finish()
		})
	}
}

func TestALongPipelineIsServedThoughItsEndComesOnceItsFirstBatchHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.prompt, w.way = true, 10*ms
		s := w.dial()
		s.reads = true
		for piece := range slices.Chunk(setsOf(1500), 300) { // none of which is a backlog
			s.send(piece...)
			w.run(ms)
		}
		s.close()
		w.look() // as any other connection's input brings about
		w.runUntil(time.Minute, func() bool { return s.done })
		w.run(time.Second)
		if replies := fmt.Sprint(s.replies); len(s.replies) != 1500 || strings.Contains(replies, "-") {
			t.Errorf("of %d replies, %d are errors", len(s.replies), strings.Count(replies, "-"))
		}
		w.finish()
	})
}

// The script does not declare the key, but the command behind it does.
func TestAClosedConnectionsFirstScriptDoesNotStrayOverALaterWrite(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{})
			s, other := w.dial(), w.dial()
			s.ask("ping")
			s.pauseReader(true)
			s.send("eval return(redis.call('set',ARGV[1],'old')) 1 count order", "set order older")
			s.close()
			other.ask("set order new")
			s.pauseReader(false)
			w.run(5 * time.Second)
			if got := other.ask("get order"); got != "$new" {
				t.Errorf("seed %d: the order is %s", seed, got)
			}
			w.finish()
		})
	}
}
