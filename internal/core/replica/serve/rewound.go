package serve

import (
	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A shard that starts from snapshots of its disks gives numbers again that it has given before, and cannot know that.
// Its shipper can: each fetch names the latest change that the shipper has seen, and the leader compares that with its own.

// markAt returns the shard's own Mark for the number of one that a shipper has seen, unless a row must be read for that.
// A row is deleted only after such a comparison or as a gap, so one that is gone counts as equal.
func (l *Leader) markAt(seen change.Mark) (own change.Mark, known bool) {
	f := l.shard.ledger.Feed
	switch {
	case seen.Number <= f.Offset+max(f.Start, f.Trimmed):
		return seen, true
	case seen.Number > f.Offset+f.Last:
		return change.Mark{}, true
	case seen.Number == l.feeding.vouched.Number:
		return l.feeding.vouched, true
	}
	fresh, isFresh := l.shard.freshFrom(seen.Number - f.Offset)
	if !isFresh {
		return change.Mark{}, false
	}
	_, header := splitFeedRow(fresh[0][0])
	return change.MarkOf(header), true
}

// markTask reads the Mark of one row, and then goes on with a fetch.
type markTask struct {
	leader *Leader
	request
	row   uint64
	key   []byte
	mark  change.Mark
	found bool
}

func (t *markTask) prepare(*eval.Call) ([]*rows.Layer, bool) {
	t.key = feedKey(t.leader.shard.hashes.First, t.row)
	return nil, true
}

func (t *markTask) evaluate(_ eval.Evaluator, call *eval.Call) {
	var value []byte
	value, t.found = call.Tx.Get(t.key)
	_, encoded := splitFeedRow(value)
	t.mark = change.MarkOf(encoded)
}

func (t *markTask) finish(call *eval.Call) {
	l := t.leader
	switch {
	case call.Unfinished:
		l.shard.offload(&l.jobs, t, call.Needs)
	case t.found:
		l.feeding.vouched = t.mark
		l.continueFetch(&t.request)
	default: // it has been trimmed meanwhile
		t.fail()
	}
}

func (t *markTask) fail()   { t.leader.shard.giveUp(&t.request) }
func (t *markTask) cancel() { t.leader.shard.hold(&t.request) }
