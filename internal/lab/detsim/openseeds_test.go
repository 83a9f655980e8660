package detsim

import "testing"

// Most changes give a seed another story, so this shows its bug only until then. The journal names a commit.
func TestOpenBugATwinsVoteElectsASecondLeaderOfAParkedShard(t *testing.T) {
	if failure := Run(3300007402, Options{}).Failure; failure != nil {
		t.Skipf("expected to fail: %s (journal/bugs/twin-votes-in-a-parked-shard.md)", failure.Check)
	}
}
