package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A shard that has lost writes cannot say whether it saved or refused a try, so the others drop those that they have not applied.
// The plan names them, since their clients may have been told UNKNOWN.

// findStranded sets a plan's Stranded. It asks every cell, since transactions cross them.
func (c *Client) findStranded(ctx context.Context, plan *Recovery, id cluster.ID, answering []cluster.Machine) error {
	answers, err := askAll[wire.Inspection](ctx, c, id, (&census{answering: answering}).contacts(), c.timeout, &wire.Inspect{All: true, Pending: true})
	if err != nil {
		return fmt.Errorf("ask for the transactions that are open: %w", err)
	}
	var pending []wire.Pending
	for _, answer := range answers { // a majority has each saved try, so a late answer hides none
		pending = append(pending, answer.Pending...)
	}
	plan.strand(pending)
	return nil
}

func (r *Recovery) strand(pending []wire.Pending) {
	risky, homes := map[cluster.ShardID]bool{}, map[cluster.ShardID]bool{}
	for _, repair := range r.Repairs {
		risky[repair.Shard()] = repair.Loss != NoLoss
	}
	for _, p := range pending {
		homes[p.Home] = homes[p.Home] || risky[p.Home] || slices.ContainsFunc(p.Others, func(shard cluster.ShardID) bool { return risky[shard] })
	}
	r.Stranded = map[cluster.ShardID][]string{}
	for _, p := range pending {
		if !homes[p.Home] || risky[p.Shard] {
			continue
		}
		keys := r.Stranded[p.Shard]
		for _, row := range p.Rows {
			if key, ok := command.KeyOfRow(row); ok {
				keys = append(keys, string(key))
			}
		}
		slices.Sort(keys)
		r.Stranded[p.Shard] = slices.Compact(keys)
	}
}

func (r *Recovery) describeStranded() (lines []string) {
	for _, shard := range slices.Sorted(maps.Keys(r.Stranded)) {
		lines = append(lines, fmt.Sprintf("Release %s from its open transactions with those; a saved write COULD BE MISSING, of keys such as %s.",
			ShardLabel(shard), strings.Trim(fmt.Sprintf("%q", r.Stranded[shard]), "[]")))
	}
	return lines
}
