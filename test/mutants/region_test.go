package mutants

import "testing"

// These bugs make a second region differ from the first.
func TestRegionMutants(t *testing.T) {
	t.Parallel()
	const apply = "ops/follow/regionapply.go"
	once := func(prints string) catcher {
		return catcher{"ops/backup", "^TestASecondRegionHasEachChangeOnceThroughKillsAndGaps$", prints}
	}
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"a change that the base has applies again": {once("region_test.go"), edit{"ops/backup/feedreading.go", "s.base != nil && s.base.Has(", "false && s.base.Has("}},
		"the follower passes a gap":                {once("region_test.go"), edit{apply, "if len(round.Gaps) > 0 {", "if false {"}},
		"the sieve forgets the keys of what it holds": {catcher{"ops/backup", "^TestALostRegionCostsOnlyWhatAGapHasTouched$", "regiongap_test.go"},
			edit{"ops/feed/sieve.go", "s.hold(keys)", "s.hold(nil)"}},
		"a verdict ignores the other side's claim": {catcher{"ops/feed", "^TestOneSideAtMostWins", "these have won"},
			edit{"ops/feed/verdict.go", "if contested {", "if contested && false {"}},
		"a new base leaves old tokens": {once("differs"), edit{apply, "DB: ingest.Everything, Slots: new(ingest.SlotSet)", "DB: command.Databases, Slots: slotSet(allSlots)"}},
		"a recovered shard goes on from the plan": {catcher{"ops/backup", "^TestASecondRegionIsRefilledAfterItsOwnRecovery$", "differs"},
			edit{"ops/follow/region.go", "!setbacks.follow(&stored.setbacks):", "true:"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
