package backup

import (
	"errors"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// Shard 0 is a train's home. Shard 1 is parked, and has not heard of the cut.
func TestABackupDoesNotEndOnATryThatCanBeRecalled(t *testing.T) {
	type steps []wire.StepKind
	after := func(kinds steps) *replica.State {
		var state replica.State
		for i, kind := range kinds {
			state.Ledger.Txns = state.Ledger.Txns.Apply(&wire.Step{Kind: kind, ID: wire.TxnID{Number: 1}, Shards: []cluster.ShardID{1}}, uint64(i+1))
		}
		return &state
	}
	for name, c := range map[string]struct {
		home, parked steps
		want         error
	}{
		"both have only tried":  {steps{wire.Try}, steps{wire.Try}, errUnsettled},
		"a probe has frozen it": {steps{wire.Try}, steps{wire.Try, wire.Probe}, nil},
		"the home has decided":  {steps{wire.Try, wire.Decide}, steps{wire.Try}, nil},
		"the home lacks it":     {nil, steps{wire.Try}, nil},
	} {
		r, parked := &reader{}, after(c.parked)
		r.noteDecisions(0, after(c.home))
		r.noteDecisions(1, parked)
		if err := r.confirmState(t.Context(), parked, parked.Ledger.Txns.Cuts().LastStep); !errors.Is(err, c.want) || isFinal(err) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
