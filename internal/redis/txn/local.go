package txn

import (
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Most computed commands are short, and need no more than came with their keys. To run those here saves a round trip, and costs less than the call.

const (
	// Runs hold up the backend's other calls. So they get one part in localShare of the time, and may save up localBurst.
	localShare, localBurst = 4, 20 * time.Millisecond
	// localRounds is how many rounds may fetch keys before the commands go to a shard, which finds a chain of its own keys at once.
	localRounds = 4
)

// local is a Coordinator's own evaluator.
type local struct {
	mu        sync.Mutex
	evaluator eval.Evaluator
	call      eval.Call
	// paidAt is when the time of its runs so far will have been made up for.
	paidAt time.Duration
}

// evaluate returns the reply to a body that reads no shard, or nil if that is left to a node.
func (l *local) evaluate(now func() time.Duration, body func() []byte) []byte {
	if l.evaluator == nil || !l.mu.TryLock() {
		return nil
	}
	defer l.mu.Unlock()
	began := now()
	if began < l.paidAt {
		return nil
	}
	l.call = eval.Call{Format: cluster.BuildFormats.Oldest, Lane: eval.Light}
	l.call.Tx.Begin(rows.Overlay{Base: rows.Empty{}})
	reply := l.evaluator.Evaluate(&l.call, body())
	if l.paidAt = max(l.paidAt, began-localBurst) + localShare*(now()-began); l.call.Unfinished {
		return nil
	}
	return reply
}

// lapHere is lap without a host, for as long as that is enough.
func (c *computation) lapHere() {
	if c.keyRounds >= localRounds || c.image.size()+c.plan.all.Size() > eval.LightBytes || c.obstacle() != nil {
		c.lap()
		return
	}
	result, err := c.plan.all.Computed(c.stream.c.local.evaluate(c.stream.c.mono, func() []byte {
		return c.plan.all.RunBody(&command.Run{Proto: c.items[0].Proto, Write: c.write, Image: c.image.encodeAll(), Allowance: firstAllowance, Echoes: c.loops(), Age: c.age()})
	}))
	switch {
	case err != nil:
		c.lap()
	case len(result.Gaps) == 0:
		c.result = &result
		c.finish()
	default:
		next := c.lapHere
		for _, g := range result.Gaps {
			if c.missed = append(c.missed, g); !g.IsKey() {
				next = c.lap
			}
		}
		c.round(c.fetchMissed(), next)
	}
}
