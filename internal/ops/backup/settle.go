package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Settle commits, in a copy of a shard, each prepared transaction whose home had decided it before the cut.
// It returns the rows, and how many keys they hold.
func Settle(span rows.Span, state *replica.State, stored rows.Reader, decided func(*txns.Txn) bool) (settled rows.Reader, keys int64, err error) {
	changes, keys := rows.NewLayer(), state.Ledger.Keys
	for _, txn := range state.Ledger.Txns.All() {
		if !txn.Prepared() || !decided(txn) {
			continue
		}
		staged, addedKeys, err := command.StagedRows(txn.Body, span)
		if err != nil {
			return nil, 0, fmt.Errorf("read a prepared transaction: %w", err)
		}
		for _, c := range staged {
			changes.Set(c)
		}
		keys += addedKeys
	}
	return &rows.Overlay{Top: changes, Base: stored}, keys, nil
}

// homesOf returns the homes that say what becomes of the transactions prepared in a shard.
func homesOf(state *replica.State) (homes []cluster.ShardID) {
	for _, txn := range state.Ledger.Txns.All() {
		if txn.Prepared() && len(txn.Body) > 0 {
			homes = append(homes, txn.Home)
		}
	}
	return homes
}

// noteDecisions remembers the commit records that a shard had before the cut.
func (r *reader) noteDecisions(shard cluster.ShardID, state *replica.State) {
	var ids []wire.TxnID
	for _, txn := range state.Ledger.Txns.All() {
		if txn.Decided() {
			ids = append(ids, txn.ID)
		}
	}
	r.decisions.Store(shard, ids)
}

// consult learns the decisions of some homes. It goes on past one that does not answer, and returns its error.
func (r *reader) consult(ctx context.Context, homes []cluster.ShardID) (failure error) {
	for _, home := range slices.Compact(slices.Sorted(slices.Values(homes))) {
		if _, known := r.decisions.Load(home); known {
			continue
		}
		if _, err := r.stateBefore(ctx, home); err != nil {
			failure = fmt.Errorf("learn from shard %d whether a transaction has committed: %w", home, err)
		}
	}
	return failure
}

func (r *reader) decided(txn *txns.Txn) bool {
	known, _ := r.decisions.Load(txn.Home)
	ids, _ := known.([]wire.TxnID)
	return slices.Contains(ids, txn.ID)
}
