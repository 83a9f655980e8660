package ingest

import (
	"bytes"
	"encoding/binary"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A restore sends a shard its keys in a fixed order, as one or more streams. Each write of keys also
// stores how far its stream has got. So a write that is repeated, and a job that is run again, can
// tell a key that was never written from one that somebody has deleted or changed since.

// Stream names a sequence of keys for one shard.
type Stream struct{ Job, Part uint64 }

func (s Stream) name() []byte {
	return codec.AppendUints([]byte{keyspace.OfMark}, s.Job, s.Part)
}

// Mark is how far a Stream has got.
type Mark struct {
	// Position is that of the last key that the shard has dealt with, or zero. Refused counts those before it that it would not take.
	Position, Refused uint64
}

// Load says how Restore writes.
type Load struct {
	// Overwrite replaces a key that exists.
	Overwrite bool
	// Erase also deletes a key whose entry has expired. It needs cluster.Format8.
	Erase bool
	// Run, unless it is zero, keeps the collections that are being built apart from those of other runs.
	Run uint64
	// Mark, unless it is zero, is stored for the Stream along with the keys. They are not written if the Stream has got so far already.
	Stream Stream
	Mark   Mark
	// Lease is the ID of the run's. Release 0.8 has none.
	Lease uint64
}

func (l *Load) encode() []byte {
	word := []byte("false")
	if l.Overwrite {
		word = []byte("true")
	}
	if l.Erase {
		word = []byte("erase")
	}
	if l.Run == 0 {
		return word
	}
	return codec.AppendUints(append(word, ' '), l.Run, l.Stream.Job, l.Stream.Part, l.Mark.Position, l.Mark.Refused, l.Lease)
}

func decodeLoad(b []byte) (l Load, err error) {
	word, rest, more := bytes.Cut(b, []byte{' '})
	l.Erase = command.Is(word, "erase")
	l.Overwrite = l.Erase || command.Is(word, "true")
	if !more {
		return l, nil
	}
	r := codec.NewReader(rest)
	l.Run, l.Stream, l.Mark = r.Uint(), Stream{r.Uint(), r.Uint()}, Mark{r.Uint(), r.Uint()}
	if r.More() {
		l.Lease = r.Uint()
	}
	return l, command.MalformedIf(r.Err())
}

// marks is a request's use of the rows that restores keep at a shard's first hash.
type marks struct{ x *command.Request }

// receipt loads the row which says that the write with some stamp was a stream's.
// A stream that overwrites leaves one for each of its writes.
func (m marks) receipt(stream []byte, stamp uint64) (keyspace.Head, error) {
	return m.x.ShardRow(codec.AppendUints(bytes.Clone(stream), stamp))
}

func (m marks) load(name []byte) (keyspace.Head, Mark, error) {
	h, err := m.x.ShardRow(name)
	if !h.Exists() {
		return h, Mark{}, err
	}
	r := codec.NewReader(h.Payload)
	return h, Mark{r.Uint(), r.Uint()}, err
}

// advance stores a load's mark, if it has one. It reports false if the stream has got so far already.
func (m marks) advance(l *Load) (bool, error) {
	if l.Mark.Position == 0 {
		return true, nil
	}
	h, stored, err := m.load(l.Stream.name())
	if err != nil || stored.Position >= l.Mark.Position {
		return false, err
	}
	h.Kind, h.Payload = keyspace.StringKind, codec.AppendUints(nil, l.Mark.Position, l.Mark.Refused)
	m.x.SaveUntil(&h, m.x.Now.Add(command.MarkLife))
	if l.Overwrite {
		receipt, err := m.receipt(l.Stream.name(), h.Stamp)
		if err != nil {
			return false, err
		}
		receipt.Kind = keyspace.StringKind
		m.x.SaveUntil(&receipt, m.x.Now.Add(command.MarkLife))
	}
	return true, nil
}

// Fate is what has become of some keys of a Stream.
type Fate struct {
	// Changed counts those whose last write was not the stream's. It holds only for a stream that overwrites.
	Missing, Changed int64
}

// MarkOf returns how far a stream has got.
func MarkOf(k command.Keyspace, shard cluster.HashRange, s Stream) (Mark, error) {
	mark, _, err := askRestored(k, shard, 0, s, nil)
	return mark, err
}

// FateOf looks up the keys of some entries, which may weigh RestoreWeight together.
func FateOf(k command.Keyspace, shard cluster.HashRange, s Stream, entries []command.Entry) (all Fate, err error) {
	for db, names := range namesByDB(entries) {
		_, some, err := askRestored(k, shard, db, s, names)
		if err != nil {
			return all, err
		}
		all.Missing, all.Changed = all.Missing+some.Missing, all.Changed+some.Changed
	}
	return all, nil
}

func namesByDB(entries []command.Entry) map[command.DB]command.Args {
	names := map[command.DB]command.Args{}
	for i := range entries {
		e := &entries[i]
		names[e.DB] = append(names[e.DB], e.Name)
	}
	return names
}

// StampsOf returns those of the last writes to the keys of some entries, if they exist.
func StampsOf(k command.Keyspace, shard cluster.HashRange, entries []command.Entry) (stamps []uint64, err error) {
	for db, names := range namesByDB(entries) {
		v, err := k.Ask(shard, false, db.In(append(command.Words("_stamps"), names...)))
		if err != nil {
			return nil, err
		}
		stamps = append(stamps, readStamps(v.Text)...)
	}
	return stamps, nil
}

// NotOf returns those of some stamps that are not of a stream's writes to a shard.
func NotOf(k command.Keyspace, shard cluster.HashRange, s Stream, stamps []uint64) ([]uint64, error) {
	encoded, _ := binary.Append(nil, binary.BigEndian, stamps) // which have a fixed size
	v, err := k.Ask(shard, false, command.Args{[]byte("_foreign"), s.name(), encoded})
	return readStamps(v.Text), err
}

func readStamps(b []byte) (stamps []uint64) {
	for ; len(b) >= 8; b = b[8:] {
		stamps = append(stamps, binary.BigEndian.Uint64(b))
	}
	return stamps
}

// tellStamps is "_stamps key...".
func tellStamps(x *command.Request, args command.Args) error {
	var stamps []byte
	for _, key := range args[1:] {
		if h, err := x.Load(key); err != nil {
			return err
		} else if h.Exists() {
			stamps = binary.BigEndian.AppendUint64(stamps, h.Stamp)
		}
	}
	x.Out = resp.AppendBulk(x.Out, stamps)
	return nil
}

// foreignStamps is "_foreign stream stamps". It replies with those that have no receipt.
func foreignStamps(x *command.Request, args command.Args) error {
	var foreign []byte
	for _, stamp := range readStamps(args[2]) {
		if receipt, err := (marks{x}).receipt(args[1], stamp); err != nil {
			return err
		} else if !receipt.Exists() {
			foreign = binary.BigEndian.AppendUint64(foreign, stamp)
		}
	}
	x.Out = resp.AppendBulk(x.Out, foreign)
	return nil
}

func askRestored(k command.Keyspace, shard cluster.HashRange, db command.DB, s Stream, keys command.Args) (Mark, Fate, error) {
	v, err := k.Ask(shard, false, db.In(append(command.Args{[]byte("_restored"), s.name()}, keys...)))
	if err != nil {
		return Mark{}, Fate{}, err
	} else if len(v.Items) != 4 {
		return Mark{}, Fate{}, resp.ErrMalformed
	}
	return Mark{uint64(v.Items[0].Int), uint64(v.Items[1].Int)}, Fate{v.Items[2].Int, v.Items[3].Int}, nil
}

// restored is "_restored stream key...". It replies with a Mark and a Fate.
func restored(x *command.Request, args command.Args) error {
	last, mark, err := marks{x}.load(args[1])
	if err != nil {
		return err
	}
	var fate Fate
	own := last.Stamp // a stamp that is known to be the stream's
	for _, key := range args[2:] {
		switch h, err := x.Load(key); {
		case err != nil:
			return err
		case !h.Exists():
			fate.Missing++
		case h.Stamp > last.Stamp:
			fate.Changed++
		case h.Stamp != own:
			if receipt, err := (marks{x}).receipt(args[1], h.Stamp); err != nil {
				return err
			} else if receipt.Exists() {
				own = h.Stamp
			} else {
				fate.Changed++
			}
		}
	}
	x.Out = resp.AppendArray(x.Out, 4)
	for _, n := range []int64{int64(mark.Position), int64(mark.Refused), fate.Missing, fate.Changed} {
		_ = x.Integer(n)
	}
	return nil
}
