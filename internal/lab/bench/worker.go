package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// worker drives one connection, and keeps its own tally so that none is shared.
type worker struct {
	*run
	conn Conn
	rng  *rand.Rand
	hot  bool
	sent time.Duration

	latency                [Incr + 1]latency.Histogram
	done, errors, wrong    int
	firstError, firstWrong string
	counts                 []int64
}

func (w *worker) work(ctx context.Context) error {
	var ops []Op
	reply := w.reply
	for {
		if ops = w.batch(ctx, ops[:0]); len(ops) == 0 {
			return nil
		}
		if err := w.conn.Do(ops, reply); err != nil {
			return fmt.Errorf("send requests: %w", err)
		}
	}
}

// batch returns the next requests, or none at the end of the run.
func (w *worker) batch(ctx context.Context, ops []Op) []Op {
	if w.due == nil || w.hot {
		w.sent = w.now()
		for ctx.Err() == nil && len(ops) < w.load.Pipeline {
			ops = append(ops, w.next(w.sent))
		}
		return ops
	}
	for due, open := <-w.due; open; {
		if ops, open = append(ops, w.next(due)), false; len(ops) < w.load.Pipeline {
			select {
			case due, open = <-w.due:
			default:
			}
		}
	}
	w.sent = w.now()
	return ops
}

func (w *worker) next(due time.Duration) Op {
	if w.hot {
		return Op{Kind: Incr, Key: w.data.Prefix + "hot", due: due}
	}
	op := w.op(Get, w.rank())
	op.due = due
	if w.rng.Float64() < w.load.ReadShare {
		op.floor = w.fresh.floors[op.rank].Load()
	} else {
		op.Kind, op.ID = Set, w.lastID.Add(1)
	}
	return op
}

func (w *worker) rank() int {
	if w.data.Uniform {
		return w.rng.IntN(w.data.Keys)
	}
	return w.zipf.Draw(w.rng)
}

func (w *worker) reply(op *Op, value []byte, refusal error) {
	ended := w.now()
	if op.due >= w.from {
		w.latency[op.Kind].Add(ended - op.due)
		if w.load.Rate > 0 && !w.hot {
			w.seconds[op.Kind].add(op.due-w.from, ended-op.due)
		}
	}
	if refusal != nil {
		w.errors++
		w.firstError = cmp.Or(w.firstError, refusal.Error())
		return
	}
	if ended >= w.from && ended < w.to {
		w.done++
	}
	if fault := w.check(op, value, ended); fault != "" {
		w.wrong++
		w.firstWrong = cmp.Or(w.firstWrong, op.Key+": "+fault)
	}
}

func (w *worker) check(op *Op, value []byte, ended time.Duration) (fault string) {
	switch op.Kind {
	case Set:
		w.fresh.acknowledge(op, w.sent, ended)
	case Incr:
		count, err := strconv.ParseInt(string(value), 10, 64)
		if err != nil {
			return "INCR returned no number"
		}
		w.counts = append(w.counts, count)
	case Get:
		id, ok := loadgen.ValueID(value, op.Salt, op.Size)
		if !ok {
			return "the value is missing, or is none that this run wrote"
		}
		if w.fresh.stale(id, op.floor) {
			return "a stale value was read"
		}
	}
	return ""
}
