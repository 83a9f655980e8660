package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	meshSize, meshPools = 48, 4
	ms                  = time.Millisecond
)

// mesh is a cell of rosters. Machine id is in pool id % meshPools.
type mesh struct {
	now     time.Duration
	rosters []*Roster
	// delay is a frame's time on its way, or zero if it is lost.
	delay  func(from, to cluster.NodeID) time.Duration
	dead   map[cluster.NodeID]bool
	frames map[time.Duration][]*wire.Frame
	// These count since the last call of run. Alarms are frames with any Suspect, and named those that reached the suspect.
	verdicts, alarms, named int
	pings                   map[cluster.NodeID]int
}

func newMesh() *mesh {
	m := &mesh{now: time.Second, dead: map[cluster.NodeID]bool{}, frames: map[time.Duration][]*wire.Frame{}}
	m.slow(func(_, _ cluster.NodeID) bool { return false }, 0)
	var machines []cluster.Machine
	for id := cluster.NodeID(1); id <= meshSize; id++ {
		machines = append(machines, cluster.Machine{ID: id, Pool: cluster.PoolID(fmt.Sprint(uint64(id % meshPools)))})
	}
	for _, self := range machines {
		out := wire.NewOutbox(m)
		out.Header.From = self.ID
		r := New(self, out, rand.New(rand.NewPCG(uint64(self.ID), 1)), m.now)
		r.Merge(machines)
		m.rosters = append(m.rosters, r)
	}
	m.run(time.Second, nil)
	return m
}

// slow gives some frames a delay, and all others a millisecond.
func (m *mesh) slow(some func(from, to cluster.NodeID) bool, delay time.Duration) {
	m.delay = func(from, to cluster.NodeID) time.Duration {
		if some(from, to) {
			return delay
		}
		return ms
	}
}

func (m *mesh) Send(to cluster.Contact, sent *wire.Frame) {
	f := &wire.Frame{Header: sent.Header, Control: slices.Clone(sent.Control)}
	if slices.ContainsFunc(f.Control, func(c wire.Control) bool { _, ok := c.(*wire.Suspect); return ok }) {
		m.alarms++
	}
	for _, c := range f.Control {
		if _, ok := c.(*wire.Ping); ok {
			m.pings[to.ID]++
		}
	}
	if delay := m.delay(f.From, to.ID); delay > 0 {
		m.frames[m.now+delay] = append(m.frames[m.now+delay], f)
	}
}

// run has gateways name the given suspects to every node, in every millisecond.
func (m *mesh) run(d time.Duration, suspects []cluster.NodeID) {
	m.verdicts, m.alarms, m.named, m.pings = 0, 0, 0, map[cluster.NodeID]int{}
	for end := m.now + d; m.now < end; m.now += ms {
		live := m.live()
		for _, r := range live {
			r.Advance(m.now)
		}
		for _, f := range m.frames[m.now] {
			m.deliver(f)
		}
		delete(m.frames, m.now)
		for _, r := range live {
			for _, id := range suspects {
				r.Check(id)
			}
			r.Tick()
			r.out.Flush()
			for _, c := range r.TakeChanges() {
				if r.Get(c.Node).Silent() {
					m.verdicts++
				}
			}
		}
	}
}

func (m *mesh) deliver(f *wire.Frame) {
	if m.dead[f.To] {
		return
	}
	r := m.rosters[f.To-1]
	r.Heard(f.From)
	for _, c := range f.Control {
		switch c := c.(type) {
		case *wire.Ping:
			r.OnPing(f.From, c, wire.Pong{})
		case *wire.Pong:
			r.OnPong(f.From, c)
		case *wire.Suspect:
			if r.OnSuspect(c.Node); c.Node == f.To {
				m.named++
			}
		}
	}
}

func (m *mesh) live() []*Roster {
	return slices.DeleteFunc(slices.Clone(m.rosters), func(r *Roster) bool { return m.dead[r.self.ID] })
}

func (m *mesh) kill(ids ...cluster.NodeID) []cluster.NodeID {
	for _, id := range ids {
		m.dead[id] = true
	}
	return ids
}

func pool(n cluster.NodeID) (ids []cluster.NodeID) {
	for id := n; id <= meshSize; id += meshPools {
		ids = append(ids, id)
	}
	return ids
}

