package mutants

import "testing"

func TestGrowthMutants(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"a seat takes the vote of a machine with no room for a standby": {planned("TestMovesComeToRestOnTinyDisks", "never end"),
			edit{"core/planner/teams.go", " && from.fill(p.largest) <= cluster.StandbyFill", ""}},
		"shards split in a wave": {planned("TestNoSplitInAWave", "splits during the notice"),
			edit{"core/planner/splits.go", "!ripe || x.wave ||", "!ripe ||"}},
		"one large tag is split without end": {planned("TestOneLargeTagIsNotSplitForEver", "24 shards became"),
			edit{"core/planner/splits.go", "narrowest = 64", "narrowest = 1 << 20"}},
		"two histories serve in two cells": {planned("TestTwoHistoriesInTwoCellsAreHalted", "halts"),
			edit{"base/wire/tidings.go", "h.Serves && other.Serves", "false"}},
		"a guest's notice is not heard": {simulated("TestAShardOutlivesItsGuestsWithoutTidings", "a shard was lost"),
			edit{"core/roster/roster.go", "m.Cell != cmp.Or(p, r.self).Cell", "m.Cell != r.self.Cell"}},
		"a cell that is reclaimed keeps its shards": {simulated("TestShardsLeaveAnAddedCellThatIsReclaimed", ""),
			edit{"core/planner/next.go", "opening.abroad = true", ""}},
		"a cell that has only begun is no refuge": {simulated("TestADoomedCellGivesItsShardsToOneThatHasOnlyBegun", ""),
			edit{"core/planner/handover.go", "(h.needed && slices", "(false && slices"}},
		"a cell that has only begun helps only one that has no machine left": {simulated("TestNoShardParksBesideACellThatHasOnlyBegun", "was parked"),
			edit{"core/planner/planner.go", "return row.Needy || ", "return "}},
		"hinted machines take nothing from another cell": {simulated("TestACellWithHintsTakesRescues", "was lost"),
			edit{"core/planner/berths.go", "range g.willing", "range g.takers"}},
		"founded cells keep to themselves": {simulated("TestFoundedCellsRescueEachOther", "was lost"),
			edit{"core/planner/handover.go", "return h.mayAsk && h.inNeed()", "return false"}},
		"a berth's window is filled once for each tidings": {simulated("TestADoomedCellHandsOverAtThePaceOfTheLinks", "a shard was"),
			edit{"core/planner/intake.go", "open := f.ready(m) &&", "open := f.ready(m) && (!m.guest || f.now-m.heardAt < 15*time.Millisecond) &&"}},
		"no spare copy gives way to another cell's rescue": {simulated("TestSpareCopiesGiveWayToAnotherCell", "a shard was"),
			edit{"core/planner/neighbours.go", "n.takeWants(t); ", ""}},
		"a doomed standby bars its pool": {simulated("TestADoomedStandbyGivesUpItsPool", "was parked"),
			edit{"core/planner/lending.go", "lenders&^o.vacated == 0 ||", "true ||"}},
		"a stopped cell goes without a word": {simulated("TestACellThatIsStoppedSaysThatItIsVacant", "calls [] vacant"),
			edit{"core/node/farewell.go", "if n.host == nil ||", "if true ||"}},
		"a doomed learner bars its pool": {simulated("TestADoomedLearnerGivesUpItsPool", "was lost"),
			edit{"core/planner/lending.go", "s.safe < cluster.SavePools && m.Departing()", "s.safe < cluster.SavePools && m.Departing() && false"}},
		"old disks of a founded cell do not wait for the others": {simulated("TestOldDisksOfAFoundedCellReviveNoShard", "two leaders in one term"),
			edit{"core/node/hearing.go", "(!s.cells.heardOther &&", "(false &&"}},
		"a standby makes way for a move that never comes": {simulated("TestAShardWithAGuestForItsZonesComesToRest", "never end"),
			edit{"core/planner/handover.go", "o.keepsZones(from, s.nodes[first(s.standby)])", "true"}},
		"salvaged copies stay in their cell": {simulated("TestCopiesAreSalvagedToAnotherCell", "was lost"),
			edit{"core/node/guests.go", "g.seekHeirs(); ", ""}},
		"an anchor that has been away is replaced like any guest": {simulated("TestAnAnchorInAnotherCellOutlastsARestart", "a restart costs anchors"),
			edit{"core/planner/handover.go", " || (s.standby.Has(i) && s.anchorAside)", ""}},
		"anchors are sought only in a shard's own cell": {simulated("TestShardsFindAnchorsInAnotherCell", "has no anchor"),
			edit{"core/planner/anchors.go", "o.abroad = true, true", "o.abroad = true, false"}},
		"the spread over zones is judged within a cell": {simulated("TestARepairKeepsTheZonesByAnotherCell", "in one zone"),
			edit{"core/planner/destination.go", " && o.asVoter(best) < zoneCrowded)", ")"}},
		"a machine is as full as one cell makes it": {catcher{"core/planner", "^TestAMachineIsAsFullAsAllCellsMakeIt$", "of its space"},
			edit{"core/planner/fleet.go", "m.bytes+m.others+more", "m.bytes+more"}},
		"a shard leaves its anchor behind": {simulated("TestTwoCellsAreAddedWhileServing", "a shard keeps a learner"),
			edit{"core/planner/handover.go", "o.anchor = from.OnDemand &&", "o.anchor = false &&"}},
		"an added cell begins at the oldest format": {simulated("TestTwoCellsAreAddedWhileServing", "is at format"),
			edit{"core/node/usher.go", "Required: atlas.RequiredFormat(), Vacant: true,", ""}},
		"a home ignores the claims of other cells": {simulated("TestTwoCellsAreAddedWhileServing", "calls a shard unavailable"),
			edit{"core/planner/neighbours.go", " && l.round != n.cells[cell].rounds", ""}},
		"an added cell counts only the shards that it has seen": {simulated("TestALostShardIsCountedByItsHome", "does not count"),
			edit{"core/planner/neighbours.go", "\t\texpect(n.p, id)\n", ""}},
		"no cell speaks of another's strays": {simulated("TestAStrayIsDeletedAfterItsShardHasLeftTheCell", "a stray replica remains"),
			edit{"core/planner/neighbours.go", "mostStrays = 256", "mostStrays = 0"}},
		"each cell keeps its own running time": {simulated("TestAllCellsKeepOneRunningTime", "running time trails"),
			edit{"core/node/census.go", "c.cells.grown() && c.mayGuide", "c.clock.Time() == 0 && c.mayGuide"}},
		"another cell's clock is taken as it is": {simulated("TestNewcomersBringNoOtherCellsTime", "live should be"),
			edit{"core/node/census.go", "answer.Move(scale.Trails - c.cells.trails())", "answer.Move(0)"}},
		"founded cells help each other only with growth on": {simulated("TestFoundedCellsRescueEachOtherWithGrowthOff", "was lost"),
			edit{"core/planner/planner.go", "mayAsk = len(atlas) > 1", "mayAsk = growth.CellMachines > 0 && len(atlas) > 1"}},
		"lifetimes leap with the running time": {simulated("TestCellsWithDifferentTimesKeepEachOthersLastCopies", "live should be"),
			edit{"core/replica/serve/shard.go", "return s.front.time - s.trails()", "return s.front.time"}},
		"a node that has missed a tie goes by its own time": {simulated("TestMachinesThatMissATieKeepShardsAndLifetimes", "live should be"),
			edit{"core/replica/serve/shard.go", "return s.front.scales.Of(s.origin).Awaited", "return false"}},
		"only the atlas tells that a source may be of another cell": {simulated("TestMachinesThatMissACallForHelpFetchItsShards", "a shard was"),
			edit{"core/node/node.go", "n.guests.ask(h.From, c.Sources...)", "if n.cells.grown() {\nn.guests.ask(h.From, c.Sources...)\n}"}},
		"a shutdown leaves no stop record in a small cell": {simulated("TestACellReturnsFromAShutdownAndAReboot", "stays down"),
			edit{"core/node/stopwitnesses.go", "return s.shutdownWitnesses()", "return s.fellowWitnesses()"}},
		"no clocks are tied": {simulated("TestCellsWithDifferentTimesKeepEachOthersShardsInService", "was lost"),
			edit{"core/node/atlas.go", "\t\tc.seekTies()\n", ""}},
		"no spare copy gives way to another cell's salvage": {simulated("TestSpareCopiesGiveWayToAnotherCellsSalvage", "was lost"),
			edit{"core/planner/shelter.go", "f.machines, f.guests", "f.machines"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
