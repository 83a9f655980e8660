package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	// defaultMTU is what EC2 offers inside a region.
	defaultMTU = 9001
	// A bucket holds this long at its rate, but at least two of the kernel's
	// 64 KiB super-packets, which it would otherwise have to cut up.
	burstTime     = 2 * time.Millisecond
	minBurstBytes = 140 << 10
	// queueTime is how long a packet may wait for tokens before it is dropped.
	queueTime = 50 * time.Millisecond
	// carrierTimeout is far beyond the second for which the kernel may put off a link's news.
	carrierTimeout = 30 * time.Second
)

// Every link has two ends and no other station, so all share one hardware
// address and one next hop. That needs no ARP, whose table is shared by all
// namespaces and by default too small for a few dozen hosts on a bridge.
var (
	hardwareAddr = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	nextHop      = net.IPv4(10, 255, 255, 254)
)

// Isolations returns the ways to start a process that may call New, best first.
func Isolations() []*syscall.SysProcAttr {
	rootless := &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		// The user keeps its ids. As a pretended root, its nodes would want the real root's place in /dev/shm.
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}},
		AmbientCaps: []uintptr{unix.CAP_NET_ADMIN, unix.CAP_SYS_ADMIN},
	}
	if os.Geteuid() == 0 {
		return []*syscall.SysProcAttr{{Cloneflags: syscall.CLONE_NEWNET}, rootless}
	}
	return []*syscall.SysProcAttr{rootless}
}

// PickLoopback returns a loopback address that no other cluster is likely to use.
func PickLoopback() netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), 1})
}

// namespace is a network namespace, which lives as long as it is open.
type namespace struct {
	fd netns.NsHandle
	*netlink.Handle
}

// visit runs f on a thread that move has put in another namespace, and brings
// the thread back. Letting it end instead would kill the processes it started.
func visit(move, f func() error) error {
	runtime.LockOSThread()
	home, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return fmt.Errorf("open this network namespace: %w", err)
	}
	defer home.Close()
	if err := move(); err != nil {
		runtime.UnlockOSThread()
		return fmt.Errorf("enter a network namespace: %w", err)
	}
	err = f()
	if err := netns.Set(home); err != nil {
		return fmt.Errorf("leave a network namespace: %w", err)
	}
	runtime.UnlockOSThread()
	return err
}

func newNamespace() (ns *namespace, err error) {
	err = visit(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() error {
		ns, err = adoptNamespace()
		return err
	})
	return ns, err
}

// adoptNamespace opens and prepares the calling thread's namespace, which must be new.
func adoptNamespace() (*namespace, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open netlink: %w", err)
	}
	if routes, err := handle.RouteList(nil, netlink.FAMILY_V4); err != nil || len(routes) > 0 {
		return nil, errors.Join(errors.New("refusing to change a network namespace that is in use"), err)
	}
	// Reverse-path filtering would make a one-way cut work both ways.
	for name, value := range map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return nil, err
		}
	}
	const loopbackIndex = 1
	if err := handle.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: loopbackIndex}}); err != nil {
		return nil, fmt.Errorf("bring up loopback: %w", err)
	}
	fd, err := netns.Get()
	return &namespace{fd, handle}, err
}

func (ns *namespace) close() error {
	ns.Close()
	return ns.fd.Close()
}

// port is one end of a link.
type port struct {
	ns   *namespace
	name string
	// reaches is what lies beyond the other end.
	reaches netip.Prefix
	// addr is the end's own address. Routers have none.
	addr netip.Addr
	link netlink.Link
	// lane is nil until the packets that enter here are first impaired.
	lane *lane
}

// connect makes a link between two ports.
func connect(a, b *port, mtu int) error {
	attrs := netlink.NewLinkAttrs()
	attrs.Name, attrs.MTU, attrs.HardwareAddr = a.name, mtu, hardwareAddr
	attrs.NumTxQueues, attrs.NumRxQueues = 1, 1
	veth := netlink.NewVeth(attrs)
	veth.PeerName, veth.PeerHardwareAddr, veth.PeerNamespace = b.name, hardwareAddr, netlink.NsFd(b.ns.fd)
	if err := a.ns.LinkAdd(veth); err != nil {
		return fmt.Errorf("add link %s: %w", a.name, err)
	}
	for _, p := range []*port{a, b} {
		if err := p.raise(); err != nil {
			return fmt.Errorf("bring up link %s: %w", p.name, err)
		}
	}
	// Only now: a link that gains or loses its carrier forgets its neighbours.
	return errors.Join(a.awaitCarrier(), b.awaitCarrier(), a.route(), b.route())
}

// awaitCarrier returns once a port sends. The kernel acts on a new carrier in
// the background, and until then drops the port's packets without a word.
func (p *port) awaitCarrier() error {
	for deadline := time.Now().Add(carrierTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		link, err := p.ns.LinkByName(p.name)
		if err != nil || link.Attrs().OperState == netlink.OperUp {
			return err
		}
	}
	return fmt.Errorf("link %s did not come up in %v", p.name, carrierTimeout)
}

func (p *port) raise() (err error) {
	if p.link, err = p.ns.LinkByName(p.name); err != nil {
		return err
	}
	if p.addr.IsValid() {
		if err := p.ns.AddrAdd(p.link, &netlink.Addr{IPNet: ipNet(only(p.addr))}); err != nil {
			return err
		}
	}
	return p.ns.LinkSetUp(p.link)
}

func (p *port) route() error {
	index := p.link.Attrs().Index
	if err := p.ns.NeighAdd(&netlink.Neigh{LinkIndex: index, IP: nextHop, HardwareAddr: hardwareAddr, State: netlink.NUD_PERMANENT}); err != nil {
		return fmt.Errorf("add the neighbour on %s: %w", p.name, err)
	}
	if err := p.ns.RouteAdd(&netlink.Route{LinkIndex: index, Dst: ipNet(p.reaches), Gw: nextHop, Flags: int(netlink.FLAG_ONLINK)}); err != nil {
		return fmt.Errorf("add the route on %s: %w", p.name, err)
	}
	return nil
}

// limit sets how fast a port may send.
func (p *port) limit(rate int64) error {
	attrs := netlink.QdiscAttrs{LinkIndex: p.link.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT}
	if rate == 0 {
		err := p.ns.QdiscDel(&netlink.GenericQdisc{QdiscAttrs: attrs, QdiscType: "tbf"})
		if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) {
			return nil // it had no limit
		}
		return err
	}
	burst := max(uint32(float64(rate)*burstTime.Seconds()), minBurstBytes)
	err := p.ns.QdiscReplace(&netlink.Tbf{
		QdiscAttrs: attrs,
		Rate:       uint64(rate),
		Buffer:     netlink.Xmittime(uint64(rate), burst),
		Limit:      burst + uint32(float64(rate)*queueTime.Seconds()),
	})
	if err != nil {
		return fmt.Errorf("limit link %s: %w", p.name, err)
	}
	return nil
}

func only(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()) }

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}
