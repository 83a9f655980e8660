package mutants

import "testing"

func TestOneMachineThatSpeaksForItsCellsTimeIsCaught(t *testing.T) {
	t.Parallel()
	simulated("TestMachinesThatStartLastEndNoLifetimeEarly", "a node's time leaps").
		catch(t, edit{"core/node/census.go", "answer.SpeaksForCell() && ", ""})
}
