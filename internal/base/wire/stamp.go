package wire

import "time"

// Stamp is a short reading of a gateway's monotonic clock, or zero for none. A node returns
// a request's stamp moved on by the time for which it held the request. Its age is then what
// the network and the inboxes took, whatever the command or the disk did. While requests queue for its workers, the node moves it on by that much less.
type Stamp uint16

// StampUnit is how far an age may be out. A stamp wraps round after 8 s.
const StampUnit = 128 * time.Microsecond

// StampAt returns the stamp of a moment.
func StampAt(now time.Duration) Stamp { return max(Stamp(now/StampUnit), 1) }

// Add moves a stamp on. No stamp stays none.
func (s Stamp) Add(held time.Duration) Stamp {
	if s == 0 {
		return 0
	}
	return max(s+Stamp(held/StampUnit), 1)
}

// Age returns the time since a stamp. It is zero for one that the node's clock has moved a little too far.
func (s Stamp) Age(now time.Duration) time.Duration {
	if age := StampAt(now) - s; age < 1<<16-1<<10 {
		return time.Duration(age) * StampUnit
	}
	return 0
}
