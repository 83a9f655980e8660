package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A backup copies a parked shard without telling it of its cut, and looks at it again at its end.
func TestABackupCanTellOfACommitInAParkedShard(t *testing.T) {
	const cut = 7
	for _, carried := range []wire.Cut{0, cut} {
		w := newStory(t)
		for _, line := range []string{"cluster 5 5", "notice 4s 3 4 5", "wait 900ms", "send 1 prepare P1 SET a one", "wait 3s", "poweroff 3 4 5", "wait 1s"} {
			words := strings.Fields(line)
			w.do(words[0], words[1:])
		}
		commit := w.parseStep([]string{"commit", "P1"})
		commit.Cut = carried
		look := func(m *machine) (prepared bool, lastStep uint64) {
			s, err := m.host.OpenSnapshot(&wire.SnapshotRequest{Class: wire.Backup, Cut: cut, StateOnly: true})
			if err != nil {
				t.Fatal(err)
			}
			state, err := DecodeState(s.State)
			if err != nil || !state.Config.Parked() {
				t.Fatalf("the shard is not parked: %v", err)
			}
			return state.Ledger.Txns.Get(commit.ID).Prepared(), state.Ledger.Txns.Cuts().LastStep
		}
		prepared, before := look(w.machines[0])
		if !prepared {
			t.Fatal("the transaction is not prepared")
		}
		w.machines[0].host.Serving.TakeErrand(&wire.Errand{Step: commit.Append(nil)})
		w.run(time.Second)
		for _, m := range w.machines[:2] {
			if m.replica().state.Ledger.Txns.Get(commit.ID).Prepared() {
				t.Errorf("with cut %d, %s has not committed it", carried, m.Addr)
			}
			// A commit from after the cut must not show. One from before must, so that the backup begins again.
			if prepared, last := look(m); prepared != (carried == cut) || (last == before) != prepared {
				t.Errorf("with cut %d, %s shows it as prepared: %t, and the last step went from %d to %d", carried, m.Addr, prepared, before, last)
			}
		}
	}
}
