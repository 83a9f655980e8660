package serve

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// A read across shards that has met a lock checks its absent keys at the end of the log.
func TestADeletionIsSeenBeneathProposedEntries(t *testing.T) {
	deleting := func(key string) *rows.Layer {
		layer := rows.NewLayer()
		layer.Set(rows.Change{Key: []byte(key)})
		return layer
	}
	l := &Leader{shard: &Shard{}}
	l.shard.frozen = rows.Overlay{Top: deleting("frozen"), Base: rows.Empty{}}
	l.shard.recent = rows.Overlay{Top: deleting("applied"), Base: &l.shard.frozen}
	l.proposed = append(l.proposed, &proposal{Overlay: rows.Overlay{Top: deleting("proposed"), Base: l.proposedRows()}})
	var tx rows.Tx
	tx.Begin(rows.Overlay{Top: l.gatheredRows(), Base: l.proposedRows()})
	for key, want := range map[string]bool{"frozen": true, "applied": true, "proposed": true, "other": false} {
		if got := tx.HasChange([]byte(key)); got != want {
			t.Errorf("%s: got %t", key, got)
		}
	}
}
