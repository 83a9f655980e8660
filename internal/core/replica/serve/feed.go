package serve

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// feeding is a leader's work on the feed of changes.
type feeding struct {
	// gathered has the changes of the entry being gathered. They are added at its end, behind its rows.
	gathered []gatheredChange
	// lastEntry is the last entry that has a change.
	lastEntry uint64
	// vouched is the Mark of a change that the shard is known to have had: the last that this leader has handed out or looked up.
	vouched change.Mark
	trimming
}

type gatheredChange struct {
	eval.Captured
	part *change.Part
	// owner is set if the change was made under a transaction's locks.
	owner []byte
	// lead is the one by which the records have their dates.
	lead cluster.Millis
	// followed is as in change.Change.
	followed bool
}

// noteAfter takes in a write's wire.Request.After. A date that is further ahead than any right clock orders nothing, or one wrong clock would date all writes.
func (f *Front) noteAfter(date cluster.Millis) {
	if date.Sub(f.time+f.lead) <= wire.DatingSlack {
		f.after = max(f.time+f.lead+f.datesAhead(), date)
	}
}

// datesAhead returns how far ahead of its clock the node dates changes, since earlier writes have had such dates elsewhere.
func (f *Front) datesAhead() cluster.Millis {
	ahead := f.after - (f.time + f.lead)
	if ahead < 0 || ahead.Sub(0) > wire.DatingSlack { // the date has been set back
		return 0
	}
	return ahead
}

// feedDate returns a date that no change of this leader has passed, or zero if the feed is off.
func (l *Leader) feedDate() cluster.Millis {
	if !l.shard.ledger.Feed.on() {
		return 0
	}
	return l.front.time + l.front.lead + l.front.datesAhead()
}

// noteCaptured follows addChanges.
func (l *Leader) noteCaptured(call *eval.Call) {
	captured := call.Captured
	switch {
	case call.Feed != nil:
		l.switchFeed(change.FeedID(*call.Feed))
		return
	case !l.tip.Feed.on():
		return
	case !call.Feeding && len(call.Tx.Changes()) > 0:
		captured.Records = change.AppendLost(nil, l.shard.hashes.First, "a write had begun before the feed was on")
	case len(captured.Records) == 0:
		return
	}
	gathered := gatheredChange{Captured: captured, owner: call.Owner, lead: call.Lead, followed: call.Operator && call.Shut}
	l.feeding.gathered = append(l.feeding.gathered, gathered)
	l.batchBytes += len(captured.Records)
}

// switchFeed logs that a feed begins, or with zero that it ends. No change follows that in the same entry.
func (l *Leader) switchFeed(id change.FeedID) {
	if f := l.tip.Feed; (f == nil && id == 0) || (f != nil && f.ID == id) {
		return
	}
	l.feeding.gathered = nil
	l.tip.Feed = l.tip.Feed.switchTo(id, l.last+1)
	l.batch = entry.AppendFeed(l.batch, uint64(id))
	l.ProposeBatch()
	l.openBatch(l.tip.Time)
}

// isPart reports whether a step that has ended a transaction's locks has committed one that has parts in other shards.
func isPart(s *wire.Step, was *txns.Txn, shard cluster.ShardID) bool {
	committed := !s.Kind.Drops() && s.Kind != wire.Recall
	return committed && (was.Home != shard || len(was.Shards)+len(s.Shards) > 0)
}

// noteStep follows the logging of a step, given what the shard had of its transaction before.
// A part that only read has a change too, since the shipper waits for every part.
func (l *Leader) noteStep(s *wire.Step, was *txns.Txn) {
	f := l.tip.Feed
	if f == nil {
		return
	}
	locked := l.tip.Txns.Get(s.ID).Prepared()
	if f.on() && was.Prepared() && !locked && isPart(s, was, l.shard.id) {
		part := &change.Part{ID: s.ID, Home: was.Home, LockedAt: cmp.Or(f.Relocked[s.ID], was.Since)}
		if was.Home == l.shard.id {
			part.Others = was.Shards
		}
		if was.Home == l.shard.id && s.Kind == wire.Decide {
			part.Others = slices.Concat(was.Shards, s.Shards)
		}
		all := &l.feeding.gathered
		if n := len(*all); n == 0 || (*all)[n-1].part != nil || !bytes.Equal((*all)[n-1].owner, txns.Owner(s.ID)) {
			*all = append(*all, gatheredChange{lead: l.front.lead + l.shard.trails()})
		}
		(*all)[len(*all)-1].part = part
	}
	f.noteStep(s, l.last+1, was.Prepared(), locked)
}

// appendFeed ends the entry being gathered, which has its rows already.
func (l *Leader) appendFeed() {
	if l.tip.Feed == nil {
		return
	}
	l.appendTrim()
	if len(l.feeding.gathered) == 0 {
		return
	}
	items := &l.front.feedItems
	l.batchRows.All(func(c rows.Change) bool {
		items.set = append(items.set, c)
		return true
	})
	for i := range l.feeding.gathered {
		l.appendChange(&l.feeding.gathered[i], items.set)
	}
	items.reset()
	clear(l.feeding.gathered)
	l.feeding.gathered, l.feeding.lastEntry = l.feeding.gathered[:0], l.last+1
}

// appendChange adds a row of changes to an entry that has set some rows. Its first piece has the Total before it.
func (l *Leader) appendChange(g *gatheredChange, set []rows.Change) {
	f := l.tip.Feed
	c := change.Change{
		Shard: l.shard.id, Number: f.Offset + f.Last + 1, Index: l.last + 1, Part: g.part,
		Date: l.front.time - l.shard.trails() + g.lead + l.front.datesAhead(), Lead: g.lead, HasLead: l.front.host.ClusterFormat() >= cluster.Format9,
	}
	c.Followed = g.followed && c.HasLead
	var room [96]byte
	header := c.AppendHeader(codec.AppendUints(room[:0], uint64(f.Total)), g.Len())
	l.tip.addFeedRow(len(header) + g.Len())

	l.batch = entry.AppendOwnPiece(entry.BeginFeedRow(l.batch, 2+2*len(g.Tails)), header)
	done := 0
	for _, t := range g.Tails {
		l.batch = entry.AppendOwnPiece(l.batch, g.Records[done:t.At])
		done = t.At
		place, found := slices.BinarySearchFunc(set, t.Row.Key, func(c rows.Change, key []byte) int { return bytes.Compare(c.Key, key) })
		if found && isSameMemory(set[place].Value, t.Row.Value) {
			l.batch = entry.AppendSharedPiece(l.batch, place, t.Len)
		} else { // a later request of this entry has changed the row again
			l.batch = entry.AppendOwnPiece(l.batch, t.Bytes())
		}
	}
	l.batch = entry.AppendOwnPiece(l.batch, g.Records[done:])
}

func isSameMemory(a, b []byte) bool { return len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] }
