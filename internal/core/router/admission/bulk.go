package admission

import "time"

const (
	// BulkBytes is the size from which a write counts by its bytes too.
	BulkBytes = 4 << 10
	// leastBytes may always be in flight.
	leastBytes = 128 << 10
	// So may a few writes of any size: a gateway's share of one for each node, up to mostAssured.
	mostAssured = 4
	// A large write is prompt if it is saved within one part in holdShare of its hold, beyond the cell's base delay.
	holdShare = 8
)

// Bulk is the part of a window that bounds the bytes of large writes. Their queues do not show in round trips: a write is copied to
// every replica, and waits for those links while it is at its leader. So these bytes go by how long whole writes take.
type Bulk struct {
	writes, bytes int
	// extra is how many bytes may be in flight beyond leastBytes.
	extra int
	// Times follows how long these writes take.
	Times WriteTimes
}

// HasRoom reports whether another write may be sent.
func (b *Bulk) HasRoom(w *Window) bool {
	return b.bytes < leastBytes+b.extra || float64(b.writes+1) <= min(w.floor/callsPerNode, mostAssured)
}

// Rate returns the writes a second that pass while there is no room.
func (b *Bulk) Rate() float64 {
	return float64(b.writes) / max(b.Times.mean, time.Microsecond).Seconds()
}

// Enter takes in that a write of some size has got a place.
func (b *Bulk) Enter(bytes int) {
	b.writes++
	b.bytes += bytes
}

// Leave takes in that a write has left its place, whether or not it has ended.
func (b *Bulk) Leave(bytes int) {
	b.writes--
	b.bytes -= bytes
}

// Observe takes in how long a write has taken that has yet to Leave. A round of instant writes doubles the room, and one of very late writes halves it.
func (b *Bulk) Observe(w *Window, bytes int, took, hold time.Duration) {
	b.Times.Observe(took)
	prompt := hold/holdShare + w.base
	gain := max(1-float64(took)/float64(prompt), -0.5)
	switch {
	case gain < 0:
		b.extra = min(b.extra, b.bytes)
	case 2*b.bytes < leastBytes+b.extra: // room that is not used shows nothing
		return
	}
	b.extra = max(b.extra+int(gain*float64(bytes)), 0)
}

const (
	// Nearly every write succeeds within marginWrites times the mean. The mean is over about the last timedWrites.
	marginWrites = 5
	timedWrites  = 32
)

// WriteTimes follows how long writes take.
type WriteTimes struct{ mean time.Duration }

// Observe takes in how long a write has taken.
func (t *WriteTimes) Observe(took time.Duration) { t.mean += (took - t.mean) / timedWrites }

// Margin returns a time within which nearly every write succeeds.
func (t *WriteTimes) Margin() time.Duration { return marginWrites * t.mean }
