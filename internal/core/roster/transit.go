package roster

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Each header has the sender's clock, and echoes how late the receiver's own frames looked by that clock.
// The two add up to a round trip, in which the clocks' difference cancels.

// echoFor is how long a frame's transit is worth echoing.
const echoFor = time.Second

// transit is what is known of the way to a peer and back.
type transit struct {
	// latest is this node's clock when the peer's last frame came, at a time, less the peer's on sending.
	latest cluster.Millis
	at     time.Duration
	// cellTrip is the slow trip as it was when Peer.trip was measured.
	cellTrip time.Duration
	notice   notice
}

// Time measures a small frame from a peer by this node's wall clock, and returns the round trip if it shows one.
func (r *Roster) Time(p *Peer, f *wire.Frame, wall cluster.Millis) (trip time.Duration, ok bool) {
	t := &p.transit
	t.latest, t.at = wall-f.Wall, r.now
	r.ReadClock(p, f.Wall)
	// A longer one spans an outage, or a step of either clock.
	out, ok := f.Echo.Transit()
	if !ok || p.Silent() || t.latest+out >= cluster.Millis(MostSuspicionTimeout.Milliseconds()) {
		return 0, false
	}
	trip = time.Duration(max(t.latest+out, 1)) * time.Millisecond
	r.noteTrip(p, trip)
	r.noteFrame(p, trip)
	return trip, true
}

// Address fills in what the header of a frame that is about to leave says of its receiver.
func (r *Roster) Address(f *wire.Frame) {
	f.ToLinkRate, f.CrossesZones = 0, false // frames are reused
	f.ToAnchor = false
	if p := r.byID[f.To]; p != nil {
		f.ToLinkRate, f.CrossesZones = p.LinkRate, p.Zone != r.self.Zone
		f.ToAnchor = p.OnDemand && !r.self.OnDemand && !r.mayNeedAnchors()
		if p.transit.at != 0 && r.now-p.transit.at <= echoFor {
			f.Echo = wire.EchoOf(p.transit.latest)
		}
	}
}

// mayNeedAnchors reports whether a rescue may wait for an on-demand machine, or a write, which it does once two other voters are missing.
func (r *Roster) mayNeedAnchors() bool {
	missing := 0
	for _, p := range r.known {
		if p.Silent() && !p.Gone && !p.Fenced && !p.OnDemand {
			missing++
		}
	}
	return missing >= 2 || r.AnyDoomed()
}
