package mutants

import "testing"

func TestWakingMutants(t *testing.T) {
	t.Parallel()
	t.Run("a waking leader drops its reads", func(t *testing.T) {
		simulated("TestAReadThatWaitsAtAWakingLeaderIsAnsweredAtOnce", "want success within").
			catch(t, edit{"core/node/postponed.go", "if q.Poll.Want != 0 ||", "if true ||"})
	})
}
