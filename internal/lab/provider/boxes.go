package provider

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/spotkv/spotkv/internal/lab/provider/network"
)

// MaxBoxes bounds the boxes that one simulation spans.
const MaxBoxes = 1000

// Boxes spreads a simulation over several boxes, each with a provider of its
// own. The zero value is one box.
type Boxes struct {
	// Addrs has every box's address, in the same order on all. This one is Addrs[Index].
	Addrs []netip.Addr
	Index int
	// Roster is every machine that any box will ever start.
	// The first Founders of its nodes are there from the start.
	Roster   []Spec
	Founders int
	// SecretFile has the secret that all boxes share.
	SecretFile string
}

// Count returns the number of boxes.
func (b Boxes) Count() int { return max(len(b.Addrs), 1) }

// Several reports whether there is another box.
func (b Boxes) Several() bool { return len(b.Addrs) > 1 }

// Local returns the ids of the roster's machines that fall to this box.
func (b Boxes) Local() map[string]bool {
	local := map[string]bool{}
	for _, spec := range b.Roster {
		if spec.Box == b.Index {
			local[spec.ID] = true
		}
	}
	return local
}

// WithGateways returns the boxes that have a gateway, in order.
func (b Boxes) WithGateways() (boxes []int) {
	for _, spec := range b.Roster {
		if spec.Role == Gateway {
			boxes = append(boxes, spec.Box)
		}
	}
	slices.Sort(boxes)
	return slices.Compact(boxes)
}

func (b Boxes) hostAt(index int) network.Host {
	spec := b.Roster[index]
	return network.Host{Zone: slices.Index(Zones, spec.Zone), Index: index, Box: spec.Box}
}

func (b Boxes) host(id string) (network.Host, error) {
	index := slices.IndexFunc(b.Roster, func(s Spec) bool { return s.ID == id })
	if index < 0 {
		return network.Host{}, fmt.Errorf("no box has a machine %q", id)
	}
	return b.hostAt(index), nil
}

func (b Boxes) span() network.Span {
	if !b.Several() {
		return network.Span{}
	}
	span := network.Span{Boxes: b.Addrs, Box: b.Index}
	for i := range b.Roster {
		span.Hosts = append(span.Hosts, b.hostAt(i))
	}
	return span
}

// hosts returns the places of some machines, on whatever box.
func (f *fleet) hosts(ids []string) ([]network.Host, error) {
	hosts := make([]network.Host, len(ids))
	if !f.opts.Boxes.Several() {
		machines, err := f.find(ids)
		for i, m := range machines {
			hosts[i] = m.host
		}
		return hosts, err
	}
	for i, id := range ids {
		var err error
		if hosts[i], err = f.opts.Boxes.host(id); err != nil {
			return nil, err
		}
	}
	return hosts, nil
}

// seedsFor returns the nodes through which a machine finds the cluster.
func (f *fleet) seedsFor(m *machine) []string {
	switch {
	case m.addr() == f.seeds[0] && !f.founded.Load():
		return nil // the others gather at this one
	case !f.opts.Boxes.Several():
		return f.seeds
	case m.spec.Role == Gateway:
		return f.seeds[1:] // until the founding, the first answers with thousands of machines
	case !f.founded.Load():
		return f.seeds[:1] // the other seeds would each pass on all that wait, five times a second
	}
	return f.seeds
}
