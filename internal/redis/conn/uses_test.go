package conn

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// All tags share two buckets, and the clock passes the point at which its stored bits wrap.
func TestNoUseOfAnotherConnectionIsMissed(t *testing.T) {
	const asker, recall = 1, 20 * ms
	random, table := rand.New(rand.NewPCG(1, 1)), new(uses)
	usedAt := map[uint64]time.Duration{}
	drawTag := func() uint64 { return random.Uint64N(2) | random.Uint64N(40)<<bucketBits }
	cleared := 0
	for now := (1<<timeBits)*ms - time.Minute; now < (1<<timeBits)*ms+time.Minute; now += time.Duration(random.Int64N(int64(3 * ms))) {
		tag, connection := drawTag(), random.Int64N(3)
		table.note(tag, connection, now, now-recall)
		if connection != asker {
			usedAt[tag] = now
		}
		tag = drawTag()
		reported := table.byOthers(tag, asker, now, now-recall)
		if !reported && usedAt[tag] >= now-recall {
			t.Fatalf("at %v a use from %v is missed", now, usedAt[tag])
		}
		if !reported {
			cleared++
		}
	}
	if cleared < 10_000 {
		t.Errorf("only %d tags were found unused", cleared)
	}
}

func TestAHalfClosedPipelineIsServedBesideMuchOtherTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.prompt = true
		s := w.dial()
		s.reads = true
		s.send(setsOf(2000)...)
		s.close()
		for range 10_000 {
			w.shared.uses.note(w.random.Uint64(), s.conn.pipe.id+1, w.Mono()+ms, 0)
		}
		w.runUntil(time.Minute, func() bool { return s.done })
		w.run(time.Second)
		if replies := fmt.Sprint(s.replies); len(s.replies) != 2000 || strings.Contains(replies, "-") {
			t.Errorf("of %d replies, %d are errors", len(s.replies), strings.Count(replies, "-"))
		}
		w.finish()
	})
}

func BenchmarkNotingAUse(b *testing.B) {
	random, table := rand.New(rand.NewPCG(1, 1)), new(uses)
	now := time.Minute
	for b.Loop() {
		now += 10 * time.Microsecond
		table.note(random.Uint64(), 1, now, now-FreshFor)
	}
}
