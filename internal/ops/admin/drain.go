package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// DrainProgress is what is left on a draining machine.
type DrainProgress struct {
	Replicas int
	// Troubles are some of its shards, each with why it has not moved yet.
	Troubles []wire.Trouble
}

// String names each troubled shard on a line of its own.
func (p DrainProgress) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d replicas left", p.Replicas)
	for _, t := range p.Troubles {
		fmt.Fprintf(&text, "\n  %s: %s", ShardLabel(t.Shard), Printable(t.Why))
	}
	return text.String()
}

// ShardLabel names a shard for a person.
func ShardLabel(shard cluster.ShardID) string {
	return fmt.Sprintf("shard %d", shard)
}

// Drain has a machine, given by name, id or address, give up its replicas, and
// waits until it has none. If ctx ends first the machine goes on draining, and
// the error says what is stuck. progress may be nil.
func (c *Client) Drain(ctx context.Context, machine string, progress func(DrainProgress)) error {
	id, err := c.setDraining(ctx, machine, true)
	if err != nil {
		return err
	}
	var left DrainProgress
	for {
		// Draining goes on through a change of planner, or an outage.
		if status, err := c.Status(ctx); err == nil {
			if i := slices.IndexFunc(status.Machines, func(m wire.MachineStatus) bool { return m.ID == id }); i >= 0 {
				m := &status.Machines[i]
				if c.isEmpty(ctx, status, m) {
					return nil
				}
				left = DrainProgress{m.Replicas, slices.DeleteFunc(status.Troubles, func(t wire.Trouble) bool { return !slices.Contains(t.Nodes, id) })}
				if progress != nil {
					progress(left)
				}
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w while %s is still draining: %v", ctx.Err(), Printable(machine), left)
		case <-time.After(wire.ReportInterval):
		}
	}
}

// CancelDrain lets a machine hold replicas again.
func (c *Client) CancelDrain(ctx context.Context, machine string) error {
	_, err := c.setDraining(ctx, machine, false)
	return err
}

func (c *Client) setDraining(ctx context.Context, machine string, draining bool) (cluster.NodeID, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return 0, err
	}
	named := slices.DeleteFunc(status.Machines, func(m wire.MachineStatus) bool { return !called(&m.Machine, machine) })
	if len(named) == 0 {
		return 0, fmt.Errorf("no cell that answers has a machine %q: see `spotkv status`", machine)
	}
	// A machine that came back with an empty disk shares a name with its past self.
	named = slices.DeleteFunc(named, func(m wire.MachineStatus) bool { return m.Silent || m.Gone || m.Fenced })
	switch {
	case len(named) == 0:
		return 0, fmt.Errorf("machine %q does not answer; its replicas are replaced without a drain", machine)
	case len(named) > 1:
		return 0, fmt.Errorf("%d machines are called %q: give an id, such as %v", len(named), machine, named[0].ID)
	}
	if err := c.command(ctx, status.Spec.ID, named[0].Contact(), commandPatience*c.patience, &wire.Drain{Cancel: !draining}); err != nil {
		return 0, fmt.Errorf("tell machine %q: %w", machine, err)
	}
	return named[0].ID, nil
}

func (c *Client) isEmpty(ctx context.Context, status *Status, m *wire.MachineStatus) bool {
	if !m.Draining || m.Replicas > 0 || int(m.Cell) >= len(status.Cells) {
		return false
	}
	if status.Cells[m.Cell].Shards.Unavailable == 0 {
		return true
	}
	// The planner cannot count the replicas of shards that it has not heard from.
	answers, _ := askAll[wire.Inspection](ctx, c, status.Spec.ID, []cluster.Contact{m.Contact()}, c.patience, &wire.Inspect{Shards: status.Spec.ShardsIn(m.Cell)})
	return answers[m.ID] != nil && len(answers[m.ID].Replicas) == 0
}
