package conn

import (
	"bytes"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
)

func (s *Shared) rememberScript(sha string, source []byte) {
	if _, known := s.scripts.Get(sha); !known && len(source) <= script.MaxSourceBytes {
		s.scripts.Add(sha, bytes.Clone(source), len(source))
	}
}

// confine is Rights.Confine, without a copy of a large source at each call.
func (s *Shared) confine(r *command.Rights, sha string, source []byte) []byte {
	if r.Header() == "" || len(source) > script.MaxSourceBytes {
		return r.Confine(source)
	}
	name := sha + r.Header()
	confined, ok := s.confined.Get(name)
	if !ok {
		confined = r.Confine(source)
		s.confined.Add(name, confined, len(confined))
	}
	return confined
}

// scriptStore is for stored scripts. Storing one changes no key, so it holds up none if its outcome is unknown.
func (s *Shared) scriptStore(caller Caller, deadline time.Duration) command.Keyspace {
	return s.keyspaceOver(0, func(call router.Call) router.Result {
		call.Deadline = deadline
		if call.Write {
			call.Tag = noKeys
		}
		return caller(call)
	})
}

// routeScript is route for a command whose words are, or end with, those of an EVAL or EVALSHA. It turns the latter into the former.
// An unknown script is left for the shard to refuse, so that in a transaction the error comes in its turn.
func (c *session) routeScript(args, eval command.Args) error {
	s, spec := c.shared, command.Lookup(eval[0])
	bySHA := strings.HasPrefix(spec.Name, "evalsha")
	var sha string
	route := func(source []byte) error {
		word := eval[1]
		if source != nil {
			eval[0], eval[1] = []byte(strings.Replace(spec.Name, "sha", "", 1)), source
		}
		if source != nil || !bySHA {
			eval[1] = s.confine(c.login.user.Rights, sha, eval[1])
		}
		err := c.route(command.Lookup(args[0]), args)
		if err == nil && source != nil && c.tx.open {
			c.tx.noteSHA(word)
		}
		return err
	}
	if !bySHA {
		// Clients that fall back on EVAL do so for each gateway, so it need not be shared.
		sha = script.SHA(eval[1])
		s.rememberScript(sha, eval[1])
		return route(nil)
	}
	sha = strings.ToLower(string(eval[1]))
	if source, ok := s.scripts.Get(sha); ok {
		return route(source)
	}
	lookUp := func(call Caller, deadline time.Duration) ([]byte, error) {
		return s.scriptStore(call, deadline).Script(sha)
	}
	c.work(op{hash: noKeys, mayWait: c.patient || (!command.Lookup(args[0]).Has(command.Write) && !c.tx.open)}, lookUp, func(source []byte, err error) {
		if err != nil {
			c.refuse(readFailure(err), args, true)
			return
		} else if source != nil {
			s.rememberScript(sha, source)
		}
		c.conclude(args, nil, route(source))
	})
	return nil
}

func (c *session) script(args command.Args) ([]byte, error) {
	sub, err := command.Subcommand(args, map[string]int{"load": 3, "exists": -3})
	if err != nil {
		return nil, err
	}
	s := c.shared
	// Storing a script twice does no harm, so it may wait as a read does.
	return c.answerBy(op{hash: noKeys, mayWait: true}, args, func(call Caller, deadline time.Duration) ([]byte, error) {
		store := s.scriptStore(call, deadline)
		if sub == "load" {
			sha, err := store.LoadScript(args[2])
			if err == nil {
				s.rememberScript(sha, args[2])
			}
			return resp.AppendBulk(nil, sha), err
		}
		out := resp.AppendArray(nil, len(args)-2)
		for _, name := range args[2:] {
			exists, err := s.shareScript(store, strings.ToLower(string(name)))
			if err != nil {
				return nil, err
			}
			out = resp.AppendInt(out, int64(codec.Flag(exists)))
		}
		return out, nil
	})
}

// shareScript reports whether EVALSHA can run a script. A client that is told so
// will not load it, and may next reach another gateway. So a script that only
// this gateway remembers is stored first.
func (s *Shared) shareScript(store command.Keyspace, sha string) (bool, error) {
	stored, err := store.Script(sha)
	if err != nil {
		return false, err
	} else if stored != nil {
		return true, nil
	}
	source, remembered := s.scripts.Get(sha)
	if runs := remembered && script.Check(source) == nil; !runs {
		return false, nil
	}
	_, err = store.LoadScript(source)
	return err == nil, err
}
