package conn

import (
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/redis/acl"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// guessPause is how long a wrong password holds its connection up.
const guessPause = 100 * time.Millisecond

const (
	errNoAuth    resp.Error = "NOAUTH Authentication required."
	errRevoked   resp.Error = "NOAUTH The password of this connection has been removed."
	errOutlasted resp.Error = notApplied + "the rights of this user changed while the command waited"
	errWrongPass resp.Error = "WRONGPASS invalid username-password pair or user is disabled."
)

// beforeAuth are the commands that need no user, and no right.
var beforeAuth = []string{"auth", "hello", "quit", "reset"}

// login is who a connection is.
type login struct {
	// user is nil until it has logged in.
	user     *acl.User
	password acl.Digest
	// among are the users that it was last found in.
	among *acl.Users
	// unfit means that it has a subscription which its user may not have.
	unfit bool
	// revokedAt is when its user or password was found to be gone, or zero.
	revokedAt time.Duration
	// used has yet to be added to the user's load.
	used acl.Usage
}

// report counts what the connection has used.
func (l *login) report(connection int64) {
	if l.user != nil && l.used != (acl.Usage{}) {
		l.user.Load.Add(connection, l.used)
	}
	l.used = acl.Usage{}
}

// logOut makes the connection the default user's, if that needs no password, and otherwise nobody's.
func (c *session) logOut() {
	users := c.shared.Users.Current()
	c.become(users.LogIn(acl.Default, acl.Digest{}), acl.Digest{}, users)
}

// logIn reports whether a password is right. If not, it answers the command in hand, after a pause.
func (c *session) logIn(args command.Args, name, password []byte) bool {
	users, digest := c.shared.Users.Current(), sha256.Sum256(password)
	user := users.LogIn(string(name), digest)
	if user == nil {
		c.pipe.logDenial(&command.Denial{User: string(name), Reason: "auth", Object: command.Lookup(args[0]).Name}, "toplevel")
		c.pausedUntil = c.pipe.now + guessPause
		c.await(func() bool { return c.pipe.now >= c.pausedUntil }, func() { c.refuse(errWrongPass, args, true) })
		return false
	}
	c.become(user, digest, users)
	return true
}

// become holds what the connection has queued or subscribed to against a user's rights.
func (c *session) become(user *acl.User, password acl.Digest, among *acl.Users) {
	c.login.report(c.pipe.id)
	earlier := c.login.user
	c.login, c.trusted = login{user: user, password: password, among: among}, user != nil
	if c.relabel(func(l *labels) { l.user = user }); user == nil {
		return
	}
	c.known.Store(true)
	if len(c.tx.commands) > 0 {
		var denial *command.Denial
		if c.tx.sources, denial = user.Recheck(earlier.Rights, c.tx.commands, c.tx.shas); denial != nil && !c.tx.doomed {
			c.tx.doomed = true
			c.pipe.logDenial(denial, "multi")
		}
	}
	c.login.unfit = c.mailbox.Subscriber != nil && c.mailbox.Any(func(topic command.Topic) bool {
		args := command.Words(topicPrefixes[topic.Kind]+"subscribe", topic.Name)
		return user.Check(command.Lookup(args[0]), args) != nil
	})
}

// revoked takes in any change of the users, and reports whether the connection's user or password is gone.
func (c *session) revoked() bool {
	l, users := &c.login, c.shared.Users.Current()
	if users == l.among || l.user == nil {
		return false
	}
	user := users.LogIn(l.user.Name, l.password)
	if user != nil {
		for o := range c.pipe.ops.Iter() {
			o.forbidden = o.forbidden || (!o.answered() && o.losesRight(l.user, user))
		}
		c.become(user, l.password, users)
	} else if l.revokedAt == 0 {
		l.revokedAt = c.pipe.now
	}
	return user == nil
}

// losesRight reports whether a user's new rights may not allow an op. A script carries the old ones, and a job has no words to check.
func (o *op) losesRight(earlier, user *acl.User) bool {
	switch {
	case user == earlier:
		return false
	case o.job != nil:
		return user.Rights.String() != earlier.Rights.String()
	case user.Header() == earlier.Header():
		return false
	}
	body := o.body
	if o.inquiring() {
		body = o.doubt.body
	}
	if o.insured {
		body = command.Rewrite(body, command.WithoutToken)
	}
	return slices.ContainsFunc(command.Unpack(body).Commands, func(args command.Args) bool {
		spec := command.Lookup(args[0])
		return spec == nil || spec.Has(command.Script|command.Wraps) || user.Check(spec, args) != nil
	})
}

// waitsWithoutRight reports whether a connection that waits for a shard must be closed, since its commands may no longer run.
func (c *session) waitsWithoutRight() bool {
	return c.revoked() || c.pipe.ops.Index(func(o *op) bool { return o.forbidden }) >= 0
}

// refuseOutlasted is for a connection that waits for a fence. It refuses the queued commands that have lost their right meanwhile.
func (c *session) refuseOutlasted() {
	p, revoked := c.pipe, c.revoked()
	for o := range p.ops.Iter() {
		if o.isQueued() && (revoked || o.forbidden) && !p.waits(o) {
			p.refuse(o, errOutlasted)
			p.fenceWait.woken.Store(true)
		}
	}
}

// awaitWithRight puts off an op of the command in hand, which revoked does not see. It is refused if it loses its right meanwhile.
func (c *session) awaitWithRight(o *op, ready func() bool, then func()) {
	earlier := c.login.user
	c.await(ready, func() {
		if c.revoked() || o.losesRight(earlier, c.login.user) {
			o.refusal = errOutlasted
		}
		then()
	})
}

// permit says why the connection may not run a command now.
func (c *session) permit(spec *command.Spec, args command.Args) error {
	var denial *command.Denial
	if c.trusted && !c.revoked() {
		if denial = c.login.user.Check(spec, args); denial == nil {
			return nil
		}
	}
	switch {
	case slices.Contains(beforeAuth, spec.Name):
		return nil
	case !c.trusted:
		return errNoAuth
	case denial == nil:
		c.quitting = true
		return errRevoked
	case c.tx.open:
		c.pipe.logDenial(denial, "multi")
	default:
		c.pipe.logDenial(denial, "toplevel")
	}
	return denial.Reply()
}

func (p *pipeline) logDenial(d *command.Denial, context string) {
	if d.Reason != "auth" {
		p.labels.Load().user.Load.Add(p.id, acl.Usage{Denials: 1})
	}
	p.shared.denials.Add(*d, context, strings.TrimSuffix(viewOf(p, p.now).String(), "\n"), p.shared.Now().Wall)
}

// logScriptDenial looks in an error reply for a denial that a shard has made.
func (p *pipeline) logScriptDenial(reply []byte) {
	if user := p.labels.Load().user; user != nil {
		if d := user.ScriptDenial(reply); d != nil {
			p.logDenial(d, "lua")
		}
	}
}

// describeUsers is ACL.
func describeUsers(c *session, args command.Args) ([]byte, error) {
	sub, err := command.Subcommand(args, map[string]int{"whoami": 2, "list": 2, "users": 2, "cat": -2, "log": -2})
	s, users := c.shared, *c.shared.Users.Current()
	switch {
	case err != nil:
		return nil, err
	case len(args) > 3:
		return nil, command.Errorf("unknown subcommand or wrong number of arguments for '%.128s'. Try ACL HELP.", args[1])
	case sub == "whoami":
		return resp.AppendBulk(nil, c.login.user.Name), nil
	case sub == "users":
		return resp.AppendCommand(nil, users.Names()...), nil
	case sub == "list":
		return c.aside(args, func() ([]byte, error) {
			out := resp.AppendArray(nil, len(users))
			for _, name := range users.Names() {
				out = resp.AppendBulk(out, users[name].String())
			}
			return out, nil
		})
	case sub == "cat" && len(args) == 2:
		return resp.AppendCommand(nil, command.Categories()...), nil
	case sub == "cat":
		if category := strings.ToLower(string(args[2])); slices.Contains(command.Categories(), category) {
			return resp.AppendCommand(nil, command.CommandsIn(category)...), nil
		}
		return nil, command.Errorf("Unknown category '%.128s'", args[2])
	}
	count, ok, proto := int64(10), true, c.proto
	if len(args) == 3 {
		if count, ok = resp.ParseInt(args[2]); !ok && !command.Is(args[2], "reset") {
			return nil, command.ErrNotInt
		}
	}
	return c.aside(args, func() ([]byte, error) { // so that it covers this connection's earlier scripts
		if !ok {
			s.denials.Reset()
			return okReply, nil
		}
		return s.denials.Reply(proto, count, s.Now().Wall), nil
	})
}
