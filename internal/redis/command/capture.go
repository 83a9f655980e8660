package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// Commands know nothing of the feed. Once a client's command, transaction or script has run, each head that it has changed gets
// a record, by what the head now holds. So a key that a script writes a thousand times has one record, and a key that two
// requests of one batch write has two. journal/feed-capture.md has the reasons.
//
//	nothing                                    Deleted or Expired
//	rows from before the request, with edits   Edited (captureedits.go)
//	a long string, changed in part             Edited (capturepatch.go)
//	anything else                              Entire

const (
	// leastTailBytes is the shortest value that is worth logging only once.
	leastTailBytes = 64
	// recordOverhead is about the most that a record takes beside its key and its value.
	recordOverhead = 64
	whyTooLarge    = "one request changed more than the feed can carry"
)

// ErrFeedSize refuses a request whose records would not fit one change of the feed.
var ErrFeedSize = keyspace.PastLimit("the request exceeds the limit of %d bytes in the feed of changes", change.MaxRecordsBytes)

// capturing is the records of a call's requests so far.
type capturing struct {
	eval.Captured
	// lost, unless it is empty, says why some change can have no record.
	lost string
	// earlier means that it has records of other requests than the one being captured.
	earlier bool
	// committed has the records that a transaction staged, if the call is its commit.
	committed []byte

	// heads and body are buffers, which outlive the call.
	heads []changedHead
	body  []byte
}

// reset forgets a call.
func (c *capturing) reset() { *c = capturing{heads: c.heads, body: c.body} }

// changedHead is a head as a request leaves it.
type changedHead struct {
	keyspace.Head
	row   rows.Change
	first *keyspace.Touch
	// recorded means that it needs no record of its whole value, or of its deletion.
	recorded bool
	// moved means that the request has renamed a collection with rows of its own to this head.
	moved bool
	// replaced means that some touch was not Partial.
	replaced bool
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

// wholeBytes is about the most that the records of the head's whole value take. Each of them names the key twice.
func (h *changedHead) wholeBytes() int {
	value := len(h.Payload) + int(h.OwnedBytes())
	records := 1
	if members := h.members(); members > 0 {
		records += (value + members*MemberWeight) / RestoreWeight
	}
	return value + records*(recordOverhead+2*len(h.Name))
}

// members counts the members of a collection that has rows of its own, expired or not. For any other head it is zero.
func (h *changedHead) members() int {
	if h.OwnedBytes() == 0 {
		return 0
	}
	timeless := keyspace.Access{Call: &eval.Call{}}
	return timeless.CollectionOf(&h.Head, h.Kind.Family()).Len()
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
		heads[at].replaced = heads[at].replaced || !x.Touches[i].Partial
	}
	for i := range heads {
		if h := &heads[i]; h.row.Value != nil {
			h.Record, _ = keyspace.DecodeRecord(h.row.Value) // which this request has encoded
		}
	}
	x.capturing.heads = heads
	return heads
}

// capture ends one client's request, and adds its records to the call's. If they do not fit, it refuses the request.
func (x *Request) capture() {
	if len(x.Touches)+len(x.capturing.committed) == 0 || x.Refused != nil || x.Unfinished {
		return
	}
	heads := x.changedHeads()
	defer x.forgetHeads(heads)
	to := &x.capturing
	before := len(to.Records)
	to.earlier = before > 0
	if len(to.committed) > 0 {
		to.Records = append(to.Records, committedRecords(heads, to.committed)...)
		to.committed = nil
	} else {
		x.eachEditRecord(heads, change.MaxRecordsBytes-to.Len(), func(r *change.Record) { to.Records = change.AppendRecord(to.Records, r) })
	}
	size := to.Len()
	for i := 0; i < len(heads) && to.lost == "" && x.Refused == nil && !x.Unfinished; i++ {
		h := &heads[i]
		if h.recorded {
			continue
		}
		size += h.wholeBytes()
		switch {
		case size <= change.MaxRecordsBytes:
			to.lost = x.captureWhole(&to.Captured, h)
		case x.hasStoredRows(h) && !h.moved: // a restore has built the key over many requests
			to.lost = whyTooLarge
		default:
			x.exceedFeed()
		}
	}
	x.chargeRecords(len(to.Records) - before)
}

// EndRequest is for a command that repeats several requests of another store. The changes since its last call get their own records.
func (x *Request) EndRequest() { x.capture() }

