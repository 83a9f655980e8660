package mutants

import "testing"

const (
	parkedNeedlessly = "a shard was parked though machines, disks and links could have prevented it"
	mendChanged      = "a mend changed a replica's rows"
)

// Each of these bugs has lost shards that a live machine could have kept. The bound must find it in sieges, with no test made for it.
var rescueMutants = map[string][]edit{
	"a hinted machine takes nothing": {
		{"core/planner/intake.go", "return (m.listed ", "return !m.AtRisk && (m.listed "},
	},
	"a machine with a distant notice takes nothing": {
		{"core/node/health.go", "distant := ", "distant := false && "},
		{"core/planner/destination.go", "m.cond == leaving && !s.prolongedBy(m, s.replacedBy(m))", "m.cond == leaving"},
	},
	"spare copies keep their room": {
		{"core/planner/room.go", "if m.wanted > 0 {", "if false {"},
		{"core/planner/destination.go", "{3: crampedFill, crampedFill, routineFill}", "{5: routineFill}"},
	},
}

func TestRescueMutants(t *testing.T) {
	t.Parallel()
	for name, edits := range rescueMutants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if b := writeOverlay(t, edits); *plant {
				catchInSeeds(t, b, parkedNeedlessly, "-from", "8", "-step", "8", "-seeds", "400")
			}
		})
	}
}

func TestFirstDeadlineMutant(t *testing.T) {
	t.Parallel()
	if b := writeOverlay(t, []edit{
		{"base/wire/planning.go", "if safe >= cluster.SavePools {", "if true {"},
		{"base/wire/planning.go", "return min(u.Safe, 1)", "return u.Safe"},
		{"core/planner/assess.go", "cluster.Lasts(cluster.SavePools-s.safe, horizons)", "s.deadline"},
	}); *plant {
		catchInTest(t, b, parkedNeedlessly, "-run", "TestMixedDeadlinesAmongManyShards", "-all-seeds")
	}
}

func TestMendMutants(t *testing.T) {
	t.Parallel()
	t.Run("a patch from ahead of the stored rows", func(t *testing.T) {
		t.Parallel()
		if b := writeOverlay(t, []edit{{"core/replica/mend.go", "return r.stored >= s.Applied,", "return true,"}}); *plant {
			catchInSeeds(t, b, mendChanged, "-promises=false")
		}
	})
	t.Run("a patch from behind the stored rows", func(t *testing.T) {
		simulated("TestAMendWaitsForASourceThatIsBehind", mendChanged).catch(t, edit{"core/node/mend.go", "MinIndex: m.least,", "MinIndex: 0,"})
	})
	t.Run("a damaged replica trims its log", func(t *testing.T) {
		simulated("TestDamagedReplicasKeepTheLogForTheOnlySoundOne", "never catches up").catch(t, edit{"core/replica/spill.go", "!r.host.replication.Cramped && r.Unreadable()", "false"})
	})
	t.Run("damaged replicas hand the lead round", func(t *testing.T) {
		simulated("TestDamagedReplicasDoNotHandTheLeadRound", "goes round").catch(t, edit{"core/replica/elect/successor.go", " && n.now >= t.e.past.keepsLeadUntil", ""})
	})
	t.Run("holes that a patch lacks are left", func(t *testing.T) {
		simulated("TestAShardHealsWhileEachRowIsSoundSomewhere", mendChanged).catch(t, edit{"core/node/mend.go", "patch.Lacks()", "nil"})
	})
}
