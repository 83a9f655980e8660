package bench

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// worker drives one connection, and keeps its own tally so that none is shared.
type worker struct {
	*run
	conn Conn
	hot  bool
	sent time.Duration

	latency                [Incr + 1]latency.Histogram
	done, errors, wrong    int
	firstError, firstWrong string
	counts                 []int64
}

func (w *worker) call(ops []Op) error {
	w.sent = w.now()
	for i := range ops {
		if op := &ops[i]; op.Kind == Get {
			op.floor = w.fresh.Floor(op.rank)
		}
	}
	if err := w.conn.Do(ops, w.reply); err != nil {
		return fmt.Errorf("send requests: %w", err)
	}
	return nil
}

func (w *worker) reply(op *Op, value []byte, refusal error) {
	ended := w.now()
	if op.due >= w.from {
		w.latency[op.Kind].Add(ended - op.due)
		if w.load.Rate > 0 && !w.hot {
			w.mu.Lock()
			w.seconds[op.Kind].Add(op.due-w.from, ended-op.due)
			w.mu.Unlock()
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
		w.fresh.Acknowledge(op.rank, op.ID, w.sent, ended)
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
		if w.fresh.Stale(id, op.floor) {
			return "a stale value was read"
		}
	}
	return ""
}
