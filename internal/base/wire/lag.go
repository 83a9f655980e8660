package wire

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Echo tells a frame's receiver how late its own last frame looked to the sender:
// the sender's clock when it arrived, less its Wall. Zero says nothing.
type Echo int64

// EchoOf returns the echo of a transit, which is negative if the clocks differ enough.
func EchoOf(transit cluster.Millis) Echo {
	if transit >= 0 {
		transit++
	}
	return Echo(transit)
}

// Transit is the inverse of EchoOf.
func (e Echo) Transit() (transit cluster.Millis, ok bool) {
	if e > 0 {
		return cluster.Millis(e - 1), true
	}
	return cluster.Millis(e), e != 0
}

// Lag is how long a machine has lately kept others waiting. A zero was not measured.
type Lag struct {
	// Network is a round trip to other machines, and Disk a read or a synced write.
	Network time.Duration `cbor:"1,keyasint,omitempty"`
	Disk    time.Duration `cbor:"2,keyasint,omitempty"`
	// Rate is its frames' bytes a second, in and out.
	Rate int64 `cbor:"3,keyasint,omitempty"`
	// Sent and Lost count its packets of the last second.
	Sent int64 `cbor:"4,keyasint,omitempty"`
	Lost int64 `cbor:"5,keyasint,omitempty"`
	// Stalled is the time that it has lost in that second. Key 6 is no longer used.
	Stalled time.Duration `cbor:"7,keyasint,omitempty"`
}

// Packets counts what a connection has sent, and what it has lost in either direction.
type Packets struct {
	Peer       cluster.NodeID
	Sent, Lost int64
}

// TimeLost is the share of its time that a node has lately lost to stalls. Zero means that it has not measured.
type TimeLost uint16

// TimeLostOf returns the share that some time is of a span.
func TimeLostOf(lost, span time.Duration) TimeLost { return TimeLost(1 + 1000*min(lost, span)/span) }

// In returns how much of a span is lost.
func (t TimeLost) In(span time.Duration) time.Duration {
	return span * time.Duration(max(t, 1)-1) / 1000
}
