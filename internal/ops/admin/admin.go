// Package admin is what an operator does to a cluster: create it, look at it,
// drain a machine, and recover shards that lost their majority.
package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// ErrNoCluster means that the seed is still waiting for Init.
var ErrNoCluster = errors.New("there is no cluster yet: run `spotkv init`")

// Client reaches one cluster. It is safe for concurrent use, and holds no
// connection between operations.
type Client struct {
	seeds      []string
	secretFile string
	// patience is how long a node or a cell has to answer.
	patience time.Duration

	mu sync.Mutex
	// known are the nodes last heard of, which outlive the seeds. The first answered.
	known []cluster.Contact
	// planners are those that last gave a status. Asking around for one costs
	// several connections, and a list of its cell on each.
	planners []cluster.Machine
}

// Connect checks the seeds and the secret. It sends nothing yet.
func Connect(seeds []string, secretFile string) (*Client, error) {
	seeds, err := transport.ParseSeeds(seeds)
	if err != nil {
		return nil, err
	}
	c := &Client{seeds: seeds, secretFile: secretFile, patience: 3 * time.Second}
	s, err := c.open(0)
	if err != nil {
		return nil, err
	}
	s.close()
	return c, nil
}

// describe returns the view of the first node to answer from within a cluster.
func (c *Client) describe(ctx context.Context, s *session) (*wire.Description, error) {
	c.mu.Lock()
	nodes := slices.Clone(c.known)
	c.mu.Unlock()
	var seeds []cluster.Contact
	for _, addr := range c.seeds {
		seeds = append(seeds, cluster.Contact{Addr: addr})
	}
	nodes = slices.Insert(nodes, min(1, len(nodes)), seeds...)

	var found *wire.Description
	asked, unfounded := 1, false
	err := s.converse(ctx, c.patience, quickResend, func() {
		for _, node := range nodes[:asked] {
			s.send(node, &wire.Describe{})
		}
		asked = min(4*asked, len(nodes))
	}, func(_ cluster.NodeID, reply wire.Control) bool {
		d, ok := reply.(*wire.Description)
		if ok && d.Spec.Validate() == nil && d.Self.Cell < cluster.CellID(d.Spec.Cells) && !d.Self.Fenced {
			found = d
		}
		unfounded = unfounded || (ok && d.Spec.ID == 0)
		return found != nil
	})
	switch {
	case found == nil && unfounded:
		return nil, ErrNoCluster
	case found == nil:
		return nil, fmt.Errorf("ask %s: %w", strings.Join(c.seeds, ", "), err)
	}
	s.cluster = found.Spec.ID
	known := []cluster.Contact{found.Self.Contact()}
	for _, m := range found.Machines {
		if !m.Leaving() && m.ID != found.Self.ID {
			known = append(known, m.Contact())
		}
	}
	c.mu.Lock()
	c.known = known
	c.mu.Unlock()
	return found, nil
}

// InitOptions describes a new cluster.
type InitOptions struct {
	Shards uint32
	// Cells is one if zero.
	Cells uint16
	// Machines is how many must be waiting at the seed, itself included.
	Machines int
	// Waiting, if set, is told each time their number changes.
	Waiting func(machines int)
}

// Init founds a cluster of the machines that wait at the first seed. If that
// cluster exists already with the same counts, it changes nothing.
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
		if err := c.command(ctx, 0, cluster.Contact{Addr: c.seeds[0]}, createPatience*c.patience, &wire.Create{Spec: spec}); err != nil {
			return cluster.Spec{}, fmt.Errorf("create the cluster: %w", err)
		}
		return spec, nil
	case d.Spec.Shards != spec.Shards || d.Spec.Cells != spec.Cells:
		return cluster.Spec{}, fmt.Errorf("%s is already in a cluster of %d shards in %d cells, and that cannot change", c.seeds[0], d.Spec.Shards, d.Spec.Cells)
	}
	return d.Spec, nil
}

func (c *Client) awaitMachines(ctx context.Context, options InitOptions) (*wire.Description, error) {
	s, err := c.open(0)
	if err != nil {
		return nil, err
	}
	defer s.close()
	var latest *wire.Description
	waiting := 0
	err = s.converse(ctx, forever, quickResend, func() {
		s.send(cluster.Contact{Addr: c.seeds[0]}, &wire.Describe{})
	}, func(_ cluster.NodeID, reply wire.Control) bool {
		d, ok := reply.(*wire.Description)
		if !ok {
			return false
		}
		latest = d
		if n := len(machinesOf(d)); n != waiting && d.Spec.ID == 0 {
			if waiting = n; options.Waiting != nil {
				options.Waiting(n)
			}
		}
		return d.Spec.ID != 0 || waiting >= options.Machines
	})
	if err != nil {
		return nil, fmt.Errorf("wait at %s, with %d of %d machines there: %w", c.seeds[0], waiting, options.Machines, err)
	}
	return latest, nil
}

// machinesOf returns the machines in a description, its author among them.
func machinesOf(d *wire.Description) []cluster.Machine {
	if slices.ContainsFunc(d.Machines, func(m cluster.Machine) bool { return m.ID == d.Self.ID }) {
		return d.Machines
	}
	return append(slices.Clip(d.Machines), d.Self)
}

// called reports whether an operator could mean a machine by a word.
func called(m *cluster.Machine, word string) bool {
	return word != "" && (word == m.Name || word == m.Addr || word == m.ID.String())
}

// Label names a machine for a terminal.
func Label(m *cluster.Machine) string {
	if m.Name == "" {
		return m.ID.String()
	}
	return Printable(m.Name)
}

// Printable quotes text that a terminal would not show as it is.
func Printable[S ~string](text S) string {
	if strings.ContainsFunc(string(text), func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(string(text))
	}
	return string(text)
}
