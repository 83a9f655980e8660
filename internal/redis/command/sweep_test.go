package command_test

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

func TestADeletedCollectionOfAnyFormatIsSweptWithoutReadingARowTwice(t *testing.T) {
	const members = 20_000
	// The first two releases left this row for the collection, in place of one in the queue.
	oldHead := rows.Change{
		Key:   []byte("\x02\xc3\xd3\x19\"\xc5\v\x1bc\x03\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x01\x00"),
		Value: []byte("\x00\x00\x80\xa0\x94\xa5\x8d\x1d\x00"),
	}
	for _, queued := range []bool{false, true} {
		s := newShard(t)
		s.fillWith("set", "k", members)
		if s.do("del", "k"); !s.Last.Dead {
			t.Error("it was not queued")
		}
		if !queued {
			for _, change := range s.Last.Tx.Changes() {
				s.Rows.Set(rows.Change{Key: change.Key})
			}
			s.Rows.Set(oldHead)
		}
		e, w := command.NewEvaluator(script.New), &watched{Reader: &rows.Overlay{Top: s.Rows, Base: rows.Empty{}}}
		step := func() *eval.Call {
			call := &eval.Call{Span: s.Span, Writable: true, Now: s.now, Lane: eval.Large}
			call.Tx.Begin(rows.Overlay{Top: rows.NewLayer(), Base: w})
			return call
		}
		for left := e.FindGarbage(step(), eval.Search{Dead: queued}, 100).Garbage; len(left) > 0 && w.read < 2*members; {
			call := step()
			left = e.RemoveGarbage(call, left, 100)
			for _, change := range call.Tx.Changes() {
				s.Rows.Set(change)
			}
		}
		if s.storedBytes() != 0 || w.read > members*11/10 {
			t.Errorf("queued %t: %d bytes are left after %d reads", queued, s.storedBytes(), w.read)
		}
	}
}

func TestTheSweepSparesWhatWasWrittenSinceItLooked(t *testing.T) {
	s, e := newShard(t), command.NewEvaluator(script.New)
	step := func() *eval.Call {
		call := &eval.Call{Span: s.Span, Writable: true, Now: s.now, Lane: eval.Large}
		call.Tx.Begin(rows.Overlay{Top: s.Rows, Base: rows.Empty{}})
		return call
	}
	s.do("set", "key", "old", "px", "1")
	s.do("hsetex", "hash", "px", "1", "fields", "1", "f", "old")
	s.do("hset", "hash", "stays", "v")
	s.now++
	found := e.FindGarbage(step(), eval.Search{}, 100).Garbage
	s.do("set", "key", "new")
	s.do("hset", "hash", "f", "new")
	if left := e.RemoveGarbage(step(), found, 100); len(found) != 2 || len(left) != 0 {
		t.Errorf("found %q, and left %q", found, left)
	}
	s.expect("$new", "get", "key")
	s.expect("$new", "hget", "hash", "f")
}

// A full machine refuses a write whose AddedBytes pass its ExcusedBytes.
func TestWhatFreesSpaceNeedsNone(t *testing.T) {
	long := strings.Repeat("m", 4000)
	s := newShard(t)
	for _, family := range []string{"hash", "set", "zset", "list"} {
		s.fillWith(family, "{t}"+family, 2000)
	}
	// As each short member goes, a long one takes its place in the nodes above.
	for i := range 40 {
		s.do("zadd", "{t}uneven", "0", nth(i), "0", nth(i)+long)
	}
	commands := []string{
		"ltrim {t}list 0 99", "lpop {t}list", "lrem {t}list 1 " + nth(5), "zremrangebyrank {t}zset 5 1500", "zpopmin {t}zset",
		"spop {t}set", "set {t}set small", "hdel {t}hash " + nth(1), "rename {t}list {t}hash",
	}
	for i := range 40 {
		commands = append(commands, "zrem {t}uneven "+nth(i))
	}
	grew := 0
	for _, line := range commands {
		if reply := s.do(strings.Fields(line)...); reply[0] == '-' || s.Last.AddedBytes > s.Last.ExcusedBytes {
			t.Errorf("%s gave %.40s and needs %d bytes", line, reply, s.Last.AddedBytes-s.Last.ExcusedBytes)
		}
		if s.Last.AddedBytes > 0 {
			grew++
		}
	}
	if s.do("lpush", "{t}hash", long); grew < 3 || s.Last.ExcusedBytes != 0 {
		t.Errorf("%d removals added bytes, and a push had %d excused", grew, s.Last.ExcusedBytes)
	}
}

func TestATrimMayKeepMoreThanOneWriteHolds(t *testing.T) {
	s, large := newShard(t), strings.Repeat("e", 64<<10)
	for range 900 {
		s.do("rpush", "l", large)
	}
	s.expect("+OK", "ltrim", "l", "0", "399")
	s.expect("400", "llen", "l")
	s.do("del", "l")
	if s.sweepAfter(time.Second); s.storedBytes() != 0 {
		t.Errorf("%d bytes are left", s.storedBytes())
	}
}

// Otherwise the pass would end with no expiry to come, and DBSIZE would count the key for good.
func TestTheSweepNotesAnExpiryThatItsTimeHasFallenBehind(t *testing.T) {
	for _, line := range []string{"set k v px 10", "hsetex k px 10 fields 1 f v"} {
		s, e := newShard(t), command.NewEvaluator(script.New)
		at := func(now cluster.Millis) *eval.Call {
			call, _ := callOn(&rows.Overlay{Top: s.Rows, Base: rows.Empty{}}, eval.Large)
			call.Now = now
			return call
		}
		s.do(strings.Fields(line)...)
		found, removal := e.FindGarbage(at(s.now+10), eval.Search{}, 100).Garbage, at(s.now+9)
		if left := e.RemoveGarbage(removal, found, 100); len(found) != 1 || (len(left) == 0 && removal.NextExpiry != s.now+10) {
			t.Errorf("%s: found %q, left %q, and noted %d", line, found, left, removal.NextExpiry)
		}
	}
}
