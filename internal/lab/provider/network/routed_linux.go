package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

var everywhere = netip.MustParsePrefix("10.0.0.0/8")

// ownAddr returns the address of the calling process on a box. It has a link to
// each router, so that watching the cluster loads no limited link between zones.
func ownAddr(box int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 255, byte(box / 250), byte(box%250 + 1)})
}

const (
	// firstTable is the first routing table used for blocks and lanes, above the kernel's own.
	firstTable = 1000
	// blockPriority puts blocks ahead of the main routing table.
	blockPriority = 100
)

// routed is the network of namespaces.
type routed struct {
	span    Span
	mtu     int
	routers []*namespace
	trunks  map[[2]int]*port

	mu        sync.Mutex // also keeps to one request at a time on each netlink socket
	hosts     map[Host]hostLink
	nextTable int
}

type hostLink struct{ inside, outside *port }

// New builds a network with some zones. The process must have been started in
// one of the ways that Isolations gives. All of it vanishes with the process.
func New(zones int, span Span) (Network, error) {
	self, err := adoptNamespace()
	if err != nil {
		return nil, err
	}
	n := &routed{span: span, mtu: defaultMTU, trunks: map[[2]int]*port{}, hosts: map[Host]hostLink{}, nextTable: firstTable}
	var boxes *overlay
	if n.spread() {
		if boxes, err = openOverlay(span); err != nil {
			return nil, err
		}
		defer boxes.box.Close()
		if n.mtu, err = boxes.mtu(); err != nil {
			return nil, err
		}
	}
	for zone := range zones {
		if err = n.addZone(self, zone); err == nil && n.spread() {
			err = boxes.join(n, n.routers[zone], zone)
		}
		if err != nil {
			return nil, err
		}
	}
	return n, nil
}

func (n *routed) spread() bool { return len(n.span.Boxes) > 1 }

func (n *routed) addZone(self *namespace, zone int) error {
	router, err := newNamespace()
	if err != nil {
		return err
	}
	// Without this, a packet to a removed host would be answered by an error.
	if err := router.RouteAdd(blackhole(everywhere, unix.RT_TABLE_MAIN)); err != nil {
		return fmt.Errorf("add a route: %w", err)
	}
	own := &port{ns: self, name: zoneLink(zone), reaches: zonePrefix(zone), addr: ownAddr(n.span.Box)}
	if err := connect(own, &port{ns: router, name: "provider", reaches: only(own.addr)}, n.mtu); err != nil {
		return err
	}
	// A kernel without token buckets should be found out now, not in mid-run.
	if err := errors.Join(own.limit(1<<30), own.limit(0)); err != nil {
		return err
	}
	for other, peer := range n.routers {
		out := &port{ns: router, name: zoneLink(other), reaches: zonePrefix(other)}
		back := &port{ns: peer, name: zoneLink(zone), reaches: zonePrefix(zone)}
		if err := connect(out, back, n.mtu); err != nil {
			return err
		}
		n.trunks[[2]int{zone, other}], n.trunks[[2]int{other, zone}] = out, back
	}
	n.routers = append(n.routers, router)
	return nil
}

func zoneLink(zone int) string { return fmt.Sprint("zone", zone) }

func zonePrefix(zone int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(zone + 1), 0, 0}), 16)
}

func blackhole(to netip.Prefix, table int) *netlink.Route {
	return &netlink.Route{Dst: ipNet(to), Table: table, Type: unix.RTN_BLACKHOLE}
}

func (n *routed) Addr(h Host) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(h.Zone + 1), byte(h.Index / 250), byte(h.Index%250 + 1)})
}