func everyone() []cluster.NodeID { return slices.Concat(pool(1), pool(2), pool(3), pool(4)) }

// wantVerdicts requires every live node to take just the dead for silent.
func (m *mesh) wantVerdicts(t *testing.T) {
	t.Helper()
	for _, r := range m.live() {
		for _, p := range r.peers {
			if p.Silent() != m.dead[p.ID] {
				t.Fatalf("at %v, to node %d machine %d is silent: %t", m.now, r.self.ID, p.ID, p.Silent())
			}
		}
	}
}

func TestEachOfTwoLostPoolsCostsANodeAFewAlarmsAndThenLittle(t *testing.T) {
	m := newMesh()
	for _, lost := range [][]cluster.NodeID{pool(1), pool(2)} {
		m.run(180*ms, m.kill(lost...))
		if m.wantVerdicts(t); m.alarms > 2*len(m.live()) {
			t.Errorf("%d frames of alarms for %d nodes", m.alarms, len(m.live()))
		}
		m.run(3*time.Second, lost)
	}
	m.run(10*time.Second, pool(1))
	toDead := 0
	for id := range m.dead {
		toDead += m.pings[id]
	}
	if toDead > 63*len(m.live()) { // five recalls a second, and the random comparison of tables
		t.Errorf("%d nodes pinged the dead %d times in 10 s", len(m.live()), toDead)
	}
	clear(m.dead)
	m.run(2*time.Second, nil)
	m.wantVerdicts(t)
}

func TestOneObserverIsEnough(t *testing.T) {
	for name, dead := range map[string][]cluster.NodeID{"one machine": {20}, "every announcer too": {20, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			m := newMesh()
			m.kill(dead...)
			m.rosters[9].Check(20)
			m.run(map[int]time.Duration{1: 170 * ms, 4: 250 * ms}[len(dead)], nil)
			for _, r := range m.live() {
				if !r.Get(20).Silent() {
					t.Fatalf("node %d has no verdict", r.self.ID)
				}
			}
		})
	}
}

func TestOneSuspectLeadsToItsWholePool(t *testing.T) {
	m := newMesh()
	m.run(WatchInterval-m.now%WatchInterval+10*ms, nil) // so that no watcher finds them
	m.run(230*ms, m.kill(pool(4)...)[:1])
	m.wantVerdicts(t)
}

func TestSuddenCongestionBringsNoVerdict(t *testing.T) {
	for name, late := range map[string]func(from, to cluster.NodeID) bool{
		"everywhere":      func(_, _ cluster.NodeID) bool { return true },
		"at one observer": func(_, to cluster.NodeID) bool { return to == 10 },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh()
			m.slow(late, 400*ms)
			m.run(5*time.Second, slices.DeleteFunc(everyone(), func(id cluster.NodeID) bool { return id == 10 }))
			if r := m.rosters[9]; r.out.Counters.Verdicts.Load() != 0 || (late(1, 2) && m.verdicts+m.alarms != 0) {
				t.Errorf("%d verdicts, %d of them node 10's, and %d alarms", m.verdicts, r.out.Counters.Verdicts.Load(), m.alarms)
			}
		})
	}
}

func TestADeathIsFoundInACongestedCell(t *testing.T) {
	m := newMesh()
	m.slow(func(_, _ cluster.NodeID) bool { return true }, 50*ms)
	m.run(2*time.Second, everyone())
	m.kill(20)
	m.run(time.Second, everyone())
	m.wantVerdicts(t)
}

func TestANodeThatIsCutOffReachesItsVerdictsLater(t *testing.T) {
	m := newMesh()
	m.slow(func(from, to cluster.NodeID) bool { return from == 10 || to == 10 }, 0)
	r := m.rosters[9]
	r.CheckQuiet(0)
	if m.run(time.Second, nil); r.Get(20).Silent() {
		t.Error("it blames a machine though none answers")
	}
	if m.run(300*ms, nil); !r.Isolated() {
		t.Error("it has not found out that it is alone")
	}
}

func TestOneBadLinkDisturbsNobodyElse(t *testing.T) {
	m := newMesh()
	m.slow(func(from, to cluster.NodeID) bool { return from == 10 && to == 20 }, 0)
	m.rosters[9].Check(20)
	if m.run(time.Second, nil); m.alarms != 0 || !m.rosters[9].Get(20).Silent() {
		t.Errorf("%d alarms, and the observer has its verdict: %t", m.alarms, m.rosters[9].Get(20).Silent())
	}
}

