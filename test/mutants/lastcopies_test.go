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
	{"handovers take the link from the first copies", []catcher{simulated("TestHandoversWaitForTheFirstCopies", "have no copy")},
		edit{"core/replica/rescue/backlog.go", "b.early = left > 0 &&", "b.early = false &&"}},
	{"promotions take the link from the first copies", []catcher{simulated("TestSmallShardsStopAtTheirFirstCopiesUntilAllHaveOne", "were promoted")},
		edit{"core/replica/rescue/crowd.go", "return (c.waits || ", "return (false || "}},
	{"a new replica's first question brings offers", []catcher{simulated("TestSmallShardsStopAtTheirFirstCopiesUntilAllHaveOne", "offers came")},
		edit{"core/replica/rescue/carrier.go", "delete(s.state.leaderless, of)", "delete(s.state.leaderless, 0)"}},
	{"the last copies leave", []catcher{
		story("salvage_of_the_last_copies", "no replica [6 7]"), simulated("TestTheLastCopiesAreSalvaged", "a saved write died"),
	}, edit{"core/replica/rescue/salvage.go", "if n.now < v.next {", "if true {"}},
	{"all survivors hand a shard to one machine", []catcher{simulated("TestSalvagedCopiesOutliveTwoOfTheirMachines", "a saved write died")},
		edit{"core/replica/rescue/salvage.go", "len(chosen) < most", "len(chosen) < min(most, 1)"}},
	{"a salvaged copy stays behind while its voters answer", []catcher{story("salvage_beside_voters_that_elect_nobody", "no replica [7]")},
		edit{"core/replica/rescue/salvage.go", "s.election.Leader() == 0 &&", "s.election.Leader() == 0 && s.isMember() &&"}},
	{"a parked shard's kept copies are salvaged", []catcher{story("salvage_spares_the_links_of_a_parked_shard", "6 installs")},
		edit{"core/replica/removal.go", "notice.Term = r.Term()", ""}},
	{"one holder's word ends the room that another wants", []catcher{{"core/planner", "^TestSpareCopiesGiveUpTheirRoomToASalvage$", "no machine has room"}},
		edit{"core/planner/shelter.go", " && other.from == from", ""}},
	{"writers outrun the last survivor", []catcher{story("writers_wait_for_the_last_survivor", "SET c early: no answer yet")},
		edit{"core/replica/rescue/survivors.go", "shard.log.Applied())) >= lead", "shard.log.Applied())) >= lead && false"}},
	{"a write is answered that no survivor has", []catcher{
		story("writers_wait_for_the_last_survivor", "SET a v*10000: OK"), simulated("TestNoWriteIsSavedJustAheadOfASurvivorThatCrashes", "a saved write died"),
	}, edit{"core/replica/rescue/survivors.go", "kept = min(kept, s.hold())", "_ = s"}},
	{"a write is answered that the only new copy has not pledged", []catcher{simulated("TestNoWriteIsSavedThatACopyHasNotPledged", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "return max(s.durable, s.pledged)", "return math.MaxUint64"}},
	{"a copy is stored without what it pledged", []catcher{simulated("TestTheOnlyNewCopyIsStoredWithTheWritesOfItsFetch", "a saved write died")},
		edit{"core/replica/rescue/pledge.go", "a == nil || !a.pledged || a.reach() <= applied", "true"}},
	{"a new leader counts its whole log as the writers' lead", []catcher{simulated("TestANewLeaderTakesWritesDuringTheLastCopy", "a new leader stops writes")},
		edit{"core/replica/rescue/survivors.go", "max(s.coming, f.Pledge.Least)", "max(s.coming, f.Move.Least())"}},
	{"only the third deadline counts", []catcher{simulated("TestNoWriteRestsOnSurvivorsThatAreDoomedThemselves", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "due = next\n", "due = max(next, roster.NoDeadline)\n"}},
	{"an absent survivor is missed only near the deadline", []catcher{simulated("TestNoWriteIsSavedEarlyInALongNoticeWhileTheSurvivorIsAway", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "\treturn s, next", "\ts.away = s.away && s.timeLeft(l.node) < leadTime\n\treturn s, next"}},
	{"doomed voters attest to what no survivor has", []catcher{story("answers_wait_for_a_survivor", "GET k: new")},
		edit{"core/replica/attest.go", " || r.rescue.AmongThreeDoomed()", ""}},
	{"doomed voters save writes while the last survivor is away", []catcher{story("writers_wait_for_the_last_survivor", "SET d lonely: OK")},
		edit{"core/replica/rescue/survivors.go", "return s.away &&", "return false && s.away &&"}},
	{"a survivor that is far behind replays the log", []catcher{story("survivor_far_behind_fetches_the_shard", "k is nil on [5]")},
		edit{"core/replica/leader.go", "l.rescue.ShortenCatchUps()", ""}},
	{"no spare copy gives way to a salvage", []catcher{{"core/planner", "^TestSpareCopiesGiveUpTheirRoomToASalvage$", "no machine has room"}},
		edit{"core/planner/shelter.go", "if len(able) > 0 {", "if false {"}},
	{"a leader has the last copy that stays deleted", []catcher{simulated("TestAReplacedVoterKeepsTheOnlyCopyThatStays", "no other was on a lasting disk")},
		edit{"core/replica/removal.go", "Lasts: lasting != 0", "Lasts: lasting != 0 || true"}},
	{"a planner has the last copy that stays deleted", []catcher{simulated("TestAReplacedVoterKeepsTheOnlyCopyThatStays", "the last copy was deleted")},
		edit{"core/planner/observe.go", "Lasts: s.lasts(p.now)", "Lasts: true"}},
	{"an unfinished copy makes up for an absent voter", []catcher{simulated("TestNoWriteIsSavedBesideAnAbsentVoterAndAnUnfinishedCopy", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "s.away && s.following == 0", "s.away && s.following|s.copying == 0"}},
	{"a member that the leader has not heard of is no survivor", []catcher{simulated("TestNoWriteIsSavedPastAMemberThatTheLeaderHasNotHeardOf", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "if p == nil {\n\t\treturn true", "if p == nil {\n\t\treturn false"}},
	{"a member that is dropped unheard of is no absentee", []catcher{simulated("TestNoWriteIsSavedPastAMemberThatTheLeaderHasNotHeardOf", "a saved write died")},
		edit{"core/replica/rescue/absentees.go", "(p.Silent() || p.Ailing) {\n\t\t\tnodes", "p != nil && (p.Silent() || p.Ailing) {\n\t\t\tnodes"}},
	{"a survivor is forgotten once it is dropped", []catcher{simulated("TestADroppedSurvivorIsMissedForTheWholeWave", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "away: l.absenteeOutlasts(due)", "away: false"}},
	{"only those that saw a survivor dropped know of it", []catcher{simulated("TestADroppedSurvivorIsMissedForTheWholeWave", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "next.Absent = l.absenteesAfter(next)", "next.Absent = nil"}},
	{"every replica is offered to a machine that takes no offer", []catcher{simulated("TestAMachineThatTakesNoOfferGetsFew", "asks for itself")},
		edit{"core/node/fetch.go", "m.Index = 1", ""}},
	{"repeated messages do not wait until the last have been read", []catcher{simulated("TestRepeatsDoNotCrowdOutTheSalvageOnTheThinnestLinks", "have no copy")},
		edit{"core/roster/window.go", "if w.unread >= windowItems {", "if false {"}},
	{"a question to a leader waits behind a ping", []catcher{simulated("TestQuestionsToLeadersDoNotWaitForTheWindow", "needless pre-votes")},
		edit{"core/replica/repeats.go", "r != nil && r.election.LiveLeader() == 0", "r != nil"}},
	{"reports do not wait until the last have been read", []catcher{simulated("TestReportsDoNotQueueBeforeThePlanner", "over half")},
		edit{"core/node/report.go", "n.roster.Charge(&r.window, planner, items)", "_ = items"}},
	{"every join is answered with the table", []catcher{simulated("TestTablesDoNotJamTheSalvage", "over a quarter")},
		edit{"core/roster/window.go", "r.Charge(&to.tables, to, windowItems)", ""}},
	{"no offer is taken while leaders are at work, however slowly", []catcher{simulated("TestShardsThatLeadersWillNotReachAreSalvaged", "have no copy")},
		edit{"core/replica/rescue/backlog.go", "b.late = left > 0", "b.late = false"}},
	{"a shard with a leader seeks no heir in another cell", []catcher{simulated("TestACellIsSalvagedThoughItCannotReachTheOtherPlanner", "only on doomed machines")},
		edit{"core/replica/rescue/salvage.go", " && !s.node.backlog.late", ""}},
	{"a newcomer waits for its cell while shards perish", []catcher{simulated("TestNewcomersDoNotWaitForACellThatHasGone", "no newcomer has")},
		edit{"core/node/usher.go", "limit = rescueWait", "limit = max(limit, rescueWait)"}},
	{"a dropped survivor is missed after its wave", []catcher{simulated("TestADroppedSurvivorIsForgottenWhenTheNoticesAreWithdrawn", "were absent")},
		edit{"core/replica/rescue/absentees.go", "return len(c.Absent) > 0", "return false"}},
	{"a demotion lets the waiting writes go", []catcher{simulated("TestAWriteGoesOnWaitingWhenItsVotersAreDemoted", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "case l.peril != 0:", "case false:"}},
	{"a seal lets the waiting writes go", []catcher{simulated("TestAWriteGoesOnWaitingWhenItsVotersAreDemoted", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "next.Owed = l.term.LastWrite()", "next.Owed = 0"}},
	{"a survivor whose disk stalls is written off", []catcher{simulated("TestNoWriteIsSavedWhileTheSurvivorsDiskStalls", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "!p.Fenced &&", "!p.Fenced && !p.Ailing &&"}},
	{"a notice that stands ends soon after its time", []catcher{simulated("TestAShardStaysParkedUntilALateCloudTakesItsMachines", "the rescue was undone")},
		edit{"core/node/health.go", "\tn.timeNotice()\n", "\tif n.timeNotice(); n.now.Mono > h.doomedAt+5*time.Second {\nh.doomedAt = 0\n}\n"}},
	{"writes wait for a new copy only once it has caught up", []catcher{simulated("TestNoWriteIsSavedAheadOfTheOnlyNewCopy", "a saved write died")},
		edit{"core/replica/rescue/survivors.go", "case f.Move.Fetching():", "case f.Move.Restoring() && !f.Move.Fetching():\ncase f.Move.Fetching():"}},
	{"only a shard without a leader is salvaged", []catcher{simulated("TestTheLastCopiesLeaveByAnyVoterThatCanSendThem", "a saved write died")},
		edit{"core/replica/rescue/salvage.go", "led && !s.Imperilled()", "led"}},
	{"a leader takes writes while its shard is carried away", []catcher{simulated("TestTheLastCopiesLeaveByAnyVoterThatCanSendThem", "the shard was copied")},
		edit{"core/replica/rescue/survivors.go", "return l.Carried()", "return false"}},
	{"a carrier leaves its shard to a leader that hears a full machine", []catcher{simulated("TestTheLastCopiesLeaveThoughTheLeaderHearsAFullMachine", "a saved write died")},
		edit{"core/replica/rescue/salvage.go", "led && !s.Imperilled()", "(led && (!s.Imperilled() || slices.ContainsFunc(n.roster.Peers(), func(p *roster.Peer) bool { return p.Capacity == 1 })))"}},
	{"a carrier waits for the last half minute", []catcher{simulated("TestTheLastCopiesLeaveThoughACopyTakesMostOfTheNotice", "a saved write died")},
		edit{"core/replica/rescue/carrier.go", "!n.self().Doomed()", "!n.TakenWithin(n.self(), 30*time.Second)"}},
	{"a voter that has lost its leader is offered no copy", []catcher{simulated("TestTheLastCopiesLeaveToAVoterThatTheLeaderCannotReach", "a saved write died")},
		edit{"core/replica/rescue/carrier.go", " && s.node.now >= s.state.leaderless[p.ID]", ""}},
	{"writes go on once the carrier has gone", []catcher{simulated("TestTheLastCopiesLeaveByAnyVoterThatCanSendThem", "a saved write died")},
		edit{"core/replica/rescue/carrier.go", "l.shard.state.since != 0 &&", "l.shard.state.since != 0 && l.node.now-l.shard.state.since < 9*time.Second &&"}},
	{"a voter that stays goes on waiting for a former leader", []catcher{simulated("TestTheLastCopiesLeaveToAVoterThatWaitsForAFormerLeader", "a saved write died")},
		edit{"core/replica/upkeep.go", "r.rescue.QuestionQuietLeader(round)", ""}},
	{"a voter that stays asks only the members that it knows", []catcher{simulated("TestTheLastCopiesLeaveByAMemberThatTheLastVoterDoesNotKnow", "a saved write died")},
		edit{"core/replica/elect/campaign.go", "e.group.OnCampaign()", ""}},
	{"a salvaged copy lacks the tail of the log", []catcher{simulated("TestTheLastCopiesAreSalvaged", "a saved write died")},
		edit{"core/node/fetch.go", "Tail: f.Replica == cluster.Salvaged", "Tail: false"}},
	{"a salvaged tail is not stored", []catcher{story("salvage_of_the_last_copies", "k is old on [8]")},
		edit{"core/replica/install.go", "state = codec.Marshal(&s)", "state = codec.Marshal(&r.state)"}},
	{"a salvaged copy replaces the log of a voter that has passed its term", []catcher{{"core/replica", "^TestWhoTakesASalvagedCopy$", "an earlier term"}},
		edit{"core/replica/rescue/salvage.go", "s.group.Term() <= end.Term", "true"}},
	{"a member takes the log of a salvaged copy for committed", []catcher{simulated("TestSalvageBesideAMajorityThatReturns", "replicas")},
		edit{"core/replica/install.go", "s.Replica = old.ID()", "s.Replica, s.Hard.Commit = old.ID(), log.last()"}},
	{"a shutdown takes writes until its majority ends", []catcher{story("salvage_after_a_wave_of_signals", "SET k refused: OK")},
		edit{"core/replica/reconfigure.go", "l.rescue.PrepareToPark(&next, l.saved) && (!loses || !l.r.host.rescues.ShuttingDown())", "(!loses || !l.r.host.rescues.ShuttingDown()) && l.rescue.PrepareToPark(&next, l.saved)"}},
	{"all shards park in the last seconds", []catcher{simulated("TestEveryShardParksInTime", "lose their majority")},
		edit{"core/replica/rescue/parkingqueue.go", "start -= p.rehearsal.pace", ""}},
	{"voters that are known to be gone still count", []catcher{
		story("demotion_before_a_crash", "members [1 2 3 4 5]"), simulated("TestAShardOutlivesTwoNoticesAndACrash", "cost the shard its majority"),
	}, edit{"core/membership/next.go", "\tdemote(&next, conditions)\n", ""}},
}

func TestLastCopyMutants(t *testing.T) {
	t.Parallel()
	for _, m := range lastCopyMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			for _, c := range m.caughtBy {
				c.catch(t, m.edit)
			}
		})
	}
}
