package command_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// fillStream adds the entries 1-0 to n-0. The first of them are pending in the group g, for ann and bob in turns of fifty.
func (s *shard) fillStream(key string, n, pending int) {
	for i := 1; i <= n; i++ {
		s.expect(fmt.Sprint("$", i, "-0"), "xadd", key, strconv.Itoa(i), "job", nth(i))
	}
	s.expect("+OK", "xgroup", "create", key, "g", "0")
	for i := range pending / 50 {
		s.do("xreadgroup", "group", "g", []string{"ann", "bob"}[i%2], "count", "50", "streams", key, ">")
	}
}

// tell takes commands, each followed by its reply.
func (s *shard) tell(lines ...string) {
	s.t.Helper()
	for i := 0; i < len(lines); i += 2 {
		got, want := strings.ReplaceAll(s.do(strings.Fields(lines[i])...), "$", ""), lines[i+1]
		if got != want && (want[0] != '-' || !strings.HasPrefix(got, want)) {
			s.t.Fatalf("%s: got %.200s, want %s", lines[i], got, want)
		}
	}
}

func (s *shard) describeStream(key string) string {
	return regexp.MustCompile(`radix\S+ \d+`).ReplaceAllString(s.do("xinfo", "stream", key, "full", "count", "0"), "")
}

func TestIdsFollowTheDateAndIdleTimesTheRunningTime(t *testing.T) {
	s := newShard(t)
	s.Lead = 5000
	s.tell("xadd k * f 1", "1000000005000-0", "xgroup create k g 0", "+OK", "xreadgroup group g ann streams k >", "*[*[k *[*[1000000005000-0 *[f 1]]]]]")
	s.now, s.Lead = s.now+10, -5000
	s.tell("xadd k * f 2", "1000000005000-1", "xpending k g - + 9", "*[*[1000000005000-0 ann 10 1]]")
	s.now, s.Lead = s.now+10, 90_000
	s.tell("xadd k * f 3", "1000000090020-0", "xautoclaim k g bob 21 0 justid", "*[0-0 *[] *[]]",
		"xinfo consumers k g", "*[*[name ann pending 1 idle 20 inactive 20] *[name bob pending 0 idle 0 inactive -1]]",
		"xclaim k g bob 20 1000000005000-0 time 1000000090013 justid", "*[1000000005000-0]", "xpending k g - + 9", "*[*[1000000005000-0 bob 7 1]]")

	elsewhere := newShard(t) // at the same date
	elsewhere.now, elsewhere.Lead = s.now+60_000, 30_000
	elsewhere.expect("+OK", s.fuzzWords("restore k 0 @k")...)
	if elsewhere.tell("xpending k g - + 9", "*[*[1000000005000-0 bob 7 1]]"); elsewhere.describeStream("k") != s.describeStream("k") {
		t.Errorf("it was\n%s, and is\n%s", s.describeStream("k"), elsewhere.describeStream("k"))
	}
}

func TestLargeRemovalsFromAStreamAreQuickAndLeaveNothing(t *testing.T) {
	s := newShard(t)
	s.fillStream("{t}k", 30_000, 20_000)
	s.tell("xgroup delconsumer {t}k g bob", "10000", "xgroup create {t}k h 0", "+OK")
	s.do("xreadgroup", "group", "h", "cy", "count", "9000", "streams", "{t}k", ">")
	for _, step := range [][]string{{"xtrim {t}k minid 12001", "12000"}, {"xgroup delconsumer {t}k g ann", "10000"}, {"xgroup destroy {t}k h", "1"}} {
		if s.tell(step...); len(s.Last.Tx.Changes()) > 40 {
			t.Errorf("%s changed %d rows", step[0], len(s.Last.Tx.Changes()))
		}
		want, restored := s.describeStream("{t}k"), newShard(t)
		s.tell("copy {t}k elsewhere replace", "1", "rename elsewhere {t}copy", "+OK")
		_, err := ingest.Restore(restored.keyspace(), cluster.AllHashes, []command.Entry{s.export()["{t}k"]}, ingest.Load{})
		if err != nil || s.describeStream("{t}copy") != want || restored.describeStream("{t}k") != want {
			t.Errorf("after %s a copy differs: %v", step[0], err)
		}
	}
	s.sweepAfter(time.Second)
	s.tell("xpending {t}k g", "*[0 nil nil nil]", "xrange {t}k - + count 1", "*[*[12001-0 *[job "+nth(12001)+"]]]", "xtrim {t}k maxlen 0", "18000", "del {t}copy", "1")
	if s.sweepAfter(time.Second); s.storedBytes() > 100 || s.Bytes != s.storedBytes() {
		t.Errorf("%d bytes are left, and %d are counted", s.storedBytes(), s.Bytes)
	}
}

func TestARoughTrimLeavesLessThanARun(t *testing.T) {
	s := newShard(t)
	s.fillStream("k", 1000, 0)
	s.tell("xtrim k maxlen ~ 950", "0", "xtrim k maxlen ~ 650 limit 250", "200", "xtrim k maxlen ~ 650", "100", "xtrim k minid ~ 599", "200", "xtrim k maxlen ~ 0", "500")
	for range 20 {
		s.do("xadd", "large", "maxlen", "~", "3", "*", "f", strings.Repeat("v", 10_000))
	}
	s.tell("xlen large", "3")
}

