// Package switchboard lets one gateway ask all the others, as CLIENT LIST does. A Board on the first cell's planner
// passes the messages on, and a Call at the asking gateway repeats its question until all have answered.
//
// Nothing is sent while nobody asks, since the board knows the gateways by their reports of usage.
package switchboard

import (
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// GoneAfter is how long the board must have heard others, and not a gateway's report, before that no longer counts as running.
	GoneAfter = wire.UsageInterval * 3 / 2
	// After a silence of over longestGap, the board may have stood still or been cut off. An asker repeats its question sooner.
	longestGap = 500 * time.Millisecond
	// A gateway is also gone once the board has heard for forgetAfter without it, with each silence counted as longestGap at most.
	forgetAfter = 10 * time.Second
	// AllRoom bounds the answers to one question together.
	AllRoom = 16 << 20

	// A planner has more urgent work, so the board passes on only so much in a second.
	// A message counts as messageBytes beside its own, which allows 2,000 questions to one gateway each.
	bytesASecond = 16 << 20
	messageBytes = 8 << 10
	mostGateways = 20_000
)

// Board is a planner's.
type Board struct {
	began time.Duration
	// heardAt is when the last message came, and hearsSince when the last silence ended. heardFor is the time between messages in all: see forgetAfter.
	heardAt, hearsSince, heardFor time.Duration
	reported                      map[cluster.NodeID]report
	spent                         budget.Bucket
	send                          func(cluster.NodeID, wire.Control)
}

// report is when a gateway last reported, and the board's heardFor then.
type report struct{ at, heardFor time.Duration }

// New returns the board of a node that has just begun to plan.
func New(now time.Duration, send func(cluster.NodeID, wire.Control)) *Board {
	return &Board{began: now, heardAt: now, hearsSince: now, reported: map[cluster.NodeID]report{}, spent: budget.Bucket{Rate: bytesASecond, Filled: now}, send: send}
}

// Receive takes a gateway's Usage, Question or Answer.
func (b *Board) Receive(now time.Duration, from cluster.NodeID, message wire.Control) {
	if now-b.heardAt > longestGap {
		b.hearsSince = now
	}
	b.heardFor += min(now-b.heardAt, longestGap)
	b.heardAt = now
	switch m := message.(type) {
	case *wire.Usage:
		if len(b.reported) == mostGateways {
			b.forgetGone(now)
		}
		if m.Answers && len(b.reported) < mostGateways {
			b.reported[from] = report{now, b.heardFor}
		}
	case *wire.Question:
		b.passQuestion(now, from, m)
	case *wire.Answer:
		// A gateway must not make this node send to another node.
		if !m.Asker.MayBeNode() && len(m.Reply) <= AllRoom {
			b.spent.Charge(float64(len(m.Reply)))
			b.send(m.Asker, &wire.Answer{Number: m.Number, Reply: m.Reply, From: from})
		}
	}
}

func (b *Board) forgetGone(now time.Duration) {
	maps.DeleteFunc(b.reported, func(_ cluster.NodeID, r report) bool {
		return now-max(r.at, b.hearsSince) > GoneAfter || b.heardFor-r.heardFor > forgetAfter
	})
}

// passQuestion drops the question while the board may not know every gateway yet, or has passed on too much. The asker repeats it.
func (b *Board) passQuestion(now time.Duration, asker cluster.NodeID, q *wire.Question) {
	b.spent.Fill(now, time.Second)
	if now-b.began < GoneAfter || b.spent.Wait() > 0 {
		return
	}
	b.forgetGone(now)
	others := slices.Sorted(maps.Keys(b.reported))
	others = slices.DeleteFunc(others, func(id cluster.NodeID) bool { return id == asker })
	b.send(asker, &wire.Audience{Number: q.Number, Gateways: others})

	passed := &wire.Question{Number: q.Number, Words: q.Words, Asker: asker, Room: AllRoom / max(len(others), 1)}
	size := messageBytes
	for _, word := range q.Words {
		size += len(word)
	}
	bytes := size
	slices.Sort(q.Heard)
	for _, id := range others {
		_, heard := slices.BinarySearch(q.Heard, id)
		if !heard {
			b.send(id, passed)
			bytes += size
		}
	}
	b.spent.Charge(float64(bytes))
}
