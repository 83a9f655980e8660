package autoscale

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

// member is a machine of a group that the cluster knows.
type member struct {
	// name is the cloud's word for it.
	name string
	node *wire.MachineStatus
}

// pool is a group, and what the cluster says of its machines.
type pool struct {
	Group
	// A leaving machine is doomed, draining, ailing or silent. A stranger has not joined, and may be booting.
	staying, leaving []member
	strangers        []string
	// late are the strangers that should have joined long ago. They may be dead nodes that the cluster has forgotten.
	late []string
	// wanted is what the status asks of it, and target how many should stay once other pools' shortages are counted.
	wanted, target int
	// dry means that the cloud does not fill its orders.
	dry bool
}

var errNoMachineKnown = errors.New("none of the groups' machines is a node of this cluster: check the groups, and that each node's --name is its machine's id")

// survey joins the groups with the status.
func survey(status *admin.Status, sizing admin.Sizing, groups []Group) ([]*pool, error) {
	nodes, shared := nodesByWord(status)
	var pools []*pool
	known, strangers := 0, 0
	for _, g := range groups {
		p := &pool{Group: g}
		for _, name := range g.Machines {
			if node := nodes[name]; shared[name] || (node != nil && shared[node.Name]) { // a node is retired by its name
				return nil, fmt.Errorf("the machine %q of %q fits several nodes, and to end it for one would take the others", name, g.Name)
			}
			p.add(name, nodes[name])
		}
		known += p.known()
		strangers += len(p.strangers)
		pools = append(pools, p)
	}
	hasSpot := slices.ContainsFunc(status.Machines, func(m wire.MachineStatus) bool { return !m.OnDemand && stays(&m) })
	if known == 0 && strangers > 0 && hasSpot {
		return nil, errNoMachineKnown
	}
	slices.SortFunc(pools, func(a, b *pool) int { return cmp.Compare(a.Name, b.Name) })
	noteWanted(pools, status.SumPools(sizing))
	return pools, nil
}

func stays(m *wire.MachineStatus) bool { return !isLost(m) && !m.Leaving() }

func isLost(m *wire.MachineStatus) bool { return m.Silent || m.Gone || m.Fenced }

// nodesByWord finds nodes by name and by host. A machine that came back with an empty disk shares those with its
// former self, so the node that is most alive counts. Shared has the words that fit several live nodes.
func nodesByWord(status *admin.Status) (nodes map[string]*wire.MachineStatus, shared map[string]bool) {
	life := func(m *wire.MachineStatus) int {
		switch {
		case m == nil:
			return 0
		case m.Gone || m.Fenced:
			return 1
		case m.Silent:
			return 2
		}
		return 3
	}
	nodes, shared = map[string]*wire.MachineStatus{}, map[string]bool{}
	for i := range status.Machines {
		m := &status.Machines[i]
		words := []string{m.Name}
		// A new machine may get the address of a dead one, so only a live node is known by that.
		if !isLost(m) {
			host, _, _ := net.SplitHostPort(m.Addr)
			words = append(words, host)
		}
		for _, word := range words {
			other := nodes[word]
			shared[word] = shared[word] || (other != nil && other != m && !isLost(other) && !isLost(m))
			if life(m) > life(other) {
				nodes[word] = m
			}
		}
	}
	return nodes, shared
}

// known counts the machines that are nodes of this cluster.
func (p *pool) known() int { return len(p.staying) + len(p.leaving) }

// unusable counts the machines that get a replacement. Late ones get only one each, since the replacements may not join either.
func (p *pool) unusable() int { return len(p.leaving) + min(len(p.late), p.target) }

func (p *pool) add(name string, node *wire.MachineStatus) {
	switch {
	case node == nil:
		p.strangers = append(p.strangers, name)
	case stays(node):
		p.staying = append(p.staying, member{name, node})
	default:
		p.leaving = append(p.leaving, member{name, node})
	}
}

// leastWanted lets a replica move within its pool, when there is no other figure to go by.
const leastWanted = 2

// noteWanted gives each group its pool's figure. One with no node, and any on-demand one, gets the least of the spot pools'.
func noteWanted(pools []*pool, sums []admin.Pool) {
	wanted := map[cluster.PoolID]int{}
	usual := 0
	for _, sum := range sums {
		if !sum.OnDemand {
			wanted[sum.Name] = sum.Wanted
			usual = min(cmp.Or(usual, sum.Wanted), sum.Wanted)
		}
	}
	for _, p := range pools {
		p.wanted = cmp.Or(usual, leastWanted)
		for _, m := range slices.Concat(p.leaving, p.staying) {
			p.wanted = cmp.Or(wanted[m.node.Pool], p.wanted)
		}
	}
}

// livePools counts the spot pools in which some machine stays, whether or not they have a group.
func livePools(status *admin.Status) int {
	live := map[cluster.PoolID]bool{}
	for i := range status.Machines {
		m := &status.Machines[i]
		if !m.OnDemand && stays(m) {
			live[m.Pool] = true
		}
	}
	return len(live)
}
