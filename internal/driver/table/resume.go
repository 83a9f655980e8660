package table

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// A receiver that is interrupted offers the start of the body that it has. If the sender still has the snapshot which
// that came from, it sends the rest of that one's body, and then one more table with all that has changed since.
// What arrives is the shard as it is now, just as if the fetch had begun afresh. So no rule of replication knows of this.

// ErrNotResumed is part of a link's error if the sender need not keep the snapshot for another try.
var ErrNotResumed = errors.New("the snapshot is not kept")

// Prefix identifies the first bytes of a snapshot's body.
type Prefix struct {
	Bytes int64
	// Sum is their XXH64.
	Sum uint64
}

// SoundPrefix returns the whole blocks with which a receiver's file begins. After a crash the rest may be torn.
func SoundPrefix(file io.Reader) (sound Prefix) {
	r, sum := bufio.NewReaderSize(file, readAhead), xxhash.New()
	for {
		size, err := peekSize(r)
		if err != nil {
			return sound
		}
		err = passBlock(r, sound.Bytes, size, func(b []byte) error {
			_, err := sum.Write(b)
			return err
		})
		if err != nil {
			return sound
		}
		sound = Prefix{sound.Bytes + size, sum.Sum64()}
	}
}

// Continues reports whether the snapshot's body begins with a prefix. Meanwhile it makes empty writes to the link.
func (s *Snapshot) Continues(p Prefix, link io.Writer) bool {
	start := &summer{sum: xxhash.New(), left: p.Bytes, pulse: pulseOf(link)}
	asTheyAre, toMake := s.body(nil, start.pulse)
	_, writeErr, _ := writeBody(start, asTheyAre, toMake)
	return errors.Is(writeErr, errSummed) && start.sum.Sum64() == p.Sum
}

var errSummed = errors.New("the prefix has been summed")

// summer sums the first bytes that it is given, and then fails with errSummed.
type summer struct {
	sum   *xxhash.Digest
	left  int64
	pulse func() error
}

func (s *summer) Write(b []byte) (int, error) {
	n, _ := s.sum.Write(b[:min(int64(len(b)), s.left)]) // it never fails
	s.left -= int64(n)
	if s.left == 0 {
		return n, errSummed
	}
	return n, s.pulse()
}

// changesSince returns the rows and deletions that make an earlier snapshot of the shard into this one.
// It passes over the oldest tables if both have them, which they do unless a merge or a split has come between.
func (s *Snapshot) changesSince(earlier *Snapshot, pulse func() error) rowSource {
	return func(visit func(key, value []byte) error) (visitErr, readErr error) {
		shared := s.sharedTables(earlier)
		var thenErr, nowErr error
		nextThen, stop := iter.Pull2(earlier.rowsAbove(len(shared), &thenErr))
		defer stop()
		thenKey, thenValue, more := nextThen()

		// passThen goes on to the earlier rows from a key on, or to their end. Those that it passes are no longer above the shared tables.
		passThen := func(upTo []byte) bool {
			for more && (upTo == nil || bytes.Compare(thenKey, upTo) < 0) && visitErr == nil && readErr == nil {
				var value []byte
				value, readErr = shared.Get(thenKey)
				visitErr = cmp.Or(visit(thenKey, value), pulse())
				thenKey, thenValue, more = nextThen()
			}
			return visitErr == nil && readErr == nil
		}
		for key, value := range s.rowsAbove(len(shared), &nowErr) {
			if !passThen(key) {
				break
			}
			existed := more && bytes.Equal(thenKey, key)
			if existed && (thenValue == nil) == (value == nil) && bytes.Equal(thenValue, value) {
				visitErr = pulse()
			} else {
				visitErr = visit(key, value)
			}
			if existed {
				thenKey, thenValue, more = nextThen()
			}
		}
		if nowErr == nil {
			passThen(nil)
		}
		return visitErr, cmp.Or(readErr, thenErr, nowErr)
	}
}

// sharedTables returns the oldest tables, as far as both snapshots show the same rows of them.
func (s *Snapshot) sharedTables(other *Snapshot) Stack {
	if len(s.Only)+len(other.Only) > 0 {
		return nil
	}
	own, others := len(s.Tables), len(other.Tables)
	for own > 0 && others > 0 && s.Tables[own-1] == other.Tables[others-1] {
		own--
		others--
	}
	return s.Tables[own:]
}

// rowsAbove returns the rows and deletions that a reader would find without some of the oldest tables. It sets err if a read fails.
func (s *Snapshot) rowsAbove(oldest int, err *error) iter.Seq2[[]byte, []byte] {
	var all rows.Reader = storedRows{s.Tables[:len(s.Tables)-oldest], s.Only, err}
	for _, layer := range slices.Backward(s.Newer) {
		all = &rows.Overlay{Top: layer, Base: all}
	}
	return func(yield func(key, value []byte) bool) { rows.ScanAll(all, allKeys, yield) }
}

// allKeys has every row, since no row's key begins with 0xff.
var allKeys = rows.Span{Lo: []byte{}, Hi: []byte{0xff}}

// storedRows is the rows of some tables, within the spans of only if there are any. It serves just one scan of allKeys.
type storedRows struct {
	tables Stack
	only   []rows.Span
	err    *error
}

func (storedRows) Get([]byte) ([]byte, bool) { panic("table: storedRows is only for scans") }

func (s storedRows) Scan(span rows.Span, visit func(key, value []byte) bool) {
	s.ScanAll(span, rows.Live(visit))
}

func (s storedRows) ScanAll(span rows.Span, visit func(key, value []byte) bool) {
	spans := s.only
	if len(spans) == 0 {
		spans = []rows.Span{span}
	}
	_, *s.err = s.tables.Within(spans, func(key, value []byte) error {
		if !visit(key, value) {
			return io.EOF
		}
		return nil
	})
}
