package roster

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// cell answers a roster's pings, each machine after its own delay, or never.
type cell struct {
	*Roster
	out    *wire.Outbox
	now    time.Duration
	delays map[cluster.NodeID]time.Duration
	pongs  map[time.Duration][]cluster.NodeID
	// pings counts those to each machine.
	pings map[cluster.NodeID]int
}

func (c *cell) Send(to cluster.Contact, f *wire.Frame) {
	for _, m := range f.Control {
		_, ping := m.(*wire.Ping)
		if ping {
			c.pings[to.ID]++
		}
		if ping && c.delays[to.ID] > 0 {
			c.pongs[c.now+c.delays[to.ID]] = append(c.pongs[c.now+c.delays[to.ID]], to.ID)
		}
	}
}

func newCell() *cell {
	c := &cell{now: time.Second, delays: map[cluster.NodeID]time.Duration{}, pongs: map[time.Duration][]cluster.NodeID{}}
	c.pings = map[cluster.NodeID]int{}
	c.out = wire.NewOutbox(c)
	c.Roster = New(cluster.Machine{ID: 1}, c.out, rand.New(rand.NewPCG(1, 1)), c.now)
	for id := cluster.NodeID(2); id <= 8; id++ {
		c.delays[id] = time.Millisecond
		c.Merge([]cluster.Machine{{ID: id}})
	}
	c.run(time.Second)
	return c
}

// run counts the verdicts of silence, while requests keep pointing at every machine.
func (c *cell) run(d time.Duration) (verdicts int) {
	for end := c.now + d; c.now < end; c.now += time.Millisecond {
		c.Advance(c.now)
		for _, id := range c.pongs[c.now] {
			c.Heard(id)
			c.OnPong(id, &wire.Pong{Sent: c.now - c.delays[id]})
		}
		for id := cluster.NodeID(2); id <= 8; id++ {
			c.Check(id)
		}
		c.Tick()
		c.out.Flush()
		for _, change := range c.TakeChanges() {
			if c.Get(change.Node).Silent() {
				verdicts++
			}
		}
	}
	return verdicts
}

// A node that is cut off must go on counting the rest of its cell, or a few clocks would be a majority.
func TestARestartKeepsTheMachinesThatWereGivenUp(t *testing.T) {
	saved := []cluster.Machine{{ID: 1}, {ID: 2}, {ID: 3, Gone: true}, {ID: 4, Gone: true, Deadline: 1}}
	r := New(saved[0], nil, nil, time.Second)
	r.Merge(saved)
	if r.RestoreGone(saved); len(r.Peers()) != len(saved) || !r.Get(3).Silent() || !r.Get(4).Silent() {
		t.Errorf("the table has %+v", r.Machines())
	}
}

func TestADeadMachineIsFoundQuickly(t *testing.T) {
	c := newCell()
	c.delays[3] = 0
	if got := c.run(220 * time.Millisecond); got != 1 || !c.Get(3).Silent() {
		t.Errorf("%d verdicts, and the dead machine is silent: %t", got, c.Get(3).Silent())
	}
}

func TestASlowCellStopsRaisingFalseAlarms(t *testing.T) {
	c := newCell()
	for id := range c.delays {
		c.delays[id] = 400 * time.Millisecond
	}
	c.run(2 * time.Second)
	if got := c.run(30 * time.Second); got != 0 {
		t.Errorf("%d false alarms", got)
	}
	for id := range c.delays {
		c.delays[id] = time.Millisecond
	}
	if c.run(12 * time.Second); c.SuspicionTimeout() != leastSuspicionTimeout {
		t.Errorf("the suspicion timeout stays at %v", c.SuspicionTimeout())
	}
}

func TestSinceGivesOnlyWhatAKnownTableLacks(t *testing.T) {
	c := newCell()
	before := c.Digest()
	doomed := cluster.Machine{ID: 3, Version: 1, Deadline: 99}
	c.Merge([]cluster.Machine{doomed})
	if list, partial := c.Since(before); !partial || !slices.Equal(list, []cluster.Machine{doomed}) {
		t.Errorf("since an earlier table: %v, partial: %t", list, partial)
	}
	if list, _ := c.Since(c.Digest()); len(list) != 0 {
		t.Errorf("since the same table: %v", list)
	}
	if list, partial := c.Since(before + 2); partial || !slices.Equal(list, c.Machines()) {
		t.Errorf("since a strange table: %v, partial: %t", list, partial)
	}
}

// A whole cell pings a machine that is slow, and so must not be what keeps it slow.
func TestPingsToAMachineThatDoesNotAnswerThinOut(t *testing.T) {
	c := newCell()
	c.delays[8], c.pings = 0, map[cluster.NodeID]int{}
	if c.run(2 * time.Second); c.pings[8] > 12 {
		t.Errorf("%d pings in 2 s", c.pings[8])
	}
	c.delays[8] = time.Millisecond
	if c.run(1500 * time.Millisecond); c.Get(8).Silent() {
		t.Error("its return went unnoticed")
	}
}