// forgetHeads lets the next request begin with no touches. An idle worker would otherwise keep the heads' rows in memory.
func (x *Request) forgetHeads(heads []changedHead) {
	clear(heads)
	x.ForgetTouches(0)
}

// chargeRecords counts some bytes of records toward the request's limits.
func (x *Request) chargeRecords(bytes int) {
	x.Keep(bytes)
	x.Work += bytes / keyspace.WorkBytes
}

// exceedFeed refuses a request that has changed more than the feed can carry.
// A commit, a sweep or a tool's write cannot be refused, and so makes a gap. But a follower sends a refused batch again in halves.
func (x *Request) exceedFeed() {
	if x.Admitted || (x.Operator && (!x.Following || !x.capturing.earlier)) {
		x.capturing.lost = whyTooLarge
	} else {
		x.Refused = cmp.Or(x.Refused, ErrFeedSize)
	}
}

// endCapture leaves the records of all the call's requests in Captured.
func (x *Request) endCapture() {
	all := x.capturing
	x.capturing.reset()
	if all.lost == "" && all.Len() > change.MaxRecordsBytes {
		all.lost = whyTooLarge
	}
	if all.lost != "" {
		x.Captured = eval.Captured{Records: x.lostRecords(all.lost)}
		return
	}
	x.Captured = all.Captured
	if len(all.Tails) > 1 && slices.ContainsFunc(all.Tails, x.isOverwritten) { // so that the leader counts the bytes that it cannot share
		x.Captured = eval.Captured{Records: all.Whole()}
	}
}

// lostRecords returns those of a call whose changes cannot be told. If they were too large, the records name the keys, as an undo needs.
func (x *Request) lostRecords(why string) (records []byte) {
	named := map[string]bool{}
	for _, c := range x.Tx.Changes() {
		h := keyspace.ParseHead(c.Key)
		if why != whyTooLarge || len(records) > change.MaxRecordsBytes {
			break
		}
		if h.Class == keyspace.KeyRows && !named[string(c.Key)] {
			named[string(c.Key)] = true
			records = change.AppendRecord(records, &change.Record{Kind: change.Lost, Hash: h.Hash, DB: uint8(h.DB), Key: h.Name, Body: []byte(change.WhyValuesLost)})
		}
	}
	if len(records) == 0 || len(records) > change.MaxRecordsBytes {
		return change.AppendLost(nil, keyspace.RowHash(x.Span.Lo), why)
	}
	return records
}

// isOverwritten reports whether a later request of the call has changed a tail's row.
func (x *Request) isOverwritten(t eval.Tail) bool {
	last, _ := x.Tx.Top().Get(t.Row.Key)
	return len(last.Value) == 0 || &last.Value[0] != &t.Row.Value[0]
}

// captureWhole adds the records of what a head holds, or of its deletion. Otherwise it says why it cannot.
func (x *Request) captureWhole(to *eval.Captured, h *changedHead) (lost string) {
	switch {
	case h.Exists():
		return x.captureEntire(to, h)
	case h.first.Was.Kind == keyspace.Absent:
	case !h.first.Lapsed:
		to.Records = change.AppendRecord(to.Records, new(h.record(change.Deleted, x.Lead)))
	case h.Class == keyspace.KeyRows: // a token expires in any cluster by itself
		to.Records = change.AppendRecord(to.Records, new(h.record(change.Expired, x.Lead)))
	}
	return ""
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
	var from rows.Reader = &rows.Overlay{Top: x.Tx.Top(), Base: rows.Empty{}}
	if x.hasStoredRows(h) { // it was renamed, a restore has built it, or a command has not told what it did
		from = &x.Tx
	}
	if x.Lane < eval.Large && (h.wholeBytes() > keyspace.LightBytes || h.members() > keyspace.LightWork) {
		x.Defer(eval.Large)
		return ""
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

// hasStoredRows reports whether some of a collection's rows are not in memory with the call's changes.
func (x *Request) hasStoredRows(h *changedHead) bool {
	shape, _ := h.DecodeShape()
	if shape.AllRows() == 0 {
		return false
	}
	span, written := shape.ID.Span(h.Hash), 0
	x.Tx.Top().From(span.Lo, func(c rows.Change) bool {
		within := bytes.Compare(c.Key, span.Hi) < 0
		written += int(codec.Flag(within && c.Value != nil))
		return within
	})
	return written < shape.AllRows()
}
