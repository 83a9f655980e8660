package transport

import (
	"cmp"
	"errors"
	"net/netip"
	"os"
	"syscall"
)

// A path may drop large packets without a word, as where jumbo frames meet a tunnel. Handshakes and pings would pass
// it, and no copy. So packets are only as large as every path carries, unless the operator vouches for more.

const (
	// DefaultMTU is the least that IPv6 allows a path.
	DefaultMTU = 1280
	// headerBytes are those of IPv6 and TCP. The kernel allows for TCP's options itself.
	headerBytes = 60
)

// limitPackets sets the segment size of a listener, and so of both directions of every connection that it accepts.
// Each of the cluster's connections is accepted by a node. Loopback has no path to fear.
func limitPackets(addr string, socket syscall.RawConn, mtu int) error {
	if at, _ := netip.ParseAddrPort(addr); at.Addr().IsLoopback() {
		return nil
	}
	var refusal error
	err := socket.Control(func(fd uintptr) { refusal = setSegmentSize(fd, cmp.Or(mtu, DefaultMTU)-headerBytes) })
	return errors.Join(err, os.NewSyscallError("set TCP_MAXSEG", refusal))
}
