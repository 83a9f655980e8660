// Package network joins simulated machines, limits their links and cuts them.
//
// Every host has a network namespace and one link to its zone's router, which
// is a namespace too. Routers have a link to each other and one to the calling
// process. Limits are token buckets on those links, and cuts are routes that
// lead nowhere, so a cut sends no reset and no ICMP error.
//
// Across boxes, each box has all the routers. A packet crosses between zones on
// its sender's box, and then goes to the same zone's router on its receiver's.
package network

import (
	"errors"
	"net/netip"
	"time"
)

// ErrNoNamespaces is the answer to anything that loopback cannot do.
var ErrNoNamespaces = errors.New("this needs network namespaces, which are not allowed here")

// Host is a machine's place on the network. Indexes are unique across zones.
type Host struct{ Zone, Index, Box int }

// OverlayPort is the UDP port on which boxes exchange their hosts' packets.
const OverlayPort = 7999

// Span is the boxes that a network spans. The zero value is this box alone.
type Span struct {
	// This one is Boxes[Box].
	Boxes []netip.Addr
	Box   int
	// Hosts are all that any box will add.
	Hosts []Host
}

// Counters are the bytes that a link has carried, and the packets that its host has sent.
type Counters struct{ In, Out, Packets int64 }

// Impairment is what happens to packets on their way. The zero value is nothing.
type Impairment struct {
	Delay time.Duration
	// Loss is the share of them that is dropped, at random.
	Loss float64
}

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
	// Impair replaces what happens to the packets that a host sends.
	Impair(Host, Impairment) error
	// DelayZones delays each packet that goes from one zone to another.
	DelayZones(time.Duration) error
	// Block drops packets from some hosts to others until undo is called. Nil is everybody.
	Block(from, to []Host) (undo func() error, err error)
	Usage() (Usage, error)
}

// Loopback is the network where there are no namespaces. The hosts on a box
// share its address, and nothing is limited or counted.
type Loopback struct{ Span }

// Addr returns the address of a host's box.
func (l Loopback) Addr(h Host) netip.Addr { return l.Boxes[h.Box] }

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

// Impair fails with ErrNoNamespaces, unless there is nothing to do.
func (Loopback) Impair(_ Host, i Impairment) error {
	if i != (Impairment{}) {
		return ErrNoNamespaces
	}
	return nil
}

// DelayZones does nothing.
func (Loopback) DelayZones(time.Duration) error { return nil }

// Block fails with ErrNoNamespaces.
func (Loopback) Block(_, _ []Host) (func() error, error) { return nil, ErrNoNamespaces }

// Usage returns no counters.
func (Loopback) Usage() (Usage, error) { return Usage{}, nil }
