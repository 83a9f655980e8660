package command

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// errPeekLocked never reaches a client.
const errPeekLocked resp.Error = "ERR a key is locked"

// Peek returns a read like another, but which waits for no lock. A transaction that holds locks itself must not.
func Peek(body []byte) []byte {
	return Append(bytes.Clone(body[:HeaderLen]), []byte("_peek"), body[HeaderLen:])
}

// peek is "_peek commands".
func peek(x *Request, args Args) error {
	err := x.answerEach(args[1])
	if x.Blocked != nil {
		x.Blocked, x.Unfinished = nil, x.Misrouted
		return errPeekLocked
	}
	return err
}