func TestFalseAlarmsSpareTheCellEarlyOnesButNotVerdicts(t *testing.T) {
	m := newMesh()
	// lateOnce returns the alarms that a machine causes by answering 100 ms late.
	lateOnce := func(id cluster.NodeID) int {
		m.slow(func(from, _ cluster.NodeID) bool { return from == id }, 100*ms)
		m.run(120*ms, []cluster.NodeID{id})
		m.slow(func(_, _ cluster.NodeID) bool { return false }, 0)
		if m.named != 0 {
			t.Error("an alarm reached its suspect")
		}
		return m.alarms
	}
	if lateOnce(20) == 0 {
		t.Error("a calm cell raises no early alarm")
	}
	m.run(2*time.Second, nil)
	for _, r := range m.rosters {
		for range 100 {
			r.OnSuspect(21)
			r.OnPong(21, &wire.Pong{})
		}
	}
	if alarms := lateOnce(22); alarms != 0 {
		t.Errorf("%d early alarms over the budget", alarms)
	}
	if m.run(220*ms, m.kill(23)); m.alarms == 0 {
		t.Error("the cell was not told of a verdict")
	}
	m.run(leastSuspicionTimeout/2, nil)
	m.wantVerdicts(t)
	if m.run(2*time.Second, nil); lateOnce(24) == 0 {
		t.Error("alarms stay late in a cell that is well again")
	}
}

func TestEndlessSuspicionOfLiveMachinesCostsBoundedPings(t *testing.T) {
	m := newMesh()
	m.run(time.Second, everyone())
	m.run(3*time.Second, everyone())
	// Without the budget each node would ping each machine nearly 40 times a second.
	if each := m.pings[20] / meshSize / 3; each > 6 || m.verdicts != 0 {
		t.Errorf("%d pings a second from each node, and %d verdicts", each, m.verdicts)
	}
}

func TestAPauseMakesTheCellPatientForAWhile(t *testing.T) {
	m := newMesh()
	pause := func(id cluster.NodeID) (verdicts int) {
		m.slow(func(_, to cluster.NodeID) bool { return to == id }, 250*ms)
		m.run(20*ms, []cluster.NodeID{id})
		m.kill(id)
		m.run(220*ms, nil)
		clear(m.dead)
		m.slow(func(_, _ cluster.NodeID) bool { return false }, 0)
		verdicts = m.verdicts
		m.run(3*time.Second, nil)
		m.wantVerdicts(t)
		return verdicts + m.verdicts
	}
	if first, second := pause(20), pause(20); first == 0 || second != 0 {
		t.Errorf("%d verdicts at the first pause, and %d at the second", first, second)
	}
	m.run(mostPatience+30*ms, m.kill(22))
	m.wantVerdicts(t)
	m.run(180*ms, m.kill(pool(1)...)) // this is no pause
	m.wantVerdicts(t)
	m.run(10*time.Second, nil)
	m.run(180*ms, m.kill(22, 23))
	m.wantVerdicts(t)
}

func TestOneBurstOfLateFramesPutsOffNoVerdict(t *testing.T) {
	m := newMesh()
	for _, r := range m.rosters {
		for _, p := range r.peers {
			r.OnPong(p.ID, &wire.Pong{Sent: m.now - 900*ms})
		}
	}
	m.run(250*ms, m.kill(20))
	m.wantVerdicts(t)
}

func TestPromptFramesSpareANodeItsRollCall(t *testing.T) {
	m := newMesh()
	m.run(WatchInterval-m.now%WatchInterval+10*ms, nil) // so that no watcher pings
	r, pings := m.rosters[9], 0
	r.OnSuspect(m.kill(20)[0])
	for range 100 {
		m.run(ms, nil)
		for id := cluster.NodeID(30); id < 35; id++ {
			r.Time(r.Get(id), &wire.Frame{Header: wire.Header{Wall: 1000, Echo: wire.EchoOf(1)}}, 1001)
		}
		for id, n := range m.pings {
			if id != 20 {
				pings += n
			}
		}
	}
	if pings != 0 || !r.Get(20).Silent() {
		t.Errorf("%d pings to others, and it has a verdict: %t", pings, r.Get(20).Silent())
	}
}
