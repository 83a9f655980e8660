package conn

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// withTurn lets subscribers put a command's messages in order with the connection's others.
// An unordered connection has an order only within each script or transaction.
func (c *session) withTurn(spec *command.Spec, args command.Args) command.Args {
	if !c.ordered() && len(c.tx.commands) == 0 {
		c.publisher = command.Publisher{}
	}
	switch plain := spec.Publishes() && !c.tx.open; {
	case !spec.Publishes() && !spec.Has(command.Script|command.Wraps):
		return args
	case plain && !c.ordered(), !plain && c.shared.Backend.Format() < cluster.Format8:
		return args
	}
	if c.publisher.ID == 0 {
		c.publisher.ID = c.shared.Session*spreading + c.shared.publishers.Add(1)
	}
	return c.publisher.WithTurn(args, c.pipe.now)
}

// spreading keeps the publishers of two gateways apart, also if their sessions are near each other.
const spreading = 0x9e3779b97f4a7c15
