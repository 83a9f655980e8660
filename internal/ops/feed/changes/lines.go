package changes

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// stepsPerChunk is how many steps one goroutine renders at a time.
const stepsPerChunk = 1024

// Format says which lines are wanted, and how. docs/changes.md has their fields.
type Format struct {
	// Match, unless it is empty, has glob patterns. A key must fit one.
	Match []string
	// Keyed starts each line with its key and a tab.
	Keyed bool
}

func (f *Format) check() error {
	for _, pattern := range f.Match {
		if err := checkPattern(pattern); err != nil {
			return fmt.Errorf("the pattern %.80q %w", pattern, err)
		}
	}
	return nil
}

// checkPattern refuses what Redis would take, and could not have been meant.
func checkPattern(pattern string) error {
	if pattern == "" {
		return errors.New("is empty: leave --match out to take every key")
	}
	inBrackets := false
	for i := 0; i < len(pattern); i++ {
		switch pattern[i] {
		case '\\':
			i++
			if i == len(pattern) {
				return errors.New(`ends with a backslash: write \\ for one`)
			}
		case '[':
			inBrackets = true
		case ']':
			inBrackets = false
		}
	}
	if inBrackets {
		return errors.New(`has a [ that is never closed: write \[ for one`)
	}
	return nil
}

func (f *Format) matches(key []byte) bool {
	return len(f.Match) == 0 || slices.ContainsFunc(f.Match, func(pattern string) bool { return command.Match([]byte(pattern), key) })
}

// line is the fields that every line has.
type line struct {
	op       string
	db       uint8
	key      []byte
	kind     command.EntryKind
	expiry   cluster.Millis
	date     cluster.Millis
	txn      string
	position string
	// start is where the line begins among the bytes to which it is being added.
	start int
}

// render returns the lines of a segment's steps from one on, in order. It leaves out the changes that the reading's base has.
func (r *Reader) render(ctx context.Context, segment *backup.Stretch, from int) ([][]byte, error) {
	steps := segment.Steps[from:]
	chunks := make([][]byte, (len(steps)+stepsPerChunk-1)/stepsPerChunk)
	var rendering errgroup.Group
	rendering.SetLimit(runtime.GOMAXPROCS(0))
	for i := range chunks {
		rendering.Go(func() (err error) {
			some := steps[i*stepsPerChunk : min((i+1)*stepsPerChunk, len(steps))]
			if len(r.Match) == 0 {
				chunks[i] = make([]byte, 0, sizeOf(some))
			}
			for n := 0; n < len(some) && err == nil; n++ {
				// Gaps come before the first step.
				chunks[i], err = r.appendStep(ctx, chunks[i], segment, 1+from+i*stepsPerChunk+n, some[n])
			}
			return err
		})
	}
	return chunks, rendering.Wait()
}

// sizeOf guesses at the bytes of some steps' lines.
func sizeOf(steps []feed.Step) (size int) {
	for _, step := range steps {
		for i := range step {
			size += 160 + len(step[i].Records)*9/8
		}
	}
	return size
}

