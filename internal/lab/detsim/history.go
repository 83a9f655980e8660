package detsim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/lab/check"
)

// operation is one call, as its client saw it.
type operation struct {
	request
	key     *key
	gateway string
	session cluster.NodeID
	// called and returned are on the traffic's clock.
	called, returned int64
	start, end       time.Duration
	// replies has the words of each command's reply, and reply all of them together.
	replies [][]string
	reply   string
	err     error
	then    func()
	// ticket is how its caller gives it up, and givenUp says that it has.
	ticket  router.Ticket
	givenUp bool
	// punctual says that it must not see a key that has expired.
	punctual bool
}

func (op *operation) String() string {
	outcome := op.reply
	if op.err != nil {
		outcome = "error: " + op.err.Error()
	}
	text := fmt.Sprintf("[%.6f, %.6f] %s %s -> %s", op.start.Seconds(), op.end.Seconds(), op.gateway, strings.Join(op.words(op.key.name), " "), outcome)
	return strings.ReplaceAll(text, padding, "~")
}

const null = check.Nil

// checkSteps is far more than any history has needed.
const checkSteps = 20_000_000

func (w *world) checkHistory() {
	for _, k := range w.traffic.keys {
		k.earlyBy = w.earlyBy
		k.check()
	}
	for _, g := range w.cross.groups {
		g.earlyBy = w.earlyBy
		g.check()
	}
}

func (k *key) check() {
	switch k.linearizable(math.MaxInt64) {
	case check.Linearizable:
		return
	case check.Inconclusive:
		fail("the check of linearizability did not finish", "key %s, %d calls", k.name, len(k.history))
	}
	// Show the calls up to the first return that nothing explains.
	var culprit *operation
	for _, op := range k.history {
		if op.err == nil && (culprit == nil || op.returned < culprit.returned) && k.linearizable(op.returned) == check.Violated {
			culprit = op
		}
	}
	var lines []string
	for _, op := range k.history {
		if op.called < culprit.returned {
			lines = append(lines, op.String())
		}
	}
	fail("a key's history is not linearizable", "shard %d: nothing explains %v, after\n%s", k.shard, culprit, strings.Join(lines[max(len(lines)-25, 0):], "\n"))
}

// linearizable checks the history as it stood at a reading of the traffic's clock.
func (k *key) linearizable(until int64) check.Verdict {
	var history []check.Call
	bars := map[*operation][]int64{}
	for i, op := range k.history {
		if op.returned > until {
			open := *op
			open.err = cmp.Or(op.err, router.ErrUnknown)
			op = &open
		}
		if op.called > until || errors.Is(op.err, router.ErrNotApplied) || (op.err != nil && !op.writes()) {
			continue
		}
		call := check.Call{Replies: op.replies, Called: op.called, Returned: op.returned, Start: op.start, End: op.end, Expiry: op.expiry(), Lax: !op.punctual, Bars: bars[k.history[i]]}
		if call.Expiry != (check.Expiry{}) {
			call.Expiry.Earliest -= k.earlyBy
		}
		for _, words := range op.commands(k.name) {
			call.Commands = append(call.Commands, slices.Delete(words, 1, 2))
		}
		if op.err != nil {
			// It may land late, but not after its session's next write or read of the key.
			call.Outcome, call.Returned = check.Unknown, check.Never
			for _, later := range k.history[i+1:] {
				if later.session == op.session && later.called > op.returned && later.called < call.Returned && later.err == nil {
					call.Returned = min(call.Returned, later.returned)
					bars[later] = append(bars[later], op.called)
				}
			}
		}
		history = append(history, call)
	}
	verdict, _ := check.Search(history, checkSteps)
	return verdict
}
