package replica

import (
	"fmt"
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/dedup"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

const (
	// fullEntryBytes is the size at which an entry takes no more writes.
	fullEntryBytes = 256 << 10
	// busyBytes of waiting requests, about a hundred, mark a node as under load.
	busyBytes = 32 << 10
)

// writes is a leader's state for writing. It evaluates each write at once, on
// top of those it has proposed. That is sound because an entry commits only
// with all the entries before it in this leader's log.
type writes struct {
	// tip is the ledger as of the last write evaluated, or nil until the leader is ready.
	tip *ledger
	// proposed has the rows of each entry that is not yet applied, oldest first,
	// each on top of the one before.
	proposed []*proposal

	// batch is the entry being gathered, which will be entry last+1. Its rows are
	// added at the end, so that a row written many times is replicated once.
	batch      []byte
	batchRows  *rows.Layer
	batchBytes int
	// stamps counts those given out since the last entry.
	stamps    uint16
	unapplied int

	// saved is how far the applied log is durable on a majority in three pools.
	// lastWrite is the last applied entry that may hold a client's write.
	saved, lastWrite uint64
	waiters          []waiter
	sent             sentInShard

	concurrency
	jobs jobs
}

type proposal struct {
	rows.Overlay
	index uint64
}

// write tries a write on the event loop, and passes it to a worker if it needs one.
// A read that has met a lock comes this way too, or a key that is locked again and again would starve it.
func (l *leader) write(q *request) {
	l.account.requests++
	if !l.admitsWrite(q) {
		return
	}
	if l.overtaken(q) {
		l.sendBack(q)
		return
	}
	call := l.r.host.inlineCall()
	body := l.prepareRequest(q, call)
	call.Tx.Begin(rows.Overlay{Top: l.gatheredRows(), Base: l.proposedRows()})
	switch reply := l.r.host.Evaluator.Evaluate(call, body); {
	case call.Blocked != nil:
		call.Tx.Rollback(0)
		l.block(q, call.Blocked)
	case call.Unfinished:
		call.Tx.Rollback(0)
		l.offloadWrite(q, call.Needs, call.Tx.FirstRead())
	default:
		l.finishWrite(q, call, reply)
	}
}

// prepareRequest sets up a call for a request that is to see the end of the log, and returns what to evaluate.
func (l *leader) prepareRequest(q *request, call *eval.Call) (body []byte) {
	l.prepareWrite(call)
	call.Writable, call.Start, call.Outwaited = q.Write, q.Start, q.wait != nil && q.wait.outwaited
	if q.step != nil {
		call.Owner = txns.Owner(q.step.ID)
		return l.rule(q).Evaluate
	}
	return q.Body
}

// admitsWrite reports whether a write may enter the log now, and otherwise answers or holds it.
func (l *leader) admitsWrite(q *request) bool {
	if !q.Write {
		return l.admitsReadAtEnd(q)
	}
	known, abandoned := l.tip.Recall(q.from, q.Seq)
	// An empty write only bars those that its gateway gave up. Until a shard has logged one, that gateway cannot read their keys.
	fence := len(q.Body) == 0 && q.Offer == 0 && q.step == nil
	despiteSeal := l.config().Sealed && (fence || l.commitsPrepared(q))
	switch {
	case known != nil:
		if reply, ok := dedup.Unquote(known.Reply, q.Body); ok {
			l.answerOnceSaved(q, reply, known.Index)
		} else {
			l.r.refuse(q, wire.Wanted)
		}
	case l.transfer.pausing() || l.parking != 0 || l.paced(len(q.Body)):
		l.r.hold(q)
	case l.config().Parked() && !despiteSeal:
		l.r.refuse(q, wire.Parked)
	case abandoned || q.Deadline < l.shardTime():
		l.refuseByTime(q, wire.Late)
	case q.Lapses != 0 && q.Lapses < l.r.host.requestTime(): // which runs on while the log's time stands still
		l.r.host.reply(q, wire.Reply{Status: wire.Lapsed, Term: l.term, Time: l.r.host.requestTime()})
	case l.early(q):
		l.refuseByTime(q, wire.Early)
	case !l.hasRoom(q.size()) || l.offerAwaitsSweep(q):
		l.r.refuse(q, wire.Busy)
	case len(l.batch) == 0 && !despiteSeal && !l.config().Saves(l.members((*follower).able)):
		l.r.refuse(q, wire.Unsafe)
	case !l.hasTimeFor(q, q.size()):
		l.r.refuse(q, wire.Busy)
	case q.Offer > 0:
		l.r.refuse(q, wire.Wanted)
	default:
		return q.step == nil || l.admitsStep(q)
	}
	return false
}

// shardTime is what a write's deadline is judged by.
func (l *leader) shardTime() cluster.Millis { return max(l.tip.Time, l.r.host.requestTime()) }

// early reports whether an attempt is dated so far ahead that it would still be good when its gateway gives it up.
// The shard's time may only be trailing, so this machine's own clock excuses that, while the attempt is good by that clock too.
func (l *leader) early(q *request) bool {
	ahead, wall := q.Sent.Sub(l.shardTime()), l.r.host.Wall
	return ahead > wire.DatingSlack && (q.Sent.Sub(wall) > wire.DatingSlack || cluster.Earliest(q.Deadline, q.Lapses) < wall)
}

func (l *leader) refuseByTime(q *request, status wire.Status) {
	l.r.host.reply(q, wire.Reply{Status: status, Term: l.term, Time: l.shardTime()})
}

// finishWrite adds an evaluated write to the entry being gathered, unless it must wait for a claim or a latch.
func (l *leader) finishWrite(q *request, call *eval.Call, reply []byte) {
	if l.claimed.spoils(q, call) {
		call.Tx.Rollback(0)
		l.awaitClaim(q)
		return
	}
	if !q.Write {
		l.finishReadAtEnd(q, call, reply)
		return
	}
	if row := l.latched(call.Tx.Changes(), call.Prepared); row != nil {
		call.Tx.Rollback(0)
		l.offloadWrite(q, eval.Light, row)
		return
	}
	l.r.logPanic(call)
	if q.step != nil {
		l.finishStep(q, call, reply)
	} else if !l.refusesGrowth(q, call) && !l.refusesSize(q, call, reply) {
		l.addChanges(call)
		q.written = call.Tx.Size()
		l.recordReply(q, reply, reply)
	}
}

// recordReply ends a write in the entry being gathered. Kept is the reply to a repeat of it.
func (l *leader) recordReply(q *request, reply, kept []byte) {
	done := dedup.Record{Session: q.from, Seq: q.Seq, Floor: q.Floor, Deadline: q.Deadline, Reply: dedup.Quote(kept, q.Body)}
	l.tip.Add(done, l.last+1)
	l.noteSent(q)
	l.batch = entry.AppendRecord(l.batch, &done)
	l.noteFlight(q.written)
	l.answerOnceSaved(q, reply, l.last+1)
	l.proposeIfFull()
}

// openBatch makes sure that there is an entry to add to, and that it brings the
// shard's time up to a moment.
func (l *leader) openBatch(now cluster.Millis) {
	if len(l.batch) == 0 || now > l.tip.Time {
		if len(l.batch) == 0 {
			l.batch = l.r.host.takeBuffer()
			l.r.touch()
		}
		l.tip.advance(now)
		l.batch = entry.AppendTime(l.batch, l.tip.Time)
	}
	if told := l.r.clock.Ahead(l.tip.Time); told > l.tip.Told {
		l.tip.Told, l.batch = told, entry.AppendTold(l.batch, told)
	}
}

// prepareWrite sets up a call that is to see the end of the log.
func (l *leader) prepareWrite(call *eval.Call) {
	// A stamp names the next entry, which no later leader can replace once a write
	// with that stamp has committed, in it or after it.
	if l.stamps == math.MaxUint16 {
		l.proposeEmpty()
	}
	l.stamps++
	l.r.clock.Pass(l.tip.Told)
	l.r.prepareCall(call, l.tip, l.r.host.expiry)
	call.Writable, call.Stamp, call.Index = true, (l.last+1)<<16+uint64(l.stamps), l.last
}

func (r *Replica) prepareCall(call *eval.Call, at *ledger, now cluster.Millis) {
	call.Span, call.Now, call.Keys, call.Due = r.span, max(at.Time, now), at.Keys, at.NextExpiry
	r.clock.Pass(eval.MicrosOf(r.host.Unstepped)) // or an expiry that a script counts from TIME would come early at the mending
	call.Clock, call.Format = &r.clock, r.host.Format
	call.Locks, call.Index, call.Deleted = at.Txns.Locks(), r.Applied(), at.deleted
	call.Stored = r.stored
}

// inlineCall returns the event loop's one call, cleared.
func (h *Host) inlineCall() *eval.Call {
	h.call = eval.Call{Tx: h.call.Tx}
	return &h.call
}

func (r *Replica) logPanic(call *eval.Call) {
	if call.Panic != "" {
		r.host.Log.Error("a request failed on a bug", "shard", r.shard, "panic", call.Panic)
	}
}

func (l *leader) gatheredRows() *rows.Layer {
	if l.batchRows == nil {
		l.batchRows = rows.NewLayer()
	}
	return l.batchRows
}

// unappliedRows returns a fixed view of the rows that are written and not applied, newest first.
func (l *leader) unappliedRows() []*rows.Layer {
	layers := []*rows.Layer{l.batchRows.Clone()}
	for _, p := range slices.Backward(l.proposed) {
		layers = append(layers, p.Top)
	}
	return layers
}

// addChanges puts what a call did in the entry being gathered.
func (l *leader) addChanges(call *eval.Call) {
	l.openBatch(l.claimed.loggedTime(call))
	if call.Lane != eval.Inline { // which wrote there directly
		l.batchRows = rows.Merge(call.Tx.Top(), l.batchRows)
	}
	l.noteChanges(call.Tx.Changes())
	if slices.ContainsFunc(call.Tx.Changes(), func(c rows.Change) bool { return c.Value == nil }) {
		l.tip.deleted = l.last + 1
	}
	l.tip.addTotals(call.Effects)
	l.r.host.resized.Note(l.r.shard, call.Resized)
	l.noteForSweep(&call.Effects)
	l.batch = entry.AppendTotals(l.batch, &call.Effects)
	l.batchBytes += call.Tx.Size()
}

func (l *leader) proposeIfFull() {
	if len(l.batch)+l.batchBytes >= fullEntryBytes {
		l.proposeBatch()
	}
}

// batchDue reports whether to propose the entry being gathered. Under load a
// shard waits for its last entry first, since Raft's cost is mostly for each entry.
func (l *leader) batchDue() bool {
	return len(l.batch) > 0 && (l.r.Applied() == l.last || l.r.host.waitingBytes < busyBytes)
}

func (l *leader) proposeBatch() {
	if len(l.batch) == 0 {
		return
	}
	if l.batchBytes > fullEntryBytes { // so that a large entry is not copied again and again as it grows
		l.batch = slices.Grow(l.batch, l.batchBytes+l.batchRows.Len()*entry.RowOverhead)
	}
	l.batch = entry.AppendRows(l.batch, l.batchRows)
	l.noteProposal(l.r.raft.Propose(l.batch), len(l.batch)) // Raft copies it
	if l.batchRows.Len() > 0 {
		l.proposed = append(l.proposed, &proposal{rows.Overlay{Top: l.batchRows, Base: l.proposedRows()}, l.last})
	}
	l.r.host.returnBuffer(l.batch)
	l.batch, l.batchRows, l.batchBytes = nil, nil, 0
}

func (l *leader) proposedRows() rows.Reader {
	if n := len(l.proposed); n > 0 {
		return l.proposed[n-1]
	}
	return &l.r.recent
}

func (l *leader) proposeEmpty() {
	l.proposeBatch()
	l.noteProposal(l.r.raft.Propose(nil), 0)
}

func (l *leader) noteProposal(err error, bytes int) {
	if err != nil {
		// Later writes were evaluated on top of this one, so it cannot be skipped.
		panic(fmt.Sprintf("shard %d: the leader's proposal was dropped: %v", l.r.shard, err))
	}
	if l.r.Applied() == l.last {
		l.progressed = l.r.now()
	}
	l.last++
	l.stamps = 0
	l.unapplied += entry.Overhead + bytes
	l.r.touch()
	l.r.doze()
}

// end returns the index of the last entry, counting the one being gathered.
func (l *leader) end() uint64 {
	if len(l.batch) > 0 {
		return l.last + 1
	}
	return l.last
}

// retireProposed drops the proposed rows that have been applied.
func (l *leader) retireProposed() {
	for len(l.proposed) > 0 && l.proposed[0].index <= l.r.Applied() {
		if l.proposed = fifo.Drop(l.proposed, 1); len(l.proposed) > 0 {
			l.proposed[0].Base = &l.r.recent
		}
	}
}

// mayWrite reports whether the leader may add entries of its own, memory aside.
func (l *leader) mayWrite() bool {
	return l.tip != nil && !l.transfer.pausing() && l.parking == 0 && !l.config().Parked()
}

func (l *leader) takesOwnWrites() bool { return l.mayWrite() && l.hasRoom(0) && l.hasTime(0) }

// takeBuffer lends memory for an entry, so that a quiet leader holds none.
func (h *Host) takeBuffer() []byte {
	n := len(h.buffers)
	if n == 0 {
		return make([]byte, 0, 2048)
	}
	b := h.buffers[n-1]
	h.buffers = h.buffers[:n-1]
	return b
}

func (h *Host) returnBuffer(b []byte) {
	if cap(b) <= fullEntryBytes/4 && len(h.buffers) < 256 {
		h.buffers = append(h.buffers, b[:0])
	}
}
