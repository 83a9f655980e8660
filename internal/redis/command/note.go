package command

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A restore or import keeps a note in the cluster, out of users' sight, of what it is and how
// far it has got. A flush deletes the note's row, and nothing else does before NoteLife. So a
// job that finds the row gone knows that the keys it wrote may be gone too.
const (
	// NoteLife is how long a note lasts after it was written.
	NoteLife = 7 * 24 * time.Hour
	// noteName is kept among the scripts, where no SHA-1 can clash with it.
	noteName = "restore"

	// ErrFlushed is UpdateRestoreNote's error when the note is gone.
	ErrFlushed resp.Error = "ERR the cluster was flushed meanwhile"
)

func (k Keyspace) askNote(write bool, words ...string) (string, error) {
	v, err := k.Ask(k.Spec.ShardOf(cluster.Hash([]byte(noteName))), write, Words(append([]string{"_note"}, words...)...))
	return string(v.Text), err
}

// RestoreNote returns the note, which is empty if no job is unfinished.
func (k Keyspace) RestoreNote() (string, error) { return k.askNote(false) }

// SetRestoreNote stores a note.
func (k Keyspace) SetRestoreNote(note string) error {
	_, err := k.askNote(true, note)
	return err
}

// UpdateRestoreNote is SetRestoreNote, unless the cluster has been flushed since that was last called.
func (k Keyspace) UpdateRestoreNote(note string) error {
	_, err := k.askNote(true, note, "xx")
	return err
}

func (x *request) loadNote() (head, error) { return x.loadRow(scriptRows, []byte(noteName)) }

// restoreNote is "_note [text [xx]]". With xx, there must be a note already.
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
	}
	h.kind, h.payload = stringKind, args[1]
	x.saveUntil(&h, x.Now.Add(NoteLife))
	return x.ok()
}

// deleteNote deletes the note, if this is its shard.
func (x *request) deleteNote() {
	if h, err := x.loadNote(); err == nil {
		x.saveUntil(&h, x.Now)
	}
}