func (r *Reader) appendStep(ctx context.Context, dst []byte, segment *backup.Stretch, number int, step feed.Step) ([]byte, error) {
	var records []change.Record
	for i := range step {
		c := &step[i]
		err := c.EachRecord(func(record *change.Record) error {
			kind := command.EntryKind(record.Type)
			isKey := record.Kind != change.Lost && kind != command.TokenEntry && kind != command.ScriptEntry
			if isKey && !segment.InBase(c, record.Hash) {
				records = append(records, *record)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	request := appendPadded(append(appendPadded(make([]byte, 0, 40), segment.Rank(), 16), '-'), uint64(number), 8)
	l := line{date: step.Date()}
	if len(records) > 1 {
		l.txn = string(request)
	}
	rebuilt := r.rebuildingOf(segment, number-1, records)
	for i := range records {
		record := &records[i]
		if !r.matches(record.Key) {
			continue
		}
		l.position = string(appendPadded(append(request, '-'), uint64(i), 8))
		var err error
		if rebuilt.replaces(record) {
			dst, err = rebuilt.appendKey(ctx, dst, l, record)
		} else {
			dst, err = r.appendRecord(dst, &l, record)
		}
		if err != nil {
			return nil, fmt.Errorf("the record of %.80q: %w", record.Key, err)
		}
	}
	return dst, nil
}

func appendPadded(dst []byte, n uint64, width int) []byte {
	var room [20]byte
	digits := strconv.AppendUint(room[:0], n, 10)
	return append(append(dst, "0000000000000000"[:max(width-len(digits), 0)]...), digits...)
}

var opOf = [...]string{change.Entire: "set", change.Edited: "edit", change.Deleted: "del", change.Expired: "expire", change.Renamed: "rename"}

func (f *Format) appendRecord(dst []byte, l *line, r *change.Record) ([]byte, error) {
	l.op, l.db, l.key, l.kind, l.expiry = opOf[r.Kind], r.DB, r.Key, command.EntryKind(r.Type), r.Expiry
	switch r.Kind {
	case change.Entire:
		e, err := command.DecodeEntry(r.Body)
		if err != nil {
			return nil, err
		}
		return f.appendEntry(dst, l, &e), nil
	case change.Edited:
		commands, err := command.EditsOf(r)
		if err != nil {
			return nil, err
		}
		commands = slices.DeleteFunc(commands, isAboutGroups)
		s := spellingOf(slices.Concat(commands...))
		dst = appendArray(s.appendName(f.begin(dst, l), "commands"), commands, s.appendTexts)
	case change.Renamed:
		if len(r.Body) == 0 {
			return nil, codec.ErrMalformed
		}
		dst = appendField(f.begin(dst, l), "from", r.Body[1:])
		dst = strconv.AppendUint(append(dst, `,"from_db":`...), uint64(r.Body[0]), 10)
	default:
		dst = f.begin(dst, l)
	}
	return f.end(dst, l), nil
}

// isAboutGroups reports whether an edit changes only a stream's groups, which no line has.
func isAboutGroups(edit command.Args) bool {
	return command.Is(edit[0], "xgroup") || command.Is(edit[0], "xclaim") || command.Is(edit[0], "xack")
}

// appendEntry adds the line of a key's value, or of a piece of it.
func (f *Format) appendEntry(dst []byte, l *line, e *command.Entry) []byte {
	l.db, l.key, l.kind, l.expiry = uint8(e.DB), e.Name, e.Kind, e.Expiry
	if e.Offset > 0 {
		l.op = "add"
	}
	dst = appendValue(f.begin(dst, l), e)
	if e.More {
		dst = append(dst, `,"more":true`...)
	}
	return f.end(dst, l)
}

func (f *Format) appendGap(dst []byte, position string, g feed.Gap) []byte {
	if f.Keyed {
		dst = append(dst, '\t')
	}
	dst = fmt.Appendf(dst, `{"op":"gap","hashes":"%016x-%016x","since_ms":%d`, g.Hashes.First, g.Hashes.Last, g.Since)
	l := line{date: g.Until, position: position}
	return l.end(appendField(dst, "why", []byte(g.Why)))
}

var typeOf = map[command.EntryKind]string{
	command.StringEntry: "string", command.HashEntry: "hash", command.TimedHashEntry: "hash", command.SetEntry: "set",
	command.SortedSetEntry: "zset", command.ListEntry: "list", command.StreamEntry: "stream",
}

func (f *Format) begin(dst []byte, l *line) []byte {
	l.start = len(dst)
	if f.Keyed {
		dst = append(spellingOf(command.Args{l.key}).appendBare(dst, l.key), '\t')
	}
	dst = append(append(append(dst, `{"op":"`...), l.op...), `","db":`...)
	dst = appendField(strconv.AppendUint(dst, uint64(l.db), 10), "key", l.key)
	if l.kind != 0 {
		dst = append(append(append(dst, `,"type":"`...), typeOf[l.kind]...), '"')
	}
	return dst
}

func (l *line) end(dst []byte) []byte {
	if l.expiry != 0 {
		dst = strconv.AppendInt(append(dst, `,"expires_ms":`...), int64(l.expiry), 10)
	}
	dst = strconv.AppendInt(append(dst, `,"ts_ms":`...), int64(l.date), 10)
	if l.txn != "" {
		dst = append(append(append(dst, `,"txn":"`...), l.txn...), '"')
	}
	return append(append(append(dst, `,"position":"`...), l.position...), "\"}\n"...)
}
