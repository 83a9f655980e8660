package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// retire does what an autoscaler does before it ends a machine.
func (w *world) retire(m *machine) {
	status, _ := w.askStatus(0)
	w.order(w.machinesWhere(func(other *machine) bool { return other.id == status.Planner })[0], &wire.Retire{Names: []string{m.name}})
}

// wantUnused requires for a time that no shard names a machine, and that it gains no replica.
func (w *world) wantUnused(m *machine, length time.Duration) {
	for range length / (100 * time.Millisecond) {
		w.pass(100 * time.Millisecond)
		for _, shard := range w.shards() {
			if w.ledger(shard).newest().On(m.id) != nil {
				fail("a retired machine gets a replica", "%s is a member of shard %d", m.name, shard)
			}
		}
	}
}

func TestARetiredMachineTakesNoReplica(t *testing.T) {
	for name, play := range map[string]func(w *world, m *machine){
		"it comes back on its disk": func(w *world, m *machine) {
			w.crash(m)
			w.pass(90 * time.Second)
			w.retire(m)
			w.boot(m)
			w.wantUnused(m, 30*time.Second)
			w.pass(2 * cluster.RetirementLife)
			w.crash(m)
			w.boot(m)
			w.wantUnused(m, 30*time.Second)
		},
		"it comes back empty": func(w *world, m *machine) {
			w.crash(m)
			w.wipe(m)
			w.pass(90 * time.Second)
			w.retire(m)
			w.boot(m)
			w.wantUnused(m, cluster.RetirementLife-time.Minute)
			w.pass(2 * time.Minute)
			if m.node.Spec().ID == 0 || m.node.Self().Retired {
				fail("a name stays retired", "%s is no ordinary member", m.name)
			}
		},
		"its drain is called off, and a wave needs it": func(w *world, m *machine) {
			w.operator.send(m, &wire.Drain{})
			w.pass(90 * time.Second)
			w.retire(m)
			w.cancelDrains()
			for _, other := range w.running() {
				if other != m && other.facts.Pool != m.facts.Pool && other.facts.Zone != m.facts.Zone && !other.facts.OnDemand {
					w.operator.send(other, &wire.Drain{})
				}
			}
			w.wantUnused(m, 30*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 7, 1, 8, func(w *world) {
				w.setup.onDemand = 1
				w.foundAndSettle()
				running := w.running()
				play(w, running[slices.IndexFunc(running, func(m *machine) bool { return !m.facts.OnDemand && m != w.machines[0] })])
			})
		})
	}
}

func TestARetiredMachineRefusesAReplicaThatAStalePlannerOrders(t *testing.T) {
	inFleet(t, 1, 7, 1, 8, func(w *world) {
		w.setup.onDemand = 1
		w.foundAndSettle()
		m := w.machinesWhere(func(m *machine) bool { return !m.facts.OnDemand })[1]
		w.operator.send(m, &wire.Drain{})
		w.pass(90 * time.Second)
		w.retire(m)
		w.setup.copyTime = time.Millisecond // before the true planner calls the order off
		w.pass(5 * time.Second)
		for _, shard := range w.shards() {
			w.sendOrder(w.leader(shard), shard, wire.AddReplica, m.id, 0)
		}
		if w.await(20*time.Second, func() bool { return len(m.replicas) > 0 }) {
			fail("a retired machine gets a replica", "%s has installed one", m.name)
		}
	})
}

func TestAMachineThatAWaveNeedsIsNotRetired(t *testing.T) {
	for _, after := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
		inFleet(t, 1, 7, 1, 8, func(w *world) {
			w.setup.onDemand = 0
			w.foundAndSettle()
			m := w.machines[1]
			w.operator.send(m, &wire.Drain{})
			w.pass(90 * time.Second)
			for _, other := range w.machinesWhere(func(other *machine) bool { return other != m }) {
				(&stage{world: w}).announce(other, 30*time.Second)
			}
			w.pass(after)
			w.retire(m)
			if w.pass(20 * time.Second); m.node.Self().Retired || len(m.replicas) < len(w.shards()) {
				fail("a machine that a wave needs is retired", "%s has %d replicas", m.name, len(m.replicas))
			}
		})
	}
}
