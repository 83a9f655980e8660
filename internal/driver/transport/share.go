package transport

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// In a bulk load a whole cell sends large messages to each anchor. TCP keeps several packets of each connection in flight
// however full the link is, so its queue overflows, and connections stand still for seconds until they resend. Pings and
// the planner's reports wait behind that. So such a connection keeps to a window of its own for large messages, which
// can be smaller than any of TCP's.
//
// A full link shows as heavy loss together with long round trips. A late host loses few packets, and a lossy path has no queue.
// Only the way to an anchor gets a window, since requests seldom wait for it. After a notice or a loss they may, so that lifts the window.

const (
	// Round trips that are queueDelay above the least show a queue. The window aims for between once and twice that.
	queueDelay = 20 * time.Millisecond
	// longestWay bounds that least within a region. A connection that was opened through the queue has never seen it.
	longestWay = 10 * time.Millisecond
	// Loss is heavy if one packet in heavyLoss is resent, of lossSample or more.
	heavyLoss, lossSample = 10, 20
	// A link counts as full for fullFor after it was last seen to overflow.
	fullFor = 5 * time.Second
	// The window is within these, in bytes for each round trip. Beyond the most there is none.
	leastShare, mostShare = 1 << 10, 1 << 20
	// In a round trip with a queue the window grows by one part in shareStep, or shrinks by two.
	shareStep = 16
	// leastPiece fills two packets, which are acknowledged at once. The delayed acknowledgement of one would look like a queue.
	leastPiece = 3 << 10
)

// path is what the kernel knows of a connection's way.
type path struct {
	trip, leastTrip time.Duration
	packets         tally
}

// share is a connection's window on a full link. The zero value sets no limit.
type share struct {
	bytes int
	// last is the path at the last review, and sampled the packets when their loss was last judged.
	last     path
	sampled  tally
	reviewed time.Time
	// overflowed is when the link's queue last did.
	overflowed time.Time
}

func (s share) applies() bool { return s.bytes != 0 }

// due reports whether the last review has had the time to take effect.
func (s *share) due(now time.Time) bool { return now.Sub(s.reviewed) >= max(s.last.trip, queueDelay) }

func (s *share) review(p path, now time.Time) {
	delay := p.trip - min(p.leastTrip, longestWay)
	full := now.Sub(s.overflowed) < fullFor
	heavy := s.losesHeavily(p.packets)
	lost := int32(p.packets.resent-s.last.packets.resent) > 0
	switch {
	case delay < queueDelay:
		s.bytes *= 2
	case heavy || (full && lost):
		s.overflowed = now
		s.bytes = max(cmp.Or(s.bytes, wire.PieceBytes)/2, leastShare)
	case full && s.applies() && delay >= 2*queueDelay:
		s.bytes = max(s.bytes-2*s.bytes/shareStep, leastShare)
	default:
		s.bytes += s.bytes / shareStep
	}
	if s.bytes > mostShare {
		s.bytes = 0
	}
	s.last = p
	s.reviewed = now
}

// losesHeavily judges the packets since the last sample, once they are enough.
func (s *share) losesHeavily(packets tally) bool {
	sent := int64(packets.sent - s.sampled.sent)
	resent := int64(int32(packets.resent - s.sampled.resent))
	if sent < lossSample {
		return false
	}
	s.sampled = packets
	return resent*heavyLoss >= sent
}

// pieceBytes returns the most that may leave before a rest.
func (s share) pieceBytes() int {
	if !s.applies() {
		return wire.PieceBytes
	}
	return min(max(s.bytes, leastPiece), wire.PieceBytes)
}

// timeFor returns how long so many bytes take of the window.
func (s share) timeFor(bytes int) time.Duration {
	if !s.applies() {
		return 0
	}
	return s.last.trip * time.Duration(bytes) / time.Duration(s.bytes)
}
