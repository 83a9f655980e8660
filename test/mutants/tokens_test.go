package mutants

import "testing"

// TestTokenMutants plants bugs in request tokens.
func TestTokenMutants(t *testing.T) {
	t.Parallel()
	const onceFile = "redis/command/once.go"
	for name, edits := range map[string][]edit{
		"a token that is not recorded across shards": {{onceFile, "if err != nil || !record {", "if err != nil || !record || x.image() != nil {"}},
		"a transaction that leaves no record":        {{"redis/command/transaction.go", "return true, runQueued(", "return false, runQueued("}},
		"a token that is forgotten after a second":   {{onceFile, "life: TokenLife.Milliseconds(), unit", "life: 1000, unit"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if overlay := writeOverlay(t, edits); *plant {
				catchInTest(t, overlay, "an order with a token did not apply exactly once", "-run", "TestOrdersThatAreSentAgainApplyOnce", "-all-seeds")
			}
		})
	}
}

// TestOvertakingMutants plants bugs in the return of slow jobs, which only the stories of package replica are slow enough for.
func TestOvertakingMutants(t *testing.T) {
	t.Parallel()
	const running = "TestARunningScriptGoesBackForALaterWriteThatChangesNothing"
	t.Run("a slow job that overlooks what later writes have read", func(t *testing.T) {
		catcher{"core/replica", running, "the script got"}.catch(t, edit{"core/replica/serve/looks.go", "for _, l := range all {", "for _, l := range all[:0] {"})
	})
	t.Run("a claim that lets such writes pass", func(t *testing.T) {
		catcher{"core/replica", running, "its next attempt got"}.catch(t, edit{"core/replica/serve/claims.go", "if c.writes.Contains(row) {", "if false && c.writes.Contains(row) {"})
	})
}

func TestHiddenTokenMutant(t *testing.T) {
	t.Parallel()
	catcher{"redis/conn", "^TestAWorkersWriteThatMetALimitDoesNotLandBehindTheNext$", "the key holds"}.catch(t, edit{"redis/command/once.go", "spendsNoToken(err) && !o.hidden()", "spendsNoToken(err)"})
}

func TestOutgrownTokenMutant(t *testing.T) {
	t.Parallel()
	catcher{"redis/conn", "^TestAWorkersReplyThatOutgrowsItsTokenKeepsItsPlace$", "took 0 values"}.catch(t,
		edit{"redis/command/once.go", "if o.hidden() {", "if false {"}, edit{"redis/conn/results.go", "i == len(results)-1 &&", "i == len(b.ops)-1 &&"})
}
