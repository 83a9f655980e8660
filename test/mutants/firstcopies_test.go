package mutants

import "testing"

func TestFirstCopyMutants(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"second and third copies keep their room": {planned("TestEveryShardOfAFullFleetKeepsACopy", "shards without a copy is"),
			edit{"core/planner/room.go", "return s.safe == 0 &&", "return false &&"}},
		"any drop may leave doomed voters": {story("copies_give_way_to_a_first", "members [1 2 4 5]"),
			edit{"core/membership/drop.go", "if forFirst {", "if true {"}},
		"a third voter gives way to a first copy": {story("copies_give_way_to_a_first", "members [1 5]"),
			edit{"core/membership/drop.go", "cluster.SavePools <= CountSafe", "0 <= CountSafe"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
