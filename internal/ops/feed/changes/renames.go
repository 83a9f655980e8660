package changes

import (
	"context"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// The record of a very large collection's rename has no value. A reader that lacks the old key's lines gets that value all the same:
// it is rebuilt from a base and the segments since.

// needsRebuilding reports whether a record is a rename that the reader cannot use.
func (r *Reader) needsRebuilding(record change.Record) bool {
	if record.Kind != change.Renamed || r.SkipGaps || !r.matches(record.Key) {
		return false
	}
	return r.Keyed || !r.matches(record.Body[min(1, len(record.Body)):])
}

// keyName names a key in a database.
type keyName struct {
	db   uint8
	name string
}

// rebuilding replaces the records of the keys to which one step has renamed collections.
type rebuilding struct {
	*Reader
	segment *backup.Stretch
	step    int
	// replays has the keys of each hash after the step, and given those whose lines have been made.
	replays map[uint64]*command.Replay
	given   map[keyName]bool
}

// rebuildingOf returns nil if the reader can use all of a step's records.
func (r *Reader) rebuildingOf(segment *backup.Stretch, step int, records []change.Record) *rebuilding {
	if !slices.ContainsFunc(records, r.needsRebuilding) {
		return nil
	}
	return &rebuilding{r, segment, step, map[uint64]*command.Replay{}, map[keyName]bool{}}
}

// replaces reports whether a record is a rename, or a later one of a rename's key.
func (b *rebuilding) replaces(record *change.Record) bool {
	return b != nil && (record.Kind == change.Renamed || b.given[keyName{record.DB, string(record.Key)}])
}

// appendKey adds the lines of what the step has left in a record's key, unless that is done.
func (b *rebuilding) appendKey(ctx context.Context, dst []byte, first line, record *change.Record) ([]byte, error) {
	key := keyName{record.DB, string(record.Key)}
	if b.given[key] {
		return dst, nil
	}
	b.given[key] = true
	replay, err := b.replayOf(ctx, record)
	if err != nil {
		return nil, err
	}
	pieces := 0
	err = replay.Export(func(e *command.Entry) error {
		if !e.IsKey() || (keyName{uint8(e.DB), string(e.Name)}) != key {
			return nil
		}
		l := first
		l.op, l.position = "set", fmt.Sprintf("%s-%08d", first.position, pieces)
		dst = b.appendEntry(dst, &l, e)
		pieces++
		return nil
	})
	if err != nil || pieces > 0 {
		return dst, err
	}
	return b.appendRecord(dst, &first, &change.Record{Kind: change.Deleted, DB: record.DB, Key: record.Key}) // it was renamed again
}

func (b *rebuilding) replayOf(ctx context.Context, record *change.Record) (*command.Replay, error) {
	if replay := b.replays[record.Hash]; replay != nil {
		return replay, nil
	}
	b.Tell(fmt.Sprintf("A large collection was renamed to %.128q. Its value is read from the last base, and the changes since.", record.Key))
	replay, err := b.segment.Rebuild(ctx, b.Place, b.step, record.Hash, b.options())
	if err != nil {
		return nil, fmt.Errorf("%w: a large collection was renamed to %.128q, and its value cannot be rebuilt: %w.\n"+
			"Pass --skip-gaps to get a rename line and go on. Then read that key from the cluster", ErrGap, record.Key, err)
	}
	b.replays[record.Hash] = replay
	return replay, nil
}
