package mutants

import "testing"

const (
	gatewaysTakeover = "core/router/takeover.go"
	votersTakeover   = "core/replica/elect/takeover.go"
)

// These bugs in takeovers break a promise, on seeds that were not made for them.
var unsafeTakeoverMutants = []struct {
	name, caughtBy string
	edit           edit
}{
	{"a roll that counts as the votes", notLinearizable, edit{votersTakeover, "\te.raft.CampaignAfter(term)\n", `e.raft.CampaignAfter(term)
		for _, m := range e.config.Members {
			e.raft.Step(&wire.ShardMessage{Kind: wire.VoteReply, From: m.ID, To: e.self, Term: term + 1})
		}
	`}},
	{"a write that is taken over under a new number", notLinearizable, edit{gatewaysTakeover, "\t\t\tr.abandon(c)\n", `r.abandon(c)
		if delete(r.calls, c.seq); c.Write {
			s.writes.remove(writeLink, c)
		}
		r.address(c, s)
	`}},
}

// Each of these is caught by the test of the risk that it lets in.
var takeoverMutants = []struct {
	name     string
	caughtBy catcher
	edit     edit
}{
	{"a write that is taken over forgets its first attempt", catcher{"core/router", "^TestAWriteThatWasTakenOverMayHaveApplied$", "not applied"},
		edit{gatewaysTakeover, "\t\t\tr.abandon(c)\n", "c.detach()\n"}},
	{"a leader that misses every roll", simulated("TestAWaitForFollowersDeposesNobody", "want none"),
		edit{votersTakeover, "case s.Leads:\n", "case s.Leads:\nreply.Status = wire.Declined\ncase false:\n"}},
	{"an urge that ends any term", simulated("TestAllGatewaysTogetherCauseFewElections", "terms have passed"),
		edit{votersTakeover, "if s.Term > term ||", "if term = max(term, s.Term) + 1; false ||"}},
	{"a shard whose patience never grows", simulated("TestAShardThatOverloadsEveryLeaderDoesNotStorm", "takeovers in each second"),
		edit{votersTakeover, "wait := e.patience.at(e.now())", "wait := 0 * e.patience.at(e.now())"}},
	{"no patience with a leader that sends a large value", simulated("TestLargeValuesOnThinLinksAreNotTakenOverAgainAndAgain", "it was taken over"),
		edit{votersTakeover, "leader.ArrivingAt != 0", "false"}},
	{"takeovers carry a fatal request to every voter", simulated("TestARequestThatEndsLeadersStopsAtTwo", "machines died"),
		edit{"core/router/holders.go", "\tif !hs.full() || hs.has(to) {\n", "if true {\n"}},
	{"a request that two nodes still run goes to a third", simulated("TestASlowHarmfulRequestCostsTwoNodes", "nodes ran it"),
		edit{"core/router/holders.go", "\tif latest == nil {\n", "if true {\n"}},
	{"a deposed leader refuses a request that it still runs", simulated("TestASlowHarmfulRequestCostsTwoNodes", "nodes ran it"),
		edit{"core/replica/serve/requests.go", " && f.isRunning(q) {", " && false {"}},
	{"a request's next try forgets its holders", simulated("TestASlowHarmfulRequestCostsTwoNodes", "nodes ran it"),
		edit{"core/router/holders.go", "\t\tc.holders = *last\n", ""}},
	{"roll calls during an upgrade", simulated("TestBeforeFormat8OnlyVerdictsReplaceALeader", "the roll was called"),
		edit{gatewaysTakeover, "s.cell.format < cluster.Format8", "s.cell.format < cluster.Format7"}},
}

func TestTakeoverMutants(t *testing.T) {
	t.Parallel()
	for _, m := range unsafeTakeoverMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlay := writeOverlay(t, []edit{m.edit})
			if *plant {
				catchInSeeds(t, overlay, m.caughtBy)
			}
		})
	}
	for _, m := range takeoverMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
