package command_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// "_middle key" stands for a new command that knows nothing of the feed.
func init() {
	command.RegisterHidden("_middle", 2, command.Write, command.KeyRange{First: 1, Last: 1, Step: 1}, func(x *command.Request, args command.Args) error {
		return x.With(args[1], keyspace.ListKind, func(c *keyspace.Collection) error {
			c.Insert(c.Ordered()/2, []byte("middle"))
			c.Push([]byte("last"), keyspace.Right)
			return x.OK()
		})
	})
}

// fedShard is a shard with the mirror of its feed.
type fedShard struct {
	*testing.T
	shard  *commandtest.Shard
	mirror *feedtest.Mirror
	// kinds has those of the last request's records, with no kind twice in a row.
	kinds []change.Kind
	bytes int
	// records has the key of every record, with the value of a string.
	records []string
}

func newFedShard(t *testing.T) *fedShard {
	s := &fedShard{T: t, shard: commandtest.NewShard(cluster.AllHashes), mirror: feedtest.NewMirror()}
	s.shard.Fed = func(records []byte) {
		s.bytes = len(records)
		err := (&change.Change{Records: records}).EachRecord(func(r *change.Record) error {
			if s.kinds = slices.Compact(append(s.kinds, r.Kind)); r.Kind == change.Lost {
				return nil
			}
			s.records = append(s.records, feedtest.Describe(r))
			return s.mirror.Apply(r)
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return s
}

// run requires a request's records to be of some kinds, and to keep the mirror right.
func (s *fedShard) run(words []string, kinds ...change.Kind) {
	s.Helper()
	s.kinds = nil
	if _, err := command.Reply(s.shard.Evaluate(1000, true, command.Body(words))); err != nil {
		s.Fatal(err)
	}
	if !slices.Equal(s.kinds, kinds) {
		s.Fatalf("%.20q has records of the kinds %v, and should have %v", words[:2], s.kinds, kinds)
	}
	if slices.Contains(kinds, change.Lost) {
		return
	}
	truth := feedtest.Contents{}
	err := truth.AddRows(&rows.Overlay{Top: s.shard.Rows, Base: rows.Empty{}}, s.shard.Span)
	got, _ := s.mirror.Contents()
	if differences := got.Differences(truth, 0); err != nil || differences != nil {
		s.Fatalf("after %.20q: %v, %v", words[:2], err, differences)
	}
}

func pushOf(elements, size int) []string {
	words := []string{"rpush", "list"}
	for i := range elements {
		words = append(words, fmt.Sprint(i, strings.Repeat(".", size)))
	}
	return words
}

func TestACommandThatTellsNoEditsHasItsWholeKeyInTheFeed(t *testing.T) {
	s := newFedShard(t)
	s.run(pushOf(2000, 20), change.Entire)
	s.run([]string{"rpush", "list", "told"}, change.Edited)
	s.run([]string{"_middle", "list"}, change.Entire)
}

func TestARequestHasOneRecordForEachKey(t *testing.T) {
	s := newFedShard(t)
	s.run([]string{"eval", "for i = 1, 1000 do redis.call('append', KEYS[1], '0123456789') end", "1", "text"}, change.Entire)
	if s.bytes > 10_100 {
		t.Errorf("a value of 10,000 bytes takes %d", s.bytes)
	}
	s.run([]string{"eval", "redis.call('set', KEYS[1], 1) redis.call('del', KEYS[1])", "1", "brief"})
}

func TestARequestTooLargeForTheFeedIsRefused(t *testing.T) {
	s := newFedShard(t)
	s.run(pushOf(10, 1<<20), change.Entire)
	s.run(pushOf(9, 1<<20), change.Edited)
	_, err := command.Reply(s.shard.Evaluate(1000, true, command.Body([]string{"copy", "list", "copy"})))
	if err == nil || err.Error() != command.ErrFeedSize.Error() {
		t.Errorf("a copy of 19 MiB gets %v", err)
	}
	s.run([]string{"del", "copy"})
}

func TestEachRequestOfABatchHasItsOwnRecord(t *testing.T) {
	s := newFedShard(t)
	long := strings.Repeat(".", 100)
	s.shard.Evaluate(1000, true, command.Body(
		[]string{"set", "order", "placed" + long}, []string{"set", "order", "paid" + long}, []string{"set", "hold", "1"}, []string{"del", "hold"}))
	want := []string{"order placed" + long, "order paid" + long, "hold 1", "hold"}
	if !slices.Equal(s.records, want) {
		t.Errorf("the records are %.20q", s.records)
	}
}

func TestARecordIsAboutAsLargeAsItsWrite(t *testing.T) {
	key := strings.Repeat("k", keyspace.MaxKeyBytes)
	names := func(count, each int) (words []string) {
		for i := range count {
			words = append(words, slices.Repeat([]string{fmt.Sprint(i)}, each)...)
		}
		return words
	}
	fields := []string{"fields", "10000"}
	for _, commands := range [][][]string{
		{append([]string{"rpush", key}, names(1000, 1)...), append([]string{"rpush", key}, names(60_000, 1)...), append([]string{"lpush", key}, names(10_000, 1)...)},
		{append([]string{"sadd", key}, names(1000, 1)...), append([]string{"sadd", key}, names(20_000, 1)...), {"spop", key, "5000"}},
		{append([]string{"zadd", key}, names(1000, 2)...), append([]string{"zadd", key}, names(20_000, 2)...), append([]string{"zrem", key}, names(5000, 1)...)},
		{
			append([]string{"hset", key}, names(1000, 2)...), slices.Concat([]string{"hsetex", key, "ex", "100"}, fields, names(10_000, 2)),
			slices.Concat([]string{"hexpire", key, "200"}, fields, names(10_000, 1)), append([]string{"hset", key}, names(10_000, 2)...),
			append([]string{"hdel", key}, names(5000, 1)...),
		},
	} {
		s := newFedShard(t)
		s.run(commands[0], change.Entire)
		for _, words := range commands[1:] {
			s.run(words, change.Edited)
			if s.bytes > 1<<20 {
				t.Errorf("%s of %d words takes %d bytes", words[0], len(words), s.bytes)
			}
		}
	}
}

func TestARenamedCollectionHasItsValueUnlessThatIsTooLarge(t *testing.T) {
	s := newFedShard(t)
	s.run(pushOf(2000, 20), change.Entire)
	s.run([]string{"rename", "list", "{list}new"}, change.Entire, change.Deleted)

	s.run(pushOf(10, 1<<20), change.Entire)
	s.run(pushOf(9, 1<<20), change.Edited)
	script := "redis.call('expire', KEYS[1], 60) redis.call('rename', KEYS[1], KEYS[2]) redis.call('persist', KEYS[2])"
	s.run([]string{"eval", script, "2", "list", "{list}new"}, change.Renamed, change.Edited, change.Deleted)
}

func TestAChangeToAPartOfALongStringShipsOnlyThatPart(t *testing.T) {
	s := newFedShard(t)
	s.run([]string{"set", "seen", strings.Repeat("ab", 1<<19)}, change.Entire)
	for _, line := range []string{
		"setbit seen 4000000 1", "setbit seen 30000000 0", "setrange seen 255 xyz", "append seen end\x00", "expire seen 100", "persist seen", "getex seen px 9",
		"bitfield seen set u8 0 1 incrby u16 900000 7 set u8 31000000 0",
	} {
		s.run(strings.Fields(line), change.Edited)
		if s.bytes > 200 {
			t.Errorf("%q takes %d bytes", line, s.bytes)
		}
	}
	s.run([]string{"eval", "redis.call('set', KEYS[1], redis.call('get', KEYS[1])) redis.call('append', KEYS[1], 1)", "1", "seen"}, change.Entire)
	s.shard.Format = cluster.Format8
	s.run([]string{"setbit", "seen", "7", "0"}, change.Entire)
}

func TestAWriteThatIsTooLargeAndCannotBeRefusedNamesItsKeys(t *testing.T) {
	s := newFedShard(t)
	s.run(pushOf(10, 1<<20), change.Entire)
	s.run(pushOf(9, 1<<20), change.Edited)
	s.shard.Operate()
	s.shard.Fed = func(records []byte) {
		_ = (&change.Change{Records: records}).EachRecord(func(r *change.Record) error {
			s.records = append(s.records, fmt.Sprintf("%d %s: %s", r.Kind, r.Key, r.Body))
			return nil
		})
	}
	s.records = nil
	s.shard.Evaluate(1000, true, command.Body([]string{"set", "small", "1"}, []string{"copy", "list", "copy"}))
	if want := []string{"6 small: " + change.WhyValuesLost, "6 copy: " + change.WhyValuesLost}; !slices.Equal(s.records, want) {
		t.Errorf("the records are %.100q", s.records)
	}
}
