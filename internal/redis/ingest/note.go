package ingest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A restore or import keeps a note in the cluster, out of users' sight, of what it is.
// A flush deletes the note's row, and nothing else does before NoteLife. So a
// job that finds the row gone, or made anew, knows that the keys it wrote may be gone too.
//
// That row has the note that was written last. Each unfinished job also has its note
// in a row of its own, which no other job replaces. Its name has the era, so a flush ends it as well.

// ErrFlushed is UpdateRestoreNote's error when the note is gone.
const ErrFlushed resp.Error = "ERR the cluster was flushed meanwhile"

// Era is the stamp of the write that made the note's row.
type Era int64

func askNote(k command.Keyspace, write bool, words ...string) (resp.Value, error) {
	return k.Ask(cluster.Point(cluster.Hash([]byte(keyspace.NoteName))), write, command.Words(words...))
}

// RestoreNote returns the note that was written last, which is empty if its job has finished.
func RestoreNote(k command.Keyspace) (string, error) {
	v, err := askNote(k, false, "_note")
	return string(v.Text), err
}

// JobNote returns a job's own note, which is empty unless it is unfinished.
func JobNote(k command.Keyspace, job string) (string, error) {
	v, err := askNote(k, false, "_noted", job)
	return string(v.Text), err
}

// SetRestoreNote stores a note.
func SetRestoreNote(k command.Keyspace, note string) (Era, error) {
	v, err := askNote(k, true, "_note", note)
	return Era(v.Int), err
}

// UpdateRestoreNote is SetRestoreNote, unless the cluster has been flushed since that returned an era.
// If that is not zero, it also stores the note as a job's own.
func UpdateRestoreNote(k command.Keyspace, job, note string, era Era) error {
	_, err := askNote(k, true, "_note", note, "xx", strconv.FormatInt(int64(era), 10), job)
	return err
}

// Claim reserves the cluster for one job, unless it names a rival that has done so. The claim
// lasts until Release, a flush or NoteLife.
func Claim(k command.Keyspace, job string) (era Era, rival string, err error) {
	v, err := askNote(k, true, "_claim", job)
	return Era(v.Int), string(v.Text), err
}

// Release ends a job's claim, if it has one.
func Release(k command.Keyspace, job string) error {
	_, err := askNote(k, true, "_claim", job, "release")
	return err
}

// claimCluster is "_claim job [release]". The claim is the note of the job without a name.
func claimCluster(x *command.Request, args command.Args) error {
	if !x.Writable {
		return command.ErrReadOnly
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
		return x.OK()
	} else if !last.Exists() {
		last.Stamp, last.Kind, last.Payload, last.Expiry = x.Stamp, keyspace.StringKind, nil, x.Now.Add(command.NoteLife)
		x.PutHead(&last)
	}
	if claim, err := (notes{x}).ofJob(&last, nil); err != nil {
		return err
	} else if claim.Exists() && !bytes.Equal(claim.Payload, args[1]) {
		return x.Bulk(claim.Payload)
	}
	if err := (notes{x}).saveOfJob(&last, nil, holder); err != nil {
		return err
	}
	return x.Integer(int64(last.Stamp))
}

// notes is a request's use of those rows.
type notes struct{ x *command.Request }

func (n notes) last() (keyspace.Head, error) {
	return n.x.LoadRow(keyspace.ScriptRows, []byte(keyspace.NoteName))
}

// ofJob loads a job's row in the era of the last note's.
func (n notes) ofJob(last *keyspace.Head, job []byte) (keyspace.Head, error) {
	sum := sha256.Sum256(job)
	name := append(binary.BigEndian.AppendUint64([]byte{keyspace.OfNote}, last.Stamp), sum[:]...)
	return n.x.LoadHead(keyspace.Head{Hash: last.Hash, Class: keyspace.StagedRows, Name: name})
}

// jobNote is "_noted job".
func jobNote(x *command.Request, args command.Args) error {
	h, err := notes{x}.last()
	if err == nil && h.Exists() {
		h, err = notes{x}.ofJob(&h, args[1])
	}
	if err != nil {
		return err
	} else if !h.Exists() {
		return x.Bulk(nil)
	}
	return x.Bulk(h.Payload)
}

// saveOfJob stores a job's own note, or deletes it if the text is empty.
func (n notes) saveOfJob(last *keyspace.Head, job, text []byte) error {
	h, err := n.ofJob(last, job)
	if err != nil {
		return err
	}
	expiry := n.x.Now.Add(command.NoteLife)
	if len(text) == 0 {
		expiry = n.x.Now
	}
	h.Kind, h.Payload = keyspace.StringKind, text
	n.x.SaveUntil(&h, expiry)
	return nil
}

// restoreNote is "_note [text [xx [era [job]]]]". With xx, there must be a note already, and of that era unless it is zero.
func restoreNote(x *command.Request, args command.Args) error {
	h, err := notes{x}.last()
	switch {
	case err != nil:
		return err
	case len(args) == 1:
		return x.Bulk(h.Payload)
	case !x.Writable:
		return command.ErrReadOnly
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
	h.Kind, h.Payload, h.Expiry = keyspace.StringKind, args[1], x.Now.Add(command.NoteLife)
	x.PutHead(&h)
	return x.Integer(int64(h.Stamp))
}
