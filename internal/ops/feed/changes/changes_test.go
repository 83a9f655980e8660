package changes

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/order"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// source writes a feed of one shard's commands. Its clock moves by a second with each.
type source struct {
	*testing.T
	place      backup.Dir
	checkpoint string
	chain      *feed.Chain
	shard      *commandtest.Shard
	steps      []feed.Step
	now        cluster.Millis
}

func newSource(t *testing.T) *source {
	s := &source{T: t, place: backup.Dir(t.TempDir()), checkpoint: filepath.Join(t.TempDir(), "checkpoint"), shard: commandtest.NewShard(cluster.AllHashes), now: 1000}
	_, err := feed.Claim(t.Context(), s.place, 1)
	s.must(err)
	s.chain = feed.At(s.place, 1)
	s.shard.Fed = func(records []byte) { s.steps = append(s.steps, feed.Step{{Date: s.now, Records: records}}) }
	s.cut(feed.Gap{Hashes: cluster.AllHashes, Until: s.now, Why: order.WhyBegun})
	return s
}

func (s *source) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *source) do(words ...string) {
	s.now += 1000
	_, err := command.Reply(s.shard.Evaluate(s.now, true, command.Body(words)))
	s.must(err)
}

func (s *source) cut(gaps ...feed.Gap) {
	header := feed.Header{Through: s.now, Latest: s.now, Gaps: gaps, CursorsIn: s.chain.Next()}
	s.must(s.chain.Write(s.Context(), &feed.Segment{Header: header, Steps: s.steps}))
	s.steps = nil
}

// read returns the lines of a reader that goes up to the last segment.
func (s *source) read(edit func(*Reader)) (lines []string, err error) {
	var out bytes.Buffer
	r := &Reader{Place: s.place, Since: When{Time: time.UnixMilli(1001)}, Until: When{Time: time.UnixMilli(int64(s.now))}, Deliver: ToWriter(&out), Tell: func(string) {}}
	edit(r)
	err = r.Run(s.Context())
	return slices.Collect(strings.Lines(out.String())), err
}

func (s *source) keys(edit func(*Reader)) (keys string, err error) {
	lines, err := s.read(edit)
	for _, text := range lines {
		var l struct{ Op, Key string }
		s.must(json.Unmarshal([]byte(text), &l))
		keys += l.Key + map[string]string{"gap": "!"}[l.Op]
	}
	return keys, err
}

func TestEachTypeIsSpelt(t *testing.T) {
	long := strings.Repeat("x", 2000)
	for _, c := range []struct {
		setup, words []string
		want         string
	}{
		{nil, []string{"set", "k", "é\"\\\n\x01<", "px", "5"}, `{"op":"set","db":0,"key":"k","type":"string","after":"é\"\\\n\u0001<","expires_ms":2005,`},
		{nil, []string{"set", "\xff", "v"}, `"key_base64":"/w==","type":"string","after":"v",`},
		{nil, []string{"hset", "k", "a", "1", "b", "\xfe"}, `"type":"hash","after_base64":{"YQ==":"MQ==","Yg==":"/g=="},`},
		{[]string{"hset", "k", "a", "1", "b", "2"}, []string{"hpexpireat", "k", "9000", "fields", "1", "b"}, `"after":{"a":"1","b":"2"},"fields_expire_ms":{"b":9000},`},
		{nil, []string{"zadd", "k", "-inf", "a", "0", "b", "1e-9", "c", "1799557569782", "d"}, `"after":{"a":"-inf","b":0,"c":1e-09,"d":1799557569782},`},
		{nil, []string{"rpush", "k", "b", ""}, `"type":"list","after":["b",""],`},
		{nil, []string{"sadd", "k", "m"}, `"type":"set","after":["m"],`},
		{nil, []string{"xadd", "k", "5-1", "f", "v"}, `"type":"stream","after":[{"id":"5-1","fields":["f","v"]}],`},
		{[]string{"hset", "k", "a", long}, []string{"hincrby", "k", "n", "2"}, `{"op":"edit","db":0,"key":"k","type":"hash","commands":[["hset","k","n","2"]],`},
		{[]string{"hset", "k", "a", long}, []string{"pexpireat", "k", "9000"}, `"commands":[],"expires_ms":9000,`},
		{[]string{"hset", "k", "a", long}, []string{"move", "k", "3"}, `{"op":"set","db":3,"key":"k","type":"hash","after":{"a":"xxx`},
		{[]string{"eval", "for i = 1, 9 do redis.call('xadd', KEYS[1], i, 'f', ARGV[1]) end", "1", "k", long}, []string{"xgroup", "create", "k", "g", "0"}, `"type":"stream","commands":[],`},
		{[]string{"set", "k", "v"}, []string{"del", "k"}, `{"op":"del","db":0,"key":"k","ts_ms":3000,"position":"0000000000000002-00000002-00000000"}`},
	} {
		s := newSource(t)
		if c.setup != nil {
			s.do(c.setup...)
		}
		s.do(c.words...)
		s.cut()
		lines, err := s.read(func(*Reader) {})
		s.must(err)
		if !strings.Contains(strings.Join(lines, ""), c.want) || slices.ContainsFunc(lines, func(l string) bool { return !json.Valid([]byte(l)) }) {
			t.Errorf("%.20q gives %.300q, and should have %s", c.words, lines, c.want)
		}
	}
}

