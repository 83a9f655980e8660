package mutants

import "testing"

func TestStagedValueMutant(t *testing.T) {
	t.Parallel()
	catcher{"core/replica/entry", "^TestStagedValuesAreNotLoggedAgain$", "rows are right"}.catch(t,
		edit{"core/replica/entry/staged.go", " && place.length == uint64(len(c.Value))", ""})
}
