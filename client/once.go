package client

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// Once returns a client for one write or transaction, which carries a token. However often that request is made, by any
// client or through any gateway, it applies once and gets its first reply. So it may be repeated after [ErrUnknown].
// [ErrNotApplied] then speaks only of that repeat.
// Another request with that token, whose first key has the same hash tag, fails with the code TOKENUSED. [ErrConflict] or an exceeded limit leaves the token unused.
//
// The token is remembered for keep after the request has run. Zero means ten minutes. Reads do not carry it.
func (c *Client) Once(token string, keep time.Duration) *Client {
	other := *c
	if other.once = []string{"once", token}; keep != 0 {
		other.once = append(other.once, "px", millis(keep))
	}
	return &other
}

// withToken wraps a write in the client's ONCE, if it has one.
func (c *Client) withToken(words []string) []string {
	if c.once != nil && isWrite(words) {
		return slices.Concat(c.once, words)
	}
	return words
}

func isWrite(words []string) bool {
	if len(words) == 0 {
		return false
	}
	spec := command.Lookup([]byte(words[0]))
	return spec != nil && spec.Has(command.Write)
}

// admitOnce checks a ONCE that has passed command.Find.
func admitOnce(args command.Args) error {
	if o, _ := command.ParseOnce(args); len(o.Command) > 0 && command.Is(o.Command[0], "evalsha") {
		return command.Errorf("'evalsha' works only through a gateway")
	}
	return nil
}
