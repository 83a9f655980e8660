package command

import (
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A restore or import keeps a note in the cluster, out of users' sight, of what it is.
// A flush deletes the note's row, and nothing else does before NoteLife. So a
// job that finds the row gone, or made anew, knows that the keys it wrote may be gone too.
const (
	// NoteLife is how long a note lasts after it was written.
	NoteLife = 7 * 24 * time.Hour
	// noteName is kept among the scripts, where no SHA-1 can clash with it.
	noteName = "restore"

	// ErrFlushed is UpdateRestoreNote's error when the note is gone.
	ErrFlushed resp.Error = "ERR the cluster was flushed meanwhile"
)

// Era is the stamp of the write that made the note's row. It is zero below cluster.Format3.
type Era int64

func (k Keyspace) askNote(write bool, words ...string) (resp.Value, error) {
	return k.Ask(k.Spec.ShardOf(cluster.Hash([]byte(noteName))), write, Words(append([]string{"_note"}, words...)...))
}

// RestoreNote returns the note, which is empty if no job is unfinished.
func (k Keyspace) RestoreNote() (string, error) {
	v, err := k.askNote(false)
	return string(v.Text), err
}

// SetRestoreNote stores a note.
func (k Keyspace) SetRestoreNote(note string) (Era, error) {
	v, err := k.askNote(true, note)
	return Era(v.Int), err
}

// UpdateRestoreNote is SetRestoreNote, unless the cluster has been flushed since that returned an era.
func (k Keyspace) UpdateRestoreNote(note string, era Era) error {
	_, err := k.askNote(true, note, "xx", strconv.FormatInt(int64(era), 10))
	return err
}

func (x *request) loadNote() (head, error) { return x.loadRow(scriptRows, []byte(noteName)) }

// restoreNote is "_note [text [xx [era]]]". With xx, there must be a note already, and of that era unless it is zero.
func restoreNote(x *request, args Args) error {
	h, err := x.loadNote()
	switch {
	case err != nil:
		return err
	case len(args) == 1:
		return x.bulk(h.payload)
	case !x.Writable:
		return errReadOnly
	case len(args) > 2 && !h.exists():
		return ErrFlushed
	case len(args) > 3:
		if era, _ := resp.ParseInt(args[3]); era != 0 && uint64(era) != h.stamp {
			return ErrFlushed
		}
	}
	if !h.exists() {
		h.stamp = x.Stamp
	}
	h.kind, h.payload, h.expiry = stringKind, args[1], x.Now.Add(NoteLife)
	if x.putHead(&h); x.Format < cluster.Format3 { // an older leader would change the stamp
		return x.ok()
	}
	return x.integer(int64(h.stamp))
}

// deleteNote deletes the note, if this is its shard.
func (x *request) deleteNote() {
	if h, err := x.loadNote(); err == nil {
		x.saveUntil(&h, x.Now)
	}
}
