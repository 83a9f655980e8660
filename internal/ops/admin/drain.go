package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// DrainProgress is what is left on the draining machines.
type DrainProgress struct {
	Replicas int
	// Troubles are some of their shards, each with why it has not moved yet.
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

// Drain has some machines, given by name, id or address, give up their replicas,
// and waits until they have none. If ctx ends first they go on draining, and the
// error says what is stuck. progress may be nil.
func (c *Client) Drain(ctx context.Context, machines []string, progress func(DrainProgress)) error {
	ids, err := c.setDraining(ctx, machines, true)
	if err != nil {
		return err
	}
	var left DrainProgress
	for {
		// Draining goes on through a change of planner, or an outage.
		if status, err := c.Status(ctx); err == nil {
			left = DrainProgress{}
			for i := range status.Machines {
				switch m := &status.Machines[i]; {
				case !slices.Contains(ids, m.ID):
				case m.Draining && c.IsEmpty(ctx, status, m):
					ids = slices.DeleteFunc(ids, func(id cluster.NodeID) bool { return id == m.ID })
				default:
					left.Replicas += m.Replicas
				}
			}
			if len(ids) == 0 {
				return nil
			}
			left.Troubles = slices.DeleteFunc(status.Troubles, func(t wire.Trouble) bool {
				return !slices.ContainsFunc(t.Nodes, func(id cluster.NodeID) bool { return slices.Contains(ids, id) })
			})
			if progress != nil && (left.Replicas > 0 || !status.anyCellSilent()) {
				progress(left)
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w while still draining %s: %v", ctx.Err(), Printable(strings.Join(machines, ", ")), left)
		case <-time.After(wire.ReportInterval):
		}
	}
}

func (s *Status) anyCellSilent() bool {
	return slices.ContainsFunc(s.Cells, CellStatus.Silent)
}

// BeginDrain is Drain without the wait.
func (c *Client) BeginDrain(ctx context.Context, machines []string) error {
	_, err := c.setDraining(ctx, machines, true)
	return err
}

// CancelDrain lets some machines hold replicas again.
func (c *Client) CancelDrain(ctx context.Context, machines []string) error {
	_, err := c.setDraining(ctx, machines, false)
	return err
}

// setDraining tells no machine unless it finds them all.
func (c *Client) setDraining(ctx context.Context, words []string, draining bool) ([]cluster.NodeID, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	machines := make([]*cluster.Machine, len(words))
	for i, word := range words {
		if machines[i], err = status.answering(word); err != nil {
			return nil, err
		}
		if machines[i].Retired && !draining {
			return nil, fmt.Errorf("an autoscaler has retired machine %q, and is about to end it", word)
		}
	}
	var ids []cluster.NodeID
	for i, m := range machines {
		if err := c.tellToDrain(ctx, status, m, &wire.Drain{Cancel: !draining, After: m.Version}); err != nil {
			return nil, fmt.Errorf("tell machine %q, after %d others were told: %w", words[i], i, err)
		}
		ids = append(ids, m.ID)
	}
	return ids, nil
}

// tellToDrain goes through other machines if this one gives no answer, and takes the planner's word for the result.
// A machine's address may be wrong, and one whose disk hangs cannot store the order, which it does before it answers.
func (c *Client) tellToDrain(ctx context.Context, status *Status, m *cluster.Machine, order *wire.Drain) error {
	const ways = 3
	if err := c.command(ctx, status.Spec.ID, m.Contact(), c.timeout, order); !errors.Is(err, errNoAnswer) {
		return err
	}
	s, err := c.open(status.Spec.ID)
	if err != nil {
		return err
	}
	defer s.close()
	others := status.neighbours(m)
	for end := time.Now().Add(commandTimeouts * c.timeout); time.Now().Before(end); {
		s.send(m.Contact(), order)
		for _, i := range rand.Perm(len(others))[:min(len(others), ways)] {
			s.send(others[i], &wire.Relay{From: s.id, To: m.ID, Drain: order})
		}
		if err := s.listen(ctx, c.timeout/10, func(cluster.NodeID, wire.Control) bool { return false }); err != nil {
			return err
		}
		now, err := c.Status(ctx)
		if err != nil {
			continue
		}
		if at := slices.IndexFunc(now.Machines, func(o wire.MachineStatus) bool { return o.ID == m.ID }); at >= 0 {
			// A cancel must arrive even at a machine that is not draining, since a drain may be on its way.
			record := &now.Machines[at]
			if record.Draining != order.Cancel && (!order.Cancel || record.Version > order.After) {
				return nil
			}
			order = &wire.Drain{Cancel: order.Cancel, After: record.Version}
		}
	}
	return errNoAnswer
}

// neighbours returns the other machines of one's cell that answer.
func (s *Status) neighbours(m *cluster.Machine) (others []cluster.Contact) {
	for i := range s.Machines {
		if o := &s.Machines[i]; o.Cell == m.Cell && o.ID != m.ID && !o.Silent {
			others = append(others, o.Contact())
		}
	}
	return others
}

// answering returns the one live machine that a word names.
func (s *Status) answering(word string) (*cluster.Machine, error) {
	named := slices.DeleteFunc(slices.Clone(s.Machines), func(m wire.MachineStatus) bool { return !called(&m.Machine, word) })
	if len(named) == 0 {
		return nil, fmt.Errorf("no cell that answers has a machine %q: see `spotkv status`", word)
	}
	// A machine that came back with an empty disk shares a name with its past self.
	named = slices.DeleteFunc(named, func(m wire.MachineStatus) bool { return m.Silent || m.Gone || m.Fenced })
	switch {
	case len(named) == 0:
		return nil, fmt.Errorf("machine %q does not answer; its replicas are replaced without a drain", word)
	case len(named) > 1:
		return nil, fmt.Errorf("%d machines are called %q: give an id, such as %v", len(named), word, named[0].ID)
	}
	return &named[0].Machine, nil
}

// IsEmpty reports whether a leaving machine holds nothing, and so can be stopped. A retired one must also know that it is.
func (c *Client) IsEmpty(ctx context.Context, status *Status, m *wire.MachineStatus) bool {
	if !m.Leaving() || m.Replicas > 0 || int(m.Cell) >= len(status.Cells) {
		return false
	}
	stays := func(other wire.MachineStatus) bool { return other.Cell == m.Cell && !other.Silent && !other.Leaving() }
	if cell := status.Cells[m.Cell]; cell.Shards.Total == 0 && len(status.Cells) > 1 && !cell.Vacant && !slices.ContainsFunc(status.Machines, stays) {
		return false // its cell has yet to tell the others that it is empty
	}
	// A planner cannot count the replicas of shards that it has not heard from, which any of another cell
	// may be, nor the removed ones that are kept for a shard which takes no writes. So the machine has the last word.
	answers, _ := askAll[wire.Inspection](ctx, c, status.Spec.ID, []cluster.Contact{m.Contact()}, c.timeout, &wire.Inspect{Shards: status.Spec.FoundingMap().ShardsIn(m.Cell), All: true})
	switch shards := status.Shards; {
	case answers[m.ID] != nil:
		return len(answers[m.ID].Replicas) == 0 && (answers[m.ID].Retired || !m.Retired)
	case ctx.Err() != nil:
		return false
	case len(status.Cells) == 1:
		return shards.Unavailable+shards.Parked == 0
	default:
		return (m.Silent || m.Gone) && shards.Healthy == shards.Total
	}
}
