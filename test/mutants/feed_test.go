package mutants

import "testing"

// The simulation's checks of the feed.
const (
	feedDiffers = "the feed does not rebuild a shard"
	feedTorn    = "a prefix of the feed has half of a transaction"
	feedOmits   = "the feed lacks a confirmed write, or has one twice"
	feedHasGap  = "the feed has a gap without a cause"
)

func TestFeedMutantsInSeeds(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		caughtBy string
		edit     edit
	}{
		"a checkpoint leaves the fresh changes out": {"a shard miscounts its bytes",
			edit{"core/replica/serve/shard.go", "\ts.settleFresh()\n\ts.frozen.Top,", "\ts.fresh = nil\n\ts.frozen.Top,"}},
		"a snapshot leaves the fresh changes out": {"a shard miscounts its bytes",
			edit{"core/replica/serve/shard.go", "\ts.settleFresh()\n\treturn []*rows.Layer", "\treturn []*rows.Layer"}},
		"changes are deleted once they are fetched": {feedHasGap,
			edit{"core/replica/serve/fetch.go", "l.noteShipped(asked.Shipped)", "l.noteShipped(asked.After)"}},
		"a child begins with its feed off": {feedHasGap,
			edit{"core/replica/serve/backlog.go", "\tif !f.on() {\n\t\treturn nil", "\tif true {\n\t\treturn nil"}},
		"a recovery keeps the feed's numbers": {"a recovery made no gap in the feed",
			edit{"core/replica/recover.go", "s.Ledger.RestartFeed(s.Applied + 1)", ""}},
		"a transaction's parts are not tied": {feedTorn,
			edit{"core/replica/serve/feed.go", "return committed && (", "return false && committed && ("}},
		"a commit is not captured": {feedDiffers,
			edit{"redis/command/staged.go", "x.touchCommitted(start, edits)", "_, _ = start, edits"}},
		"the sweep is not captured": {feedDiffers,
			edit{"redis/command/upkeep.go", "\tx.capture()\n", ""}},
		"a train's requests share their records": {feedOmits,
			edit{"redis/txn/plan.go", "marksRequests: format >= cluster.Format9", "marksRequests: false && format >= cluster.Format9"}},
		"a trim keeps its rows": {"a shard miscounts its bytes",
			edit{"core/replica/serve/backlog.go", "row <= t.Row && (row < firstFresh", "row < t.Row && (row < firstFresh"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := writeOverlay(t, []edit{m.edit})
			if *plant {
				catchInSeeds(t, b, m.caughtBy, "-feed")
			}
		})
	}
}

