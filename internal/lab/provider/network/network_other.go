//go:build !linux

package network

import (
	"net/netip"
	"syscall"
)

// Isolations returns none: only Linux has network namespaces.
func Isolations() []*syscall.SysProcAttr { return nil }

// New fails with ErrNoNamespaces.
func New(int, Span) (Network, error) { return nil, ErrNoNamespaces }

// PickLoopback returns the only loopback address that every system has.
func PickLoopback() netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, 1}) }
