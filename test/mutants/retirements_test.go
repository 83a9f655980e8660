package mutants

import "testing"

// Each of these lets an autoscaler end a machine that a shard needs.
var retirementMutants = []struct {
	name     string
	caughtBy catcher
	edit     edit
}{
	{"a new node joins under a retired name", simulated("TestARetiredMachineTakesNoReplica", "a name stays retired"),
		edit{"core/node/usher.go", "retirementsOf(m.Name, u.cells.atlas) == nil && ", ""}},
	{"nobody heeds a retirement", simulated("TestARetiredMachineTakesNoReplica", "a retired machine gets a replica"),
		edit{"core/roster/retired.go", "return entry.Name == m.Name", "return false"}},
	{"a machine is retired on an old status", simulated("TestAMachineThatAWaveNeedsIsNotRetired", "a machine that a wave needs is retired"),
		edit{"core/planner/spared.go", "m.Name == name && ", "false && "}},
	{"a retired node installs a copy", simulated("TestARetiredMachineRefusesAReplicaThatAStalePlannerOrders", "has installed one"),
		edit{"core/replica/install.go", "if h.self().Retired && ", "if false && "}},
}

func TestRetirementMutants(t *testing.T) {
	t.Parallel()
	for _, m := range retirementMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
