package mutants

import "testing"

func TestCloneMutants(t *testing.T) {
	t.Parallel()
	overwrites := func(story string) catcher {
		return simulated("TestClonesNeverOverwriteTheLastWriteOfTheirOriginals/"+story, "has rolled back")
	}
	follows := func(prints string) catcher {
		return catcher{"core/replica", "^TestAReplicaFollowsNoLeaderThatItsCloneElected$", prints}
	}
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"an original follows the revival that its clone voted for": {overwrites("the_originals_return_one_by_one"),
			edit{"core/replica/kinship.go", " || beliesRevival(r, other)", ""}},
		"an original follows a leader that has yet to list its revival": {follows("before the revival it follows: true"),
			edit{"core/replica/kinship.go", "case beliesLeader(r, m):", "case false:"}},
		"a voter that took no part in an election disputes it": {follows("a majority did without it"),
			edit{"core/replica/lastwrite.go", "return e.Lists(r.ID()) && ", "return "}},
		"a leader takes writes before it has recorded its election": {catcher{"core/replica", "^TestNoWriteLiesBetweenAnElection", "lies b"},
			edit{"core/replica/seam.go", " || o.l.elected != nil", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
