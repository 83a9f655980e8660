package command

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// RestoreWeight is about the most that one request of a restore should carry,
	// since a request holds up its node. A row weighs rowWeight beyond its bytes.
	RestoreWeight = 128 << 10
	rowWeight     = 256

	// stagedLife is how long a hash that was left half built takes up space.
	stagedLife = time.Hour
	// NoteLife is how long a restore's note lasts.
	NoteLife = 7 * 24 * time.Hour
	// noteName is kept among the scripts, where no SHA-1 can clash with it.
	noteName = "restore"
)

// The parts of a _restore. A hash too heavy for one request is built out of
// sight with begin and extend, and then takes its key in one step with publish.
const (
	partString  = "string"  // name expiry value
	partHash    = "hash"    // name expiry field value ...
	partBegin   = "begin"   // name 0 field value ...
	partExtend  = "extend"  // name 0 field value ...
	partPublish = "publish" // name expiry fields
)

// Weight is what an entry counts toward RestoreWeight.
func (e *Entry) Weight() int { return e.Size() + rowWeight*(len(e.Values)+1)/2 }

// Tally counts what became of the keys of a restore.
type Tally struct {
	Written int64
	// Kept were in the cluster already, and Expired had run out of time.
	Kept, Expired int64
}

// Restore writes keys that all belong to one shard, each of them whole or not at
// all. Without overwrite it leaves a key that exists alone. It is safe to repeat.
func (k Keyspace) Restore(shard cluster.ShardID, keys []Entry, overwrite bool) (Tally, error) {
	start := Words("_restore", strconv.FormatBool(overwrite))
	request := slices.Clone(start)
	for i := range keys {
		e := &keys[i]
		verb, values := partString, e.Values
		if e.Kind == HashEntry {
			verb = partHash
		}
		if e.Kind == HashEntry && e.Weight() > RestoreWeight {
			if err := k.stage(shard, start, e); err != nil {
				return Tally{}, err
			}
			verb, values = partPublish, Words(strconv.Itoa(len(e.Values)/2))
		}
		request = append(request, restorePart(verb, e.Name, e.Expiry, values))
	}
	v, err := k.Ask(shard, true, request)
	if err != nil {
		return Tally{}, err
	}
	if len(v.Items) != 3 {
		return Tally{}, resp.ErrMalformed
	}
	return Tally{v.Items[0].Int, v.Items[1].Int, v.Items[2].Int}, nil
}

