package command

import (
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The limits that users meet. Most exist because a request holds up its node.
const (
	// MaxKeyBytes bounds a key, a hash's field name, and a member of a set or sorted set.
	MaxKeyBytes = 16 << 10
	// MaxValueBytes bounds a string, a field's value and any other argument.
	MaxValueBytes = 4 << 20
	// MaxMembers and MaxCollectionBytes bound one hash, set, sorted set, list or stream. All
	// of it lies in one shard, which has to be small enough to move before a deadline.
	MaxMembers         = 2_000_000
	MaxCollectionBytes = 128 << 20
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

	// maxWork bounds what one request reads and writes, in rows. A row counts
	// once more for each workBytes in it.
	maxWork   = 1_000_000
	workBytes = 512
	// maxChanges bounds the rows that one request writes or deletes. Every replica applies them in one
	// step of its event loop, which must end well before its peers would take it for silent. It has
	// room for two rows for each of MaxArgs, as when fields that expire are deleted.
	maxChanges = 150_000
	// maxLocks and maxLockBytes bound the keys that a transaction across shards uses in one of them, since every replica keeps
	// their names until it ends. They have room for all that a request can name.
	maxLocks, maxLockBytes = maxChanges, MaxRequestBytes + 1<<20
	// maxMemory bounds about what one request holds at once: its reply, its changes, and what it has gathered.
	maxMemory = 64 << 20
	// sliceBytes is what one more []byte takes in a slice that grows.
	sliceBytes = 32
)

// Errors that more than one command or package gives. Clients match on some of
// the wording, which follows Valkey's.
const (
	ErrSyntax    resp.Error = "ERR syntax error"
	ErrNotInt    resp.Error = "ERR value is not an integer or out of range"
	ErrCrossSlot resp.Error = "CROSSSLOT Keys in request don't share a hash tag"

	errWrongType resp.Error = "WRONGTYPE Operation against a key holding the wrong kind of value"
	errNoKey     resp.Error = "ERR no such key"
	errNotFloat  resp.Error = "ERR value is not a valid float"
	errOverflow  resp.Error = "ERR increment or decrement would overflow"
	errMalformed resp.Error = "ERR malformed request"
	errReadOnly  resp.Error = "ERR a write came in a read-only request"

	errBadRow resp.Refusal = "ERR the key is stored in a format that this version cannot read"
)

// Errors for input past a limit.
var (
	ErrReplySize   = pastLimit("the reply exceeds the limit of %d bytes", MaxReplyBytes)
	ErrRequestSize = pastLimit("the request exceeds the limit of %d arguments or %d bytes", MaxArgs, MaxRequestBytes)

	errKeySize        = pastLimit("the key, field or member exceeds the limit of %d bytes", MaxKeyBytes)
	errValueSize      = pastLimit("string exceeds maximum allowed size of %d bytes", MaxValueBytes)
	errCollectionSize = errPastLimits(MaxMembers, MaxCollectionBytes)
	errWork           = pastLimit("the request exceeds the limit of %d rows touched, or of %d rows or %d bytes written", maxWork, maxChanges, eval.MaxChangeBytes)
	errLocks          = pastLimit("a transaction across shards exceeds the limit of %d keys, or %d bytes of their names, in one shard", maxLocks, maxLockBytes)
	errMemory         = pastLimit("the request exceeds the limit of %d bytes of memory", maxMemory)
)

// memberBytes is what counts toward MaxCollectionBytes. It leaves out the structure of the
// order, whose size depends on how the members came.
func (s *shape) memberBytes() int { return s.bytes - s.overhead }

// liveBytes is memberBytes without those that are detached, which are not known, and are taken to be their share.
func (c *collection) liveBytes() int {
	if !c.hasDetached() {
		return c.memberBytes()
	}
	return int(int64(c.memberBytes()) * int64(c.ordered()) / int64(c.ordered()+c.detached.count))
}

// limitsOf returns what a collection may hold. XADD stops at the usual limits. A stream
// has room beyond them for its groups' records, so that one that is full can still be worked off.
func limitsOf(family kind) (members, bytes int) {
	if family == streamKind {
		return 4 * MaxMembers, 2 * MaxCollectionBytes
	}
	return MaxMembers, MaxCollectionBytes
}

func errPastLimits(members, bytes int) error {
	return pastLimit("the key would exceed the limit of %d members or %d bytes", members, bytes)
}

// checkSize refuses a change that grows a collection past a limit. One that is past it
// may shrink, and a restore builds whatever a cluster once held.
func (c *collection) checkSize() error {
	members, bytes := limitsOf(c.family)
	if max(c.rows[valuePart], c.ordered()) > members {
		return errPastLimits(members, bytes)
	}
	if c.liveBytes() > bytes && c.class != stagedRows {
		if before, _ := c.stored.decodeShape(); c.memberBytes() > before.memberBytes() {
			return errPastLimits(members, bytes)
		}
	}
	return nil
}

// Errorf returns an error reply with the generic code.
func Errorf(format string, args ...any) error {
	return resp.Error("ERR " + fmt.Sprintf(format, args...))
}

// pastLimit is Errorf for a resp.Refusal.
func pastLimit(format string, args ...any) error {
	return resp.Refusal("ERR " + fmt.Sprintf(format, args...))
}

// ArityError says that a command has too many or too few arguments.
func ArityError(name string) error {
	return Errorf("wrong number of arguments for '%s' command", name)
}

// failsWhole reports whether a command's error fails its transaction or script: see resp.Refusal.
// A command that has lacked rows of its image fails nothing, since its run goes on only to find what else is missing.
func (x *request) failsWhole(err error) bool { return resp.IsRefusal(err) && !x.lacksRows() }
