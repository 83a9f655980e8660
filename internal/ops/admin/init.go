package admin

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// hearAllSeeds is how long Init listens for a seed that is in a cluster already,
// before it founds one at another.
const hearAllSeeds = 500 * time.Millisecond

// InitOptions describes a new cluster.
type InitOptions struct {
	Shards uint32
	// Cells is one if zero.
	Cells uint16
	// Machines is how many must be waiting at a seed, itself included.
	Machines int
	// NoStandbys founds it with its standbys turned off.
	NoStandbys bool
	// Waiting, if set, is told each time their number changes.
	Waiting func(machines int)
}

// Init founds a cluster of the machines that wait at one of the seeds. If any
// seed is in a cluster with the same counts already, it changes nothing.
func (c *Client) Init(ctx context.Context, options InitOptions) (cluster.Spec, error) {
	spec := cluster.Spec{ID: cluster.ID(rand.Uint64() | 1), Shards: options.Shards, Cells: max(options.Cells, 1)}
	if err := spec.Validate(); err != nil {
		return cluster.Spec{}, err
	}
	d, err := c.awaitMachines(ctx, options)
	switch {
	case err != nil:
		return cluster.Spec{}, err
	case d.Spec.ID == 0:
		// By its id, so that a repeat cannot reach another node and found a second cluster.
		if err := c.command(ctx, 0, d.Self.Contact(), createTimeouts*c.timeout, &wire.Create{Spec: spec, NoStandbys: options.NoStandbys}); err != nil {
			return cluster.Spec{}, fmt.Errorf("create the cluster at %s: %w", Printable(d.Self.Addr), err)
		}
		return spec, nil
	case d.Spec.Shards != spec.Shards || d.Spec.Cells != spec.Cells:
		return cluster.Spec{}, fmt.Errorf("%s is already in a cluster of %d shards in %d cells, and that cannot change", Printable(d.Self.Addr), d.Spec.Shards, d.Spec.Cells)
	}
	return d.Spec, nil
}

// awaitMachines returns the word of a seed that is in a cluster, or else of the
// one at which most machines wait, once they are enough. Among equals the lowest
// id wins, so that two commands at once choose the same seed.
func (c *Client) awaitMachines(ctx context.Context, options InitOptions) (*wire.Description, error) {
	s, err := c.open(0)
	if err != nil {
		return nil, err
	}
	defer s.close()
	var best *wire.Description
	var firstAnswer, bestHeard time.Time
	waiting := 0
	err = s.converse(ctx, forever, quickResend, func() {
		for _, addr := range c.seeds {
			s.send(cluster.Contact{Addr: addr}, &wire.Describe{})
		}
	}, func(from cluster.NodeID, reply wire.Control) bool {
		d, ok := reply.(*wire.Description)
		if !ok {
			return false
		}
		if d.Spec.ID != 0 {
			best = d
			return true
		}
		n := len(machinesOf(d))
		if best == nil {
			firstAnswer = time.Now()
		} else if time.Since(bestHeard) < c.timeout && cmp.Or(cmp.Compare(n, waiting), cmp.Compare(best.Self.ID, from)) < 0 && from != best.Self.ID {
			return false
		}
		if n != waiting && options.Waiting != nil {
			options.Waiting(n)
		}
		best, bestHeard, waiting = d, time.Now(), n
		return waiting >= options.Machines && time.Since(firstAnswer) >= hearAllSeeds
	})
	if err != nil {
		return nil, fmt.Errorf("wait at %s, with %d of %d machines there: %w", strings.Join(c.seeds, ", "), waiting, options.Machines, err)
	}
	return best, nil
}
