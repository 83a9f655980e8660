package command

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A restore or import keeps a note in the cluster, out of users' sight, of what it is.
// A flush deletes the note's row, and nothing else does before NoteLife. So a
// job that finds the row gone, or made anew, knows that the keys it wrote may be gone too.
//
// That row has the note that was written last. Each unfinished job also has its note
// in a row of its own, which no other job replaces. Its name has the era, so a flush ends it as well.
const (
	// NoteLife is how long a note lasts after it was written.
	NoteLife = 7 * 24 * time.Hour
	// noteName is kept among the scripts, where no SHA-1 can clash with it.
	noteName = "restore"

	// ErrFlushed is UpdateRestoreNote's error when the note is gone.
	ErrFlushed resp.Error = "ERR the cluster was flushed meanwhile"
)

// Era is the stamp of the write that made the note's row.
type Era int64

var noteHash = cluster.Hash([]byte(noteName))

func (k Keyspace) askNote(write bool, words ...string) (resp.Value, error) {
	return k.Ask(cluster.Point(noteHash), write, Words(words...))
}

// RestoreNote returns the note that was written last, which is empty if its job has finished.
func (k Keyspace) RestoreNote() (string, error) {
	v, err := k.askNote(false, "_note")
	return string(v.Text), err
}

// JobNote returns a job's own note, which is empty unless it is unfinished.
func (k Keyspace) JobNote(job string) (string, error) {
	v, err := k.askNote(false, "_noted", job)
	return string(v.Text), err
}

// SetRestoreNote stores a note.
func (k Keyspace) SetRestoreNote(note string) (Era, error) {
	v, err := k.askNote(true, "_note", note)
	return Era(v.Int), err
}

// UpdateRestoreNote is SetRestoreNote, unless the cluster has been flushed since that returned an era.
// If that is not zero, it also stores the note as a job's own.
func (k Keyspace) UpdateRestoreNote(job, note string, era Era) error {
	_, err := k.askNote(true, "_note", note, "xx", strconv.FormatInt(int64(era), 10), job)
	return err
}

// Claim reserves the cluster for one job, unless it names a rival that has done so. The claim
// lasts until Release, a flush or NoteLife.
func (k Keyspace) Claim(job string) (era Era, rival string, err error) {
	v, err := k.askNote(true, "_claim", job)
	return Era(v.Int), string(v.Text), err
}

// Release ends a job's claim, if it has one.
func (k Keyspace) Release(job string) error {
	_, err := k.askNote(true, "_claim", job, "release")
	return err
}

// claimCluster is "_claim job [release]". The claim is the note of the job without a name.
func claimCluster(x *request, args Args) error {
	if !x.Writable {
		return errReadOnly
	}
	last, err := notes{x}.last()
	if err != nil {
		return err
	}
	holder := args[1]
	if len(args) > 2 {
		holder = nil
	}
	if !last.Exists() && holder == nil {
		return x.ok()
	} else if !last.Exists() {
		last.Stamp, last.Kind, last.Payload, last.Expiry = x.Stamp, keyspace.StringKind, nil, x.Now.Add(NoteLife)
		x.PutHead(&last)
	}
	if claim, err := (notes{x}).ofJob(&last, nil); err != nil {
		return err
	} else if claim.Exists() && !bytes.Equal(claim.Payload, args[1]) {
		return x.bulk(claim.Payload)
	}
	if err := (notes{x}).saveOfJob(&last, nil, holder); err != nil {
		return err
	}
	return x.integer(int64(last.Stamp))
}

// notes is a request's use of those rows.
type notes struct{ x *request }

func (n notes) last() (keyspace.Head, error) {
	return n.x.LoadRow(keyspace.ScriptRows, []byte(noteName))
}

// ofJob loads a job's row in the era of the last note's.
func (n notes) ofJob(last *keyspace.Head, job []byte) (keyspace.Head, error) {
	sum := sha256.Sum256(job)
	name := append(binary.BigEndian.AppendUint64([]byte{keyspace.OfNote}, last.Stamp), sum[:]...)
	return n.x.LoadHead(keyspace.Head{Hash: last.Hash, Class: keyspace.StagedRows, Name: name})
}

// jobNote is "_noted job".
func jobNote(x *request, args Args) error {
	h, err := notes{x}.last()
	if err == nil && h.Exists() {
		h, err = notes{x}.ofJob(&h, args[1])
	}
	if err != nil {
		return err
	} else if !h.Exists() {
		return x.bulk(nil)
	}
	return x.bulk(h.Payload)
}

// saveOfJob stores a job's own note, or deletes it if the text is empty.
func (n notes) saveOfJob(last *keyspace.Head, job, text []byte) error {
	h, err := n.ofJob(last, job)
	if err != nil {
		return err
	}
	expiry := n.x.Now.Add(NoteLife)
	if len(text) == 0 {
		expiry = n.x.Now
	}
	h.Kind, h.Payload = keyspace.StringKind, text
	n.x.SaveUntil(&h, expiry)
	return nil
}

// restoreNote is "_note [text [xx [era [job]]]]". With xx, there must be a note already, and of that era unless it is zero.
func restoreNote(x *request, args Args) error {
	h, err := notes{x}.last()
	switch {
	case err != nil:
		return err
	case len(args) == 1:
		return x.bulk(h.Payload)
	case !x.Writable:
		return errReadOnly
	case len(args) > 2 && !h.Exists():
		return ErrFlushed
	case len(args) > 3:
		if era, _ := resp.ParseInt(args[3]); era != 0 && uint64(era) != h.Stamp {
			return ErrFlushed
		} else if era != 0 && len(args) > 4 {
			if err := (notes{x}).saveOfJob(&h, args[4], args[1]); err != nil {
				return err
			}
		}
	}
	if !h.Exists() {
		h.Stamp = x.Stamp
	}
	h.Kind, h.Payload, h.Expiry = keyspace.StringKind, args[1], x.Now.Add(NoteLife)
	x.PutHead(&h)
	return x.integer(int64(h.Stamp))
}

// deleteLast deletes the note, if this is its shard.
func (n notes) deleteLast() {
	if !n.x.Span.Contains(cluster.AppendRowPrefix(nil, cluster.Hash([]byte(noteName)))) {
		return
	}
	if h, err := n.last(); err == nil {
		n.x.SaveUntil(&h, n.x.Now)
	}
}
