package mutants

import "testing"

func TestReadinessMutants(t *testing.T) {
	t.Parallel()
	const file = "core/node/readiness.go"
	for _, m := range []struct{ name, test, old, new string }{
		{"ready by a status from before the last loss", "TestAStatusFromBefore", "r.began+statusLag+", "r.began+"},
		{"ready whatever the shards", "TestANodeIsReadyOnlyOnce", "shards.Healthy < shards.Total", "false"},
		{"ready by its own cell alone", "TestANodeIsReadyOnlyOnce", "r.cells = r.cells[1:]", "r.cells = r.cells[:0]"},
		{"unready when others die", "TestOnlyItsOwnState", " && (!joined || r.why != nil)", ""},
	} {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			catcher{"core/node", m.test, "it says"}.catch(t, edit{file, m.old, m.new})
		})
	}
}
