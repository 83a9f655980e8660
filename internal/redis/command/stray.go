package command

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A script is sent to the shards of the keys that it has declared. If it comes to a key of another tag, it has strayed:
// its whole request changes nothing, and whoever sent that runs it again as a computed one, which may use any key.

// MayStray reports whether the command can come to keys that it does not name: a script, a SORT with patterns, or a ONCE that carries either.
func (s *Spec) MayStray() bool { return s.Has(Script|Wraps) || s.isSort() }

func (s *Spec) isSort() bool { return s.Name == "sort" || s.Name == "sort_ro" }

// reachesEveryTag reports whether the request is a computed one that may use any key.
func (x *Request) reachesEveryTag() bool {
	m := x.image()
	return m != nil && m.here != nil
}

var strayedReply = resp.AppendError(nil, keyspace.ErrStrayed)

// Strayed reports whether the whole reply to a body or a share says that a script has strayed. In a Prefix body it is the first command's.
func Strayed(reply []byte) bool { return bytes.Equal(reply, strayedReply) }
