package router

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A watch finds its leader as any call does. If that has nothing for it, it stands: it is no call any more, and so is in no
// window, estimate or timeout. It ends with its wake-up, or else lapses, and its caller asks again.

// Up to lapsesAtOnce watches lapse in each lapsePause, so that their renewals hold up no other call.
const lapsesAtOnce, lapsePause = 256, time.Millisecond

// watches are those that stand.
type watches struct {
	done map[uint64]func(Result)
	// batches are in the order in which they lapse. Each node has one that is open.
	batches []*watchBatch
	open    map[cluster.NodeID]*watchBatch
}

// watchBatch is watches at one node. They lapse together, so that their renewals share frames. Some may have ended.
type watchBatch struct {
	node cluster.NodeID
	due  time.Duration
	seqs []uint64
}

// keep takes over the Done of a call that has been answered, if that is a watch which stands.
func (w *watches) keep(c *call, node cluster.NodeID, reply *wire.Reply, now time.Duration) {
	if c.Watch == 0 || c.Watch == wire.WatchNoMore || len(reply.Body) > 0 {
		return
	}
	if w.done == nil {
		w.done, w.open = map[uint64]func(Result){}, map[cluster.NodeID]*watchBatch{}
	}
	b := w.open[node]
	if b == nil {
		b = &watchBatch{node: node, due: now + wire.WatchLife}
		w.open[node], w.batches = b, append(w.batches, b)
	}
	b.seqs, w.done[c.seq], c.Done = append(b.seqs, c.seq), c.Done, func(Result) {}
}

// hear takes a reply to no call. A wake-up ends a watch, and so does the refusal of a leader that resigns.
func (w *watches) hear(finished []outcome, reply *wire.Reply) []outcome {
	if reply.Status == wire.OK && len(reply.Body) == 0 {
		return finished
	}
	return w.end(finished, reply.Seq, Result{Body: reply.Body})
}

func (w *watches) end(finished []outcome, seq uint64, result Result) []outcome {
	done := w.done[seq]
	if done == nil {
		return finished
	}
	delete(w.done, seq)
	return append(finished, outcome{done, result})
}

// abandon has the watches at a silent node lapse now.
func (w *watches) abandon(node cluster.NodeID) {
	if b := w.open[node]; b != nil {
		copy(w.batches[1:], w.batches[:slices.Index(w.batches, b)])
		w.batches[0], b.due = b, 0
	}
}

// lapse ends some of the watches that are due.
func (w *watches) lapse(finished []outcome, now time.Duration) []outcome {
	for most := len(finished) + lapsesAtOnce; len(w.batches) > 0 && w.batches[0].due <= now; w.batches = fifo.Drop(w.batches, 1) {
		b := w.batches[0]
		if w.open[b.node] == b {
			delete(w.open, b.node)
		}
		for ; len(b.seqs) > 0; b.seqs = b.seqs[1:] {
			if len(finished) == most && now != never {
				b.due = now + lapsePause
				return finished
			}
			finished = w.end(finished, b.seqs[0], Result{})
		}
	}
	return finished
}

func (w *watches) wake() time.Duration {
	if len(w.batches) == 0 {
		return never
	}
	return w.batches[0].due
}
