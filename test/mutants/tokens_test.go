package mutants

import "testing"

// TestTokenMutants plants bugs in request tokens.
func TestTokenMutants(t *testing.T) {
	t.Parallel()
	const onceFile = "redis/command/once.go"
	for name, edits := range map[string][]edit{
		"a token that is not recorded across shards": {{onceFile, "if err != nil || !record {", "if err != nil || !record || x.image() != nil {"}},
		"a transaction that leaves no record":        {{"redis/command/transaction.go", "return true, runQueued(", "return false, runQueued("}},
		"a token that is forgotten after a second":   {{onceFile, "TokenLife = 10 * time.Minute", "TokenLife = time.Second"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if overlay := writeOverlay(t, edits); *plant {
				catchInTest(t, overlay, "an order with a token did not apply exactly once", "-run", "TestOrdersThatAreSentAgainApplyOnce", "-all-seeds")
			}
		})
	}
}
