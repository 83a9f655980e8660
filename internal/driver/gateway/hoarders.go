package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// hoardTime is how long a client may keep much memory waiting for it while the gateway is short.
	hoardTime = 2 * time.Second
	// hoardCheck is how often the gateway looks for such clients.
	hoardCheck = 100 * time.Millisecond
)

// hoard is memory that only the client can free: by reading its replies, or by finishing a command or transaction.
// One goroutine at a time may set it.
type hoard struct {
	bytes atomic.Int64
	// since is when it grew past lightBytes, or nil.
	since atomic.Pointer[time.Time]
}

func (h *hoard) set(bytes int) {
	switch was := h.since.Load() != nil; {
	case bytes > lightBytes:
		if h.bytes.Store(int64(bytes)); !was {
			h.since.Store(new(time.Now()))
		}
	case was:
		h.since.Store(nil)
	}
}

// overdue returns the bytes, if there have been many for hoardTime.
func (h *hoard) overdue() int64 {
	if since := h.since.Load(); since == nil || time.Since(*since) < hoardTime {
		return 0
	}
	return h.bytes.Load()
}

// dropHoarders keeps a few slow or idle clients from having everybody's large commands refused.
// It sleeps until memory is short, since a timer would wake a lightly loaded gateway nearly as often as its clients do.
func (s *server) dropHoarders(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.shortage:
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(hoardCheck):
		}
		if s.pressed() { // which has it look again
			s.dropLargestHoarders()
		}
	}
}

// dropLargestHoarders disconnects as few as end the shortage.
func (s *server) dropLargestHoarders() {
	type hoarder struct {
		*session
		bytes int64
	}
	var found []hoarder
	s.eachSession(func(c *session) {
		if bytes := c.pipe.unread.overdue() + c.unfinished.overdue() + c.queued.overdue(); bytes > 0 {
			found = append(found, hoarder{c, bytes})
		}
	})
	slices.SortFunc(found, func(a, b hoarder) int { return cmp.Compare(b.bytes, a.bytes) })
	held := s.held.Load()
	for _, h := range found {
		if !s.pressedAt(held) {
			return
		}
		held -= h.bytes
		if h.socket.Close() == nil {
			s.dropped.Add(1)
			s.Log.Warn("dropping a slow client, since memory is short", "addr", h.socket.RemoteAddr(), "name", *h.name.Load(), "bytes", h.bytes)
			h.pipe.abandon(true)
		}
	}
}
