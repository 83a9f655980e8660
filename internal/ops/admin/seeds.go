package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// Any one seed may be a machine that was long away, and whose cell has gone on without
// it. So every seed is asked, and the answer of one that is in touch with its cell is believed.

// patience is how long the seeds that have not answered are awaited, once one has.
type patience bool

const (
	// briefly is for a look at the cluster, which a dead seed must not hold up.
	briefly patience = false
	// fully gives each seed the whole timeout.
	fully patience = true
)

// hearing has the answers from within a cluster, one for each process, the most credible first.
type hearing []*wire.Description

// inTouch reports whether a node hears most of its cell, and the cell its shards.
func inTouch(d *wire.Description) bool {
	heard, known := 0, 0
	for _, m := range machinesOf(d) {
		if !m.Gone && !m.Fenced {
			if known++; !slices.Contains(d.Silent, m.ID) {
				heard++
			}
		}
	}
	return 2*heard > known && !rowOf(d).Leaderless
}

func rowOf(d *wire.Description) (row cluster.CellSummary) {
	if int(d.Self.Cell) < len(d.Atlas) {
		row = d.Atlas[d.Self.Cell]
	}
	return row
}

// apart reports whether two nodes of one cell have no machine in common that answers both.
func apart(a, b *wire.Description) bool {
	hears := func(d *wire.Description, id cluster.NodeID) bool {
		return !slices.Contains(d.Silent, id) && slices.ContainsFunc(machinesOf(d), func(m cluster.Machine) bool { return m.ID == id })
	}
	return a.Self.Cell == b.Self.Cell && !slices.ContainsFunc(machinesOf(a), func(m cluster.Machine) bool { return hears(a, m.ID) && hears(b, m.ID) })
}

func (h *hearing) add(d *wire.Description) {
	*h = append(slices.DeleteFunc(*h, func(old *wire.Description) bool { return old.Self.Contact() == d.Self.Contact() }), d)
	// One that has only just started takes nobody for silent yet, but its row is old.
	slices.SortStableFunc(*h, func(a, b *wire.Description) int {
		return cmp.Or(cmp.Compare(codec.Flag(inTouch(b)), codec.Flag(inTouch(a))), cmp.Compare(rowOf(b).Stamp, rowOf(a).Stamp))
	})
}

// hasAll reports whether a node has answered from each address.
func (h hearing) hasAll(addrs []string) bool {
	return !slices.ContainsFunc(addrs, func(addr string) bool {
		return !slices.ContainsFunc(h, func(d *wire.Description) bool { return d.Self.Addr == addr })
	})
}

// check refuses seeds that are in different clusters.
func (h hearing) check() error {
	sighting := func(d *wire.Description) transport.Sighting {
		return transport.Sighting{Addr: Printable(d.Self.Addr), Cluster: d.Spec.ID}
	}
	for _, d := range h {
		if err := sighting(h[0]).Check(sighting(d)); err != nil {
			return err
		}
	}
	return nil
}

// disowns reports whether a node has lost touch with the most credible one's part of their cell.
func (h hearing) disowns(d *wire.Description) bool { return inTouch(h[0]) && apart(h[0], d) }

// strays returns the addresses of those.
func (h hearing) strays() (addrs []string) {
	for _, d := range h[1:] {
		if h.disowns(d) {
			addrs = append(addrs, d.Self.Addr)
		}
	}
	return addrs
}

// hear asks every seed, and the nodes that were last heard of if no seed is in touch with its cell.
func (c *Client) hear(ctx context.Context, s *session, wait patience) (hearing, error) {
	c.mu.Lock()
	known := slices.Clone(c.known)
	s.cluster = c.cluster
	c.mu.Unlock()

	var heard hearing
	var firstAt time.Time
	asked, unfounded := min(1, len(known)), false
	enough := func() bool {
		switch {
		case len(heard) == 0:
			return false
		case wait == fully:
			return heard.hasAll(c.seeds)
		case !inTouch(heard[0]):
			return (heard.hasAll(c.seeds) && asked == len(known)) || time.Since(firstAt) >= c.timeout/3
		}
		// The first of the known nodes was the most credible of an earlier hearing.
		return len(heard) >= s.network.CountSeeds(c.seeds) || (len(known) > 0 && heard[0].Self.Contact() == known[0]) || time.Since(firstAt) >= c.timeout/10
	}
	err := s.converse(ctx, c.timeout, quickResend, func() {
		for _, addr := range c.seeds {
			s.send(cluster.Contact{Addr: addr}, &wire.Describe{})
		}
		for _, node := range known[:asked] {
			s.send(node, &wire.Describe{})
		}
		asked = min(4*asked, len(known))
	}, func(_ cluster.NodeID, reply wire.Control) bool {
		d, ok := reply.(*wire.Description)
		if ok && d.Spec.Validate() == nil && int(d.Self.Cell) < max(int(d.Spec.Cells), len(d.Atlas)) && !d.Self.Fenced {
			heard.add(d)
			firstAt = cmp.Or(firstAt, time.Now())
		}
		unfounded = unfounded || (ok && d.Spec.ID == 0)
		return enough()
	})
	switch {
	case len(heard) == 0 && unfounded:
		return nil, ErrNoCluster
	case len(heard) == 0:
		return nil, fmt.Errorf("ask %s: %w", strings.Join(c.seeds, ", "), err)
	}
	if err := cmp.Or(ctx.Err(), heard.check()); err != nil {
		return nil, err
	}
	s.cluster = heard[0].Spec.ID
	c.remember(heard[0])
	return heard, nil
}

func (c *Client) remember(d *wire.Description) {
	known := []cluster.Contact{d.Self.Contact()}
	for _, m := range d.Machines {
		if !m.Leaving() && m.ID != d.Self.ID {
			known = append(known, m.Contact())
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.known = known
}
