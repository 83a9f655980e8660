package provider

import (
	"fmt"
	"slices"
	"sync"

	"github.com/spotkv/spotkv/internal/ops/autoscale"
)

// groupMax is the greatest size of any group.
const groupMax = 100

// groups are the pools as an autoscaler sees them. A pool becomes one when it is first asked about, with the
// machines that it has then. They start the machines that they lack whenever they are listed or changed.
type groups struct {
	mu  sync.Mutex
	all []*group
}

type group struct {
	// like is what its new machines are.
	like      Spec
	size, min int
	dry       bool
}

// GroupChange is any of three changes to a group.
type GroupChange struct {
	Group string
	// Size raises it.
	Size int
	// Remove names a machine to end, which lowers it.
	Remove string
	// Dry, unless nil, stops or resumes its new machines.
	Dry *bool
}

func (g *groups) find(pool string) *group {
	at := slices.IndexFunc(g.all, func(one *group) bool { return one.like.Pool == pool })
	if at < 0 {
		return nil
	}
	return g.all[at]
}

// adopt makes a group of each pool that has none. An on-demand one keeps at least the machines that it has.
func (g *groups) adopt(f *fleet) {
	for _, m := range f.all() {
		if m.spec.Role == Gateway || g.find(m.spec.Pool) != nil {
			continue
		}
		adopted := &group{like: m.spec, size: len(f.inPool(m.spec.Pool))}
		if m.spec.Role == OnDemand {
			adopted.min = adopted.size
		}
		g.all = append(g.all, adopted)
	}
}

func (f *fleet) inPool(pool string) []*machine {
	return slices.DeleteFunc(f.nodes(), func(m *machine) bool { return m.spec.Pool != pool })
}

func (g *group) fill(f *fleet) (err error) {
	for lacking := g.size - len(f.inPool(g.like.Pool)); lacking > 0 && !g.dry && err == nil; lacking-- {
		err = f.replace(g.like)
	}
	return err
}

func (g *groups) list(f *fleet) (listed []autoscale.Group, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.adopt(f)
	for _, one := range g.all {
		err = one.fill(f)
		if err != nil {
			return nil, err
		}
		view := autoscale.Group{Name: one.like.Pool, OnDemand: one.like.Role == OnDemand, Size: one.size, Min: one.min, Max: groupMax}
		for _, m := range f.inPool(one.like.Pool) {
			view.Machines = append(view.Machines, m.spec.ID)
		}
		listed = append(listed, view)
	}
	return listed, nil
}

func (g *groups) change(f *fleet, c GroupChange) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.adopt(f)
	one := g.find(c.Group)
	switch {
	case one == nil:
		return fmt.Errorf("there is no pool %q", c.Group)
	case c.Size > groupMax:
		return fmt.Errorf("a group has at most %d machines", groupMax)
	case c.Dry != nil:
		one.dry = *c.Dry
	}
	one.size = max(one.size, c.Size)
	for _, m := range f.inPool(c.Group) {
		if m.spec.ID != c.Remove {
			continue
		}
		f.say("%s is given back", m.spec.ID)
		one.size = max(one.size-1, one.min)
		err := m.change(m.destroy)
		if err != nil {
			return err
		}
	}
	return one.fill(f)
}

func (c *control) Groups(_ struct{}, listed *[]autoscale.Group) (err error) {
	*listed, err = c.fleet.groups.list(c.fleet)
	return err
}

func (c *control) ChangeGroup(change GroupChange, _ *struct{}) error {
	return c.fleet.groups.change(c.fleet, change)
}

// Groups lists the pools for an autoscaler.
func (c *Client) Groups() ([]autoscale.Group, error) {
	return call[[]autoscale.Group](c, "Groups", struct{}{})
}

// ChangeGroup returns once any new machines have been started.
func (c *Client) ChangeGroup(change GroupChange) error { return c.do("ChangeGroup", change) }
