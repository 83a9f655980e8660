package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

// crowded is the window of one of many gateways, which is offered so many calls at once.
type crowded struct {
	Window
	now     time.Duration
	offered float64
	// refusedRounds counts the rounds in which it was under two thirds of that.
	refusedRounds int
}

func newCrowded(offered float64) *crowded {
	return &crowded{Window: NewWindow(LeastCalls), now: time.Minute, offered: offered}
}

// run plays rounds whose delay depends on the calls in flight. It returns the mean delay.
func (c *crowded) run(d time.Duration, round func(inFlight int) Round) time.Duration {
	var sum time.Duration
	c.refusedRounds = 0
	for range d / LongestRound {
		c.now += LongestRound
		inFlight := int(min(c.offered, c.Size()))
		c.Enter(inFlight)
		if c.Size() < c.offered {
			c.Wait(c.now)
		}
		if c.Size() < c.offered*2/3 {
			c.Refuse(c.now)
			c.refusedRounds++
		}
		r := round(inFlight)
		r.InFlight, r.CellTime = inFlight, c.now
		c.Adjust(r, c.now)
		sum += r.Delay
	}
	return sum / (d / LongestRound)
}

func TestASmallerWindowIsKeptOnlyIfTheDelayFell(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, round := range map[string]func(int) Round{
		"a longer path": func(int) Round { return Round{Delay: 150 * ms} },
		"late hosts":    func(int) Round { return Round{Delay: 80*ms + time.Duration(random.IntN(80))*ms} },
	} {
		c := newCrowded(30)
		c.run(3*trialPeriod, round)
		if c.run(time.Minute, round); c.refusedRounds > 0 {
			t.Errorf("%s: the window was too small in %d rounds, and is %.0f", name, c.refusedRounds, c.Size())
		}
	}
}

// All gateways do the same, so the queue is as long as one gateway's calls make it.
func TestAQueueDoesNotBecomeTheBaseDelay(t *testing.T) {
	for _, perCall := range []time.Duration{2 * ms, 10 * ms, 20 * ms} {
		c := newCrowded(1000)
		queue := func(inFlight int) Round { return Round{Delay: time.Duration(inFlight) * perCall} }
		c.run(time.Minute, queue)
		if mean := c.run(time.Minute, queue); mean > 3*max(TargetQueueing, LeastCalls*perCall)/2 {
			t.Errorf("with %v for each call, the mean delay is %v", perCall, mean)
		}
	}
}

func TestAFewLateRoundsShrinkNothing(t *testing.T) {
	c := newCrowded(30)
	c.run(trialPeriod, func(int) Round { return Round{} })
	before := c.Size()
	c.run((standingRounds-1)*LongestRound, func(int) Round { return Round{Delay: 300 * ms} })
	if c.Size() < before {
		t.Errorf("it fell from %.0f to %.0f", before, c.Size())
	}
}

func TestLargeWritesKeepToWhatALinkCarriesPromptly(t *testing.T) {
	const size, hold = 64 << 10, 2500 * ms
	w := NewWindow(LeastCalls)
	var b Bulk
	for _, bytesPerSecond := range []int{100 << 20, 2 << 20, 20 << 20} {
		var took time.Duration
		for range 5000 {
			for b.HasRoom(&w) {
				b.Enter(size)
			}
			took = time.Duration(b.bytes) * time.Second / time.Duration(bytesPerSecond)
			b.Observe(&w, size, took, hold)
			b.Leave(size)
		}
		if took < hold/16 || took > hold/6 {
			t.Errorf("at %d bytes a second a write takes %v", bytesPerSecond, took)
		}
	}
}
