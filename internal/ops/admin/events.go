package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// askSettings returns the latest replica on any machine that tells the cluster's settings, or a zero one.
// It goes by earlier answers where there are some.
func (c *Client) askSettings(ctx context.Context, cells []*cellRecovery, answering []cluster.Machine) (latest wire.ReplicaFacts, err error) {
	var replicas []wire.ReplicaFacts
	others := census{answering: slices.Clone(answering)}
	for _, cell := range cells {
		for _, s := range cell.survivors {
			replicas = append(replicas, s.Replicas...)
			others.answering = slices.DeleteFunc(others.answering, func(m cluster.Machine) bool { return m.ID == s.Node })
		}
	}
	if len(cells) > 0 && len(others.answering) > 0 {
		answers, err := askAll[wire.Inspection](ctx, c, cells[0].spec.ID, others.contacts(), c.timeout, &wire.Inspect{All: true})
		if err != nil {
			return latest, fmt.Errorf("ask the other cells for the cluster's settings: %w", err)
		}
		for _, answer := range answers {
			replicas = append(replicas, answer.Replicas...)
		}
	}
	for _, facts := range replicas {
		if facts.Events != nil && facts.AsOf > latest.AsOf {
			latest = facts
		}
	}
	return latest, nil
}

// keepSettings gives those to the rebuilt shards. Each shard stores them for itself, so an empty one has none, and an old copy may have old ones.
func (cell *cellRecovery) keepSettings() {
	for i := 0; i < len(cell.repairs) && cell.settings.Events != nil; i++ {
		r := &cell.repairs[i]
		r.Rebuild.Notifying = command.EventKinds(*cell.settings.Events).SettingOf(cell.spec.Root(r.Shard()))
		r.Rebuild.Shut = cell.settings.Shut && r.Loss != NoLoss
	}
}
