package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/lab/precise"
)

const (
	// lanePackets is how many packets a lane holds. It drops any more, as a full queue does.
	lanePackets = 1 << 14
	// lanePriority puts lanes behind blocks, and ahead of the main routing table.
	lanePriority = blockPriority + 1
)

// lane delays and drops the packets that enter a router by one port, on kernels
// without netem. A rule sends them to a TUN device, and this process writes them
// back. They then enter by that device, so the rule does not meet them again.
type lane struct {
	device     *os.File
	rule       *netlink.Rule
	impairment atomic.Pointer[Impairment]
}

// impairLocked changes what happens to the packets that enter a router by a port.
func (n *routed) impairLocked(p *port, to Impairment) (err error) {
	if p.lane == nil && to == (Impairment{}) {
		return nil
	}
	if p.lane == nil {
		n.nextTable++
		if p.lane, err = newLane(p, n.mtu, n.nextTable-1); err != nil {
			return fmt.Errorf("make a slow lane for link %s: %w", p.name, err)
		}
	}
	// A lane that is out of use stays open, to deliver what it holds.
	switch was := *p.lane.impairment.Swap(&to); {
	case was == Impairment{} && to != Impairment{}:
		return p.ns.RuleAdd(p.lane.rule)
	case was != Impairment{} && to == Impairment{}:
		return p.ns.RuleDel(p.lane.rule)
	}
	return nil
}

func newLane(p *port, mtu, table int) (*lane, error) {
	end := &port{ns: p.ns, name: "slow-" + p.name}
	l := &lane{rule: netlink.NewRule()}
	l.rule.IifName, l.rule.Table, l.rule.Priority = p.name, table, lanePriority
	l.impairment.Store(&Impairment{})
	if err := visit(func() error { return netns.Set(p.ns.fd) }, func() (err error) {
		l.device, err = openTUN(end.name)
		return err
	}); err != nil {
		return nil, err
	}
	err := end.raise()
	if err == nil {
		err = errors.Join(p.ns.LinkSetMTU(end.link, mtu), p.ns.LinkSetTxQLen(end.link, lanePackets),
			p.ns.RouteAdd(&netlink.Route{LinkIndex: end.link.Attrs().Index, Dst: ipNet(everywhere), Table: table}))
	}
	if err != nil {
		return nil, errors.Join(err, l.device.Close())
	}
	go l.carry(mtu)
	return l, nil
}

// openTUN makes a device in the calling thread's namespace. It goes when the file is closed.
func openTUN(name string) (*os.File, error) {
	const path = "/dev/net/tun"
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

// carry forwards packets, in order, until the device is closed.
func (l *lane) carry(mtu int) {
	type packet struct {
		due  time.Time
		data []byte
	}
	queue := make(chan packet, lanePackets)
	defer close(queue)
	go func() {
		for p := range queue {
			precise.SleepUntil(p.due)
			_, _ = l.device.Write(p.data) // a network may lose a packet
		}
	}()
	for buffer := make([]byte, mtu); ; {
		size, err := l.device.Read(buffer)
		if err != nil {
			return
		}
		if i := l.impairment.Load(); rand.Float64() >= i.Loss && len(queue) < cap(queue) {
			queue <- packet{time.Now().Add(i.Delay), slices.Clone(buffer[:size])}
		}
	}
}

func (n *routed) Impair(h Host, to Impairment) error {
	link, err := n.link(h)
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.impairLocked(link.outside, to)
}

func (n *routed) DelayZones(delay time.Duration) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, trunk := range n.trunks {
		if err := n.impairLocked(trunk, Impairment{Delay: delay}); err != nil {
			return err
		}
	}
	return nil
}
