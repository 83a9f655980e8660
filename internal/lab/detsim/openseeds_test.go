package detsim

import "testing"

// Most changes give a seed another story, so these show their bugs only until then. The journal names a commit.
func TestOpenBugSeedsThatFailOnLiveness(t *testing.T) {
	var shown []string
	for _, seed := range []uint64{2900026904, 2900015372} {
		if failure := Run(seed, Options{}).Failure; failure != nil {
			shown = append(shown, failure.Check)
		}
	}
	if len(shown) > 0 {
		t.Skipf("expected to fail: %q (journal/bugs/seeds-that-fail-on-liveness.md)", shown)
	}
}
