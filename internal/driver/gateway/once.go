package gateway

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// admitOnce makes a ONCE ready for the shards. An older node would run a transaction without its token, so none may reach one.
func (c *session) admitOnce(args command.Args) error {
	if c.server.backend.Format() < cluster.Format6 {
		return command.ErrNoTokens
	}
	o, err := command.ParseOnce(args)
	if err != nil || len(o.Command) == 0 {
		return err
	}
	if spec := command.Lookup(o.Command[0]); spec.Has(command.Script) {
		_, _, err = c.resolveScript(spec, o.Command) // in place
	}
	return err
}
