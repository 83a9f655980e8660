package traffic

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/lab/check"
)

const (
	// maxOperations keeps a history to 2 GiB.
	maxOperations = 1 << 26
	chunkRecords  = 1 << 15
)

// record is one operation in 32 bytes, with no pointer for the collector to follow.
type record struct {
	sent                  time.Duration
	micros                uint32
	key                   keyID
	value, expect, result valueID
	kind                  check.Kind
	outcome               check.Outcome
}

// history grows in chunks, so that it is never copied during a run.
type history struct {
	chunks []*[chunkRecords]record
	length int
}

func (h *history) add(r request, a answer, sent, ended time.Duration) {
	if h.length%chunkRecords == 0 {
		h.chunks = append(h.chunks, new([chunkRecords]record))
	}
	micros := uint32((ended-sent)/time.Microsecond) + 1 // a wider interval accuses nobody falsely
	*h.at(h.length) = record{sent, micros, r.key, r.value, r.expect, a.result, r.kind, a.outcome()}
	h.length++
}

func (h *history) at(i int) *record { return &h.chunks[i/chunkRecords][i%chunkRecords] }

// byKey returns the positions of each key's records.
func (h *history) byKey(keys keyID) [][]uint32 {
	positions := make([][]uint32, keys)
	for i := range h.length {
		key := h.at(i).key
		positions[key] = append(positions[key], uint32(i))
	}
	return positions
}

func (id valueID) value() check.Value {
	if id == garbled {
		return check.Garbled
	}
	return check.Value(id)
}

// Finish reads back every key, and checks all answers.
func (g *Generator) Finish(ctx context.Context) (*Result, error) {
	readBackFrom := g.now() - g.start
	g.readBack(ctx)
	var checkers errgroup.Group
	checkers.SetLimit(runtime.GOMAXPROCS(0))
	for key, positions := range g.history.byKey(g.keys.recorded) {
		if ctx.Err() != nil {
			break
		}
		checkers.Go(func() error {
			g.checkKey(keyID(key), positions, readBackFrom)
			return nil
		})
	}
	_ = checkers.Wait()
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("read back and check: %w", err)
	}
	return &g.result, nil
}

func (g *Generator) checkKey(key keyID, positions []uint32, readBackFrom time.Duration) {
	ops := make([]check.Op, len(positions))
	for i, position := range positions {
		r := g.history.at(int(position))
		start := r.sent - g.start
		ops[i] = check.Op{
			Start: start, End: start + time.Duration(r.micros)*time.Microsecond,
			Kind: r.kind, Outcome: r.outcome,
			Arg: r.value.value(), Expect: r.expect.value(), Result: r.result.value(),
		}
		if r.kind == check.Write {
			ops[i].TTL = g.keys.ttl(key, r.value)
		}
	}
	opts := check.Options{Tolerance: g.cfg.ClockTolerance}
	result := check.Key(ops, opts)
	lost := false
	if result.Verdict == check.Violated {
		lost = check.Key(slices.DeleteFunc(ops, func(op check.Op) bool {
			return op.Kind == check.Read && op.Start < readBackFrom
		}), opts).Verdict == check.Violated
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	g.result.Checked += len(positions)
	switch result.Verdict {
	case check.Linearizable:
		return
	case check.Violated:
		g.result.Violations++
	case check.Inconclusive:
		g.result.Inconclusive++
	}
	if lost {
		g.result.Lost++
	}
	g.result.addFindings(g.finding(key, result.String()))
}

func (g *Generator) finding(key keyID, detail string) Finding {
	name := g.keys.name(key)
	return Finding{Key: name, Shard: g.keys.shardOf(name), Detail: detail}
}
