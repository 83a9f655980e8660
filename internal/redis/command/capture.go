package command

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// Commands know nothing of the feed. Once a request has run, each head that it has changed gets a record, by what the
// head now holds. So a key that a script writes a thousand times has one. journal/feed-capture.md has the reasons.
//
//	nothing                                    Deleted or Expired
//	rows from before the request, with edits   Renamed for each move, and Edited (captureedits.go)
//	anything else                              Entire

const (
	// leastTailBytes is the shortest value that is worth logging only once.
	leastTailBytes = 64
	whyTooLarge    = "one request changed more than the feed can carry"
)

// capturing is what a request needs to make its records.
type capturing struct {
	// heads are those that it has changed, in the order of their first changes.
	heads []changedHead
	// committed has the records that a transaction staged, if the request is its commit.
	committed []byte
	body      []byte
}

// changedHead is a head as a request leaves it.
type changedHead struct {
	keyspace.Head
	row   rows.Change
	first *keyspace.Touch
	// edited means that it has its records already.
	edited bool
}

// record returns the head's, without a body.
func (h *changedHead) record(kind change.Kind, lead cluster.Millis) change.Record {
	r := change.Record{Kind: kind, Type: uint8(entryKindOf[h.Kind]), Hash: h.Hash, DB: uint8(h.DB), Key: h.Name}
	if h.Exists() {
		r.Expiry = keyspace.Shifted(h.Expiry, lead)
	}
	if h.IsToken() {
		r.Type, r.Key = uint8(TokenEntry), tokenEntryName(&h.Head)
	} else if h.IsScript() {
		r.Type = uint8(ScriptEntry)
	}
	return r
}

// changedHeads sums the request's touches up.
func (x *Request) changedHeads() []changedHead {
	heads, changes := x.capturing.heads[:0], x.Tx.Changes()
	var places map[string]int
	if len(x.Touches) > 1 {
		places = make(map[string]int, len(x.Touches))
	}
	for i := range x.Touches {
		row := changes[x.Touches[i].Change]
		at, known := places[string(row.Key)]
		if !known {
			at = len(heads)
			heads = append(heads, changedHead{Head: keyspace.ParseHead(row.Key), first: &x.Touches[i]})
		}
		if !known && places != nil {
			places[string(row.Key)] = at
		}
		heads[at].row = row
	}
	for i := range heads {
		if h := &heads[i]; h.row.Value != nil {
			h.Record, _ = keyspace.DecodeRecord(h.row.Value) // which this request has encoded
		}
	}
	x.capturing.heads = heads
	return heads
}

// capture ends a request, and leaves its records in Captured. It fails only if the request needs another lane.
func (x *Request) capture() error {
	if len(x.Touches) == 0 {
		return nil
	}
	heads := x.changedHeads()
	defer clear(heads) // or an idle worker would keep the rows in memory
	captured := eval.Captured{Records: x.editRecords(heads)}
	var lost string
	for i := 0; i < len(heads) && lost == "" && !x.Unfinished; i++ {
		switch h := &heads[i]; {
		case h.edited:
		case h.Exists():
			lost = x.captureEntire(&captured, h)
		case h.first.Was.Kind == keyspace.Absent:
		case !h.first.Lapsed:
			captured.Records = change.AppendRecord(captured.Records, new(h.record(change.Deleted, x.Lead)))
		case h.Class == keyspace.KeyRows: // a token expires in any cluster by itself
			captured.Records = change.AppendRecord(captured.Records, new(h.record(change.Expired, x.Lead)))
		}
		if len(captured.Records) > change.MaxRecordsBytes {
			break
		}
	}
	if captured.Len() > change.MaxRecordsBytes {
		lost = whyTooLarge
	}
	if lost != "" {
		captured = eval.Captured{Records: change.AppendLost(nil, heads[0].Hash, lost)}
	}
	if x.Unfinished {
		return keyspace.ErrDeferred
	}
	x.Captured = captured
	return nil
}

// captureEntire adds the records of a head's whole value, or says why it cannot.
func (x *Request) captureEntire(to *eval.Captured, h *changedHead) (lost string) {
	r := h.record(change.Entire, x.Lead)
	if h.Kind != keyspace.StringKind && h.Kind != keyspace.HashKind {
		return x.captureCollection(to, h, &r)
	}
	// An entry spells such a value just as the end of its row does.
	e, tail := Entry{Kind: EntryKind(r.Type), DB: DB(h.DB), Name: r.Key, Expiry: r.Expiry}, h.Payload
	if h.IsToken() && isInDoubt(&h.Head) {
		e.Values, tail = Args{shownPayload(&h.Head)}, nil
	}
	body := e.Append(x.capturing.body[:0])
	if h.Kind == keyspace.StringKind && e.Values == nil {
		body = codec.AppendUints(body, uint64(len(tail)))
	}
	x.capturing.body = body
	to.Records = slices.Grow(to.Records, len(r.Key)+len(body)+min(len(tail), leastTailBytes)+32)
	to.Records = append(change.BeginRecord(to.Records, &r, len(body)+len(tail)), body...)
	if len(tail) < leastTailBytes {
		to.Records = append(to.Records, tail...)
	} else {
		to.Tails = append(to.Tails, eval.Tail{At: len(to.Records), Len: len(tail), Row: h.row})
	}
	return ""
}

// captureCollection is captureEntire for a key that has to be read member by member.
func (x *Request) captureCollection(to *eval.Captured, h *changedHead, r *change.Record) (lost string) {
	shape, _ := h.DecodeShape()
	var from rows.Reader = &rows.Overlay{Top: x.Tx.Top(), Base: rows.Empty{}}
	if x.wroteRows(h.Hash, &shape) < shape.AllRows() {
		// A restore has built it over many requests, or a command has not told what it did.
		from = &x.Tx
		if shape.RowBytes() > change.MaxRecordsBytes {
			return whyTooLarge
		}
		if shape.RowBytes() > keyspace.LightBytes && x.Lane < eval.Large {
			x.Defer(eval.Large)
			return ""
		}
	}
	// At time zero nothing has expired, and no limit applies to what the request has been allowed to write.
	reader := &Request{Access: keyspace.Access{Call: &eval.Call{Lane: eval.Large}, Admitted: true}}
	reader.Tx.Begin(rows.Overlay{Base: from})
	c := reader.CollectionOf(&h.Head, h.Kind.Family())
	err := exportTo(reader, c, newEntryWriter(c, shifting(x.Lead, func(e *Entry) error {
		r.Body = e.Append(r.Body[:0])
		to.Records = change.AppendRecord(to.Records, r)
		return nil
	})), func() {})
	if err != nil {
		return "a key could not be read: " + err.Error()
	}
	return ""
}

// wroteRows counts those of a collection's rows that are in memory with the request's changes.
func (x *Request) wroteRows(hash uint64, shape *keyspace.Shape) (n int) {
	if shape.AllRows() == 0 {
		return 0
	}
	span := shape.ID.Span(hash)
	x.Tx.Top().From(span.Lo, func(c rows.Change) bool {
		within := bytes.Compare(c.Key, span.Hi) < 0
		n += int(codec.Flag(within && c.Value != nil))
		return within
	})
	return n
}
