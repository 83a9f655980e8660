package changes

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestALongKeyedLineIsCutIntoParts(t *testing.T) {
	s := newSource(t)
	value := strings.Repeat("é\"\x01€", 400_000)
	s.do("set", "invoice", value)
	s.do("set", "next", "1")
	s.cut()
	lines, err := s.read(func(r *Reader) { r.Keyed = true })
	s.must(err)
	type parsed struct {
		Op, Text, After, Position string
		Part                      int
		More                      bool
	}
	var whole, last string
	for i, text := range lines {
		_, object, _ := strings.Cut(text, "\t")
		var l parsed
		s.must(json.Unmarshal([]byte(object), &l))
		if len(text) > 1_000_000 || l.Position <= last || (l.Op == "part" && (l.Part != i || l.More != (i < len(lines)-2))) {
			t.Fatalf("line %d has %d bytes, and is %.200v after %s", i, len(text), l, last)
		}
		whole, last = whole+l.Text, l.Position
	}
	var l parsed
	s.must(json.Unmarshal([]byte(whole), &l))
	if l.Op != "set" || l.After != value {
		t.Errorf("the parts give %.100q", whole)
	}
}

func TestAFailedBatchNamesItsLongestLine(t *testing.T) {
	s := newSource(t)
	s.do("set", "short", "1")
	s.do("set", "invoice", strings.Repeat("secret", 100))
	s.cut()
	_, err := s.read(func(r *Reader) { r.Deliver = ToCommand("false") })
	if err == nil || !strings.Contains(err.Error(), `"key":"invoice"`) || strings.Contains(err.Error(), "secret") {
		t.Errorf("got %v", err)
	}
}

// Release 0.10 wrote such a record for every collection with rows of its own.
func TestARenameThatNoBaseRebuildsStopsAReaderThatLacksTheOldKey(t *testing.T) {
	s := newSource(t)
	s.do("set", "other", "1")
	renamed := change.Record{Kind: change.Renamed, Type: uint8(command.HashEntry), DB: 3, Key: []byte("order"), Body: []byte("\x00cart")}
	const spelt = `{"op":"rename","db":3,"key":"order","type":"hash","from":"cart","from_db":0,`
	s.steps = append(s.steps, feed.Step{{Date: s.now, Records: change.AppendRecord(nil, &renamed)}})
	s.cut()
	for name, c := range map[string]struct {
		format        Format
		stops, prints bool
	}{
		"all keys":     {prints: true},
		"both keys":    {format: Format{Match: []string{"cart", "order"}}, prints: true},
		"the old key":  {format: Format{Match: []string{"cart"}}},
		"the new key":  {format: Format{Match: []string{"order"}}, stops: true, prints: true},
		"by partition": {format: Format{Keyed: true}, stops: true, prints: true},
	} {
		_, err := s.read(func(r *Reader) { r.Format = c.format })
		if errors.Is(err, ErrGap) != c.stops {
			t.Errorf("%s: %v", name, err)
		}
		lines, err := s.read(func(r *Reader) { r.Format, r.SkipGaps = c.format, true })
		if err != nil || strings.Contains(strings.Join(lines, ""), spelt) != c.prints {
			t.Errorf("%s, past gaps: %q, %v", name, lines, err)
		}
	}
}
