package transport

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/driver/poller"
)

// sockaddr is an address as the kernel takes it, for IPv4 or IPv6.
type sockaddr struct {
	raw  [unix.SizeofSockaddrInet6]byte
	size uint32
}

func sockaddrOf(at netip.AddrPort) (a sockaddr) {
	// The address follows the family and the port, and in IPv6 a flow label too.
	family, offset := uint16(unix.AF_INET6), 8
	if a.size = unix.SizeofSockaddrInet6; at.Addr().Unmap().Is4() {
		family, offset, a.size = unix.AF_INET, 4, unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(a.raw[:], family)
	binary.BigEndian.PutUint16(a.raw[2:], at.Port())
	copy(a.raw[offset:], at.Addr().Unmap().AsSlice())
	return a
}

func (a *sockaddr) takePort(of *sockaddr) { copy(a.raw[2:4], of.raw[2:4]) }

// batchDatagrams is the most that one system call sends or receives.
const batchDatagrams = 8

// batch is the arguments of sendmmsg or recvmmsg.
type batch struct {
	headers [batchDatagrams]struct {
		unix.Msghdr
		size uint32
	}
	parts [batchDatagrams]unix.Iovec
	peers [batchDatagrams]sockaddr
	data  [batchDatagrams][bundleBytes]byte

	// These are kept to save allocations.
	from, to, done int
	call           func(fd uintptr)
}

func (b *batch) init(trap uintptr) {
	b.call = func(fd uintptr) {
		if n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&b.headers[b.from])), uintptr(b.to-b.from), unix.MSG_DONTWAIT, 0, 0); errno == 0 {
			b.done = int(n)
		}
	}
	for i := range b.headers {
		b.parts[i] = unix.Iovec{Base: &b.data[i][0], Len: bundleBytes}
		b.headers[i].Msghdr = unix.Msghdr{Name: &b.peers[i].raw[0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.parts[i], Iovlen: 1}
	}
}

// transfer returns how many of the datagrams from one place up to another the kernel took or gave.
func (b *batch) transfer(socket syscall.RawConn, from, to int) int {
	b.from, b.to, b.done = from, to, 0
	_ = socket.Control(b.call) // fails once it is closed
	return b.done
}

type datagramSocket struct {
	udp     *poller.Socket
	raw     syscall.RawConn
	in, out batch
	queued  int
	// stamps are for the datagrams of in.
	stamps [batchDatagrams]stamp
}

// stamp is the control message in which the kernel says when it got a datagram.
type stamp struct {
	unix.Cmsghdr
	at unix.Timeval
}

// arrival returns that time by poller.Now, given the present by both clocks, or zero.
func (s *stamp) arrival(wall time.Time, now time.Duration) time.Duration {
	if s.Type != unix.SCM_TIMESTAMP {
		return 0
	}
	return now - max(wall.Sub(time.Unix(s.at.Unix())), 0)
}

func listenDatagrams(at *net.UDPAddr) (*datagramSocket, error) {
	opened, err := net.ListenUDP("udp", at)
	if err != nil {
		return nil, err
	}
	_ = opened.SetReadBuffer(datagramBuffer) // what does not fit is sent again
	s := &datagramSocket{}
	if s.udp, err = poller.TakeDatagrams(opened); err != nil {
		return nil, err
	}
	s.raw, _ = s.udp.SyscallConn()
	// Without stamps, only a shortage of processors starts ticks.
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
	s.in.init(unix.SYS_RECVMMSG)
	s.out.init(unix.SYS_SENDMMSG)
	return s, nil
}

func (s *datagramSocket) close() { s.udp.Close() }

// room returns the buffer for the next datagram, which queue then takes.
func (s *datagramSocket) room() []byte { return s.out.data[s.queued][:0] }

// queue has a datagram leave with the next flush.
func (s *datagramSocket) queue(datagram []byte, to *sockaddr) {
	s.out.parts[s.queued].SetLen(len(datagram))
	s.out.peers[s.queued], s.out.headers[s.queued].Namelen = *to, to.size
	if s.queued++; s.queued == batchDatagrams {
		s.flush()
	}
}

// flush never waits. A datagram that the kernel refuses is lost.
func (s *datagramSocket) flush() {
	for next := 0; next < s.queued; {
		next += max(s.out.transfer(s.raw, next, s.queued), 1)
	}
	s.queued = 0
}

// receive calls take for each datagram until the socket is closed. Its arguments are reused.
func (s *datagramSocket) receive(take func(datagram []byte, from *sockaddr, arrived time.Duration)) {
	for ; !s.udp.Closed(); <-s.udp.Readable {
		for n := batchDatagrams; n == batchDatagrams; {
			s.clearStamps()
			n = s.in.transfer(s.raw, 0, batchDatagrams)
			wall := time.Now()
			now := poller.At(wall)
			for i := range n {
				take(s.in.data[i][:s.in.headers[i].size], &s.in.peers[i], s.stamps[i].arrival(wall, now))
			}
		}
	}
}

func (s *datagramSocket) clearStamps() {
	for i := range s.stamps {
		s.stamps[i] = stamp{}
		s.in.headers[i].Control = (*byte)(unsafe.Pointer(&s.stamps[i]))
		s.in.headers[i].SetControllen(int(unsafe.Sizeof(stamp{})))
	}
}
