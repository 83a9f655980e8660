package detsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestFullMachinesRefuseGrowthAndComeBack(t *testing.T) {
	const capacity = 4 * spareBytes
	limits := map[string]func(*stage) (overrun func(*machine) bool){
		"disks": func(s *stage) func(*machine) bool {
			s.shrinkDisks(s.running())
			return func(m *machine) bool { return m.free() < diskReserve/2 }
		},
		"capacity": func(s *stage) func(*machine) bool {
			for _, m := range s.running() {
				m.facts.Capacity = capacity
				s.restartNow(m)
				s.awaitHealth("after a restart", healTime)
				m.facts.Capacity = 0 // for the machines that join
			}
			return func(m *machine) bool { return m.node.Stats().UsedBytes > capacity }
		},
	}
	remedies := map[string]func(*stage, []*key){
		"deletes":      (*stage).deleteAll,
		"new machines": func(s *stage, _ []*key) { s.addEmptyMachines() },
		"expiry": func(s *stage, keys []*key) {
			for _, k := range keys {
				if op := s.call(s.far, k, request{verb: "PEXPIREAT", expires: s.now + time.Second}); op.reply != "1" {
					fail("a full machine refused a lifetime", "%v", op)
				}
			}
		},
	}
	for limitName, limit := range limits {
		for remedyName, remedy := range remedies {
			t.Run(limitName+"/"+remedyName, func(t *testing.T) {
				t.Parallel()
				onStage(t, func(s *stage, _ *machine) {
					saved := s.overfill(limit(s))
					if _, err := s.grow(); err == nil || !strings.Contains(err.Error(), "full disk") {
						t.Errorf("after %d keys a write gives %v", len(saved), err)
					}
					remedy(s, saved)
					s.mustGrow("writes stay refused", time.Minute)
				})
			})
		}
	}
}

func TestAMachineWithoutInodesGivesUpItsReplicas(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.lead.health.noInodes = true
		if !s.await(time.Minute, func() bool { return len(s.lead.replicas) == 0 }) {
			t.Errorf("it still has %d replicas", len(s.lead.replicas))
		}
		s.mustWrite("a machine without inodes stalled a shard", maxStall)
		s.lead.health.noInodes = false
	})
}

func TestAFullFollowerStopsGrowthUntilItsReplicasHaveMoved(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		full := s.followers[0]
		full.health.tight = true
		s.await(time.Second, func() bool { return full.node.Self().Full })
		s.pass(2 * s.setup.networkDelay)
		if _, err := s.grow(); err == nil {
			t.Error("the leader took a write that a follower has no room for")
		}
		s.mustGrow("writes stay refused though other machines have room", 10*time.Second)
		voters := func() int { return s.ledger(s.shard).newest().Voters(cluster.Incoming) }
		if !s.await(20*time.Second, func() bool { return voters() == cluster.ReplicationFactor && len(full.replicas) == 0 }) {
			t.Errorf("the shard has %d voters, and the full machine %d replicas", voters(), len(full.replicas))
		}
		full.health.tight = false
	})
}

func TestAFullMachineHandsOverToAnOnDemandOneForWantOfSpotMachines(t *testing.T) {
	t.Parallel()
	for _, onDemand := range []bool{false, true} {
		inFleet(t, 1, cluster.ReplicationFactor, 1, 1, func(w *world) {
			w.found()
			w.setup.profile = scripted
			w.startTraffic()
			w.destroy(w.voters(0)[0])
			s := &stage{world: w, key: w.traffic.keys[0], near: w.gateways[0], far: w.gateways[1]}
			s.pass(20 * time.Second)
			members := s.members(0) // in random order
			members[slices.IndexFunc(members, func(m *machine) bool { return m.facts.OnDemand == onDemand })].health.tight = true
			s.pass(time.Second)
			s.mustGrow("writes stay refused though an on-demand machine has room", 10*time.Second)
		})
	}
}

func TestDeletesFreeTheirSpaceWithNoFurtherWrite(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		saved := s.overfill(func(*machine) bool { return false })
		for _, m := range s.running() {
			m.health.tight = true
			s.undoAfter(time.Hour, func() { m.health.tight = false })
		}
		s.deleteAll(saved)
		if !s.await(3*time.Second, func() bool {
			return !slices.ContainsFunc(s.members(s.shard), func(m *machine) bool { return m.image.rows.bytes(s.owners.Span(s.shard)) > 4*fillerBytes })
		}) {
			t.Errorf("a full disk still has the rows of %d deleted keys", len(saved))
		}
		s.traffic.resting = false
	})
}

func TestDeletesEndFullnessWithNoFurtherWrite(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		anyFull := func() bool {
			return slices.ContainsFunc(s.running(), func(m *machine) bool { return m.node.Self().Full })
		}
		s.rest()
		s.shrinkDisks(s.running())
		saved := s.overfill(func(m *machine) bool { return m.free() == 0 })
		if !anyFull() {
			t.Errorf("no machine is full after %d keys", len(saved))
		}
		s.deleteAll(saved)
		if !s.await(5*time.Second, func() bool { return !anyFull() }) {
			t.Errorf("a machine is still full after all %d keys were deleted", len(saved))
		}
		s.traffic.resting = false
	})
}
