package serve

import (
	"bytes"
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/dedup"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// Ledger is a shard's replicated state beside its rows. A leader keeps a second
// one that runs ahead, as of the end of its log.
type Ledger struct {
	// Time is the latest time in any entry. Deadlines and expiry go by it.
	Time        cluster.Millis
	Keys, Bytes int64
	// NextExpiry is no later than the first expiry of any key, or zero.
	NextExpiry cluster.Millis
	dedup.Table
	// Txns is nil until the shard's first step of a transaction.
	Txns *txns.Table `cbor:",omitempty"`
	// Told is the last reading of a leader's clock while that is ahead of Time, or zero.
	Told eval.Micros `cbor:",omitempty"`
	// Trails is how far Time is behind the running time, which deadlines are on. It is logged so that no leader takes a write whose reply is forgotten.
	Trails cluster.Millis `cbor:",omitempty"`
	// Place is how far the sweep has come within a large tag, or empty.
	Place []byte `cbor:",omitempty"`
	// Outbox is nil unless keyspace events are wanted, or some are unsent.
	Outbox *Outbox `cbor:",omitempty"`
	// Shut is eval.Call.Shut.
	Shut bool `cbor:",omitempty"`
	// Feed is nil until the feed of changes is first on.
	Feed *Feed `cbor:",omitempty"`
	// deleted is an index after which no entry has deleted a row.
	deleted uint64
}

// memory returns about how many bytes its replies, transactions and events take.
func (l *Ledger) memory() int { return l.Memory() + l.Txns.Memory() + l.Outbox.memory() }

// Reopen makes a decoded ledger ready, as of an applied index. It reports false if that is malformed.
func (l *Ledger) Reopen(applied uint64) bool {
	l.deleted = applied
	return l.Restore()
}

func (l *Ledger) clone() Ledger {
	c := *l
	c.Table, c.Txns = l.Clone(), l.Txns.Clone()
	c.Outbox, c.Feed = l.Outbox.clone(), l.Feed.clone()
	return c
}

// advance moves time on. Once a second it forgets the sessions whose every
// write would now be refused as late.
func (l *Ledger) advance(now cluster.Millis) {
	const second = cluster.Millis(time.Second / time.Millisecond)
	if now/second > l.Time/second {
		l.Expire(now + l.Trails)
	}
	if l.Time = max(l.Time, now); l.Told < eval.MicrosOf(l.Time) {
		l.Told = 0
	}
}

func (l *Ledger) addTotals(e eval.Effects) {
	l.Keys += e.AddedKeys
	l.Bytes += e.AddedBytes
	l.NextExpiry = cluster.Earliest(l.NextExpiry, e.NextExpiry)
}

// apply applies an entry of changes, and reports whether it held a client's write.
// The rows keep parts of the entry. What it has for the feed is left in fed.
func (l *Ledger) apply(e *raftpb.Entry, fed *feedItems, setRow func(rows.Change)) (write bool, err error) {
	var unstaged error
	ended := make([][]byte, 0, 4)
	err = entry.ReadChanges(e.Data, entry.Visitor{
		Time: l.advance, Totals: l.addTotals,
		Row: func(c rows.Change) {
			if setRow(c); c.Value == nil {
				l.deleted = e.GetIndex()
			}
		},
		Told:   func(told eval.Micros) { l.Told = told },
		Trails: func(by cluster.Millis) { l.Trails = by },
		Place:  func(row []byte) { l.Place = bytes.Clone(row) },
		Step: func(s *wire.Step) {
			was := l.Txns.Get(s.ID)
			if l.Txns, write = l.Txns.Apply(s, e.GetIndex()), true; was.Prepared() && !l.Txns.Get(s.ID).Prepared() {
				ended = append(ended, was.Body)
			}
			l.Feed.noteStep(s, e.GetIndex(), was.Prepared(), l.Txns.Get(s.ID).Prepared())
		},
		Staged: func(row entry.StagedRow) {
			if c, err := row.In(ended); err != nil {
				unstaged = err
			} else {
				setRow(c)
			}
		},
		Outbox: func(c entry.OutboxChange) {
			l.Outbox = l.Outbox.apply(c, e.GetTerm(), e.GetIndex())
		},
		Feed:     func(id uint64) { fed.switches = append(fed.switches, id) },
		FeedRow:  func(row entry.FeedRow) { fed.rows = append(fed.rows, row) },
		FeedTrim: func(t entry.FeedTrim) { fed.trims = append(fed.trims, t) },
		Door:     func(d eval.Door) { l.Shut = d.Leaves(l.Shut) },
		Swept:    func(next cluster.Millis) { l.NextExpiry = next },
		Record: func(r dedup.Record) {
			// A quiet shard keeps its last reply for long, so that must not pin the frame it came in.
			r.Reply, write = bytes.Clone(r.Reply), true
			l.Add(r, e.GetIndex())
		},
	})
	return write, cmp.Or(err, unstaged)
}

// ForgetReplies moves a quiet shard's time on, if that would free much. Otherwise
// all five replicas would keep its last replies until its next write.
func (l *Leader) ForgetReplies() {
	f := l.front
	if l.takesOwnWrites() && !l.claimed.holdsBack(l.shard.time()) && l.tip.Memory() > int(f.Memory.Remembered)/2/f.host.Len() && l.tip.AnyExpired(f.time) {
		l.openBatch(l.shard.time())
	}
}
