package conn

import "github.com/spotkv/spotkv/internal/redis/command"

// routeOnce is route for a ONCE.
func (c *session) routeOnce(spec *command.Spec, args command.Args) error {
	o, err := command.ParseOnce(args)
	if err != nil {
		return err
	}
	if args[1] = c.login.user.Token(o.Token); len(o.Command) > 0 && command.Lookup(o.Command[0]).Has(command.Script) {
		return c.routeScript(args, o.Command)
	}
	if len(o.Command) > 0 && !c.tx.open {
		if block, _ := command.Lookup(o.Command[0]).Block(o.Command); block != nil {
			return command.Errorf("ONCE cannot carry a command that blocks")
		}
	}
	return c.route(spec, args)
}
