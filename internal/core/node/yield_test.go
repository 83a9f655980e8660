package node

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	usualWait = 500 * time.Microsecond
	epoch     = cluster.Millis(1_000_000)
)

// drain copies bytes under a copyLimit, on a machine whose log waits as long as
// the rate makes it. It returns the time taken and the mean wait.
func drain(bytes float64, u wire.Urgency, waitAt func(rate float64) time.Duration) (took, mean time.Duration) {
	c := copyLimit{usual: usualWait}
	c.start(need{})
	var waited time.Duration
	for ; bytes > 0; took += yieldRound {
		wait := waitAt(c.rate)
		bytes, waited = bytes-c.rate*yieldRound.Seconds(), waited+wait
		var n need
		n.add(int64(max(bytes, 0)), u, epoch.Add(took))
		c.learn(wait, yieldRound, true)
		c.adjust(wait, c.rate, n)
	}
	return took, waited / (took / yieldRound)
}

func TestCopiesYieldAndKeepDeadlines(t *testing.T) {
	const notice, mb = 30 * time.Second, 1 << 20
	doomed := func(safe int) wire.Urgency { return wire.Urgency{Safe: safe, Deadline: epoch.Add(notice)} }
	always := func(wait time.Duration) func(float64) time.Duration {
		return func(float64) time.Duration { return wait }
	}
	// The disk queues from 20 MB a second on.
	slowDisk := func(rate float64) time.Duration {
		return usualWait + time.Duration(max(rate/(20*mb)-1, 0)*float64(10*time.Millisecond))
	}
	// This one is overloaded by 2 MB a second, a quarter of what the deadline needs.
	tinyDisk := func(rate float64) time.Duration {
		return usualWait + time.Duration(max(rate/mb-1, 0)*float64(10*time.Millisecond))
	}
	// Another's load fills the disk in one round out of three.
	rounds := 0
	flickering := func(float64) time.Duration {
		rounds++
		return usualWait + time.Duration(rounds%3/2)*15*time.Millisecond
	}
	for name, c := range map[string]struct {
		mb                float64
		urgency           wire.Urgency
		wait              func(float64) time.Duration
		least, most, mean time.Duration
	}{
		"an idle machine copies fast":           {1000, doomed(4), always(usualWait), 0, 3 * time.Second, usualWait},
		"a slow disk sets the rate":             {200, doomed(4), slowDisk, 8 * time.Second, 15 * time.Second, 3 * usualWait},
		"strain takes half of the notice":       {200, doomed(4), always(3 * usualWait), notice / 3, notice * 2 / 3, time.Second},
		"overload comes before a fifth copy":    {200, doomed(4), always(50 * time.Millisecond), notice, 5 * time.Minute, time.Second},
		"others' load does not starve a repair": {20, wire.Urgency{Safe: 4}, always(50 * time.Millisecond), repairTime / 2, repairTime * 3 / 2, time.Second},
		"copies do not keep a disk overloaded":  {200, doomed(4), tinyDisk, notice, 5 * time.Minute, 20 * time.Millisecond},
		"a flickering load does not starve one": {20, wire.Urgency{Safe: 4}, flickering, 0, repairTime * 3 / 2, time.Second},
		"an urgent copy ends before parking":    {2000, doomed(3), always(50 * time.Millisecond), 0, notice - deadlineMargin + yieldRound, time.Second},
		"a shard without writes does not wait":  {2000, wire.Urgency{Safe: 2}, always(50 * time.Millisecond), 0, time.Second, time.Second},
	} {
		if took, mean := drain(c.mb*mb, c.urgency, c.wait); took < c.least || took > c.most || mean > c.mean {
			t.Errorf("%s: it took %v, with a mean wait of %v", name, took, mean)
		}
	}
}

func TestAMoreUrgentCopyNeverGetsALowerLimit(t *testing.T) {
	for _, wait := range []time.Duration{usualWait, 3 * usualWait, 50 * time.Millisecond} {
		last := 0.0
		for safe := cluster.Copies; safe >= 1; safe-- {
			u, c := wire.Urgency{Safe: safe}, copyLimit{usual: usualWait}
			var n need
			n.add(20<<20, u, epoch)
			c.start(n)
			for range 50 {
				c.adjust(wait, c.rate, n)
			}
			rate := c.limit(!u.Routine())
			if u.Routine() {
				rate /= RoutineCost
			}
			if rate < last {
				t.Errorf("with a wait of %v, %d safe copies get %.0f bytes a second, and %d get %.0f", wait, safe, rate, safe+1, last)
			}
			last = rate
		}
	}
}
