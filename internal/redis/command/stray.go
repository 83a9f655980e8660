package command

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A script is sent to the shards of the keys that it has declared. If it comes to a key of another tag, it has strayed:
// its whole request changes nothing, and whoever sent that runs it again as a computed one, which may use any key.

var strayedReply = resp.AppendError(nil, keyspace.ErrStrayed)

// Strayed reports whether the whole reply to a body or a share says that a script has strayed. In a Prefix body it is the first command's.
func Strayed(reply []byte) bool { return bytes.Equal(reply, strayedReply) }
