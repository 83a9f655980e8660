package conn

import (
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// guessPause is how long a wrong password holds its connection up.
const guessPause = 100 * time.Millisecond

const (
	errRevoked   resp.Error = "NOAUTH The password of this connection has been removed."
	errWrongPass resp.Error = "WRONGPASS invalid username-password pair or user is disabled."
)

// logIn reports whether a password is right. If not, it answers the command in hand, after a pause.
func (c *session) logIn(args command.Args, user, password []byte) bool {
	honoured := c.shared.Grant(password)
	if honoured == nil || string(user) != "default" {
		c.pausedUntil = c.pipe.now + guessPause
		c.await(func() bool { return c.pipe.now >= c.pausedUntil }, func() { c.refuse(errWrongPass, args, true) })
		return false
	}
	c.trusted, c.honoured = true, honoured
	c.known.Store(true)
	return true
}

// revoked reports whether the connection's password has been removed since it was given.
func (c *session) revoked() bool { return c.trusted && c.honoured != nil && !c.honoured() }
