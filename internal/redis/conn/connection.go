package conn

import (
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/redis/acl"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/pubsub"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const maxLabel = 1024

// wishes are the settings that a client makes by ending its name with their words, after colons.
type wishes struct {
	// unordered lets its commands on different tags overtake each other.
	unordered bool
	// impatient has its reads fail as soon as its writes would. It goes before patient.
	impatient bool
	// patient has all its commands wait through an outage.
	patient bool
	// movable says that its library keeps transactions whole when it moves to a successor. Some that ask for such moves do not.
	movable bool
}

func wishesOf(name string) (w wishes) {
	for _, word := range slices.Backward(strings.Split(name, ":")) {
		switch word {
		case "unordered":
			w.unordered = true
		case "impatient":
			w.impatient = true
		case "patient":
			w.patient = true
		case "movable":
			w.movable = true
		default:
			return w
		}
	}
	return w
}

// labels are what CLIENT LIST shows of a client. Each change makes a copy, so that any goroutine may read them.
type labels struct {
	name, library, version string
	user                   *acl.User // nil until it has logged in
	db                     command.DB
	opened                 time.Duration
	subscriber             *pubsub.Subscriber // or nil
}

func (c *session) relabel(change func(*labels)) {
	l := *c.pipe.labels.Load()
	change(&l)
	c.pipe.labels.Store(&l)
}

func (c *session) setName(name []byte) error {
	err := checkLabel("Client names", name)
	if err == nil {
		c.relabel(func(l *labels) { l.name = string(name) })
		c.wishes = wishesOf(string(name))
	}
	return err
}

func checkLabel(what string, value []byte) error {
	if slices.ContainsFunc(value, func(b byte) bool { return b < '!' || b > '~' }) {
		return command.Errorf("%s cannot contain spaces, newlines or special characters.", what)
	}
	if len(value) > maxLabel {
		return command.Errorf("%s cannot exceed %d bytes.", what, maxLabel)
	}
	return nil
}

func (c *session) auth(args command.Args) ([]byte, error) {
	user := []byte(acl.Default)
	switch {
	case len(args) > 3:
		return nil, command.ErrSyntax
	case len(args) == 3:
		user = args[1]
	case c.shared.Users.Current().LogIn(acl.Default, acl.Digest{}) != nil:
		return nil, command.Errorf("AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	}
	if !c.logIn(args, user, args[len(args)-1]) {
		return nil, nil
	}
	return okReply, nil
}

func (c *session) hello(args command.Args) ([]byte, error) {
	proto := c.proto
	if len(args) > 1 {
		n, ok := resp.ParseInt(args[1])
		if !ok {
			return nil, command.Errorf("Protocol version is not an integer or out of range")
		}
		if n != 2 && n != 3 {
			return nil, resp.Error("NOPROTO unsupported protocol version")
		}
		proto = resp.Proto(n)
	}
	var login, name command.Args
	for rest := args[min(len(args), 2):]; len(rest) > 0; {
		switch {
		case command.Is(rest[0], "auth") && len(rest) >= 3:
			login, rest = rest[1:3], rest[3:]
		case command.Is(rest[0], "setname") && len(rest) >= 2:
			name, rest = rest[1:2], rest[2:]
		default:
			return nil, command.Errorf("Syntax error in HELLO option '%.128s'", rest[0])
		}
	}
	if login != nil && !c.logIn(args, login[0], login[1]) {
		return nil, nil
	}
	if !c.trusted {
		return nil, resp.Error("NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH <user> <pass> option can be used to authenticate the client and select the RESP protocol version at the same time")
	}
	if name != nil {
		if err := c.setName(name[0]); err != nil {
			return nil, err
		}
	}
	if c.proto = proto; proto == resp.RESP2 {
		c.wantsNotices = false
	}
	out := appendBulks(proto.AppendMap(nil, 7), "server", "redis", "version", redisVersion, "proto")
	out = resp.AppendInt(appendBulks(resp.AppendInt(out, int64(proto)), "id"), c.pipe.id)
	out, role := appendBulks(out, "mode", c.mode.String(), "role"), &c.shared.role
	return c.withRole(args, func() []byte { return resp.AppendArray(appendBulks(out, role.String(), "modules"), 0) })
}

func appendBulks(dst []byte, texts ...string) []byte {
	for _, text := range texts {
		dst = resp.AppendBulk(dst, text)
	}
	return dst
}

func (c *session) reset(command.Args) ([]byte, error) {
	c.endTransaction()
	c.closeMailbox()
	c.setDB(0)
	c.wantsNotices = false
	if c.trusted {
		c.greeted = c.pipe.now
	}
	c.proto, c.staleReads = resp.RESP2, false
	c.logOut()
	return resp.AppendSimple(nil, "RESET"), c.setName(nil)
}

func (c *session) quit(command.Args) ([]byte, error) {
	c.quitting = true
	return okReply, nil
}

// clientArity is the number of words in each subcommand, as in command.Spec.
var clientArity = map[string]int{
	"id": 2, "getname": 2, "setname": 3, "setinfo": 4, "info": 2, "list": -2, "kill": -3,
	"tracking": -3, "caching": 3, "maint_notifications": -3,
}

func (c *session) client(args command.Args) ([]byte, error) {
	if command.Is(args[1], "caching") {
		// The cached read follows in a transaction, which would otherwise succeed and never be invalidated.
		c.tx.doomed = true
	}
	sub, err := command.Subcommand(args, clientArity)
	switch sub {
	case "id":
		return resp.AppendInt(nil, c.pipe.id), nil
	case "getname":
		if name := c.pipe.labels.Load().name; name != "" {
			return resp.AppendBulk(nil, name), nil
		}
		return c.proto.AppendNil(nil), nil
	case "setname":
		return okReply, c.setName(args[2])
	case "setinfo":
		set := func(l *labels) { l.library = string(args[3]) }
		if command.Is(args[2], "lib-ver") {
			set = func(l *labels) { l.version = string(args[3]) }
		} else if !command.Is(args[2], "lib-name") {
			return nil, command.Errorf("Unrecognized option '%.128s'", args[2])
		}
		if err = checkLabel(string(args[2]), args[3]); err == nil {
			c.relabel(set)
		}
		return okReply, err
	case "info":
		return c.proto.AppendVerbatim(nil, viewOf(c.pipe, c.pipe.now).String()), nil
	case "list", "kill":
		return c.clientsCommand(args)
	case "tracking":
		// OPTIN tracks nothing until CLIENT CACHING, so accepting it promises nothing.
		if (len(args) == 3 && command.Is(args[2], "off")) || (len(args) == 4 && command.Is(args[2], "on") && command.Is(args[3], "optin")) {
			return okReply, nil
		}
		return nil, errNoCaching
	case "caching":
		return nil, errNoCaching
	case "maint_notifications":
		on := command.Is(args[2], "on")
		if !on && !command.Is(args[2], "off") {
			return nil, command.ErrSyntax
		}
		if on && (c.proto != resp.RESP3 || c.mode == clusterMode) {
			return nil, command.Errorf("maintenance notifications need RESP3 and the usual port")
		}
		c.wantsNotices = on && c.shared.Successor != "" // a successor must take the request too, or go-redis gives up its move
		return okReply, nil
	}
	return nil, err
}

const errNoCaching resp.Error = "ERR spotkv does not support client-side caching"
