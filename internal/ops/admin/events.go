package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// askEventSetting returns the cluster's notify-keyspace-events, as the latest replica on any machine has it, or nil if none says.
// It goes by earlier answers where there are some.
func (c *Client) askEventSetting(ctx context.Context, cells []*cellRecovery, answering []cluster.Machine) (*uint16, error) {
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
			return nil, fmt.Errorf("ask the other cells for the cluster's settings: %w", err)
		}
		for _, answer := range answers {
			replicas = append(replicas, answer.Replicas...)
		}
	}
	var latest wire.ReplicaFacts
	for _, facts := range replicas {
		if facts.Events != nil && facts.AsOf > latest.AsOf {
			latest = facts
		}
	}
	return latest.Events, nil
}

// keepEventSetting gives that to the rebuilt shards. Each shard stores it for itself, so an empty one has none, and an old copy may have an old one.
func (cell *cellRecovery) keepEventSetting() {
	for i := 0; i < len(cell.repairs) && cell.events != nil; i++ {
		cell.repairs[i].Rebuild.Notifying = command.EventKinds(*cell.events).SettingOf(cell.spec.Root(cell.repairs[i].Shard()))
	}
}