func (n *routed) Add(h Host) error {
	ns, err := newNamespace()
	if err != nil {
		return err
	}
	link := hostLink{
		inside:  &port{ns: ns, name: "eth0", reaches: everywhere, addr: n.Addr(h)},
		outside: &port{ns: n.routers[h.Zone], name: fmt.Sprint("host", h.Index), reaches: only(n.Addr(h))},
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := connect(link.outside, link.inside, n.mtu); err != nil {
		return errors.Join(err, ns.close())
	}
	n.hosts[h] = link
	return nil
}

func (n *routed) link(h Host) (hostLink, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	link, ok := n.hosts[h]
	if !ok {
		return link, fmt.Errorf("host %d is not on the network", h.Index)
	}
	return link, nil
}

func (n *routed) Remove(h Host) error {
	link, err := n.link(h)
	if err != nil {
		return err
	}
	n.mu.Lock()
	delete(n.hosts, h)
	if lane := link.outside.lane; lane != nil {
		err = errors.Join(n.impairLocked(link.outside, Impairment{}), lane.device.Close())
	}
	n.mu.Unlock()
	// Sockets that linger in the namespace would keep its link up for minutes.
	return errors.Join(err, link.inside.ns.LinkDel(link.inside.link), link.inside.ns.close())
}

func (n *routed) Enter(h Host, f func() error) error {
	link, err := n.link(h)
	if err != nil {
		return err
	}
	return visit(func() error { return netns.Set(link.inside.ns.fd) }, f)
}

func (n *routed) Limit(h Host, in, out int64) error {
	link, err := n.link(h)
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return errors.Join(link.outside.limit(in), link.inside.limit(out))
}

func (n *routed) LimitZones(rate int64) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, trunk := range n.trunks {
		if err := trunk.limit(rate); err != nil {
			return err
		}
	}
	return nil
}

func (n *routed) prefixes(hosts []Host) []netip.Prefix {
	if hosts == nil {
		return []netip.Prefix{everywhere}
	}
	var prefixes []netip.Prefix
	for _, h := range hosts {
		prefixes = append(prefixes, only(n.Addr(h)))
	}
	return prefixes
}

// Block gives each sender's router a table in which the receivers lead nowhere,
// and a rule that sends the sender there first. Blocks may therefore overlap.
func (n *routed) Block(from, to []Host) (func() error, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	table := n.nextTable
	n.nextTable++
	var steps []func() error
	undo := func() (err error) {
		for _, step := range slices.Backward(steps) {
			err = errors.Join(err, step())
		}
		return err
	}
	for zone, router := range n.routers {
		// A packet from another box meets only its receiver's router here.
		receives := n.spread() && slices.ContainsFunc(to, func(h Host) bool { return h.Zone == zone && h.Box == n.span.Box })
		senders := slices.DeleteFunc(n.prefixes(from), func(p netip.Prefix) bool { return !receives && !p.Overlaps(zonePrefix(zone)) })
		if len(senders) == 0 {
			continue
		}
		for _, receiver := range n.prefixes(to) {
			route := blackhole(receiver, table)
			if err := router.RouteAdd(route); err != nil {
				return nil, errors.Join(fmt.Errorf("add a route: %w", err), undo())
			}
			steps = append(steps, func() error { return router.RouteDel(route) })
		}
		for _, sender := range senders {
			rule := netlink.NewRule()
			rule.Src, rule.Table, rule.Priority = ipNet(sender), table, blockPriority
			if err := router.RuleAdd(rule); err != nil {
				return nil, errors.Join(fmt.Errorf("add a routing rule: %w", err), undo())
			}
			steps = append(steps, func() error { return router.RuleDel(rule) })
		}
	}
	return func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		return undo()
	}, nil
}

func (n *routed) Usage() (Usage, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	type end struct {
		ns   *namespace
		name string
	}
	stats := map[end]*netlink.LinkStatistics{}
	for _, router := range n.routers {
		links, err := router.LinkList()
		if err != nil {
			return Usage{}, fmt.Errorf("read link counters: %w", err)
		}
		for _, link := range links {
			stats[end{router, link.Attrs().Name}] = link.Attrs().Statistics
		}
	}
	usage := Usage{Hosts: map[Host]Counters{}, Zones: map[[2]int]int64{}}
	for h, link := range n.hosts {
		if s := stats[end{link.outside.ns, link.outside.name}]; s != nil {
			usage.Hosts[h] = Counters{In: int64(s.TxBytes), Out: int64(s.RxBytes), Packets: int64(s.RxPackets)}
		}
	}
	for zones, trunk := range n.trunks {
		if s := stats[end{trunk.ns, trunk.name}]; s != nil {
			usage.Zones[zones] = int64(s.TxBytes)
		}
	}
	return usage, nil
}
