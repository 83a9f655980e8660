package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func (w *world) tableOf(m *machine) []cluster.Machine {
	return insist[*wire.Description](w, m, &wire.Describe{}).Machines
}

// loseAllBut loses machines for good and without warning, slowly enough for repair. It spares some pools' first.
func (w *world) loseAllBut(pools int) {
	var spared []cluster.PoolID
	for _, m := range w.running() {
		if len(spared) < pools && !slices.Contains(spared, m.facts.Pool) {
			spared = append(spared, m.facts.Pool)
		} else {
			w.vanish(m)
			w.pass(15 * time.Second)
		}
	}
}

func (w *world) stopAllFor(d time.Duration) {
	machines := w.running()
	for _, m := range machines {
		w.kill(m)
	}
	w.pass(d)
	for _, m := range machines {
		w.boot(m)
	}
}

// lockLasts returns how long a key with a lifetime of a second stays.
func (w *world) lockLasts() time.Duration {
	s, k := &stage{world: w, near: w.gateways[0]}, &key{name: "lock", kind: session}
	k.shard = w.owners.ShardOf(cluster.Hash([]byte(k.name)))
	s.mustServe("a lock", 2*hold, s.near, k, func() request {
		return request{verb: "SET", value: "v", expires: w.now + time.Second, lifetime: time.Second}
	})
	taken := w.now
	w.await(time.Minute, func() bool { return w.call(s.near, k, k.read()).reply == null })
	return w.now - taken
}

func inIdleFleet(t *testing.T, shards int, play func(*world)) {
	t.Helper()
	t.Parallel()
	inFleet(t, 1, 12, 1, shards, func(w *world) {
		w.setup.clients, w.setup.keys, w.setup.copyTime = 0, 0, 100*time.Millisecond
		w.foundAndSettle()
		w.startTraffic()
		play(w)
	})
}

func TestACellKeepsItsTimeThroughLosses(t *testing.T) {
	for name, c := range map[string]struct {
		pools int
		wait  time.Duration
	}{
		"once the dead are given up":       {6, 6 * time.Second},
		"while shards still name the dead": {3, 70 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inIdleFleet(t, 8, func(w *world) {
				w.loseAllBut(c.pools)
				w.pass(70 * time.Second)
				w.stopAllFor(20 * time.Second)
				w.pass(c.wait)
				if lasted := w.lockLasts(); lasted > 2*time.Second {
					t.Errorf("a lock of 1s lasted %v", lasted)
				}
			})
		})
	}
}

func TestWhatIsLeftOfACellForgetsTheRestAndFollowsItsOwnClocks(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		w.loseAllBut(6)
		w.pass(11 * time.Minute)
		for _, m := range w.running() {
			m.jump = time.Hour
		}
		w.pass(10 * time.Second)
		for _, m := range w.running() {
			off := insist[*wire.Inspection](w, m, &wire.Inspect{}).Time.Sub(epoch.Add(w.now + m.jump))
			if listed := len(w.tableOf(m)); listed != len(w.running()) || off.Abs() > 2*maxSkew {
				t.Errorf("%s lists %d machines of %d, and is off from all their clocks by %v", m.name, listed, len(w.running()), off)
			}
		}
	})
}

// Any machine that a planner has not heard from may hold a shard that it has not heard of.
func TestTheDeadAreForgottenBesideALostShard(t *testing.T) {
	inIdleFleet(t, 1, func(w *world) {
		voters, planner := w.voters(0), w.plannerOf(0)
		holder := voters[slices.IndexFunc(voters, func(m *machine) bool { return m != planner })]
		for _, m := range slices.DeleteFunc(voters, func(m *machine) bool { return m == holder || m == planner }) {
			w.vanish(m)
		}
		w.vanish(planner)
		before := len(w.tableOf(holder))
		for i := range 3 {
			w.addMachine(anySpot(i))
			w.pass(time.Minute)
			w.vanish(w.machines[len(w.machines)-1])
		}
		w.vanish(holder)
		w.pass(11 * time.Minute)
		table := w.tableOf(w.running()[0])
		if len(table) != before || slices.ContainsFunc(table, func(m cluster.Machine) bool { return m.Gone }) {
			t.Errorf("the table had %d machines, and now has %d: %+v", before, len(table), table)
		}
	})
}

// Three fast clocks are most of the cell as it was a moment ago.
func TestARestartJustAfterGrowthCountsTheNewMachines(t *testing.T) {
	inIdleFleet(t, 1, func(w *world) {
		w.loseAllBut(5)
		w.pass(11 * time.Minute)
		s, k := &stage{world: w, near: w.gateways[0]}, &key{name: "session", kind: session}
		s.mustServe("a write", hold, s.near, k, func() request { return request{verb: "SET", value: "v", expires: w.now + time.Hour} })
		fast := w.voters(0)[:3]
		w.setup.copyTime = time.Hour // or the shard would move off them
		for i := range 3 {
			w.addMachine(anySpot(i))
		}
		w.await(5*time.Second, func() bool {
			return !slices.ContainsFunc(fast, func(m *machine) bool { return len(w.tableOf(m)) < len(w.running()) })
		})
		w.pass(20 * w.setup.syncTime)
		s.sever(append(hostsOf(fast), &s.near.host)...)
		for _, m := range fast {
			m.jump = 2 * time.Hour
			w.kill(m)
			w.boot(m)
		}
		w.pass(10 * time.Second)
		if op := w.call(s.near, k, k.read()); op.err != nil || op.reply == null {
			t.Errorf("an hour before its time: %v", op)
		}
	})
}
