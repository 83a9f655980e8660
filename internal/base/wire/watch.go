package wire

import (
	"encoding/binary"
	"time"
)

// Watch makes a read a question that its leader keeps, unless it is zero. The body counts the things that a client waits
// for, and the reply's body is how many of them the gateway is to come for. After a reply of none, a second
// reply may follow. That is the wake-up. Both are only hints: they may be lost, or be about rows that are never saved.
type Watch uint32

const (
	// WatchToRead is for clients that take nothing away. All are woken, once what they wait for is saved.
	WatchToRead Watch = 1
	// WatchNoMore says that a gateway which was woken has no more clients. It gets no wake-up.
	WatchNoMore Watch = 2
	// MaxTakes is the most things that one watch asks for.
	MaxTakes = 1 << 20

	// WatchLife is how long a gateway waits for a wake-up before it asks again. So it is what a lost one costs.
	WatchLife = 2 * time.Second
)

// WatchToTake is for clients that together take up to n things. Only as many gateways are woken as there are things.
func WatchToTake(n int) Watch { return WatchNoMore + Watch(min(n, MaxTakes)) }

// Takes is the opposite of WatchToTake.
func (w Watch) Takes() int { return int(min(max(w, WatchNoMore)-WatchNoMore, MaxTakes)) }

// AppendReady appends the body of a reply to a watch.
func AppendReady(dst []byte, things int) []byte {
	if things == 0 {
		return dst
	}
	return binary.AppendUvarint(dst, uint64(things))
}

// ReadReady reads it.
func ReadReady(body []byte) int {
	things, _ := binary.Uvarint(body)
	return int(min(things, MaxTakes))
}
