package conn

import (
	"time"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// DrainLimit is how long a stopping gateway waits for its clients. For the last answerTime of that, it only fails their commands.
	DrainLimit, answerTime = 14 * time.Second, time.Second
	// lookGrace is how long an idle connection stays. Many clients look for a close before each command. A close that
	// follows a reply at once is seen by that look. At any other moment it may cross a command, which Django takes for a missing session.
	lookGrace = time.Second
	// moveGrace is how long clients get to switch to the successor.
	moveGrace = 5 * time.Second
)

// Stop begins the end of a gateway. Each connection must then be told.
func (s *Shared) Stop() {
	s.failsAt.Store(int64(s.Mono() + DrainLimit - answerTime))
	s.Backend.LapseWritesIn(DrainLimit - answerTime - firstGrace) // those under way may have later deadlines
}

// Stop ends the reading of commands, once no transaction is open. Those already read are still answered.
func (c *Conn) Stop() {
	p, s := &c.pipe, c.pipe.shared
	p.failsAt = time.Duration(s.failsAt.Load())
	c.stopAt = p.now
	if c.session.wantsNotices && c.session.wishes.movable && !p.ended {
		c.stopAt += moveGrace
		notice := resp.AppendBulk([]byte(">4\r\n"), "MOVING")
		notice = resp.AppendInt(resp.AppendInt(notice, int64(s.started.Wall)), int64(moveGrace/time.Second))
		p.push(resp.AppendBulk(notice, s.Successor))
	} else if p.settled() && !c.in.stalled {
		c.stopAt, c.stopsBehindReply = p.now+lookGrace, true
	}
}

// stopsAt returns when no more input is read. A library that reconnects by itself would send the rest of a transaction without its WATCH or MULTI.
func (c *Conn) stopsAt() time.Duration {
	if c.pipe.muted {
		return c.pipe.now
	} else if tx := &c.session.tx; c.stopAt != 0 && (tx.open || tx.doomed || len(tx.tokens) > 0) {
		return time.Duration(c.pipe.shared.failsAt.Load())
	}
	return orNever(c.stopAt)
}

func (c *Conn) stops() bool { return c.pipe.now >= c.stopsAt() }

// failAll gives up reads as well as writes, and lets no further call start. Their errors are still written, up to the first of a patient command.
func (p *pipeline) failAll() {
	p.left, p.over, p.failsAt = true, true, 0
	p.hangUp()
	p.giveUp()
}
