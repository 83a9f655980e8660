package conn

import (
	"testing"
	"time"
)

// intakeModel is a cluster that serves 1,000 pipelines a second, first come first served, unless it is stalled.
type intakeModel struct {
	intake
	now              time.Duration
	stalled          bool
	served, refusals int
}

// run offers so many pipelines in each millisecond, and returns the most that were under way.
func (m *intakeModel) run(d time.Duration, offered func() int) (most int64) {
	m.served, m.refusals = 0, 0
	// Calls wait for a window whenever there is a backlog.
	waits := func() uint64 { return uint64(m.now) * uint64(min(m.underWay.Load(), 1)) }
	for end := m.now + d; m.now < end; m.now += time.Millisecond {
		for range offered() {
			if !m.takes(m.now, waits) {
				m.refusals++
			}
		}
		most = max(most, m.underWay.Load())
		if !m.stalled && m.underWay.Load() > 0 {
			m.end()
			m.served++
		}
	}
	return most
}

func (m *intakeModel) half() int { return int(m.now / time.Millisecond % 2) }

func TestPipelinesBeyondTheCapacityAreRefusedAtOnce(t *testing.T) {
	m := &intakeModel{now: time.Second}
	five := func() int { return 5 }
	m.run(3*time.Second, m.half)
	if most := m.run(3*time.Second, five); most > 1500 {
		t.Errorf("at the start %d were under way", most)
	}
	if most := m.run(5*time.Second, five); most > 450 || m.served < 5000 {
		t.Errorf("%d were served, and %d under way", m.served, most)
	}
	m.run(2*time.Second, m.half)
	m.run(time.Millisecond, func() int { return 3000 })
	if m.refusals > 0 {
		t.Errorf("afterwards %d of a burst were refused", m.refusals)
	}
}

func TestCallersThatWaitForTheirPipelinesAreNotRefused(t *testing.T) {
	m := &intakeModel{now: time.Second}
	m.run(10*time.Second, func() int { return 1500 - int(m.underWay.Load()) })
	if m.refusals > 0 {
		t.Errorf("%d were refused", m.refusals)
	}
}

func TestAHiccupRefusesNoPipeline(t *testing.T) {
	m := &intakeModel{now: time.Second}
	load := func() int { return min(int(m.now/time.Millisecond%10), 1) }
	m.run(5*time.Second, load)
	m.stalled = true
	m.run(450*time.Millisecond, load)
	refusals := m.refusals
	m.stalled = false
	if m.run(5*time.Second, load); refusals+m.refusals > 0 {
		t.Errorf("%d were refused", refusals+m.refusals)
	}
}

// All the callers came within one interval, so their number never grows. The router refuses each after a while, and it comes back.
func TestRefusalsByTheRouterStartAnOverload(t *testing.T) {
	m := &intakeModel{now: time.Minute}
	m.run(time.Millisecond, func() int { return 9000 })
	m.run(5*time.Second, func() int {
		if m.underWay.Load() > 1000 {
			for range 4 {
				m.endRefused(m.now)
			}
		}
		return 5
	})
	if n := m.underWay.Load(); n > 450 {
		t.Errorf("%d are under way", n)
	}
}