func (k Keyspace) stage(shard cluster.ShardID, start Args, e *Entry) error {
	for verb, rest := partBegin, e.Values; len(rest) > 0; verb = partExtend {
		n := 0
		for weight := 0; n < len(rest) && weight < RestoreWeight; n += 2 {
			weight += rowWeight + len(rest[n]) + len(rest[n+1])
		}
		if _, err := k.Ask(shard, true, append(slices.Clip(start), restorePart(verb, e.Name, 0, rest[:n]))); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

func restorePart(verb string, name []byte, expiry cluster.Millis, values Args) []byte {
	return Append(nil, slices.Concat(Args{[]byte(verb), name, strconv.AppendInt(nil, int64(expiry), 10)}, values)...)
}

// restoreStep is "_restore overwrite part...". It replies with a Tally.
func restoreStep(x *request, args Args) error {
	r := restorer{x: x, overwrite: Is(args[1], "true")}
	var part Args
	for _, encoded := range args[2:] {
		var err error
		reader := codec.NewReader(encoded)
		if part, err = readArgs(&reader, part); err != nil || len(part) < 4 {
			return errMalformed
		}
		expiry, err := parseInt(part[2])
		if err == nil {
			err = r.apply(string(part[0]), part[1], cluster.Millis(expiry), part[3:])
		}
		if err != nil {
			return err
		}
	}
	x.out = resp.AppendInt(resp.AppendInt(resp.AppendArray(x.out, 3), r.Written), r.Kept)
	return x.integer(r.Expired)
}

type restorer struct {
	Tally
	x         *request
	overwrite bool
}

func (r *restorer) apply(verb string, name []byte, expiry cluster.Millis, values Args) error {
	x := r.x
	if len(name) > MaxKeyBytes {
		return errKeySize
	}
	if slices.ContainsFunc(values, func(v []byte) bool { return len(v) > MaxValueBytes }) {
		return errValueSize
	}
	switch verb {
	case partString:
		return r.write(name, expiry, func(h *head) error {
			h.kind, h.payload = stringKind, values[0]
			x.save(h)
			return nil
		})
	case partHash:
		return r.write(name, expiry, func(h *head) error { return x.addFields(h, values) })
	case partBegin, partExtend:
		staged, err := x.loadRow(stagedRows, name)
		if err != nil {
			return err
		}
		if verb == partBegin {
			staged.record = record{}
		}
		staged.expiry = x.Now.Add(stagedLife)
		return x.addFields(&staged, values)
	case partPublish:
		return r.publish(name, expiry, values[0])
	}
	return errMalformed
}

// write decides a key's fate, and has save store it if it is to be written.
func (r *restorer) write(name []byte, expiry cluster.Millis, save func(*head) error) error {
	h, err := r.x.load(name)
	switch {
	case err != nil:
		return err
	case expiry != 0 && expiry <= r.x.Now:
		r.Expired++
	case h.exists() && !r.overwrite:
		r.Kept++
	default:
		r.Written++
		h.record = record{expiry: expiry}
		return save(&h)
	}
	return nil
}

func (r *restorer) publish(name []byte, expiry cluster.Millis, fieldCount []byte) error {
	x := r.x
	staged, err := x.loadRow(stagedRows, name)
	if err != nil {
		return err
	}
	f := x.fieldsOf(&staged)
	if want, _ := parseInt(fieldCount); !staged.exists() || int64(f.len()) != want {
		return Errorf("hash '%.128s' changed while it was being restored: is another restore running?", name)
	}
	err = r.write(name, expiry, func(h *head) error {
		h.kind, h.payload = staged.kind, bytes.Clone(staged.payload)
		x.save(h)
		x.removeHead(&staged) // the fields now belong to the key
		return nil
	})
	if err == nil && staged.exists() {
		x.remove(&staged)
	}
	return err
}

// addFields sets fields and values, given in turn, in a head that is a hash or absent.
func (x *request) addFields(h *head, pairs Args) error {
	if len(pairs)%2 != 0 {
		return errMalformed
	}
	f := x.fieldsOf(h)
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if _, err := f.set(pairs[0], pairs[1]); err != nil {
			return err
		}
	}
	f.commit()
	return nil
}

func (k Keyspace) askNote(write bool, words ...string) (string, error) {
	v, err := k.Ask(k.Spec.ShardOf(cluster.Hash([]byte(noteName))), write, Words(append([]string{"_note"}, words...)...))
	return string(v.Text), err
}

// RestoreNote returns what a restore that has not finished left in the cluster, if anything.
func (k Keyspace) RestoreNote() (string, error) { return k.askNote(false) }

// SetRestoreNote stores that note, out of users' sight. An empty one deletes it.
func (k Keyspace) SetRestoreNote(note string) error {
	_, err := k.askNote(true, note)
	return err
}

// restoreNote is "_note [text]".
func restoreNote(x *request, args Args) error {
	h, err := x.loadRow(scriptRows, []byte(noteName))
	switch {
	case err != nil:
		return err
	case len(args) == 1:
		return x.bulk(h.payload)
	case !x.Writable:
		return errReadOnly
	case len(args[1]) == 0:
		x.saveUntil(&h, x.Now)
	default:
		h.kind, h.payload = stringKind, args[1]
		x.saveUntil(&h, x.Now.Add(NoteLife))
	}
	return x.ok()
}
