package command

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// RestoreWeight is about the most that one request of a restore should carry,
	// so that it stays a light one.
	RestoreWeight = 128 << 10
	// MemberWeight is what a member weighs beyond its bytes.
	MemberWeight = 256

	// stagedLife is how long a collection that was left half built takes up space.
	stagedLife = time.Hour
)

// Weight is what an entry counts toward RestoreWeight.
func (e *Entry) Weight() int { return e.Size() + MemberWeight*e.Members() }

// pieces cuts an entry into ones of about RestoreWeight.
func (e *Entry) pieces(yield func(Entry) bool) {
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

// Restore writes entries that all belong to one shard. The last call is safe to repeat.
// With a Mark, several entries may weigh RestoreWeight together.
//
// A key's entries must come in order, in any number of calls, and may be of any size.
// The key is built out of sight, and appears whole with its last entry.
func (k Keyspace) Restore(shard cluster.HashRange, entries []Entry, how Load) (t Tally, err error) {
	unmarked := Load{Overwrite: how.Overwrite, Run: how.Run, Stream: how.Stream, Lease: how.Lease} // for all requests but the last
	request, weight := Args{[]byte("_restore"), unmarked.encode()}, 0
	send := func() error {
		v, err := k.Ask(shard, true, request)
		if err != nil {
			return err
		}
		if len(v.Items) != 3 {
			return resp.ErrMalformed
		}
		t.Add(Tally{v.Items[0].Int, v.Items[1].Int, v.Items[2].Int})
		request, weight = request[:2:2], 0
		return nil
	}
	for i := range entries {
		if !entries[i].Valid() {
			return t, Errorf("the entry for '%.128s' is not valid", entries[i].Name)
		}
		for piece := range entries[i].pieces {
			if weight > 0 && weight+piece.Weight() > RestoreWeight {
				if err := send(); err != nil {
					return t, err
				}
			}
			request, weight = append(request, piece.Append(nil)), weight+piece.Weight()
		}
	}
	if request[1] = how.encode(); weight > 0 {
		err = send()
	}
	return t, err
}

// restoreStep is "_restore load entry...". It replies with a Tally.
func restoreStep(x *request, args Args) error {
	how, err := decodeLoad(args[1])
	if err != nil {
		return err
	}
	if how.Run != 0 && how.Lease == 0 {
		return errOldRestore
	}
	isNew, err := marks{x}.advance(&how)
	if err != nil {
		return err
	}
	r := restorer{x: x, Load: how}
	for _, encoded := range args[2:] {
		e, err := DecodeEntry(encoded)
		if err != nil || e.Kind == ScriptEntry {
			return errMalformed
		}
		if !isNew {
			r.Written += int64(codec.Flag(!e.More && e.IsKey()))
		} else if err := r.apply(&e); err != nil {
			return err
		}
	}
	if err := settleLoad(x, &how, isNew && r.Written > 0, r.Kept > 0); err != nil {
		return err
	}
	x.Out = resp.AppendInt(resp.AppendInt(resp.AppendArray(x.Out, 3), r.Written), r.Kept)
	return x.integer(r.Expired)
}

type restorer struct {
	Tally
	Load
	x *request
}

func (r *restorer) apply(e *Entry) error {
	x := r.x
	switch e.shift(x.Ahead - x.Lead); {
	case len(e.Name) > MaxKeyBytes:
		return keyspace.ErrKeySize
	case e.Kind == TokenEntry:
		return restoreToken(x, e, &r.Load)
	case slices.ContainsFunc(e.Values, func(v []byte) bool { return len(v) > MaxValueBytes }):
		return errValueSize
	case e.Offset > 0 || e.More:
		return r.stage(e)
	}
	return r.write(e, func(h *keyspace.Head) error { return x.saveEntry(h, e) })
}

// saveEntry replaces whatever a key holds by an entry that is whole.
func (x *request) saveEntry(h *keyspace.Head, e *Entry) error {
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
func (r *restorer) write(e *Entry, save func(*keyspace.Head) error) error {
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
func (r *restorer) stage(e *Entry) error {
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
func addEntry(x *request, c *keyspace.Collection, e *Entry) (err error) {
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
