package gateway

import (
	"time"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// guessPause is how long a wrong password holds its connection up.
const guessPause = 100 * time.Millisecond

const errRevoked resp.Error = "NOAUTH The password of this connection has been removed."

func (c *session) logIn(user, password []byte) error {
	grant, ok := c.server.Passwords.Grant(password)
	if !ok || string(user) != "default" {
		c.pipe.flush()
		time.Sleep(guessPause)
		return resp.Error("WRONGPASS invalid username-password pair or user is disabled.")
	}
	c.trusted, c.grant = true, grant
	c.known.Store(true)
	return nil
}

// revoked reports whether the connection's password has been removed since it was given.
func (c *session) revoked() bool { return c.trusted && !c.server.Passwords.Honours(&c.grant) }

// noteStranger takes in a new connection, which has yet to give a password. The server's lock must be held.
func (s *server) noteStranger(c *session) {
	if s.Passwords != nil {
		s.oldestStranger()
		s.strangers.PushBack(c.id)
	}
}

// oldestStranger returns the oldest connection that has never given a password, or nil. The server's lock must be held.
func (s *server) oldestStranger() *session {
	for ; s.strangers.Len() > 0; s.strangers.PopFront() {
		if c := s.sessions[s.strangers.Front()]; c != nil && !c.known.Load() {
			return c
		}
	}
	return nil
}

// dropStranger makes room for a connection, so that those without a password cannot keep it out. The server's lock must be held.
func (s *server) dropStranger() bool {
	c := s.oldestStranger()
	if c != nil {
		delete(s.sessions, c.id)
		c.socket.Close()
	}
	return c != nil
}
