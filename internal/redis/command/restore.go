package command

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

const (
	// RestoreWeight is about the most that one request of a restore should carry,
	// so that it stays a light one.
	RestoreWeight = 128 << 10
	// MemberWeight is what a member weighs beyond its bytes.
	MemberWeight = 256

	// NoteLife is how long a restore's note lasts after it was written, and so how long the job may be resumed.
	NoteLife = 7 * 24 * time.Hour
	// MarkLife is that of a restore's other rows, which outlast its note.
	MarkLife = 2 * NoteLife

	// stagedLife is how long a collection that was left half built takes up space.
	stagedLife = time.Hour
)

// Weight is what an entry counts toward RestoreWeight.
func (e *Entry) Weight() int { return e.Size() + MemberWeight*e.Members() }

// Pieces cuts an entry into ones of about RestoreWeight.
func (e *Entry) Pieces(yield func(Entry) bool) {
	piece, stride := *e, e.Kind.Stride()
	for rest := e.Values; len(rest) > 0; piece.Offset += piece.Members() {
		n := 0
		for weight := 0; n < len(rest) && weight < RestoreWeight; n++ {
			weight += MemberWeight/stride + len(rest[n])
		}
		n = (n + stride - 1) / stride * stride
		piece.Values, rest = rest[:n], rest[n:]
		if piece.More = e.More || len(rest) > 0; !yield(piece) {
			return
		}
	}
}

// Tally counts what became of the keys of a restore.
type Tally struct {
	Written int64
	// Kept were in the cluster already, and Expired had run out of time.
	Kept, Expired int64
}

// Add takes in another tally.
func (t *Tally) Add(other Tally) {
	t.Written, t.Kept, t.Expired = t.Written+other.Written, t.Kept+other.Kept, t.Expired+other.Expired
}

// Restorer writes entries as keys, within one request.
type Restorer struct {
	Tally
	RestoreRules
	x *Request
}

// RestoreRules say how a Restorer writes.
type RestoreRules struct {
	// Overwrite replaces a key that exists.
	Overwrite bool
	// Erase deletes a key whose entry has expired.
	Erase bool
	// Run, unless it is zero, keeps the collections that are being built apart from those of other runs.
	Run uint64
	// Lease is the ID of the run's, or zero. With one, clients' tokens are withheld until Job vouches for them.
	Lease, Job uint64
}

// NewRestorer returns one that lasts as long as the running command.
func NewRestorer(x *Request, rules RestoreRules) Restorer { return Restorer{RestoreRules: rules, x: x} }

// stagedName names the head under which a key is built.
func (r *RestoreRules) stagedName(e *Entry) []byte {
	if r.Run == 0 {
		return append([]byte{byte(e.DB)}, e.Name...)
	}
	return append(binary.BigEndian.AppendUint64([]byte{keyspace.OfRun | byte(e.DB)}, r.Run), e.Name...)
}

// Apply writes one entry. A key of several entries is built out of sight, and appears whole with its last.
func (r *Restorer) Apply(e *Entry) error {
	x := r.x
	switch e.shift(x.Ahead - x.Lead); {
	case len(e.Name) > MaxKeyBytes:
		return keyspace.ErrKeySize
	case e.Kind == TokenEntry:
		return restoreToken(x, e, &r.RestoreRules)
	case slices.ContainsFunc(e.Values, func(v []byte) bool { return len(v) > MaxValueBytes }):
		return errValueSize
	case e.Offset > 0 || e.More:
		return r.stage(e)
	}
	return r.write(e, func(h *keyspace.Head) error { return x.saveEntry(h, e) })
}

// saveEntry replaces whatever a key holds by an entry that is whole.
func (x *Request) saveEntry(h *keyspace.Head, e *Entry) error {
	if e.Kind == StringEntry {
		h.Record = keyspace.Record{Kind: keyspace.StringKind, Expiry: e.Expiry, Payload: e.Values[0]}
		x.Save(h)
		return nil
	}
	h.Record = keyspace.Record{}
	c := x.CollectionOf(h, entryKinds[e.Kind].family)
	c.Expiry = e.Expiry
	if err := addEntry(x, c, e); err != nil || e.Kind == StreamEntry || c.Len() == e.Members() {
		return err
	}
	return errFormat // a member came twice
}

// write decides a key's fate, and has save store it if it is to be written.
func (r *Restorer) write(e *Entry, save func(*keyspace.Head) error) error {
	end := e.Expiry // in which stage has counted the fields of several entries
	if e.Offset == 0 {
		end = e.End()
	}
	h, err := r.x.LoadIn(keyspace.DB(e.DB), e.Name)
	switch {
	case err != nil:
		return err
	case r.x.HasExpired(end):
		r.Expired++
		if r.Erase && h.Exists() {
			r.x.Remove(&h)
		}
	case h.Exists() && !r.Overwrite:
		r.Kept++
	default:
		r.Written++
		return save(&h)
	}
	return nil
}