func TestFeedMutants(t *testing.T) {
	t.Parallel()
	ordered := func(prints string) catcher { return catcher{"ops/feed/order", "^Test", prints} }
	rebuilt := func(prints string) catcher { return catcher{"driver/gateway", "^TestTheFeedRebuildsEveryKey$", prints} }
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"a part waits for nothing in its shard": {ordered("out of order"),
			edit{"ops/feed/order/release.go", "sh.unready[0].Part.LockedAt < front.Index", "true"}},
		"a part waits for all before it": {ordered("stuck"),
			edit{"ops/feed/order/release.go", "sh.unready[0].Part.LockedAt < front.Index", "false"}},
		"a child does not wait for its parent": {ordered("out of order"),
			edit{"ops/feed/order/release.go", "if parent.released < it.Number && !exhausted {", "if false && !exhausted {"}},
		"a page from before the commit proves a part missing": {ordered("a gap without a cause"),
			edit{"ops/feed/order/release.go", "sh.provenAt > t.seenAt && ", "sh.provenAt > 0 && "}},
		"a new shipper repeats the parts that were ahead": {ordered("FAIL"),
			edit{"ops/feed/order/order.go", "if slices.Contains(sh.ahead, it.Number) {", "if false {"}},
		"shards are told of a segment before it is stored": {ordered("a gap without a cause"),
			edit{"ops/feed/order/order.go", "Shipped: sh.shipped,", "Shipped: sh.cut,"}},
		"a leap is no gap": {ordered("silent"),
			edit{"ops/feed/order/order.go", "case sh.fetched == 0 && p.Newborn:", "case true:"}},
		"a lost history comes behind its gap": {ordered("while the lost part was held"),
			edit{"ops/feed/order/order.go", "it.why = why", "it.why = \"\""}},
		"a field's expiry is not told": {rebuilt("differs"),
			edit{"redis/keyspace/touches.go", "if expires { // HSET", "if false && expires { // HSET"}},
		"a move is not told": {rebuilt("differs"),
			edit{"redis/keyspace/head.go", "t.From = from.AppendKey(nil)", "_ = t"}},
		"tokens are left out": {rebuilt("differs"),
			edit{"redis/keyspace/touches.go", "h.Class == KeyRows || h.IsToken() ||", "h.Class == KeyRows ||"}},
		"a command that has failed leaves its edits": {rebuilt("index out of range"),
			edit{"redis/keyspace/access.go", "x.ForgetTouches(m.touches)", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}

// These bugs misdate the feed, or let a position pass for one in another history.
func TestFeedClockAndHistoryMutants(t *testing.T) {
	t.Parallel()
	const reading, chain, until = "ops/backup/feedreading.go", "ops/feed/chain.go", "ops/backup/until.go"
	by := func(pkg, test string) catcher { return catcher{pkg, "^" + test, "--- FAIL"} }
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"a shard takes any mark for its own": {catcher{"lab/detsim", "^TestAStartFromSnapshotsMakesAGap", "is not as its history"},
			edit{"core/replica/serve/fetch.go", "page.Rewound = own != asked.Seen", "_ = own"}},
		"a silent shard holds no segment back": {catcher{"lab/detsim", "^TestTheFeedRebuildsEveryShard$", "reaches a moment without a write"},
			edit{"ops/feed/order/dates.go", "until := cell.spell(sh.through)", "until := cell.Date"}},
		"a change has no lead": {catcher{"lab/detsim", "^TestAStepOfAllClocksChangesNoLifetime", "expires at"},
			edit{"core/replica/serve/feed.go", "Lead: g.lead, ", ""}},
		"a leader ignores the date of the gateway's last write": {by("lab/detsim", "TestAWriteIsNotDatedBefore"),
			edit{"core/replica/serve/writes.go", "l.front.noteAfter(q.After)", "l.front.noteAfter(0)"}},
		"small backlogs stay in a thin rescue": {by("lab/detsim", "TestLateChangesAreGivenUpOnly"),
			edit{"core/replica/feedspace.go", "if takesRoom || takesTime {", "if takesRoom || (takesTime && false) {"}},
		"a late backlog stays in a wave": {by("lab/detsim", "TestOnlyALateBacklog"),
			edit{"core/replica/feedspace.go", "r.leader == nil || !late ||", "r.leader == nil || !late || true ||"}},
		"parts in a gap are awaited": {by("ops/feed/order", "TestPartsThatWereDropped"),
			edit{"ops/feed/order/order.go", "\ts.dropPartsInGaps(sh)\n", ""}},
		"a writer does not look at its place": {by("ops/feed", "TestNoSegmentCountsAsStored"),
			edit{chain, "err = c.checkStored(ctx, sum)", "_ = sum"}},
		"a bookmark has no digest": {by("ops/backup", "TestNoReaderGoesOnInARewrittenFeed"),
			edit{reading, "feed.After(place, b.Segment-1, b.Digest)", `feed.After(place, b.Segment-1, "")`}},
		"a base has no digest": {by("ops/backup", "TestABaseOfAnotherFeedIsNone"),
			edit{"ops/backup/tie.go", "m.Segment, m.Tied().Digest)", `m.Segment, "")`}},
		"expiries keep their leads": {by("ops/backup", "TestAStepOfTheClocksChangesNoRestore"),
			edit{reading, "if known && c.HasLead && lead != c.Lead {", "if known && false {"}},
		"a second region goes by its present lead": {by("ops/backup", "TestAStepOfEitherRegionsClocks"),
			edit{"ops/follow/regionapply.go", "s.leads = r.current().OwnLeads", ""}},
		"a reboot moves the past": {by("ops/backup", "TestARebootMovesNoDate"),
			edit{"ops/clock/epochs.go", "leads[believed] = all[believed].Lead", "leads[believed] = all[len(all)-1].Lead"}},
		"an undo takes later writes": {by("ops/backup", "TestAnUndoTouchesOnly"),
			edit{until, "c.undo != nil && c.undo.precedes(step)", "c.undo != nil"}},
		"a revival is no setback": {by("ops/backup", "TestASecondRegionIsRefilledAfterAStartFromSnapshots"),
			edit{"ops/follow/setbacks.go", "return revived || ", "return revived && false || "}},
		"pruning deletes the last base": {by("ops/backup", "TestPruningKeepsTheNewestBase"),
			edit{"ops/backup/prune.go", "isBase := base != nil &&", "isBase := false && base != nil &&"}},
		"a move out skips its last comparison": {by("ops/backup", "TestAMoveOutComparesTheKeys"),
			edit{"ops/follow/outflow.go", "proof.complete(ctx), proof", "proof"}},
		"no BITFIELD is noted": {by("ops/follow", "TestAStringThatAFailedBitfieldPads"),
			edit{"ops/follow/paddings.go", `case name == "bitfield" &&`, `case false &&`}},
		"refused keys are kept": {by("ops/backup", "TestKeysThatTheServerCallsExpired"),
			edit{"ops/backup/s3.go", "renewKeys: keys.Invalidate", "renewKeys: func() {}"}},
		"an archived file stops a series": {by("ops/backup", "TestASeriesGoesOnPastArchivedFiles"),
			edit{"ops/backup/lenders.go", ", errors.Is(err, errArchived):", ":"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
