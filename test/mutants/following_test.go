package mutants

import (
	"os/exec"
	"regexp"
	"testing"
)

// These bugs make a cluster differ from the server that it follows.
func TestFollowingMutants(t *testing.T) {
	t.Parallel()
	const follow, shard, door = "ops/follow", "redis/ingest/following.go", "redis/command/door.go"
	onRealServers := regexp.MustCompile("AnotherUse|LateFence|SlowCutOver")
	once := catcher{follow, "^TestEachChangeAppliesOnceThroughKillsAndSplits$", "want"}
	repeated := catcher{follow, "^TestAChangeWhoseAnswerWasLostAppliesOnce$", "get counter: got"}
	moved := catcher{follow, "^TestAMovesSourceStaysUntilItsDestinationIsSaved$", `exists source: got ":0`}
	lifetimes := catcher{follow, "^TestNothingExpiresUntilTheClusterOpens$", "want"}
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"a repeated change applies again":         {repeated, edit{shard, "position <= *reached {\n\t\t\tcontinue", "position < *reached {\n\t\t\tcontinue"}},
		"a child has no pact":                     {once, edit{"redis/command/upkeep.go", "keyspace.PactName, leasesName", "leasesName"}},
		"a move's source may pass its other half": {moved, edit{"ops/follow/across.go", "err = r.flushKey(ctx, []byte(to.name))", "_ = to"}},
		"the sweep takes a follower's keys":       {lifetimes, edit{door, "x.Shut && h.Class == keyspace.KeyRows", "false"}},
		"a follower's keys expire":                {lifetimes, edit{"redis/keyspace/head.go", "if x.Following {", "if false {"}},
		"a command without the flag changes a shut shard": {catcher{follow, "^TestNoClientChangesARowOfAShutShard$", "want"},
			edit{door, "if len(x.Tx.Changes()) > before.Changes {", "if false {"}},
		"an earlier run goes on writing": {catcher{follow, "^TestOnlyTheLatestRunWritesAndOnlyUntilTheEnd$", "want"},
			edit{shard, "case p.Runner != a.Runner:", "case false:"}},
		"a gateway may end a follow": {catcher{follow, "^TestOnlyAnOperatorShutsOrOpens$", "want"},
			edit{shard, "case !x.Operator:\n\t\treturn errNoOperator\n\tcase asked", "case false:\n\t\treturn errNoOperator\n\tcase asked"}},
		"any server passes for the plan's": {catcher{follow, "^TestAnotherSourceThanThePlansIsRefused$", "want"},
			edit{"ops/follow/succession.go", "case master.process != s.process:", "case false:"}},
		"a replica that has left may succeed": {catcher{follow, "^TestAReplicaThatWasPutToAnotherUseIsNotFollowed$", "want"},
			edit{"ops/follow/succession.go", "p, last := f.part, f.part.Addrs[0]", "p, last := f.part, f.part.Addrs[0]\n\tp.Heirs = p.Addrs"}},
		"a cut-over is finished without its fence": {catcher{follow, "^TestACutOverIsFinishedOnlyBehindItsFence$", "want"},
			edit{"ops/follow/cutover.go", "if !writesStopped {", "if false {"}},
		"earlier connections outlive a lifting": {catcher{follow, "^TestALateFenceDoesNotOutliveItsLifting$", "want"},
			edit{"ops/follow/fence.go", "&& turn < before &&", "&& turn+1 < before &&"}},
		"a cut-over that was overtaken lifts the fence": {catcher{follow, "^TestASlowCutOverDoesNotLiftTheFenceOfAnother$", "want"},
			edit{"ops/follow/fence.go", "f.setFence(p.conn, f.turn.number, true)", "f.setFence(p.conn, 0, true)"}},
		"a child is open": {catcher{"core/replica/serve", "^TestTheDoorLastsThroughCopiesAndSplits$", "want"},
			edit{"core/replica/serve/halves.go", " Shut: l.Shut,", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := exec.LookPath("valkey-server"); err != nil && *plant && onRealServers.MatchString(m.caughtBy.test) {
				t.Skip("this needs valkey-server 9 on PATH")
			}
			m.caughtBy.catch(t, m.edit)
		})
	}
}
