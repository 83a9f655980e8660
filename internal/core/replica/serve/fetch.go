package serve

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// pageBytes is the size at which a page takes no further change. A light job may read twice as much.
const pageBytes = eval.LightBytes / 2

// answerFetch answers a shipper's read, for which a quorum has confirmed the term.
func (l *Leader) answerFetch(q *request) {
	l.requests = max(l.requests-1, 0) // it is no load by which shards should be placed
	l.continueFetch(q)
}

// continueFetch is answerFetch, also after a look at the change that the shipper has seen.
func (l *Leader) continueFetch(q *request) {
	asked, s := change.DecodeFetch(q.Body), l.shard
	f := s.ledger.Feed
	page := change.Page{Shard: s.id, Depth: s.depth()}
	if f != nil && q.Operator { // a fetch deletes changes, which no gateway may
		page.Feed, page.Backlog = f.ID, f.Bytes
	}
	if page.Feed == 0 || asked.Feed != page.Feed || asked.Shard != s.id {
		l.answerOnceSaved(q, page.AppendHeader(nil), l.lastWrite)
		return
	}
	own, known := l.markAt(asked.Seen)
	if !known {
		s.offload(&l.jobs, &markTask{leader: l, request: *q, row: asked.Seen.Number - f.Offset}, eval.Light)
		return
	}
	page.Rewound = own != asked.Seen
	if page.Rewound {
		asked.After, asked.Shipped = 0, 0 // which are numbers of the history that is gone
	}
	l.noteShipped(asked.Shipped)
	after := min(max(asked.After, f.Offset)-f.Offset, f.Last)
	after = max(after, f.Start, f.Trimmed)
	page.From, page.Newborn, page.BornAfter = f.Offset+after, f.Inherited && after == 0, f.BornAfter
	for _, txn := range s.ledger.Txns.All() {
		if txn.Prepared() {
			page.Prepared = append(page.Prepared, txn.ID)
		}
	}
	t := &fetchTask{leader: l, request: *q, page: page, first: after + 1, last: f.Last, awaited: l.savedForFeed(), old: asked.Old}
	fresh, isFresh := s.freshFrom(after + 1)
	if !isFresh {
		s.offload(&l.jobs, t, eval.Light)
		return
	}
	for _, pieces := range fresh {
		if !t.add(pieces...) {
			break
		}
	}
	t.answer()
}

// savedForFeed returns the entry that must be saved before the applied changes may leave.
func (l *Leader) savedForFeed() uint64 {
	return max(l.lastWrite, min(l.feeding.lastEntry, l.shard.group.Applied()))
}

// fetchTask makes a page of the rows from first on. Those up to last were applied when the fetch was confirmed.
type fetchTask struct {
	leader *Leader
	request
	page        change.Page
	first, last uint64
	awaited     uint64
	// old is that of the fetch.
	old bool
	// pieces are those of count changes, and size sums them.
	pieces      [][]byte
	count, size int
	lastMark    change.Mark
	span        rows.Span
}

// add takes the next row, unless the page is full.
func (t *fetchTask) add(row ...[]byte) bool {
	size := 0
	for _, piece := range row {
		size += len(piece)
	}
	if t.count > 0 && t.size+size > pageBytes {
		return false
	}
	_, start := splitFeedRow(row[0])
	if t.old {
		start = change.WithoutLead(start)
	}
	t.pieces = append(append(t.pieces, start), row[1:]...)
	t.lastMark = change.MarkOf(start)
	t.count++
	t.size += size
	return true
}

func (t *fetchTask) answer() {
	t.page.More = t.first+uint64(t.count) <= t.last
	if t.count > 0 {
		t.leader.feeding.vouched = t.lastMark
	}
	reply := slices.Grow(t.page.AppendHeader(nil), t.size)
	for _, piece := range t.pieces {
		reply = append(reply, piece...)
	}
	t.leader.answerOnceSaved(&t.request, reply, t.awaited)
}

func (t *fetchTask) prepare(*eval.Call) ([]*rows.Layer, bool) {
	first := t.leader.shard.hashes.First
	t.span = rows.Span{Lo: feedKey(first, t.first), Hi: feedKey(first, t.last+1)}
	t.pieces, t.count, t.size = nil, 0, 0
	return nil, true
}

// evaluate stops at a row that is missing: one that is still fresh, or has been trimmed meanwhile. The next fetch tells which.
func (t *fetchTask) evaluate(_ eval.Evaluator, call *eval.Call) {
	call.Tx.Scan(t.span, func(key, value []byte) bool {
		next := rowOfFeedKey(key) == t.first+uint64(t.count)
		return next && t.add(bytes.Clone(value)) && t.size < pageBytes
	})
}

func (t *fetchTask) finish(call *eval.Call) {
	if call.Unfinished && t.count == 0 {
		t.leader.shard.offload(&t.leader.jobs, t, call.Needs)
		return
	}
	t.answer()
}

func (t *fetchTask) fail()   { t.leader.shard.giveUp(&t.request) }
func (t *fetchTask) cancel() { t.leader.shard.hold(&t.request) }
