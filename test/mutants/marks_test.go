package mutants

import "testing"

const (
	pastALateStep, wholeOrNotAtAll = "TestMarkedPipelinesKeepTheirOrderPastALateStep", "TestAStoppedGatewaysPipelineRunsWholeOrNotAtAll"

	turnsFile, markRulesFile = "core/replica/txns/turns.go", "core/replica/txns/marks.go"
)

// markMutants are bugs in the order of long pipelines.
var markMutants = []struct {
	name, test, caughtBy string
	edits                []edit
}{
	{"polls that pass marks", pastALateStep, miscounted, []edit{
		{pollsFile, "t.marks.Meet(call.Used) || ", ""},
	}},
	{"a leader's reads that pass marks", pastALateStep, miscounted, []edit{
		{"core/replica/serve/readindex.go", "t.marks.Meet(call.Used) && !q.glances", "false"},
	}},
	{"lone commands that wait for no mark", pastALateStep, miscounted, []edit{
		{turnsFile, "(used.Atomic() || u.byID[mark.ID].number <= marked)", "(used.Atomic() && u.byID[mark.ID].number <= marked)"},
	}},
	{"runs that pass a mark whose position is unknown", pastALateStep, miscounted, []edit{
		{turnsFile, "return before && ", "return before && position != 0 && "},
	}},
	{"positions that each gateway counts for itself", "TestOneOrderExplainsMarkedPipelines", miscounted, []edit{
		{"redis/txn/marks.go", "a.step.Position, _ = binary.Uvarint(reply.Body)", "a.step.Position, _ = binary.Uvarint(binary.AppendUvarint(nil, a.step.ID.Number))"},
	}},
	{"a new leader that takes its marks for the latest", "TestOneOrderExplainsMarkedPipelines", miscounted, []edit{
		{turnsFile, "turn.number <= heardAt", "turn.number != 0 && turn.number <= heardAt"},
		{turnsFile, "u.byID[mark.ID].number <= marked", "u.byID[mark.ID].number-1 < marked"},
	}},
	{"tries that pass marks", "TestOneOrderExplainsMarkedPipelines", miscounted, []edit{
		{turnsFile, "return t.Marks().Meet(eval.Use{Tags: tags})", "return false"},
	}},
	{"a mark on a key that an unmarked transaction has locked", "TestAMarkWaitsForAnUnmarkedTransaction", miscounted, []edit{
		{markRulesFile, "if !txn.Prepared() || txn.Marked() {", "if true {"},
	}},
	{"marks that are withdrawn without asking the sequencer", wholeOrNotAtAll, "a stopped gateway's pipeline has run in only some of its shards", []edit{
		{markRulesFile, "case !txn.ofPipeline(): //", "case true: //"},
	}},
	{"a run's reply that only its leader has", "TestARunOutlastsItsLeader", "a pipeline has failed, though only its leader changed", []edit{
		{"core/replica/serve/steps.go", "l.sendTentative(q, evaluated)", ""},
	}},
}

func TestMarkMutants(t *testing.T) {
	t.Parallel()
	for _, m := range markMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlay := writeOverlay(t, m.edits)
			if *plant {
				catchInTest(t, overlay, m.caughtBy, "-run", m.test, "-all-seeds")
			}
		})
	}
}