// End is when nothing is left of this entry, or zero for never. Other entries of its key may outlast it.
func (e *Entry) End() cluster.Millis { return cluster.Earliest(e.Expiry, e.lastFieldExpiry()) }

func (e *Entry) lastFieldExpiry() (last cluster.Millis) {
	for i := 2; i < len(e.Values) && e.Kind == TimedHashEntry; i += 3 {
		at := ValueTime(e.Values[i])
		if at == 0 {
			return 0
		}
		last = max(last, at)
	}
	return last
}

// stage adds one of a key's several entries. After the last it leaves a marker, by
// which it knows a repeat of any but the first.
func (r *Restorer) stage(e *Entry) error {
	x := r.x
	h, err := x.LoadHead(keyspace.Head{Hash: cluster.Hash(e.Name), Class: keyspace.StagedRows, Name: r.stagedName(e)})
	switch {
	case err != nil:
		return err
	case e.Offset == 0:
		h.Record = keyspace.Record{}
	case !h.Exists() && h.Expiry != 0 && e.More:
		return nil
	case !h.Exists() && h.Expiry != 0:
		return r.write(e, func(*keyspace.Head) error { return nil })
	}
	c := x.CollectionOf(&h, entryKinds[e.Kind].family)
	n := c.Len()
	if c.Family == keyspace.StreamKind {
		n = streamOf(x, c).building.taken
	}
	switch {
	case (c.Exists() && c.Kind.Family() != c.Family) || n < e.Offset || (n > e.Offset && !e.More):
		return Errorf("the key changed while it was being restored, or has a member twice: is another restore running?")
	case n > e.Offset:
		return nil
	}
	c.Expiry = x.Now.Add(stagedLife)
	if err := addEntry(x, c, e); err != nil || e.More {
		return err
	}
	last := *e
	last.Expiry = cluster.Earliest(e.Expiry, c.End)
	err = r.write(&last, func(key *keyspace.Head) error {
		c.Expiry = e.Expiry
		x.Transfer(&c.Head, key)
		return nil
	})
	c.Record = keyspace.Record{Expiry: x.Now.Add(stagedLife)}
	x.Save(&c.Head)
	return err
}

// addEntry adds members, and commits. Fields that have expired are left to Sweep.
func addEntry(x *Request, c *keyspace.Collection, e *Entry) (err error) {
	if e.Kind == StreamEntry {
		if err := streamOf(x, c).addItems(e); err != nil {
			return err
		}
		return c.Commit()
	}
	for m := range slices.Chunk(e.Values, e.Kind.Stride()) {
		switch e.Kind {
		case ListEntry:
			c.Push(m[0], keyspace.Right)
		case SetEntry:
			_, err = c.Set(m[0], nil)
		case SortedSetEntry:
			err = c.SetScore(m[0], keyspace.ToScore(ValueScore(m[1])))
		default:
			if _, err = c.Set(m[0], m[1]); err == nil && e.Kind == TimedHashEntry && ValueTime(m[2]) != 0 {
				err = c.SetScore(m[0], keyspace.Score(ValueTime(m[2])))
			}
		}
		if err = cmp.Or(err, x.Exceeded()); err != nil {
			return err
		}
	}
	return c.Commit()
}

// WorkOut runs a command on nothing but some whole entries, none of which expires, and returns the reply to a read that follows.
func WorkOut(entries []Entry, args Args, read []byte) ([]byte, error) {
	e, stored := NewEvaluator(nil), rows.Overlay{Top: rows.NewLayer(), Base: rows.Empty{}}
	call := func(stamp int, write bool) *eval.Call {
		c := &eval.Call{Span: cluster.AllHashes.Span(), Writable: write, Format: cluster.BuildFormats.Oldest, Lane: eval.Long, Stamp: uint64(stamp)}
		c.Tx.Begin(stored)
		return c
	}
	stamp := 1
	for i := range entries {
		for piece := range entries[i].Pieces {
			r := NewRestorer(e.begin(call(stamp, true)), RestoreRules{Overwrite: true})
			if err := r.Apply(&piece); err != nil {
				return nil, err
			}
			stamp++
		}
	}
	if _, err := Reply(e.Evaluate(call(stamp, true), Body(args))); err != nil {
		return nil, err
	}
	return e.Evaluate(call(0, false), read), nil
}
