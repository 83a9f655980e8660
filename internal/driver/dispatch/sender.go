package dispatch

import (
	"runtime"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// A step that takes busyCalls or more has fallen behind.
const busyCalls = 3

// hasSpareProcessors reports whether another would get to some work sooner than the router's own.
func hasSpareProcessors() bool { return runtime.GOMAXPROCS(0) > 2 }

// sender is the router's network. Deciding on a call costs a tenth of writing its frames, so
// a router that has fallen behind leaves the writing to the other processors.
type sender struct {
	network *transport.Transport
	handOff bool
}

func (s *sender) beginStep(calls int) {
	s.handOff = calls >= busyCalls && hasSpareProcessors()
}

// Send implements wire.Network.
func (s *sender) Send(to cluster.Contact, f *wire.Frame) {
	if s.handOff {
		s.network.HandOff(to, f)
	} else {
		s.network.Send(to, f)
	}
}
