package conn

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router/admission"
)

// pipelineDepth is the commands in each pipeline of an intakeModel.
const pipelineDepth = 16

// intakeModel is a cluster that serves 1,000 pipelines a second, first come first served, unless it is stalled.
type intakeModel struct {
	intake
	now              time.Duration
	stalled          bool
	served, refusals int
}

func (m *intakeModel) underWay() int { return (m.running + m.waiting) / pipelineDepth }

// run offers so many pipelines in each millisecond, and returns the most that were under way.
func (m *intakeModel) run(d time.Duration, newcomers bool, offered func() int) (most int) {
	m.served, m.refusals = 0, 0
	for end := m.now + d; m.now < end; m.now += time.Millisecond {
		for range offered() {
			if m.refuses(m.now, pipelineDepth, newcomers, 0) {
				m.refusals++
			} else if m.join(pipelineDepth, func() {}) == nil {
				m.start(pipelineDepth)
			}
		}
		most = max(most, m.underWay())
		if !m.stalled && m.running > 0 {
			m.end(pipelineDepth, pipelineDepth)
			m.served++
		}
	}
	return most
}

func (m *intakeModel) half() int { return int(m.now / time.Millisecond % 2) }

func TestPipelinesBeyondTheCapacityAreRefusedAtOnce(t *testing.T) {
	m := &intakeModel{now: time.Second}
	five := func() int { return 5 }
	m.run(3*time.Second, true, m.half)
	if most := m.run(3*time.Second, true, five); most > 1500 {
		t.Errorf("at the start %d were under way", most)
	}
	if most := m.run(5*time.Second, true, five); most > 450 || m.served < 5000 {
		t.Errorf("%d were served, and %d under way", m.served, most)
	}
	m.run(2*time.Second, true, m.half)
	m.run(time.Millisecond, true, func() int { return 3000 })
	if m.refusals > 0 {
		t.Errorf("afterwards %d of a burst were refused", m.refusals)
	}
}

func TestCallersThatWaitForTheirPipelinesAreNotRefused(t *testing.T) {
	for _, callers := range []int{1500, 9000} {
		m := &intakeModel{now: time.Second}
		again := func() int { return callers - m.underWay() }
		m.run(time.Millisecond, true, again)
		refusals := m.refusals
		if m.run(10*time.Second, false, again); refusals+m.refusals > 0 || m.served < 10_000 {
			t.Errorf("of %d callers' pipelines %d were served, and %d refused", callers, m.served, refusals+m.refusals)
		}
	}
}

func TestAHiccupRefusesNoPipeline(t *testing.T) {
	m := &intakeModel{now: time.Second}
	load := func() int { return min(int(m.now/time.Millisecond%10), 1) }
	m.run(5*time.Second, true, load)
	m.stalled = true
	m.run(450*time.Millisecond, true, load)
	refusals := m.refusals
	m.stalled = false
	if m.run(5*time.Second, true, load); refusals+m.refusals > 0 {
		t.Errorf("%d were refused", refusals+m.refusals)
	}
}

// The callers that were refused come back at once, and no others come.
func TestRefusalsDoNotKeepAnOverloadGoing(t *testing.T) {
	m := &intakeModel{now: time.Second}
	if m.run(3*time.Second, true, func() int { return 5 }); m.refusals == 0 {
		t.Fatal("there was no overload")
	}
	again := func() int { return 2000 - m.underWay() }
	m.run(admission.OverloadMemory+300*time.Millisecond, false, again)
	if m.run(5*time.Second, false, again); m.refusals > 0 {
		t.Errorf("%d were refused", m.refusals)
	}
}

func increments(prefix string) (commands []string) {
	for i := range pipelineDepth {
		commands = append(commands, fmt.Sprint("incr ", prefix, i))
	}
	return commands
}

func TestLongPipelinesWaitWholeForTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		in := &w.shared.intake
		in.start(busyCalls)
		w.shared.calls.Add(busyCalls)
		waits, leaves, short := w.dial(), w.dial(), w.dial()
		leaves.send(increments("left")...)
		waits.send(increments("waits")...)
		if got := short.ask("incr a", "incr b", "get left0"); got != "nil" {
			t.Errorf("a short pipeline got %s", got)
		}
		leaves.close()
		w.run(stallTime / 2)
		if len(waits.replies) > 0 || in.waiting == 0 {
			t.Fatalf("before its turn a pipeline got %v", waits.replies)
		}
		in.end(busyCalls, busyCalls)
		w.shared.calls.Add(-busyCalls)
		w.run(time.Second)
		if got := fmt.Sprint(waits.replies); len(waits.replies) != pipelineDepth || strings.Contains(got, notApplied) {
			t.Errorf("in its turn it got %s", got)
		}
		if got := short.ask("get left0"); got != "nil" {
			t.Errorf("the pipeline of a client that had left made %s", got)
		}
		w.finish()
	})
}

// Its connection may have been lost, and its client may have written the same keys through another gateway.
func TestAPipelinesWaitForItsTurnIsPartOfItsHold(t *testing.T) {
	for _, turnAfter := range []time.Duration{writeHold / 2, 3 * writeHold} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.shared.intake.start(busyCalls)
			for step := range 10 { // others are served meanwhile
				w.after(time.Duration(step)*stallTime/2, func() { w.shared.intake.ended.Add(leastProgress) })
			}
			for shard := range w.awayUntil {
				w.awayUntil[shard] = w.Mono() + writeHold + 4*firstGrace
			}
			s := w.dial()
			s.send(increments("k")...)
			w.after(turnAfter, func() { w.shared.intake.end(busyCalls, busyCalls) })
			w.run(2 * writeHold)
			// The commands behind the first each have a moment more, as in any stall.
			if len(s.replies) != pipelineDepth || !strings.Contains(s.replies[0].String(), notApplied) {
				t.Errorf("with a turn after %v, it got %v", turnAfter, s.replies)
			}
			w.run(2 * writeHold)
			if got := w.dial().ask("get k0"); got != "nil" {
				t.Errorf("with a turn after %v, it has made %s", turnAfter, got)
			}
			w.finish()
		})
	}
}

func TestPipelinesThatWaitForADownShardHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.shared.intake.start(busyCalls)
		began := w.Mono()
		if got := w.dial().ask(increments("k")...); got != "1" || w.Mono()-began > time.Second {
			t.Errorf("it got %s after %v", got, w.Mono()-began)
		}
		w.shared.intake.end(busyCalls, 0)
		w.finish()
	})
}
