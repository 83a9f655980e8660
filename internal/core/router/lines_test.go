package router

import (
	"errors"
	"testing"
	"time"
)

func slowestRefusal(calls []endedCall) (slowest time.Duration) {
	for _, c := range calls {
		if c.err != nil {
			slowest = max(slowest, c.took)
		}
	}
	return slowest
}

func TestRefusalsArePromptFromTheStartOfAnOverload(t *testing.T) {
	for _, patience := range []Patience{Impatient, Patient} {
		w := newCrowd(2, crowdMessages)
		w.gateways = 16
		w.run(4*time.Second, w.openLoop(0.5*crowdCapacity, w.inCell(0)))
		calls := w.run(6*time.Second, func(r *Router) {
			for range 5 * crowdCapacity / 1000 / len(w.routers) {
				w.submit(r, Call{To: r.Map().Start(w.inCell(0)()), Write: w.random.IntN(2) == 0, Patience: patience, Newcomer: true}, func() {})
			}
		})
		late := 0
		for _, c := range calls {
			if c.err != nil && c.took > 200*ms {
				late++
			}
		}
		if late > len(calls)/100 {
			t.Errorf("patience %d: %d of %d calls were refused late, after up to %v", patience, late, len(calls), slowestRefusal(calls))
		}
	}
}

func TestOverdueReadsHoldUpNothingAndAreServed(t *testing.T) {
	w := newCrowd(2, crowdMessages)
	w.gateways = 16
	overdue := 0
	var next func(*Router)
	next = func(r *Router) {
		r.Submit(Call{To: r.Map().Start(w.inCell(0)()), Patience: Overdue, Body: []byte("body"), Done: func(result Result) {
			if result.Err == nil {
				overdue++
			}
			next(r)
		}})
	}
	load := w.openLoop(3*crowdCapacity, w.inCell(0))
	w.run(5*time.Second, load)
	w.run(ms, func(r *Router) {
		for range 2000 {
			next(r)
		}
	})
	served, p99, _ := summarize(t, w.run(4*time.Second, load), nil)
	if served < 0.75*4*crowdCapacity || p99 > 300*ms || overdue < served/10 {
		t.Errorf("%d new calls were served with a p99 of %v, and %d overdue ones", served, p99, overdue)
	}
}

func TestABatchWaitsWholeAndOnlyOnce(t *testing.T) {
	w := newCrowd(2, crowdMessages)
	w.gateways = 16
	var whole, refused, torn, announced int
	var slowestRound time.Duration
	// Each batch has two rounds of three calls, of which the first is to a cell that has room.
	var round func(r *Router, b *Batch, first bool)
	round = func(r *Router, b *Batch, first bool) {
		left, failed, began := 3, 0, w.now
		for _, cell := range []int{1, 0, 0} {
			r.Submit(Call{To: r.Map().Start(w.inCell(cell)()), Write: true, Newcomer: true, Batch: b, Body: []byte("body"), Done: func(result Result) {
				if errors.Is(result.Err, ErrOverloaded) {
					failed++
				}
				switch left--; {
				case left > 0:
				case failed == 3 && first:
					refused++
				case failed > 0:
					torn++
				case first:
					round(r, b, false)
				default:
					whole++
					slowestRound = max(slowestRound, w.now-began)
				}
			}})
		}
	}
	load := func(r *Router) {
		for range 4 {
			round(r, &Batch{Admitted: func() { announced++ }}, true)
		}
	}
	w.run(5*time.Second, load)
	slowestRound = 0
	w.run(2*time.Second, load)
	w.run(time.Second, nil)
	if whole < 0.9*7*crowdMessages/4 || refused == 0 || torn > 0 || announced != whole || slowestRound > overloadWait {
		t.Errorf("%d batches were served, %d refused, %d torn and %d announced, and a second round took %v", whole, refused, torn, announced, slowestRound)
	}
}

// The callers together have less work than a burst may bring, so only their leaving shows that they wait too long.
func TestCallersThatTimeOutInLineAreServedInTime(t *testing.T) {
	const callers, timeout = 4000, 250 * ms
	w := newCrowd(1, crowdMessages)
	w.gateways = 8
	r := w.routers[0]
	type caller struct {
		ticket *Ticket
		since  time.Duration
	}
	var all [callers]caller
	inTime := 0
	load := func(*Router) {
		for i := range all {
			c := &all[i]
			if c.ticket != nil && w.now-c.since >= timeout {
				r.GiveUp(c.ticket)
				c.ticket = nil
			}
			if c.ticket != nil || w.random.IntN(10) > 0 {
				continue
			}
			ticket := new(Ticket)
			*c = caller{ticket, w.now}
			r.Submit(Call{To: r.Map().Start(w.inCell(0)()), Patience: Impatient, Ticket: ticket, Body: []byte("body"), Done: func(result Result) {
				if c.ticket == ticket && result.Err == nil {
					inTime++
				}
				if c.ticket == ticket {
					c.ticket = nil
				}
			}})
		}
	}
	w.run(2*time.Second, load)
	inTime = 0
	if w.run(2*time.Second, load); inTime < 0.7*2*crowdMessages {
		t.Errorf("%d calls were served in time", inTime)
	}
}
