package backup

import (
	"context"
	"errors"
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

// decisions is what a shard had of each open transaction before the cut, without its rows.
type decisions map[wire.TxnID]*txns.Txn

func (r *reader) noteDecisions(shard cluster.ShardID, state *replica.State) {
	open := decisions{}
	for _, txn := range state.Ledger.Txns.All() {
		open[txn.ID] = &txns.Txn{Step: wire.Step{Kind: txn.Kind, Shards: txn.Shards}}
	}
	r.decisions.Store(shard, open)
}

func (r *reader) decisionsOf(shard cluster.ShardID) decisions {
	known, _ := r.decisions.Load(shard)
	open, _ := known.(decisions)
	return open
}

// consult learns the decisions of some homes, and where one has only a try, those of that transaction's other shards.
// It goes on past one that does not answer, and returns its error.
func (r *reader) consult(ctx context.Context, homes []cluster.ShardID) (failure error) {
	learn := func(shards []cluster.ShardID) (others []cluster.ShardID) {
		for _, shard := range slices.Compact(slices.Sorted(slices.Values(shards))) {
			if r.decisionsOf(shard) == nil {
				if _, err := r.stateBefore(ctx, shard); errors.Is(err, errBornLate) {
					r.decisions.Store(shard, decisions{})
				} else if err != nil {
					failure = fmt.Errorf("learn from shard %d whether a transaction has committed: %w", shard, err)
				}
			}
			for _, txn := range r.decisionsOf(shard) {
				if txn.Is(wire.Try) {
					others = append(others, txn.Shards...)
				}
			}
		}
		return others
	}
	learn(learn(homes))
	return failure
}

func (r *reader) decided(txn *txns.Txn) bool {
	return txn.CommittedIn(func(shard cluster.ShardID) *txns.Txn { return r.decisionsOf(shard)[txn.ID] })
}
