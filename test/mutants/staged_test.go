package mutants

import "testing"

func TestStagedValueMutant(t *testing.T) {
	t.Parallel()
	catcher{"core/replica/entry", "^TestStagedValuesAreNotLoggedAgain$", "rows are right"}.catch(t,
		edit{"core/replica/entry/staged.go", " && place.length == uint64(len(c.Value))", ""})
}

// These take a failure for success, or let a limit refuse what is confirmed.
func TestIgnoredFailureMutants(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		catcher
		edit
	}{
		"a failed commit that is logged": {catcher{"core/replica", "^TestACommitThatFails", "and not"},
			edit{"core/replica/serve/failures.go", "q.step != nil && !q.step.Kind.Locks()", "false"}},
		"a failed parcel that gets a receipt": {catcher{"core/replica", "^TestAParcelThatFails", "have a receipt"},
			edit{"core/replica/serve/failures.go", "q.delivery != nil", "false"}},
		"locks that take no memory": {catcher{"core/replica", "^TestLocksCount", "do not fit together"},
			edit{"core/replica/serve/admit.go", "txns.LoggedBytes(p.Locks, p.Commit), txns.HeldBytes(p.Locks, p.Commit)", "len(p.Commit), txns.HeldBytes(nil, p.Commit)"}},
		"a commit that is held to the limits": {catcher{"redis/command", "^TestACommitIsHeldToNoLimit$", "exceeds the limit"},
			edit{"redis/command/staged.go", "x.Admitted = true", "x.Admitted = false"}},
		"alarms that count as they are staged": {catcher{"redis/command", "^TestWhatIsPreparedCommits", "the commit wrote"},
			edit{"redis/command/staged.go", "growth+unstagedGrowth(c)", "growth"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.catch(t, m.edit)
		})
	}
}
