package command

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// replayTime is later than any date at which a record says that something has happened.
const replayTime cluster.Millis = 1 << 44

// Replay is keys, tokens and scripts in memory, to which a backup's entries and the feed's records are applied. Nothing in it expires.
type Replay struct {
	// Seen, unless it is zero, is when a stream's consumer counts as last seen if a record has edited it. No record says that.
	Seen cluster.Millis

	evaluator *Evaluator
	rows      rows.Overlay
	call      eval.Call
}

// NewReplay returns an empty one.
func NewReplay() *Replay {
	return &Replay{evaluator: NewEvaluator(nil), rows: rows.Overlay{Top: rows.NewLayer(), Base: rows.Empty{}}}
}

// do runs one request. The cluster has taken it once, so it is held to no limit.
func (r *Replay) do(run func(*Request) error) (err error) {
	r.call = eval.Call{
		Tx: r.call.Tx, Span: cluster.AllHashes.Span(), Writable: true, Format: cluster.BuildFormats.Newest,
		Lane: eval.Long, Now: replayTime, Stamp: r.call.Stamp + 1,
	}
	r.call.Tx.Begin(r.rows)
	x := r.evaluator.begin(&r.call)
	defer survive(x, &err)
	x.Following, x.Admitted = true, true
	return run(x)
}

// Add replaces what has an entry's name. A key's entries must come in order.
func (r *Replay) Add(e *Entry) error {
	return r.do(func(x *Request) error { return ApplyEntry(x, e) })
}

// Run runs a command that is no script, and returns its reply, which is valid until the next use of the Replay.
func (r *Replay) Run(db DB, args Args) (reply []byte, err error) {
	err = r.do(func(x *Request) error {
		x.DB, x.proto = keyspace.DB(db), resp.RESP2
		err := x.Run(Lookup(args[0]), args)
		reply = x.Out
		return err
	})
	return reply, err
}

// Apply makes the change of a record. It fails if that does not fit what the key holds.
func (r *Replay) Apply(record *change.Record) error {
	err := r.apply(record)
	if err != nil {
		return fmt.Errorf("the change of %.128q in database %d: %w", record.Key, record.DB, err)
	}
	return nil
}

func (r *Replay) apply(record *change.Record) error {
	commands, err := CommandsAfter(record)
	if err == nil {
		err = r.do(func(x *Request) error { return ApplyRecord(x, record) })
	}
	for i := 0; i < len(commands) && err == nil; i++ {
		_, err = r.Run(DB(record.DB), commands[i])
	}
	return err
}

// Export gives all that it holds, in the order of a backup. Emit must not keep the entry.
func (r *Replay) Export(emit func(*Entry) error) error {
	return ExportRows(&r.rows, cluster.AllHashes.Span(), func(e *Entry) error {
		for i := 1; i < len(e.Values) && e.Kind == StreamEntry && r.Seen != 0; i += 2 {
			e.Values[i] = r.dateConsumer(e.Values[i])
		}
		return emit(e)
	})
}

// dateConsumer takes a stream item's numbers, and puts Seen in place of the replay's own time.
func (r *Replay) dateConsumer(numbers []byte) []byte {
	it, _ := rdb.StreamItemOf(rdb.Member{Value: numbers})
	if it.Kind != rdb.StreamConsumer {
		return numbers
	}
	for _, at := range []*int64{&it.Time, &it.Active} {
		if *at == int64(replayTime) {
			*at = int64(r.Seen)
		}
	}
	return it.Member().Value
}

// ExportRows gives the entries of some rows, whose expiries it takes for dates.
func ExportRows(from rows.Reader, span rows.Span, emit func(*Entry) error) (err error) {
	e := Exporter{Rows: from, Emit: emit}
	from.Scan(span, func(key, value []byte) bool {
		err = e.Add(key, value)
		return err == nil
	})
	if err != nil {
		return err
	}
	return e.Finish()
}
