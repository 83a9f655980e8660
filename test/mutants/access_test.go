package mutants

import "testing"

// These bugs give a user, or a holder of the gateways' secret, more than it was granted.
func TestAccessMutants(t *testing.T) {
	t.Parallel()
	const gateway, transport = "driver/gateway", "driver/transport"
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"a script goes without its rights": {catcher{gateway, "^TestRightsHoldInScripts$", "secret"},
			edit{"redis/conn/scripts.go", "s.confine(c.login.user.Rights, sha, eval[1])", "eval[1][:]"}},
		"a queued script keeps rights that were taken away": {catcher{gateway, "^TestAChangeOfRightsReachesOpenConnections$", "want"},
			edit{"redis/command/confine.go", "r.Confine(sent[at]", "earlier.Confine(sent[at]"}},
		"nothing tells a subscriber of new rights": {catcher{gateway, "^TestAChangeOfRightsReachesOpenConnections$", "want"},
			edit{"redis/conn/login.go", "[0]), args) != nil", "[0]), args) != nil && false"}},
		"users share their tokens": {catcher{gateway, "^TestEachUserHasItsOwnTokens$", "want 2"},
			edit{"redis/conn/once.go", "c.login.user.Token(o.Token)", "o.Token"}},
		"events name anybody's keys": {catcher{gateway, "^TestAUserHearsOnlyOfKeysThatItMayRead$", "other"},
			edit{"redis/command/rights.go", "&& r.Hides(payload)", "&& false"}},
		"a gateway's connection carries anything": {catcher{transport, "^TestANodeTakesOnlyAGatewaysMessagesWithTheirSecret$", "the node took"},
			edit{"driver/transport/lesser.go", "if !fromLesser {", "if true {"}},
		"a gateway's datagram carries anything": {catcher{transport, "^TestADatagramCarriesOnlyWhatItsConnectionMay$", "the node took"},
			edit{"driver/transport/datagrams.go", "c.check(f)", "checkFrame(false, f)"}},
		"the gateways' key is taken from whoever listens": {catcher{transport, "^TestTheGatewaysSecretOpensNoCopyAndPassesForNoNode$", "dialled it"},
			edit{"driver/transport/connect.go", "!dialled && wanted", "dialled || wanted"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
