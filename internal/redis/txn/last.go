package txn

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A lock lasts a saved round and a round trip, so a key serves only a few dozen transactions a second on slow machines,
// and all its other commands wait meanwhile. But a train commits with its last try. So if one of its shards is more crowded than all the rest,
// that one gets its try after the others have saved theirs, and applies it at once. Its keys are then never seen locked.
// That costs one more saved round. journal/hot-key-goes-last.md has the figures.

// crowdedPart returns the part that is to go last, or nil if all tries go together.
func (a *attempt) crowdedPart() (last *part) {
	if !a.queued || a.plan.all != nil || len(a.visits) < 2 || slices.ContainsFunc(a.visits, func(v visit) bool { return v.unlogged }) {
		return nil
	}
	crowded := a.stream.c.crowded.at(a.stream.c.mono())
	most, all := 0, 0
	for i, p := range a.plan.parts {
		crowd := a.visits[i].ahead
		if crowded(p.shard) {
			crowd++
		}
		if crowd > most {
			last, most = p, crowd
		}
		all += crowd
	}
	if most <= all-most { // the locks in the other shards would last twice as long
		return nil
	}
	return last
}

// leaveLongQueue takes an attempt's mark from the shard that is to go last, and reports whether it did. A try that holds no lock needs no turn.
// But it may find its keys locked by a later ticket, so a job that has given way twice stays in the queue. So does one whose other
// queues are nearly as long: many later tickets then send all their tries together, and lock those keys.
func (a *attempt) leaveLongQueue() bool {
	last := a.crowdedPart()
	if last == nil || a.conflicts > 1 || a.aheadElsewhere(last) > wire.NearTurn/2 {
		return false
	}
	a.visits[last.index].marked = false
	a.stream.submit([]ask{a.mark(last, nil)}, 1, always, func() {})
	return true
}

// aheadElsewhere counts those that came before an attempt in the queues of all its parts but one.
func (a *attempt) aheadElsewhere(except *part) (ahead int) {
	for i := range a.visits {
		if i != except.index {
			ahead += a.visits[i].ahead
		}
	}
	return ahead
}

// tryInTurn sends one part its try once all the others have saved theirs.
func (a *attempt) tryInTurn(last *part) {
	var first []ask
	for _, p := range a.plan.parts {
		if p != last {
			first = append(first, a.begin(p))
		}
	}
	a.round(first, func() {
		err := a.obstacle()
		if err != nil {
			a.giveUp(func() { a.fail(err) })
			return
		}
		limit := a.replyLimit()
		if limit != 0 && a.replyBytes+limit <= command.MaxReplyBytes { // or its reply could still be a reason to give up
			a.decisive = last
		}
		a.round([]ask{a.begin(last)}, a.visited)
	})
}

// decide has the decisive try take its own end along.
func (a *attempt) decide(p *part, step *wire.Step) {
	if p != a.decisive {
		return
	}
	end := wire.End{Kind: wire.Show, Number: step.ID.Number}
	if p.shard == step.Home {
		end.Kind = wire.Decide
	}
	step.Ends = append(step.Ends, end)
}

// mayRecall reports whether a part's try may be asked back. Once the decisive try has left, only its own shard can say that it has not applied.
func (a *attempt) mayRecall(p *part) bool { return a.decisive == nil || p == a.decisive }