func TestTheCheckpointPassesOnlyWhatWasDelivered(t *testing.T) {
	s := newSource(t)
	for _, key := range []string{"a", "b", "c"} {
		s.do("set", key, "1")
		s.cut()
	}
	taken := filepath.Join(t.TempDir(), "taken")
	_, err := s.read(func(r *Reader) {
		r.Checkpoint, r.Deliver = s.checkpoint, ToCommand(fmt.Sprintf(`cat >> %s; ! grep -q '"b"' %[1]s`, taken))
	})
	if err == nil {
		t.Fatal("the command's failure went unnoticed")
	}
	keys, err := s.keys(func(r *Reader) { r.Checkpoint = s.checkpoint })
	if err != nil || keys != "bc" {
		t.Fatalf("it goes on with %q: %v", keys, err)
	}
	s.do("set", "d", "1")
	s.cut()
	if keys, err = s.keys(func(r *Reader) { r.Checkpoint = s.checkpoint }); err != nil || keys != "d" {
		t.Fatalf("it goes on with %q: %v", keys, err)
	}
}

func TestAReaderStopsAtAGapUnlessToldToGoOn(t *testing.T) {
	s := newSource(t)
	s.do("set", "a", "1")
	s.cut()
	s.do("set", "b", "1")
	s.cut(feed.Gap{Since: 2000, Until: s.now, Why: "a test"})
	s.do("set", "c", "1")
	s.cut()
	for _, want := range []string{"a", ""} {
		keys, err := s.keys(func(r *Reader) { r.Checkpoint, r.Gather = s.checkpoint, time.Hour })
		if !errors.Is(err, ErrGap) || keys != want {
			t.Fatalf("got %q, %v", keys, err)
		}
	}
	if keys, err := s.keys(func(r *Reader) { r.Checkpoint, r.SkipGaps = s.checkpoint, true }); err != nil || keys != "!bc" {
		t.Errorf("got %q, %v", keys, err)
	}
	if keys, err := s.keys(func(r *Reader) { r.Since.Time = time.UnixMilli(3001) }); err != nil || keys != "c" {
		t.Errorf("after the gap it has %q, %v", keys, err)
	}
}

