// Package network joins simulated machines, limits their links and cuts them.
//
// Every host has a network namespace and one link to its zone's router, which
// is a namespace too. Routers have a link to each other and one to the calling
// process. Limits are token buckets on those links, and cuts are routes that
// lead nowhere, so a cut sends no reset and no ICMP error.
package network

import (
	"errors"
	"net/netip"
)

// ErrNoNamespaces is the answer to anything that loopback cannot do.
var ErrNoNamespaces = errors.New("this needs network namespaces, which are not allowed here")

// Host is a machine's place on the network. Indexes are unique across zones.
type Host struct{ Zone, Index int }

// Counters are the bytes that a link has carried.
type Counters struct{ In, Out int64 }

// Usage is a reading of every link's counters.
type Usage struct {
	Hosts map[Host]Counters
	// Zones has the bytes sent from one zone to another.
	Zones map[[2]int]int64
}

// Network is safe for concurrent use. Rates are in bytes a second, and zero is unlimited.
type Network interface {
	// Addr returns the address that a host has, or will have once added.
	Addr(Host) netip.Addr
	Add(Host) error
	// Remove takes a host away. Packets to it vanish.
	Remove(Host) error
	// Enter calls f so that the sockets and processes it makes belong to a host.
	Enter(h Host, f func() error) error
	Limit(h Host, in, out int64) error
	// LimitZones limits each direction between each pair of zones.
	LimitZones(rate int64) error
	// Block drops packets from some hosts to others until undo is called. Nil is everybody.
	Block(from, to []Host) (undo func() error, err error)
	Usage() (Usage, error)
}

// Loopback is the network where there are no namespaces. Its hosts share one
// address, and nothing is limited or counted.
type Loopback struct{ Address netip.Addr }

// Addr returns the shared address.
func (l Loopback) Addr(Host) netip.Addr { return l.Address }

// Add does nothing.
func (Loopback) Add(Host) error { return nil }

// Remove does nothing.
func (Loopback) Remove(Host) error { return nil }

// Enter calls f.
func (Loopback) Enter(_ Host, f func() error) error { return f() }

// Limit does nothing.
func (Loopback) Limit(Host, int64, int64) error { return nil }

// LimitZones does nothing.
func (Loopback) LimitZones(int64) error { return nil }

// Block fails with ErrNoNamespaces.
func (Loopback) Block(_, _ []Host) (func() error, error) { return nil, ErrNoNamespaces }

// Usage returns no counters.
func (Loopback) Usage() (Usage, error) { return Usage{}, nil }
