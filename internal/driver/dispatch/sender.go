package dispatch

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/threads"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

const (
	// A step that takes busyCalls or more has fallen behind.
	busyCalls = 3
	// With fewer than spareProcessors, no other would write a frame sooner than the router's own.
	spareProcessors = 3
)

// sender is the router's network. Deciding on a call costs a tenth of writing its frames, so
// a router that has fallen behind leaves the writing to the other processors.
type sender struct {
	network *transport.Transport
	handOff bool
}

func (s *sender) beginStep(calls int) {
	s.handOff = calls >= busyCalls && threads.Processors() >= spareProcessors
}

// Send implements wire.Network.
func (s *sender) Send(to cluster.Contact, f *wire.Frame) {
	if s.handOff {
		s.network.HandOff(to, f)
	} else {
		s.network.Gather(to, f)
	}
}
