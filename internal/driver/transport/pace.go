package transport

import (
	"time"

	"golang.org/x/time/rate"
)

// Left to TCP, large messages fill the queue in front of a link, and packets are dropped. On a
// slow link that holds pings up for longer than anyone waits for them, and the machine looks
// dead. So there pieces leave a little slower than the link carries them, and its queue stays empty.

const (
	// slowLinkRate, in bytes a second, is where a queue of 256 KiB takes 20 ms. Faster links are not
	// paced: it gains them nothing, and many can carry bursts far above their stated rate.
	slowLinkRate = 100e6 / 8
	// pacedShare leaves room for packets' headers and for small frames.
	pacedShare = 15.0 / 16
	// pacedBurst is two pieces.
	pacedBurst = 32 << 10
)

// link counts the pieces that cross one machine's link. A nil *link needs no pacing.
type link = rate.Limiter

func slowLink(bytesPerSecond int64) *link {
	if bytesPerSecond <= 0 || bytesPerSecond >= slowLinkRate {
		return nil
	}
	return rate.NewLimiter(rate.Limit(pacedShare*float64(bytesPerSecond)), pacedBurst)
}

// pace is a connection's part. All connections share the sender's own link, but each
// takes the receiver's to be free, since it cannot know who else is sending there. If it is not, see share.go.
type pace struct {
	own, far *link
	// share applies only while the connection leads to an anchor.
	share    share
	toAnchor bool
	// resting means that the next piece waits for a timer. Small frames still leave.
	resting bool
}

func (p *pace) learn(own *link, farRate int64) {
	if p.own = own; p.far == nil {
		p.far = slowLink(farRate)
	}
}

// window returns the share that applies now. One that is lifted for a moment is not forgotten.
func (p *pace) window() share {
	if !p.toAnchor {
		return share{}
	}
	return p.share
}

func (p *pace) applies() bool { return p.own != nil || p.far != nil || p.window().applies() }

// reviewShare asks the kernel about the path, at most once in a round trip. It needs the lock.
func (c *conn) reviewShare() {
	now := time.Now()
	if !c.pace.toAnchor || !c.pace.share.due(now) {
		return
	}
	if p, ok := c.socket.direct.path(); ok {
		c.pace.share.review(p, now)
	}
}

// rest holds further pieces back until both links have carried one of so many bytes. It needs the lock.
func (c *conn) rest(bytes int, shared *room) {
	now, wait := time.Now(), c.pace.window().timeFor(bytes)
	for _, l := range [...]*link{c.pace.own, c.pace.far} {
		if l != nil {
			wait = max(wait, l.ReserveN(now, bytes).DelayFrom(now))
		}
	}
	if c.pace.resting = wait > 0; !c.pace.resting {
		return
	}
	time.AfterFunc(wait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pace.resting = false
		if queued, _ := c.out.Backlog(); queued > 0 && !c.writing && c.socket != nil {
			c.writing = true
			go c.writeAll(nil, shared)
		}
	})
}
