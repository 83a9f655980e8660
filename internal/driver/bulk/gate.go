package bulk

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// slack is how far a gate may fall behind and still catch up. Timers are late
// by up to a millisecond.
const slack = 1500 * time.Microsecond

// loadMemory is about how far back a gate's load looks.
const loadMemory = 50 * time.Millisecond

// gate lets chunks through at a rate: the most urgent first, then the oldest
// copy, since one whole copy is worth more than two halves.
type gate struct {
	mu      sync.Mutex
	next    time.Time
	waiting []*turn
	timer   *time.Timer
	// taken is the time of the chunks passed, as faded by fadedAt.
	taken   float64
	fadedAt time.Time
}

// turn is one copy's place at the gates. It waits at one gate at a time.
type turn struct {
	urgency wire.Urgency
	began   time.Time
	takes   time.Duration
	passed  chan struct{}
}

func newTurn(u wire.Urgency) *turn {
	return &turn{urgency: u, began: time.Now(), passed: make(chan struct{}, 1)}
}

func (t *turn) compare(other *turn) int {
	if order := t.urgency.Compare(other.urgency); order != 0 {
		return order
	}
	return t.began.Compare(other.began)
}

func (t *turn) timeFor(bytes int, rate float64) time.Duration {
	return time.Duration(float64(costOf(bytes, t.urgency)) / rate * float64(time.Second))
}

// pass waits for a chunk's turn, by means of a function that may give up.
func (g *gate) pass(t *turn, bytes int, rate float64, await func(<-chan struct{}) error) error {
	g.mu.Lock()
	t.takes = t.timeFor(bytes, rate)
	at, _ := slices.BinarySearchFunc(g.waiting, t, (*turn).compare)
	g.waiting = slices.Insert(g.waiting, at, t)
	g.admitLocked()
	g.mu.Unlock()
	err := await(t.passed)
	if err != nil {
		g.mu.Lock()
		g.waiting = slices.DeleteFunc(g.waiting, func(w *turn) bool { return w == t })
		g.mu.Unlock()
		select {
		case <-t.passed: // too late, and it must not open the copy's next gate
		default:
		}
	}
	return err
}

// refund gives back time that was granted and not used.
func (g *gate) refund(d time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.next = g.next.Add(-d)
	g.admitLocked()
}

// stretch follows a change of rate at once. At a low one, a turn takes seconds.
func (g *gate) stretch(factor float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if left := time.Until(g.next); left > 0 {
		g.next = g.next.Add(time.Duration(float64(left) * (factor - 1)))
	}
	for _, t := range g.waiting {
		t.takes = time.Duration(float64(t.takes) * factor)
	}
	g.admitLocked()
}

// load returns the share of the recent past that the gate was in use.
func (g *gate) load() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fadeLocked(time.Now())
	return g.taken / loadMemory.Seconds()
}

func (g *gate) fadeLocked(now time.Time) {
	g.taken *= math.Exp(-float64(now.Sub(g.fadedAt)) / float64(loadMemory))
	g.fadedAt = now
}

func (g *gate) admitLocked() {
	now := time.Now()
	g.fadeLocked(now)
	if earliest := now.Add(-slack); g.next.Before(earliest) {
		g.next = earliest
	}
	for len(g.waiting) > 0 && !g.next.After(now) {
		t := g.waiting[0]
		g.waiting = slices.Delete(g.waiting, 0, 1)
		g.next = g.next.Add(t.takes)
		g.taken += t.takes.Seconds()
		signal(t.passed)
	}
	switch {
	case len(g.waiting) == 0:
	case g.timer == nil:
		g.timer = time.AfterFunc(g.next.Sub(now), func() { g.refund(0) })
	default:
		g.timer.Reset(g.next.Sub(now))
	}
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
