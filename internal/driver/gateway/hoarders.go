package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// hoardCheck is how often the gateway looks for slow clients while memory is short.
const hoardCheck = 100 * time.Millisecond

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
		if s.shared.ShortWithout(0) {
			s.Shortage() // to look again
			s.dropLargestHoarders()
		}
	}
}

// dropLargestHoarders disconnects as few as end the shortage.
func (s *server) dropLargestHoarders() {
	type hoarder struct {
		*client
		bytes int
	}
	var found []hoarder
	for _, c := range s.allClients() {
		c.do(func() {
			if bytes := c.conn.Hoarded(); bytes > 0 {
				found = append(found, hoarder{c, bytes})
			}
		})
	}
	slices.SortFunc(found, func(a, b hoarder) int { return cmp.Compare(b.bytes, a.bytes) })
	n := 0
	for freed := 0; n < len(found) && s.shared.ShortWithout(freed); n++ {
		freed += found[n].bytes
	}
	for _, h := range found[:n] {
		var open bool
		if h.do(func() { open = h.drop() }); open {
			s.dropped.Add(1)
			s.Log.Warn("dropping a slow client, since memory is short", "addr", h.socket.RemoteAddr(), "name", h.conn.Name(), "bytes", h.bytes)
		}
	}
}
