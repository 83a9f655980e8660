package backup

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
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

func TestNoSnapshotThatWasKeptForAnEarlierBackupIsTaken(t *testing.T) {
	for name, c := range map[string]struct {
		heard   []wire.Cut
		unheard bool
		want    error
	}{
		"it had heard of this cut":                {[]wire.Cut{50}, false, nil},
		"and then of a later one":                 {[]wire.Cut{50, 90}, false, nil},
		"only of a higher one":                    {[]wire.Cut{90}, false, errNotKept},
		"of a higher one that is known to follow": {[]wire.Cut{90}, true, nil},
	} {
		kept := replica.State{Applied: 10}
		for _, cut := range c.heard {
			kept.Ledger.Txns = kept.Ledger.Txns.Apply(&wire.Step{Kind: wire.Announce, Cut: cut}, 1)
		}
		r := &reader{cut: &Cut{Number: 50, Unheard: c.unheard}}
		if err := r.accept(moment{Request: wire.SnapshotRequest{Cut: 50, MinIndex: 20}, told: true}, &kept); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestACutIsLostThoughOneVoterIsDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var holding admin.Holding
		for id := range cluster.NodeID(5) {
			holding.Voters = append(holding.Voters, &cluster.Machine{ID: id + 1})
		}
		r := &reader{patience: time.Minute, machines: &machines{cluster: commandtest.NewCluster(1), failed: map[cluster.NodeID]time.Time{}}}
		for _, wantLost := range []bool{false, true} {
			r.cells = map[cluster.CellID]*cellMap{0: {holdings: map[cluster.ShardID]admin.Holding{0: holding}, asked: time.Now()}}
			err := r.tryVoters(t.Context(), moment{}, func(m *cluster.Machine, _ moment) error {
				if m.ID == 5 {
					return io.EOF
				}
				return errNotKept
			})
			if errors.Is(err, errCutLost) != wantLost {
				t.Fatalf("got %v, though lost should be %v", err, wantLost)
			}
			time.Sleep(r.patience / 2)
		}
	})
}
