package gateway

import (
	"bytes"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// scriptCache maps a SHA-1 to its script. A shard is always sent the source, so
// a script runs wherever its keys are.
type scriptCache = script.Cache[[]byte]

func newScriptCache() *scriptCache { return script.NewCache[[]byte]() }

func (s *server) rememberScript(sha string, source []byte) {
	if _, known := s.scripts.Get(sha); !known && len(source) <= script.MaxSourceBytes {
		s.scripts.Add(sha, bytes.Clone(source), len(source))
	}
}

// findScript returns a script's source, or nil if no gateway has loaded it.
func (c *session) findScript(name []byte) ([]byte, error) {
	s, sha := c.server, strings.ToLower(string(name))
	if source, ok := s.scripts.Get(sha); ok {
		return source, nil
	}
	began := time.Now()
	source, err := c.scriptStore().Script(sha)
	if c.spent = time.Since(began); source != nil {
		s.rememberScript(sha, source)
	}
	return source, err
}

// resolveScript turns EVALSHA into EVAL. An unknown script is left for the
// shard to refuse, so that in a transaction the error comes in its turn.
func (c *session) resolveScript(spec *command.Spec, args command.Args) (*command.Spec, command.Args, error) {
	if !strings.HasPrefix(spec.Name, "evalsha") {
		// Clients that fall back on EVAL do so for each gateway, so it need not be shared.
		c.server.rememberScript(script.SHA(args[1]), args[1])
		return spec, args, nil
	}
	find := func() ([]byte, error) { return c.findScript(args[1]) }
	source, err := find()
	if err != nil && !spec.Has(command.Write) && !c.tx.open {
		source, err = c.patiently(find)
	} else if err != nil {
		err = readFailure(err)
	}
	if source != nil {
		args[0], args[1] = []byte(strings.Replace(spec.Name, "sha", "", 1)), source
	}
	return command.Lookup(args[0]), args, err
}

func (c *session) script(args command.Args) ([]byte, error) {
	sub, err := command.Subcommand(args, map[string]int{"load": 3, "exists": -3})
	if err != nil {
		return nil, err
	}
	if sub == "load" {
		sha, err := c.scriptStore().LoadScript(args[2])
		if err == nil {
			c.server.rememberScript(sha, args[2])
		}
		return resp.AppendBulk(nil, sha), err
	}
	out := resp.AppendArray(nil, len(args)-2)
	for _, name := range args[2:] {
		exists, err := c.shareScript(strings.ToLower(string(name)))
		if err != nil {
			return nil, err
		}
		out = resp.AppendInt(out, int64(codec.Flag(exists)))
	}
	return out, nil
}

// shareScript reports whether EVALSHA can run a script. A client that is told so
// will not load it, and may next reach another gateway. So a script that only
// this gateway remembers is stored first.
func (c *session) shareScript(sha string) (bool, error) {
	stored, err := c.scriptStore().Script(sha)
	if err != nil {
		return false, readFailure(err)
	} else if stored != nil {
		return true, nil
	}
	source, remembered := c.server.scripts.Get(sha)
	if runs := remembered && script.Check(source) == nil; !runs {
		return false, nil
	}
	_, err = c.scriptStore().LoadScript(source)
	return err == nil, err
}
