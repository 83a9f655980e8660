package conn

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A shard keeps a patient write's dated token until its gateway says that the write is answered (command/settled.go). So the write can stay
// in doubt for as long as the gateway is cut off or stands still. journal/bugs/write-in-doubt-ends-a-worker.md has the alternatives.

const (
	// A report is made every settleEvery, and is sent settleLag later, when no attempt at a write that it covers can be taken any more.
	// Together they are within command.DatedTokenLife, so the sweep nearly always finds a token settled.
	settleEvery, settleLag = 3 * time.Second, router.AttemptLife
	// mostOpen bounds the open tokens that one report lists. It says nothing of any later token.
	mostOpen = 256
	// A recorded reply of over mostKeptReply is dropped as soon as its write is answered, which takes a write of its own.
	mostKeptReply = 4 << 10
	// Reports leave at some 400 a second.
	reportsAtOnce, reportsApart = 4, 10 * time.Millisecond
)

// tokenLedger has a gateway's dated tokens whose shards have yet to hear that they are settled. It is safe for concurrent use.
type tokenLedger struct {
	shared *Shared

	mu   sync.Mutex
	last uint64
	// open has the tags of each token whose write is unanswered, by its number. Its record is at one of those.
	open map[uint64]tags
	// owed are the ranges of the shards that are due a report, and timed means that the next reports will be made.
	owed  map[cluster.HashRange]struct{}
	timed bool
}

// issue returns the number of a new token. Unless the token is dated, the ledger keeps nothing of it.
func (l *tokenLedger) issue(o *op, dated bool) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last++
	if dated {
		l.open[l.last] = tags{hash: o.hash, others: o.others}
	}
	return l.last
}

// dropReply is for a write with a dated token that has got a large reply. If the call fails, the record goes with its token.
func (l *tokenLedger) dropReply(o *op) {
	s := l.shared
	if s.Backend.Format() < cluster.Format9 {
		return
	}
	token := command.HiddenOnce(s.Session, o.token.number, o.token.born)[1]
	body, hash := command.SpentBody(token, command.TokenKeyIn(o.body))
	s.Backend.Submit(router.Call{Tag: hash, Write: true, Patience: router.Overdue, Fencing: router.Unfenced, Body: body, Done: func(router.Result) {}})
}

// settleIn is settle after some time, or at once if that is not above zero.
func (l *tokenLedger) settleIn(wait time.Duration, number uint64) {
	if wait > 0 {
		l.shared.After(wait, func() { l.settle(number) })
	} else {
		l.settle(number)
	}
}

// settle takes in that a dated token will never be sent again.
func (l *tokenLedger) settle(number uint64) {
	owners := l.shared.Backend.Map()
	l.mu.Lock()
	defer l.mu.Unlock()
	on := l.open[number]
	delete(l.open, number)
	l.owe(owners.At(on.hash).HashRange)
	for _, tag := range on.others {
		l.owe(owners.At(tag).HashRange)
	}
}

// owe has a report sent to the shards of a range. The caller must hold the lock.
func (l *tokenLedger) owe(hashes cluster.HashRange) {
	l.owed[hashes] = struct{}{}
	if !l.timed {
		l.timed = true
		l.shared.After(settleEvery, l.report)
	}
}

// report makes the reports that are owed, and has them sent.
func (l *tokenLedger) report() {
	owners := l.shared.Backend.Map()
	l.mu.Lock()
	defer l.mu.Unlock()
	var calls []router.Call
	open := l.openByShard(owners)
	for _, shard := range l.owedShards(owners) {
		settled := command.Settled{Hashes: shard.HashRange, Below: l.last + 1, Open: open[shard.Shard]}
		if len(settled.Open) > mostOpen {
			settled.Below, settled.Open = settled.Open[mostOpen], settled.Open[:mostOpen]
		}
		calls = append(calls, l.callFor(settled))
	}
	clear(l.owed)
	l.timed = false
	l.shared.After(settleLag, func() { l.send(calls) })
}

// send submits some reports a few at a time, so that they delay no client's command.
func (l *tokenLedger) send(calls []router.Call) {
	n := min(len(calls), reportsAtOnce)
	l.shared.Backend.Submit(calls[:n]...)
	if n < len(calls) {
		l.shared.After(reportsApart, func() { l.send(calls[n:]) })
	}
}

// openByShard returns the numbers of the open tokens that each shard may have, in order.
func (l *tokenLedger) openByShard(owners cluster.Map) map[cluster.ShardID][]uint64 {
	byShard := map[cluster.ShardID][]uint64{}
	for _, number := range slices.Sorted(maps.Keys(l.open)) {
		on := l.open[number]
		for _, tag := range append([]uint64{on.hash}, on.others...) {
			shard := owners.ShardOf(tag)
			if !slices.Contains(byShard[shard][max(len(byShard[shard])-1, 0):], number) {
				byShard[shard] = append(byShard[shard], number)
			}
		}
	}
	return byShard
}

// owedShards returns the shards that now have the owed ranges, in order.
func (l *tokenLedger) owedShards(owners cluster.Map) []cluster.Range {
	var shards []cluster.Range
	for hashes := range l.owed {
		shards = slices.AppendSeq(shards, owners.Over(hashes))
	}
	slices.SortFunc(shards, func(a, b cluster.Range) int { return cmp.Compare(a.First, b.First) })
	return slices.CompactFunc(shards, func(a, b cluster.Range) bool { return a.Shard == b.Shard })
}

// callFor returns the call that tells a shard. If it fails, or meets a split, the report is owed again.
func (l *tokenLedger) callFor(settled command.Settled) router.Call {
	done := func(result router.Result) {
		cause, _ := errors.AsType[*router.Error](result.Err)
		if result.Err == nil || (cause != nil && cause.Blame == router.OnRequest) {
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.owe(settled.Hashes)
	}
	return router.Call{To: settled.Hashes, Write: true, Patience: router.Overdue, Fencing: router.Unfenced, Body: settled.Body(l.shared.Session), Done: done}
}
