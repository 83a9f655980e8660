package mutants

import "testing"

// These bugs leave a parked shard with one copy, or let its spare copy cost another shard its last.
func TestSpareCopyMutants(t *testing.T) {
	t.Parallel()
	crowded := simulated("TestTheOnlyRoomForARescueIsThatOfASpareCopy", "has lost its voter")
	for name, m := range map[string]struct {
		catcher
		edit
	}{
		"a lone voter makes no spare copy": {simulated("TestAShardOnOnePoolOutlivesItsVoter", "a saved write died"),
			edit{"core/replica/rescue/spare.go", "if s.lastMember() != s.group.Self() {", "if true {"}},
		"a spare copy waits for the parking": {simulated("TestAShardOnOnePoolOutlivesAVoterThatDiesAtOnce", "a saved write died"),
			edit{"core/replica/rescue/spare.go", "(!parked && !n.onlyPoolThatStays(n.roster.Get(last.Node).Pool))", "!parked"}},
		"one pool fetches only one last copy": {simulated("TestASecondCopyOutlivesAFirstThatDiesLate", "the shard is lost"),
			edit{"core/planner/next.go", "secondCopy(p, s), ", ""}},
		"a follower trims the log that the spare needs": {simulated("TestAFollowerKeepsTheLogForTheSpare", "is trimmed"),
			edit{"core/replica/rescue/sparefeed.go", "if f.to == 0 || has < s.prev() {", "if f.to == 0 || has < s.prev() || s.leader == nil {"}},
		"only a leader orders the spare": {simulated("TestTheSecondCopyOutlastsASlowHandover", "a saved write died"),
			edit{"core/replica/rescue/spare.go", "s.leader == nil && v.begun == 0 && v.feed.to == 0", "s.leader == nil"}},
		"a doomed leader deletes the spare": {simulated("TestTheSecondCopyOutlastsASlowHandover", "a saved write died"),
			edit{"core/replica/removal.go", "r.rescue.NeedsSpare()", "lone"}},
		"the second copy is thrown away": {simulated("TestTheSecondCopyBecomesTheSpare", "a saved write died"),
			edit{"core/replica/apply.go", "r.rescue.OnMemberDropped(m.Node)", ""}},
		"a second copy that ends as a member is deleted": {simulated("TestASecondCopyThatEndsAsAMemberBecomesTheSpare", "a saved write died"),
			edit{"core/replica/removal.go", "if !whole || !r.rescue.MayBecomeSpare() {", "if !whole || true {"}},
		"no spare copy goes to another cell": {simulated("TestASpareCopyGoesToAnotherCell", "has no spare copy"),
			edit{"core/node/guests.go", "return seeking ||", "return (seeking && false) ||"}},
		"a spare copy is sent no log": {simulated("TestASpareCopyHasTheLastWritesAtTheDeadline", "a saved write died"),
			edit{"core/replica/rescue/sparefeed.go", "if f.reach == 0 ||", "if true ||"}},
		"an early spare copy is never brought up to date": {simulated("TestASpareCopyThatGetsNoLogIsMadeAgain", "a saved write died"),
			edit{"core/replica/rescue/spare.go", "&& s.config.Parked() {", "&& false {"}},
		"a spare copy is made again for every entry": {story("salvage_of_a_spare_copy_without_the_log", "7 installs a snapshot"),
			edit{"core/replica/rescue/spare.go", "if v.next == 0 || s.leader", "if true || s.leader"}},
		"the planner takes spare copies for used room": {simulated("TestTheOnlyRoomForARescueIsThatOfASpareCopy", "hears of no room"),
			edit{"core/node/report.go", "n.space.room() + n.space.spares", "n.space.room()"}},
		"spare copies keep their room": {crowded,
			edit{"core/node/space.go", "s.spares = replica.SpareBytes(s.host)", "s.spares = 0 * replica.SpareBytes(s.host)"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.catch(t, m.edit)
		})
	}
}
