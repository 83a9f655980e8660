package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	// overlayOverhead is what VXLAN adds to a packet.
	overlayOverhead = 50
	maxMTU          = 65000
)

// overlay joins each zone's routers on all boxes with VXLAN. Its socket is the
// only thing that it puts in the box's own network, and goes with the routers.
type overlay struct {
	Span
	// box is a handle on the network namespace of the process that started this one.
	box *netlink.Handle
}

func openOverlay(span Span) (*overlay, error) {
	ns, err := netns.GetFromPid(os.Getppid())
	if err != nil {
		return nil, fmt.Errorf("open the box's own network: %w", err)
	}
	defer ns.Close()
	box, err := netlink.NewHandleAt(ns, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open the box's own network: %w", err)
	}
	return &overlay{span, box}, nil
}

// mtu returns the largest packet that reaches the next box in one piece.
func (o *overlay) mtu() (int, error) {
	next := o.Boxes[(o.Box+1)%len(o.Boxes)]
	routes, err := o.box.RouteGet(next.AsSlice())
	if err != nil || len(routes) == 0 {
		return 0, errors.Join(fmt.Errorf("find no route to %s", next), err)
	}
	link, err := o.box.LinkByIndex(routes[0].LinkIndex)
	if err != nil {
		return 0, fmt.Errorf("find the link to %s: %w", next, err)
	}
	return min(link.Attrs().MTU-overlayOverhead, maxMTU), nil
}

func boxHardwareAddr(box int) net.HardwareAddr {
	return net.HardwareAddr{2, 0, 0, 1, byte(box >> 8), byte(box)}
}

// join gives a zone's router the way to that zone's hosts on other boxes, and
// to the providers there. Nothing is learned or flooded.
func (o *overlay) join(n *routed, router *namespace, zone int) error {
	attrs := netlink.NewLinkAttrs()
	attrs.Name, attrs.MTU, attrs.HardwareAddr, attrs.Namespace = "boxes", n.mtu, boxHardwareAddr(o.Box), netlink.NsFd(router.fd)
	if err := o.box.LinkAdd(&netlink.Vxlan{
		LinkAttrs: attrs, VxlanId: zone + 1, SrcAddr: o.Boxes[o.Box].AsSlice(), UDPCSum: true,
		Port: OverlayPort, PortLow: OverlayPort, PortHigh: OverlayPort + 1000,
	}); err != nil {
		return fmt.Errorf("add a VXLAN link: %w", err)
	}
	end := &port{ns: router, name: attrs.Name}
	if err := end.raise(); err != nil {
		return fmt.Errorf("bring up the VXLAN link on UDP port %d: %w", OverlayPort, err)
	}
	index := end.link.Attrs().Index
	route := func(to netip.Addr, box int) error {
		return router.RouteAdd(&netlink.Route{LinkIndex: index, Dst: ipNet(only(to)), Gw: ownAddr(box).AsSlice(), Flags: int(netlink.FLAG_ONLINK)})
	}
	for box, addr := range o.Boxes {
		if box == o.Box {
			continue
		}
		inner := netlink.Neigh{LinkIndex: index, IP: ownAddr(box).AsSlice(), HardwareAddr: boxHardwareAddr(box), State: netlink.NUD_PERMANENT}
		outer := inner
		outer.IP, outer.Family, outer.Flags = addr.AsSlice(), unix.AF_BRIDGE, netlink.NTF_SELF
		if err := errors.Join(router.NeighAdd(&inner), router.NeighAppend(&outer), route(ownAddr(box), box)); err != nil {
			return fmt.Errorf("add the way to box %d: %w", box, err)
		}
	}
	for _, h := range o.Hosts {
		if h.Zone == zone && h.Box != o.Box {
			if err := route(n.Addr(h), h.Box); err != nil {
				return fmt.Errorf("add the way to host %d: %w", h.Index, err)
			}
		}
	}
	return nil
}
