package mutants

import "testing"

func simulated(test, prints string) catcher { return catcher{"lab/detsim", "^" + test + "$", prints} }

// These bugs lose a shard, or its majority, in a wave. Each must be caught by all that it names.
var lastCopyMutants = []struct {
	name     string
	caughtBy []catcher
	edit     edit
}{
	{"a follower trims the log that a voter lacks", []catcher{
		story("floor_keeps_the_log_for_a_staying_voter", "GET k: refused"), simulated("TestANewLeaderHasTheLogThatAVoterLacks", "fetched the whole shard"),
	}, edit{"core/replica/floor.go", "return min(keep, f.index)", "return keep"}},
}

func TestLastCopyMutants(t *testing.T) {
	for _, m := range lastCopyMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			for _, c := range m.caughtBy {
				c.catch(t, m.edit)
			}
		})
	}
}