func TestAFullStreamCanBeWorkedOff(t *testing.T) {
	s := newShard(t)
	s.expect("-ERR the entry's fields and values together exceed", "xadd", "k", "*", "f", strings.Repeat("v", command.MaxValueBytes))
	for size := command.MaxValueBytes - 10; size > 0; size /= 2 {
		for s.do("xadd", "k", "1-*", "f", strings.Repeat("v", size))[0] != '-' {
			continue
		}
	}
	s.tell("xadd k * f v", "-ERR the key would exceed", "xgroup create k g 1-31", "+OK")
	for i := range 3 {
		if err := s.checked("xreadgroup", "group", "g", strings.Repeat(nth(i), 100), "count", "1", "streams", "k", ">"); err != nil {
			t.Fatal(err)
		}
	}
	s.tell("xack k g 1-32 1-33 1-34", "3", "xadd k minid 1-1 2 f v", "2-0")
}

func TestAStreamThatContradictsItselfIsNotRestored(t *testing.T) {
	id := rdb.StreamID{Millis: 5}
	entry, state := rdb.StreamItem{Kind: rdb.StreamEntry, ID: id, Text: []byte("\x01f\x01v")}, rdb.StreamItem{Kind: rdb.StreamState, ID: id}
	group, consumer := rdb.StreamItem{Kind: rdb.StreamGroup}, rdb.StreamItem{Kind: rdb.StreamConsumer}
	pending, owned := rdb.StreamItem{Kind: rdb.StreamPending, ID: id}, rdb.StreamItem{Kind: rdb.StreamOwned, ID: id}
	for name, items := range map[string][]rdb.StreamItem{
		"sound":                       {entry, state, group, pending, consumer, owned},
		"an entry twice":              {entry, entry, state},
		"an entry past the last id":   {entry, {Kind: rdb.StreamState}},
		"a field without a value":     {{Kind: rdb.StreamEntry, ID: id, Text: []byte("\x01f")}, state},
		"a group twice":               {state, group, group},
		"pending in no group":         {state, pending},
		"pending for no one":          {state, group, pending},
		"owned, and yet not pending":  {state, group, consumer, owned},
		"pending for two at one time": {state, group, pending, consumer, owned, {Kind: rdb.StreamConsumer, Text: []byte("b")}, owned},
	} {
		e := command.Entry{Kind: command.StreamEntry, Name: []byte("k")}
		for _, it := range items {
			e.AddMember(it.Member())
		}
		if _, err := ingest.Restore(newShard(t).keyspace(), cluster.AllHashes, []command.Entry{e}, ingest.Load{}); (err == nil) != (name == "sound") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// BenchmarkJob takes one job through a long queue of each type.
func BenchmarkJob(b *testing.B) {
	const n = 200_000
	for _, steps := range [][]string{
		{"list", "rpush k member:NEW", "lpop k"},
		{"zset", "zadd k NEW member:NEW", "zpopmin k"},
		{"stream", "xadd k NEW job member:NEW", "xreadgroup group g ann count 1 streams k >", "xack k g OLD"},
	} {
		b.Run(steps[0], func(b *testing.B) {
			s := newShard(b)
			if steps[0] == "stream" {
				s.fillStream("k", n, n/2)
			} else {
				s.fillWith(steps[0], "k", n)
			}
			for i := 1; b.Loop(); i++ {
				for _, step := range steps[1:] {
					step = strings.ReplaceAll(strings.ReplaceAll(step, "NEW", strconv.Itoa(n+i)), "OLD", strconv.Itoa(i))
					if reply := s.Evaluate(s.now, true, command.Body(strings.Fields(step))); len(s.Last.Tx.Changes()) == 0 {
						b.Fatalf("%s: %s", step, reply)
					}
				}
			}
		})
	}
}

func TestADamagedPayloadGivesASoundStreamOrNone(t *testing.T) {
	from := newShard(t)
	from.fillStream("k", 3, 50)
	payload, restored := from.fuzzWords("@k")[0], 0
	for at := 1; at < len(payload)-10; at++ {
		for _, flip := range []byte{1, 2, 0x40, 0x80, 0xff} {
			s, value := newShard(t), []byte(payload[:len(payload)-10])
			value[at] ^= flip
			if s.checked("restore", "k", "0", string(rdb.FinishPayload(value))) == nil {
				restored++
				s.expect("+OK", s.fuzzWords("restore again 0 @k")...)
				s.do("xautoclaim", "k", "g", "bob", "0", "0")
			}
			if s.Last.Panic != "" {
				t.Fatalf("byte %d: %s", at, s.Last.Panic)
			}
			s.export()
		}
	}
	if restored == 0 {
		t.Error("none was restored")
	}
}

func TestCountingManyConsumersLeavesTheEventLoop(t *testing.T) {
	s := newShard(t)
	s.fillStream("k", 50, 50)
	for i := range 5000 {
		s.do("xgroup", "createconsumer", "k", "g", strconv.Itoa(i))
	}
	var call eval.Call
	if s.try(&watched{}, &call, strings.Fields("xpending k g")); !call.Unfinished {
		t.Error("it was answered there")
	}
}
