package conn

import (
	"sync/atomic"
	"time"
)

// uses remembers which connection last had a command on a tag, and when. Tags share places, so it may report a use that
// was another tag's, but misses none. It is safe for concurrent use.
type uses [1 << 16]atomic.Uint64

// A use is milliseconds on the monotonic clock, above userBits that stand for a connection. Those are zero for several.
const userBits, userMask = 24, 1<<userBits - 1

func userOf(connection int64) uint64 { return 1 + uint64(connection)%userMask }

func isOthers(use uint64, connection int64, since time.Duration) bool {
	return use != 0 && use&userMask != userOf(connection) && int64(use>>userBits) >= since.Milliseconds()
}

// note takes in a use. It keeps the fact of any other connection's since some time, unless that is zero.
func (u *uses) note(tag uint64, connection int64, now, since time.Duration) {
	for place := &u[tag%uint64(len(u))]; ; {
		old := place.Load()
		use := max(uint64(now.Milliseconds()), old>>userBits, 1) << userBits
		if since == 0 || !isOthers(old, connection, since) {
			use |= userOf(connection)
		}
		if use == old || place.CompareAndSwap(old, use) {
			return
		}
	}
}

// byOthers reports whether another connection may have used a tag since some time.
func (u *uses) byOthers(tag uint64, connection int64, since time.Duration) bool {
	return isOthers(u[tag%uint64(len(u))].Load(), connection, since)
}
