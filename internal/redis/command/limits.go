package command

import (
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The limits that users meet. Most exist because a request holds up its node.
const (
	// MaxKeyBytes bounds a key, a hash's field name, and a member of a set or sorted set.
	MaxKeyBytes = keyspace.MaxKeyBytes
	// MaxValueBytes bounds a string, a field's value and any other argument.
	MaxValueBytes = 4 << 20
	// MaxMembers and MaxCollectionBytes bound one hash, set, sorted set, list or stream. All
	// of it lies in one shard, which has to be small enough to move before a deadline.
	MaxMembers         = keyspace.MaxMembers
	MaxCollectionBytes = keyspace.MaxCollectionBytes
	// MaxArgs and MaxRequestBytes bound one command, or one whole transaction.
	// Encoded, it must fit in wire.MaxRequestBytes.
	MaxArgs         = 65_536
	MaxRequestBytes = 15 << 20
	// MaxReplyBytes bounds the reply to a command or transaction.
	MaxReplyBytes = eval.MaxReplyBytes
	// MaxPatternBytes bounds a MATCH pattern.
	MaxPatternBytes = 256
	// WatchLife is how long a WATCH on an absent key is sure to hold.
	WatchLife = 5 * time.Minute
)

// Errors that more than one command or package gives. Clients match on some of
// the wording, which follows Valkey's.
const (
	ErrSyntax    resp.Error = "ERR syntax error"
	ErrNotInt    resp.Error = "ERR value is not an integer or out of range"
	ErrCrossSlot resp.Error = "CROSSSLOT Keys in request don't share a hash tag"

	errNoKey     resp.Error = "ERR no such key"
	errNotFloat  resp.Error = "ERR value is not a valid float"
	errOverflow  resp.Error = "ERR increment or decrement would overflow"
	ErrMalformed resp.Error = "ERR malformed request"
	ErrReadOnly  resp.Error = "ERR a write came in a read-only request"
)

// Errors for input past a limit.
var (
	ErrReplySize   = keyspace.ErrReplySize
	ErrRequestSize = keyspace.PastLimit("the request exceeds the limit of %d arguments or %d bytes", MaxArgs, MaxRequestBytes)

	errValueSize = keyspace.PastLimit("string exceeds maximum allowed size of %d bytes", MaxValueBytes)
)

// Errorf returns an error reply with the generic code.
func Errorf(format string, args ...any) error {
	return resp.Error("ERR " + fmt.Sprintf(format, args...))
}

// ArityError says that a command has too many or too few arguments.
func ArityError(name string) error {
	return Errorf("wrong number of arguments for '%s' command", name)
}

// failsWhole reports whether a command's error fails its transaction or script: see resp.Refusal.
// A command that has lacked rows of its image fails nothing, since its run goes on only to find what else is missing.
func (x *Request) failsWhole(err error) bool { return resp.IsRefusal(err) && !x.LacksRows() }

// This does not compile unless a transaction can lock all the keys that one request can name.
const _ uint = keyspace.MaxLockBytes - (MaxRequestBytes + 1<<20)
