package serve

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// Shipped changes are deleted through the log. That rides on the shard's next entry, unless much is waiting.

const (
	// trimRows bounds the rows that one entry deletes, to about a millisecond of each replica's loop.
	trimRows = 4096
	// idleTrimBytes of shipped changes are worth an entry of their own.
	idleTrimBytes = 16 << 10
	// SmallBacklogBytes is the most that a shard keeps while space may be short.
	SmallBacklogBytes = 1 << 20
	// lateAfter is several rounds of a shipper, and more than a spare takes to stand in.
	lateAfter = 8 * time.Second
)

// trimming is a leader's work on that.
type trimming struct {
	// unneeded is the last row that has been shipped, or given up.
	unneeded uint64
	// next, unless its row is zero, is the next step. Total is what Feed.Total was after that row.
	next struct {
		row   uint64
		total int64
	}
	measuring bool
}

// noteShipped takes the Number up to which a shipper has stored the shard's changes.
func (l *Leader) noteShipped(number uint64) {
	if f := l.shard.ledger.Feed; number > f.Offset && number-f.Offset <= f.Last {
		l.feeding.unneeded = max(l.feeding.unneeded, number-f.Offset)
	}
	l.TrimFeed()
}

// DropBacklog gives up all the changes that the shard keeps. Its shipper will find a gap.
func (l *Leader) DropBacklog(why string) {
	f := l.shard.ledger.Feed
	if f == nil || l.feeding.unneeded > f.Trimmed+trimRows || l.feeding.unneeded >= f.Last {
		return
	}
	l.front.Log.Warn("dropping changes that have not been shipped: the feed will have a gap", "shard", l.shard.id, "bytes", f.Bytes, "why", why)
	l.feeding.unneeded = f.Last
	l.TrimFeed()
}

// shipping is a row of changes that a replica has had since some time.
type shipping struct {
	row   uint64
	since time.Duration
}

// ShipperIsLate reports whether a change has long waited to be shipped. It is called in each upkeep, on every replica, so that a new leader knows.
func (s *Shard) ShipperIsLate() bool {
	f := s.ledger.Feed
	if f == nil {
		return false
	}
	if f.Trimmed >= s.shipping.row || f.Bytes < idleTrimBytes {
		s.shipping = shipping{row: f.Last, since: s.front.now}
	}
	return s.front.now-s.shipping.since >= lateAfter
}

// TrimmedRows returns the span of the changes that have been deleted, which is empty if there are none. Tables may still have their bytes.
func (s *Shard) TrimmedRows() rows.Span {
	f := s.ledger.Feed
	if f == nil {
		return rows.Span{}
	}
	return rows.Span{Lo: feedKey(s.hashes.First, 0), Hi: feedKey(s.hashes.First, f.Trimmed+1)}
}

// TidyFeed is a shard's upkeep of its changes.
func (l *Leader) TidyFeed() {
	if l.shard.ledger.FeedBytes() > SmallBacklogBytes && l.office.Full() {
		l.DropBacklog("a member is short of space")
	}
	l.TrimFeed()
}

// trimsMuch reports whether rows are waiting for more than the next step.
func (l *Leader) trimsMuch() bool {
	f := l.shard.ledger.Feed
	return f != nil && max(l.feeding.unneeded, f.Start) > f.Trimmed+trimRows
}

// TrimFeed makes the next step ready, and logs it now if it is large or the last.
func (l *Leader) TrimFeed() {
	t, f := &l.feeding.trimming, l.shard.ledger.Feed
	if f == nil || l.tip == nil || t.measuring {
		return
	}
	if l.trimsMuch() {
		l.shard.group.Doze()
	}
	row := min(max(t.unneeded, f.Start), l.tip.Feed.Trimmed+trimRows)
	if row > max(l.tip.Feed.Trimmed, t.next.row) {
		fresh, isFresh := l.shard.freshFrom(row + 1)
		switch {
		case row == f.Last:
			t.next.row, t.next.total = row, f.Total
		case isFresh:
			t.next.row = row
			t.next.total, _ = splitFeedRow(fresh[0][0])
		default:
			t.measuring = true
			l.shard.offload(&l.jobs, &measureTask{leader: l, row: row}, eval.Light)
			return
		}
	}
	l.proposeLargeTrim()
}

func (l *Leader) proposeLargeTrim() {
	next, f := l.feeding.next, l.tip.Feed
	if next.row <= f.Trimmed {
		return
	}
	freed := f.Bytes - (f.Total - next.total)
	if (freed >= idleTrimBytes || !f.on()) && l.takesOwnWrites() {
		l.openBatch(l.tip.Time)
	}
}

// appendTrim adds the next step to the entry being gathered, if one is ready.
func (l *Leader) appendTrim() {
	t, f := &l.feeding.trimming, l.tip.Feed
	if t.next.row <= f.Trimmed {
		return
	}
	trim := entry.FeedTrim{Row: t.next.row, Bytes: f.Total - t.next.total}
	l.batch = entry.AppendFeedTrim(l.batch, trim)
	l.tip.trimFeed(trim)
}

// measureTask finds what Feed.Total was after a row, which the next row says.
type measureTask struct {
	leader *Leader
	row    uint64
	key    []byte
	total  int64
	found  bool
}

func (t *measureTask) prepare(*eval.Call) ([]*rows.Layer, bool) {
	t.key = feedKey(t.leader.shard.hashes.First, t.row+1)
	return nil, true
}

func (t *measureTask) evaluate(_ eval.Evaluator, call *eval.Call) {
	var value []byte
	value, t.found = call.Tx.Get(t.key)
	t.total, _ = splitFeedRow(value)
}

func (t *measureTask) finish(call *eval.Call) {
	l := t.leader
	if call.Unfinished {
		l.shard.offload(&l.jobs, t, call.Needs)
		return
	}
	l.feeding.measuring = false
	if t.found && t.row > l.tip.Feed.Trimmed {
		l.feeding.next.row, l.feeding.next.total = t.row, t.total
		l.proposeLargeTrim()
	}
}

func (t *measureTask) fail()          { t.leader.feeding.measuring = false }
func (t *measureTask) cancel()        { t.leader.feeding.measuring = false }
func (*measureTask) waiter() *request { return nil }
