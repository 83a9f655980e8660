package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

const (
	// hearAllSeeds is how long Init listens for a seed that is in a cluster already,
	// before it founds one at another.
	hearAllSeeds = 500 * time.Millisecond
	// seedsAgreeWithin is how long it waits, once one seed has enough machines, for all to have. Machines ask every seed twice a second at least.
	seedsAgreeWithin = 2 * time.Second
)

// InitOptions describes a new cluster.
type InitOptions struct {
	// Shards and Cells suit the number of founders if they are zero.
	Shards uint32
	Cells  uint16
	Growth cluster.Growth
	// Machines is how many must be waiting at a seed, itself included.
	Machines int
	// NoStandbys founds it with its standbys turned off.
	NoStandbys bool
	// SoleSeed says that the seeds name one node, so that there are no others to listen for.
	SoleSeed bool
	// Refusal, if set, is returned in place of founding a cluster.
	Refusal error
	// Waiting, if set, is told each time their number changes.
	Waiting func(machines int)
}

// Init founds a cluster of the machines that wait at one of the seeds. If any
// seed is in a cluster with the same counts already, it changes nothing, but waits for a founding that is under way.
func (c *Client) Init(ctx context.Context, options InitOptions) (cluster.Spec, error) {
	spec := options.specFor(cluster.ID(rand.Uint64()|1), options.Machines)
	if err := spec.Validate(); err != nil {
		return cluster.Spec{}, err
	}
	d, err := c.reserveMachines(ctx, spec.ID, options)
	switch {
	case err != nil:
		return cluster.Spec{}, err
	case d.Spec.ID == 0 && options.Refusal != nil:
		c.release(ctx, spec.ID, d)
		return cluster.Spec{}, options.Refusal
	case d.Spec.ID == 0:
		spec = options.specFor(spec.ID, len(machinesOf(d)))
		// By its id, so that a repeat cannot reach another node and found a second cluster.
		err := c.command(ctx, 0, d.Self.Contact(), createTimeouts*c.timeout, &wire.Create{Spec: spec, NoStandbys: options.NoStandbys, Growth: options.Growth})
		if err == nil {
			return spec, nil
		}
		if ctx.Err() == nil && !errors.Is(err, errNoAnswer) {
			c.release(ctx, spec.ID, d)
		}
		// Another command may have come first.
		answers, _ := askAll[wire.Description](ctx, c, 0, []cluster.Contact{d.Self.Contact()}, c.timeout, &wire.Describe{})
		if now := answers[d.Self.ID]; now != nil && options.fits(now.Spec) {
			return now.Spec, nil
		}
		return cluster.Spec{}, fmt.Errorf("create the cluster at %s: %w", Printable(d.Self.Addr), err)
	case !options.fits(d.Spec):
		return cluster.Spec{}, fmt.Errorf("%s is already in a cluster, which was founded with %d shards in %d cells", Printable(d.Self.Addr), d.Spec.Shards, d.Spec.Cells)
	case d.Founding:
		return d.Spec, c.AwaitFounding(ctx)
	}
	return d.Spec, nil
}

// AwaitFounding returns once a new cluster would outlive a restart of every node, since its founders have stored
// their shards, and could be recovered from the loss of a cell. It fails if the seeds have ended up in different clusters.
func (c *Client) AwaitFounding(ctx context.Context) error {
	for {
		status, err := c.Status(ctx)
		switch {
		case errors.Is(err, transport.ErrTwoClusters):
			return err
		case err == nil && status.stored():
			if err = c.checkAcquainted(ctx, status); err == nil {
				return nil
			}
		case err == nil:
			err = errors.New(Goal{}.unmet(status))
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster is founded, but not ready: %w: %w", err, ctx.Err())
		case <-time.After(quickResend):
		}
	}
}

// checkAcquainted fails while a planner has only the founding's row of a cell. That lists a few machines, without their names.
func (c *Client) checkAcquainted(ctx context.Context, s *Status) error {
	if len(s.Cells) == 1 {
		return nil
	}
	var planners []cluster.Contact
	for _, m := range s.Machines {
		if m.ID == s.Cells[m.Cell].Planner {
			planners = append(planners, m.Contact())
		}
	}
	answers, err := askAll[wire.Description](ctx, c, s.Spec.ID, planners, c.timeout, &wire.Describe{})
	if err != nil {
		return fmt.Errorf("ask the planners: %w", err)
	}
	unwritten := func(row cluster.CellSummary) bool { return row.Stamp == 0 }
	for _, planner := range planners {
		if d := answers[planner.ID]; d == nil || slices.ContainsFunc(d.Atlas, unwritten) {
			return errors.New("its cells do not yet know each other's machines")
		}
	}
	return nil
}

// stored reports whether every shard takes writes, with five voters, less one for each founder that has died or is leaving.
func (s *Status) stored() bool {
	copies := cluster.ReplicationFactor
	voters := s.Shards.BySafeCopies[copies]
	for _, m := range s.Machines {
		if (m.Silent || m.Leaving()) && copies > cluster.SavePools {
			copies--
			voters += s.Shards.BySafeCopies[copies]
		}
	}
	return s.Shards.Unavailable+s.Shards.Parked == 0 && voters == s.Shards.Total
}

// awaitMachines returns the word of a seed that is in a cluster, or else of the one of lowest id among those at which enough
// machines wait. The last machine reaches the seeds at different moments, so all get their time, and two commands at once choose the same.
func (c *Client) awaitMachines(ctx context.Context, options InitOptions) (*wire.Description, error) {
	s, err := c.open(0)
	if err != nil {
		return nil, err
	}
	defer s.close()
	type word struct {
		*wire.Description
		at time.Time
	}
	var best *wire.Description
	var firstAnswer, enoughSince time.Time
	words, waiting := map[cluster.NodeID]word{}, 0
	err = s.converse(ctx, forever, quickResend, func() {
		for _, addr := range c.seeds {
			s.send(cluster.Contact{Addr: addr}, &wire.Describe{})
		}
	}, func(from cluster.NodeID, reply wire.Control) bool {
		d, ok := reply.(*wire.Description)
		if !ok {
			return false
		}
		if best = d; d.Spec.ID != 0 {
			return true
		}
		words[from], firstAnswer = word{d, time.Now()}, cmp.Or(firstAnswer, time.Now())
		maps.DeleteFunc(words, func(_ cluster.NodeID, w word) bool { return time.Since(w.at) >= c.timeout })
		var ready []cluster.NodeID
		most := 0
		for id, w := range words {
			n := len(machinesOf(w.Description))
			if most = max(most, n); n >= options.Machines {
				ready = append(ready, id)
			}
		}
		if most != waiting && options.Waiting != nil {
			options.Waiting(most)
		}
		if waiting = most; len(ready) == 0 {
			enoughSince = time.Time{}
			return false
		}
		best, enoughSince = words[slices.Min(ready)].Description, cmp.Or(enoughSince, time.Now())
		all := len(ready) == len(words) && len(words) >= len(c.seeds)
		return options.SoleSeed || time.Since(firstAnswer) >= hearAllSeeds && (all || time.Since(enoughSince) >= seedsAgreeWithin)
	})
	if err != nil {
		return nil, fmt.Errorf("wait at %s, with %d of %d machines there: %w", strings.Join(c.seeds, ", "), waiting, options.Machines, err)
	}
	return best, nil
}
