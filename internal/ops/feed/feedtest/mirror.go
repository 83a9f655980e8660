package feedtest

import (
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// Mirror rebuilds a cluster's keys from entries and records.
type Mirror struct{ *command.Replay }

// NewMirror returns an empty one.
func NewMirror() *Mirror { return &Mirror{command.NewReplay()} }

// Read runs a command on the mirror's keys, and returns its reply, or nothing if it fails.
func (m *Mirror) Read(words ...string) []byte {
	reply, _ := m.Run(0, command.Words(words...))
	return reply
}

// Contents returns all that the mirror has.
func (m *Mirror) Contents() (Contents, error) {
	c := Contents{}
	return c, m.Export(c.add)
}

// Describe returns a record's key, and after a space the value if that is a string.
func Describe(r *change.Record) string {
	e, err := command.DecodeEntry(r.Body)
	if r.Kind != change.Entire || err != nil || e.Kind != command.StringEntry {
		return string(r.Key)
	}
	return fmt.Sprintf("%s %s", r.Key, e.Values[0])
}

// Name is that of a key, whose Kind is zero, or of a token or script.
type Name struct {
	Kind command.EntryKind
	DB   command.DB
	Hash uint64
	Name string
}

func nameOf(e *command.Entry) Name {
	if e.IsKey() {
		return Name{0, e.DB, e.Hash(), string(e.Name)}
	}
	return Name{e.Kind, 0, e.Hash(), string(e.Name)}
}

// Value is what a key holds, in a form that can be compared.
type Value struct {
	Expiry  cluster.Millis
	Members []string
}

// Contents is keys, tokens and scripts as a backup has them, expired or not.
type Contents map[Name]Value

// AddRows takes in a shard's rows.
func (c Contents) AddRows(from rows.Reader, span rows.Span) error {
	return command.ExportRows(from, span, c.add)
}

func (c Contents) add(e *command.Entry) error {
	v := c[nameOf(e)]
	v.Expiry = e.Expiry
	for m := range slices.Chunk(e.Values, e.Kind.Stride()) {
		text := fmt.Sprintf("%d %q", e.Kind, m)
		if e.Kind == command.StreamEntry {
			it, _ := rdb.StreamItemOf(rdb.Member{Name: m[0], Value: m[1]})
			switch it.Kind {
			case rdb.StreamConsumer: // the feed does not say when it was last seen
				it.Time, it.Active = 0, 0
			case rdb.StreamStart: // which is a hint for files
				it.Count = 0
			default:
			}
			text = fmt.Sprintf("%+v", it)
		}
		v.Members = append(v.Members, text)
	}
	if !e.More && e.Kind != command.ListEntry && e.Kind != command.StreamEntry {
		slices.Sort(v.Members)
	}
	c[nameOf(e)] = v
	return nil
}

// Differences describes how a mirror's contents differ from the true ones, in order. Expiries may differ by some slack.
// A mirror may keep a token that the truth has swept away.
func (c Contents) Differences(truth Contents, slack cluster.Millis) (all []string) {
	for name, got := range c {
		if _, exists := truth[name]; !exists && name.Kind != command.TokenEntry {
			all = append(all, fmt.Sprintf("%.80q in database %d should be gone, and has %.200q", name.Name, name.DB, got.Members))
		}
	}
	for name, want := range truth {
		got, at := c[name], 0
		for at < min(len(got.Members), len(want.Members)) && got.Members[at] == want.Members[at] {
			at++
		}
		if at < max(len(got.Members), len(want.Members)) {
			all = append(all, fmt.Sprintf("%.80q in database %d differs at member %d: it has %.200q, and should have %.200q",
				name.Name, name.DB, at, got.Members[at:min(at+1, len(got.Members))], want.Members[at:min(at+1, len(want.Members))]))
		} else if (got.Expiry == 0) != (want.Expiry == 0) || max(got.Expiry-want.Expiry, want.Expiry-got.Expiry) > slack {
			all = append(all, fmt.Sprintf("%.80q in database %d expires at %d, and should at %d", name.Name, name.DB, got.Expiry, want.Expiry))
		}
	}
	slices.Sort(all)
	return all
}
