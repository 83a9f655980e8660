package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A backup of a series leaves out each record that an earlier file of the shard has. Records are compared by
// digest, so it does not matter which replica made either file, nor what has happened to the shard's log since.

const (
	digestBytes = 16
	// maxDigests bounds those that are in memory for one shard. Any further records are sent every time.
	maxDigests = 1 << 21
	// maxBases bounds the files that a restore reads side by side.
	maxBases = 7

	// The digests are a frame that Zstandard's readers skip.
	skippableFrame = 0x184d2a50
)

type digest [digestBytes]byte

func recordDigest(record []byte) digest {
	sum := sha256.Sum256(record)
	return digest(sum[:digestBytes])
}

func writeDigests(w io.Writer, digests []byte) error {
	for _, part := range []any{uint32(skippableFrame), uint32(len(digests)), digests} {
		if err := binary.Write(w, binary.LittleEndian, part); err != nil {
			return err
		}
	}
	return nil
}

// worthKeeping returns the files of a shard that its next backup should borrow from. It leaves out those that
// are over half outdated, and if there are too many, the lesser half. What still counts in them is sent again.
func worthKeeping(files []Base) []Base {
	files = slices.DeleteFunc(files, func(b Base) bool { return b.Digests == 0 || 2*b.Lends < b.Holds })
	slices.SortStableFunc(files, func(a, b Base) int { return cmp.Compare(b.Lends, a.Lends) })
	if len(files) > maxBases {
		files = files[:len(files)/2]
	}
	for i := range files {
		files[i].Number = uint64(i)
	}
	return files
}

// lenders finds records in a shard's bases.
type lenders struct {
	bases []Base
	// next has, for each, the first record that has not been lent or passed over.
	next   []uint32
	places map[digest]recordPlace
}

type recordPlace struct{ base, record uint32 }

// readDigests does without a base that is missing, damaged or archived, so a backup inherits no damage.
func (o *Options) readDigests(ctx context.Context, from Storage, shard cluster.ShardID, bases []Base) (*lenders, error) {
	l, room := &lenders{places: map[digest]recordPlace{}}, int64(maxDigests)
	for i, base := range bases {
		if base.Digests > room {
			continue
		}
		switch err := o.get(ctx, from, fileName(base.Run, shard), func(file io.Reader) error { return l.read(file, base.Stored) }); {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, ErrDamaged), errors.Is(err, errArchived):
			return o.readDigests(ctx, from, shard, slices.Delete(slices.Clone(bases), i, i+1))
		case err != nil:
			return nil, err
		}
		l.bases, l.next, room = append(l.bases, base), append(l.next, 0), room-base.Digests
	}
	return l, nil
}

// read checks all of a file, and keeps the digests at its end.
func (l *lenders) read(file io.Reader, want Stored) error {
	sum := sha256.New()
	r := bufio.NewReaderSize(io.TeeReader(file, sum), paceBytes)
	_, err := io.CopyN(io.Discard, r, want.Size-want.Digests*digestBytes)
	var d digest
	for record := uint32(0); record < uint32(want.Digests) && err == nil; record++ {
		_, err = io.ReadFull(r, d[:])
		l.places[d] = recordPlace{uint32(len(l.bases)), record}
	}
	if err == nil {
		_, err = io.Copy(io.Discard, io.LimitReader(r, 1))
	}
	if !isPassing(err) && (err != nil || hex.EncodeToString(sum.Sum(nil)) != want.SHA256) {
		return ErrDamaged
	}
	return err
}

func (l *lenders) rewind() {
	for i := range l.bases {
		l.bases[i].Lends, l.next[i] = 0, 0
	}
}

// lend returns the loan of one record, if some base has it still ahead.
func (l *lenders) lend(d digest, bytes int) (loan, bool) {
	place, found := l.places[d]
	if !found || place.record < l.next[place.base] {
		return loan{}, false
	}
	base, skip := &l.bases[place.base], place.record-l.next[place.base]
	base.Lends += int64(bytes)
	l.next[place.base] = place.record + 1
	return loan{base.Number, uint64(skip), 1}, true
}

func (l *lenders) used() (bases []Base) {
	for _, base := range l.bases {
		if base.Lends > 0 {
			bases = append(bases, base)
		}
	}
	return bases
}
