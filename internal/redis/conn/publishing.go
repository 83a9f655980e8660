package conn

import (
	"github.com/spotkv/spotkv/internal/redis/command"
)

// withTurn lets subscribers put the message of a PUBLISH or SPUBLISH in order with the connection's others.
func (c *session) withTurn(spec *command.Spec, args command.Args) command.Args {
	if !spec.Publishes() || !c.ordered() {
		return args
	}
	return c.publisher.WithTurn(spec, args, c.shared.Session*spreading+uint64(c.pipe.id), c.pipe.now)
}

// spreading keeps the publishers of two gateways apart, also if their sessions are near each other.
const spreading = 0x9e3779b97f4a7c15