func TestBadInputChangesNothing(t *testing.T) {
	s := newSource(t)
	s.do("set", "a", "1")
	s.cut()
	other := filepath.Join(t.TempDir(), "other")
	for want, edit := range map[string]func(*Reader){
		"never closed":          func(r *Reader) { r.Match = []string{"order:[0-9"} },
		"is empty":              func(r *Reader) { r.Match = []string{""} },
		"ends with a backslash": func(r *Reader) { r.Match = []string{`a\`} },
		"there is no feed":      func(r *Reader) { r.Place = backup.Dir(other) },
		"does not go back to":   func(r *Reader) { r.Since.Time = time.UnixMilli(1000) },
		"is yet to come":        func(r *Reader) { r.Since.Time = time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC) },
		"say where to begin":    func(r *Reader) { r.Since = When{} },
		"no whole base yet":     func(r *Reader) { r.Since = When{Start: true} },
		"is no checkpoint":      func(r *Reader) { r.Checkpoint = filepath.Join(string(s.place), "feed", "id") },
	} {
		lines, err := s.read(func(r *Reader) {
			r.Checkpoint = s.checkpoint
			edit(r)
		})
		_, absent := os.Stat(s.checkpoint)
		if err == nil || !strings.Contains(err.Error(), want) || lines != nil || absent == nil {
			t.Errorf("want %q, got %q and %v", want, lines, err)
		}
	}
	for _, text := range []string{"yesterday", "2027-01-10", "2027-01-10T05:06:00", "1960-01-01T00:00:00Z"} {
		if _, err := ParseSince(text); err == nil {
			t.Errorf("%s is taken for a time", text)
		}
	}
}

func TestACheckpointIsOfOneFeedAndCanBeOutlived(t *testing.T) {
	s, another := newSource(t), newSource(t)
	s.do("set", "a", "1")
	s.cut()
	resume := func(r *Reader) { r.Checkpoint = s.checkpoint }
	_, err := s.read(resume)
	s.must(err)
	if _, err := another.read(resume); err == nil || !strings.Contains(err.Error(), "another feed") {
		t.Errorf("got %v", err)
	}
	s.cut()
	s.cut()
	_, err = feed.Prune(t.Context(), s.place, 4)
	s.must(err)
	if _, err := s.read(resume); err == nil || !strings.Contains(err.Error(), "has been pruned") {
		t.Errorf("got %v", err)
	}
}

func BenchmarkLines(b *testing.B) {
	const changes = 10_000
	entry := command.Entry{Kind: command.StringEntry, Name: []byte("cart:1"), Values: command.Args{bytes.Repeat([]byte(`{"item":123456,"note":"no onions"},`), 30)}}
	record := change.AppendRecord(nil, &change.Record{Kind: change.Entire, Type: 1, Key: entry.Name, Body: entry.Append(nil)})
	segment := &backup.Stretch{Segment: feed.Segment{Steps: slices.Repeat([]feed.Step{{{Records: record}}}, changes)}}
	for b.Loop() {
		chunks, err := new(Reader).render(b.Context(), segment, 0)
		if err = errors.Join(err, ToWriter(io.Discard)(b.Context(), "", chunks)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*changes)/b.Elapsed().Seconds(), "changes/s")
}

func TestAReaderFailsAtTheEndOfTheFeedAndAgainFromThere(t *testing.T) {
	s := newSource(t)
	s.do("set", "a", "1")
	s.must(s.chain.Write(t.Context(), &feed.Segment{Header: feed.Header{Through: s.now, Latest: s.now, End: true}, Steps: s.steps}))
	for _, want := range []string{"a", ""} {
		keys, err := s.keys(func(r *Reader) { r.Checkpoint, r.Until = s.checkpoint, When{Now: true} })
		if !errors.Is(err, feed.ErrEnded) || keys != want {
			t.Fatalf("got %q, %v", keys, err)
		}
	}
	if keys, err := s.keys(func(*Reader) {}); err != nil || keys != "a" {
		t.Errorf("up to a time before the end it has %q, %v", keys, err)
	}
}

func TestALineHasItsSegmentsSerialAndItsTransactionsFirstDate(t *testing.T) {
	s := newSource(t)
	s.do("set", "a", "1")
	s.do("set", "b", "1")
	header := feed.Header{Through: s.now, Latest: s.now, Serial: 1_800_000_000_000}
	s.must(s.chain.Write(t.Context(), &feed.Segment{Header: header, Steps: []feed.Step{slices.Concat(s.steps...)}}))
	lines, err := s.read(func(*Reader) {})
	if err != nil || len(lines) != 2 || !strings.Contains(lines[1], `"ts_ms":2000,`) || !strings.Contains(lines[1], `"position":"0001800000000000-00000001-00000001"`) {
		t.Errorf("got %q, %v", lines, err)
	}
}
