package slowness

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// cell is the judge of one of eight machines.
type cell struct{ *Judge }

func (*cell) Send(cluster.Contact, *wire.Frame) {}

func newCell() *cell {
	c := &cell{}
	out := wire.NewOutbox(c)
	table := roster.New(cluster.Machine{ID: 1}, out, rand.New(rand.NewPCG(1, 1)), 2*time.Second)
	for id := cluster.NodeID(2); id <= 8; id++ {
		table.Merge([]cluster.Machine{{ID: id}})
	}
	c.Judge = New(table, out, slog.New(slog.DiscardHandler), nil, 2*time.Second)
	return c
}

func TestAPauseOfTheDiskCountsAtItsFullLength(t *testing.T) {
	const ms, pause = time.Millisecond, 100 * time.Millisecond
	for caught, want := range map[time.Duration][]time.Duration{40 * ms: {pause, pause}, 10 * ms: {10 * ms, pause}} {
		c := newCell()
		began := c.now
		for _, waited := range []time.Duration{caught, pause} {
			c.Advance(began + waited)
			c.TimeDisk(waited)
			c.endInterval()
		}
		var got []time.Duration
		for _, f := range c.lag.series[disk] {
			got = append(got, f.wait)
		}
		if !slices.Equal(got, want) {
			t.Errorf("an interval ended %v into the pause, and the figures are %v", caught, got)
		}
	}
}

// feel plays some intervals of one wait for the disk, beside neighbours that wait 1 ms and have lately
// waited 20. It returns how often they were asked.
func (c *cell) feel(wait time.Duration, intervals int) (asks int) {
	for range intervals {
		c.Advance(c.lag.until)
		c.noteWait(wait, disk)
		c.judge()
		if c.asked != c.now {
			continue
		}
		asks++
		for _, p := range c.nearest() {
			c.OnPong(p.ID, &wire.Pong{Sent: c.now, Latest: &wire.Lag{Disk: time.Millisecond}, Lag: &wire.Lag{Disk: 20 * time.Millisecond}})
		}
	}
	return asks
}

func TestAnExcusedMachineAsksAgainOnlyOnceItIsWorseThanItsExcuse(t *testing.T) {
	c := newCell()
	if asks := c.feel(60*time.Millisecond, 2*ownRank); asks != 1 || c.self.Slow {
		t.Fatalf("it asked %d times within a burst, and is slow: %t", asks, c.self.Slow)
	}
	c.feel(100*time.Millisecond, ownRank)
	if !c.self.Slow {
		t.Errorf("it is not slow: %+v", c.Judge)
	}
}

// A twin, or an earlier process, has a clock of its own, and its answers come to this node's address.
func TestAnswersToAnotherProcessDoNotHideLaterOnes(t *testing.T) {
	c := newCell()
	for _, p := range c.nearest() {
		c.OnPong(p.ID, &wire.Pong{Sent: c.now + time.Hour, Lag: &wire.Lag{Disk: time.Second}})
	}
	c.feel(100*time.Millisecond, 2*ownRank)
	if !c.self.Slow {
		t.Errorf("it is not slow: %+v", c.Judge)
	}
}

func TestFalseAlarmsOfOnePartDoNotDelayTheVerdictOnAnother(t *testing.T) {
	c := newCell()
	c.feel(60*time.Millisecond, 2*ownRank)
	c.feel(0, 2*lagFigures)
	c.restedAt = c.now + askBurst*askEvery // as if it had just used its last turn
	for range ownRank {
		c.Advance(c.lag.until)
		c.NoteTrip(2, 100*time.Millisecond)
		c.NoteTrip(3, 100*time.Millisecond)
		c.judge()
	}
	if c.asked != c.now {
		t.Errorf("it has not asked its neighbours: %+v", c.Judge)
	}
}
