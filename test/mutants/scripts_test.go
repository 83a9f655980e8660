package mutants

import "testing"

// TestScriptMutants plants bugs in scripts across tags.
func TestScriptMutants(t *testing.T) {
	t.Parallel()
	const (
		slipped                            = "scripts across tags did not take effect in one order"
		besideFile, requireFile, stageFile = "redis/command/beside.go", "redis/command/require.go", "redis/txn/stage.go"
	)
	for name, m := range map[string]struct {
		caughtBy string
		edit
	}{
		"changes that are staged though their keys have changed": {"a shard miscounts its bytes", edit{requireFile, "err != nil || x.Unsure || !bytes.Equal(x.Out[start:], held) {", "!x.Writable && !bytes.Equal(x.Out[start:], held) {"}},
		"changes that are staged without locks":                  {slipped + "|a shard miscounts its bytes", edit{requireFile, "if x.Writable {", "if x.Writable && version == 0 {"}},
		"a script that only reads and is not checked":            {slipped, edit{stageFile, "\t\tc.conclude(r.Replies, r)\n\tcase", "clear(c.visits)\nc.conclude(r.Replies, r)\ncase"}},
		"a new collection that keeps its pending stamp":          {slipped, edit{"redis/command/restamp.go", "binary.BigEndian.PutUint64(id, x.Stamp)", ""}},
		"a strayed script whose writes are kept":                 {notSerializable, edit{"redis/command/evaluator.go", "\t\tx.Undo(start)\n", "if x.Out = x.Out[:0]; !errors.Is(err, keyspace.ErrStrayed) {\nx.Undo(start)\n}\n"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if overlay := writeOverlay(t, []edit{m.edit}); *plant {
				catchInTest(t, overlay, m.caughtBy, "-run", "TestScriptsOnLargeAndUndeclaredKeys", "-all-seeds")
			}
		})
	}
	for name, m := range map[string]struct {
		test string
		edit
	}{
		"a scan that claims the rows that did not fit":     {"TestRowsThatTakeSeveralLapsAreAllSeen", edit{besideFile, "\t\t\t\tendAt(key)\n", ""}},
		"changes that are staged though a key has expired": {"TestAScriptBringsBackNothing", edit{stageFile, "c.timeIn(p, r, r.Unexpired))", "0)"}},
		"a lifetime that begins by an unsure time":         {"TestNoLifetimeBeginsByATimeThatMayTrail", edit{requireFile, " || x.Unsure", ""}},
	} {
		t.Run(name, func(t *testing.T) { catcher{"redis/txn", m.test, ", want "}.catch(t, m.edit) })
	}
	t.Run("a time that is claimed in no shard", func(t *testing.T) {
		catcher{"redis/txn", "TestScriptsOfAShardNeverShareATime", "were both told"}.catch(t, edit{stageFile, "if needed {", "if needed && false {"})
	})
	t.Run("a time that is claimed behind a later one", func(t *testing.T) {
		catcher{"redis/txn", "TestAScriptAcrossShardsIsLaterThanOneThatReadItsKeyFirst", "the key was absent"}.catch(t, edit{stageFile, "ClaimTime(claim, c.held)", "ClaimTime(claim, true)"})
	})
}
