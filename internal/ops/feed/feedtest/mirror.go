package feedtest

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// farFuture is the mirror's time, so that no date in a record is yet to come. Nothing expires in a shard that follows.
const farFuture cluster.Millis = 1 << 42

// Mirror rebuilds a cluster's keys from records, in one shard that follows them.
type Mirror struct {
	shard    *commandtest.Shard
	position uint64
	// others has the tokens and scripts, which no follower takes.
	others Contents
}

// NewMirror returns an empty one.
func NewMirror() *Mirror {
	m := &Mirror{shard: commandtest.NewShard(cluster.AllHashes), others: Contents{}}
	m.shard.Operate()
	m.shard.Evaluate(farFuture, true, command.Body((&ingest.Pact{Job: 1, Runner: 1, Stage: ingest.Following}).Enter()))
	return m
}

func (m *Mirror) follow(c ingest.Change) error {
	c.Position = m.position + 1
	if !c.Partial {
		m.position++
	}
	_, err := command.Reply(m.shard.Evaluate(farFuture, true, command.Body(ingest.Author{Runner: 1}.Apply([]ingest.Change{c}))))
	return err
}

// Apply takes in an Entire, Edited, Deleted, Expired or Renamed record.
func (m *Mirror) Apply(r *change.Record) error {
	kind := command.EntryKind(r.Type)
	isKey := kind != command.TokenEntry && kind != command.ScriptEntry
	switch {
	case r.Kind == change.Lost:
		return fmt.Errorf("a change was lost: %s", r.Body)
	case r.Kind == change.Entire:
		e, err := command.DecodeEntry(r.Body)
		if err != nil {
			return err
		}
		return m.Add(&e)
	case !isKey:
		delete(m.others, Name{kind, 0, r.Hash, string(r.Key)})
		return nil
	}
	db, commands := Commands(r)
	for _, args := range commands {
		if err := m.follow(ingest.ChangeBy(db, r.Key, args)); err != nil {
			return err
		}
	}
	return nil
}

// Add takes in an entry.
func (m *Mirror) Add(e *command.Entry) error {
	if !e.IsKey() {
		delete(m.others, nameOf(e))
		return m.others.add(e)
	}
	for c := range ingest.ChangesOf(e) {
		if err := m.follow(c); err != nil {
			return err
		}
	}
	return nil
}

// Commands returns what repeats a key's record that is not Entire on any Redis server, and the database to run that in.
func Commands(r *change.Record) (db command.DB, all []command.Args) {
	word := func(s string) []byte { return []byte(s) }
	switch {
	case r.Kind == change.Renamed && r.Body[0] == r.DB:
		return command.DB(r.DB), []command.Args{{word("rename"), r.Body[1:], r.Key}}
	case r.Kind == change.Renamed:
		db := keyspace.Number(int(r.DB))
		return command.DB(r.Body[0]), []command.Args{{word("copy"), r.Body[1:], r.Key, word("db"), db, word("replace")}, {word("del"), r.Body[1:]}}
	case r.Kind != change.Edited:
		return command.DB(r.DB), []command.Args{{word("del"), r.Key}}
	}
	for in := codec.NewReader(r.Body); in.More(); {
		args, _ := command.ReadArgs(&in, nil)
		all = append(all, args)
	}
	if r.Expiry == 0 {
		return command.DB(r.DB), append(all, command.Args{word("persist"), r.Key})
	}
	return command.DB(r.DB), append(all, command.Args{word("pexpireat"), r.Key, keyspace.Number(r.Expiry)})
}

// Read runs a command on the mirror's keys, and returns its reply.
func (m *Mirror) Read(words ...string) []byte {
	return m.shard.Evaluate(farFuture, false, command.Body(ingest.Timeless(command.Words(words...))))
}

// Contents returns all that the mirror has.
func (m *Mirror) Contents() (Contents, error) {
	c := maps.Clone(m.others)
	return c, c.AddRows(&rows.Overlay{Top: m.shard.Rows, Base: rows.Empty{}}, cluster.AllHashes.Span(), 0)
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
func (c Contents) AddRows(from rows.Reader, span rows.Span, lead cluster.Millis) (err error) {
	e := command.Exporter{Rows: from, Lead: lead, Emit: c.add}
	from.Scan(span, func(key, value []byte) bool {
		err = e.Add(key, value)
		return err == nil
	})
	if err != nil {
		return err
	}
	return e.Finish()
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
