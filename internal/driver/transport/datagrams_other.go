//go:build !linux

package transport

import (
	"net"
	"net/netip"
	"time"
)

// Elsewhere than on Linux there is no socket for datagrams, and polls use the connection.

type sockaddr struct{}

func sockaddrOf(netip.AddrPort) sockaddr { return sockaddr{} }

func (*sockaddr) takePort(*sockaddr) {}

type datagramSocket struct{}

func listenDatagrams(*net.UDPAddr) (*datagramSocket, error) { return nil, nil }

func (*datagramSocket) close() {}

func (*datagramSocket) room() []byte { return nil }

func (*datagramSocket) queue([]byte, *sockaddr) {}

func (*datagramSocket) flush() {}

func (*datagramSocket) receive(func([]byte, *sockaddr, time.Duration)) {}
