package keyspace

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The limits on one key.
const (
	// MaxKeyBytes bounds a key, a hash's field name, and a member of a set or sorted set.
	MaxKeyBytes = 16 << 10
	// MaxMembers and MaxCollectionBytes bound one collection. All
	// of it lies in one shard, which has to be small enough to move before a deadline.
	MaxMembers         = 2_000_000
	MaxCollectionBytes = 128 << 20
)

// The limits on one request, which holds up its node.
const (
	// MaxWork bounds what one request reads and writes, in rows. A row counts
	// once more for each WorkBytes in it.
	MaxWork   = 1_000_000
	WorkBytes = 512
	// MaxChanges bounds the rows that one request writes or deletes. Every replica applies them in one
	// step of its event loop, which must end well before its peers would take it for silent. It has
	// room for two rows for each argument that a command can have, as when fields that expire are deleted.
	MaxChanges = 150_000
	// MaxLocks and MaxLockBytes bound the keys that a transaction across shards uses in one of them, since every replica keeps
	// their names until it ends. They have room for all that a request can name.
	MaxLocks     = MaxChanges
	MaxLockBytes = 16 << 20
	// MaxMemory bounds about what one request holds at once: its reply, its changes, and what it has gathered.
	MaxMemory = 64 << 20
	// SliceBytes is what one more []byte takes in a slice that grows.
	SliceBytes = 32
)

// What a request may do before the large lane: about a millisecond's worth.
const (
	LightWork  = 4000
	LightBytes = eval.LightBytes
	// lightMemory is to those lanes what MaxMemory is to the others. Many workers may each have so much.
	lightMemory = 4 * LightBytes
)

const (
	// ErrDeferred unwinds a request that needs a later lane, a lock or another shard. No client sees it.
	ErrDeferred resp.Error = "ERR deferred"
	// ErrWrongType says that a key holds another family than was asked for. The wording is Valkey's.
	ErrWrongType resp.Error = "WRONGTYPE Operation against a key holding the wrong kind of value"
	// ErrBadRow says that a row cannot be decoded.
	ErrBadRow resp.Refusal = "ERR the key is stored in a format that this version cannot read"
)

// Errors for input past a limit.
var (
	ErrReplySize      = PastLimit("the reply exceeds the limit of %d bytes", eval.MaxReplyBytes)
	ErrKeySize        = PastLimit("the key, field or member exceeds the limit of %d bytes", MaxKeyBytes)
	ErrCollectionSize = ErrPastLimits(MaxMembers, MaxCollectionBytes)
	ErrWork           = PastLimit("the request exceeds the limit of %d rows touched, or of %d rows or %d bytes written", MaxWork, MaxChanges, eval.MaxChangeBytes)
	ErrLocks          = PastLimit("a transaction across shards exceeds the limit of %d keys, or %d bytes of their names, in one shard", MaxLocks, MaxLockBytes)
	ErrMemory         = PastLimit("the request exceeds the limit of %d bytes of memory", MaxMemory)
)

// memberBytes is what counts toward MaxCollectionBytes. It leaves out the structure of the
// order, whose size depends on how the members came.
func (s *Shape) memberBytes() int { return s.Bytes - s.overhead }

// LiveBytes is memberBytes without those that are detached, which are not known, and are taken to be their share.
func (c *Collection) LiveBytes() int {
	if !c.HasDetached() {
		return c.memberBytes()
	}
	return int(int64(c.memberBytes()) * int64(c.Ordered()) / int64(c.Ordered()+c.detached.count))
}

// LimitsOf returns what a collection may hold. A stream's entries stop at the usual limits. It
// has room beyond them for its groups' records, so that one that is full can still be worked off.
func LimitsOf(family Kind) (members, bytes int) {
	if family == StreamKind {
		return 4 * MaxMembers, 2 * MaxCollectionBytes
	}
	return MaxMembers, MaxCollectionBytes
}

// ErrPastLimits refuses a collection that would be larger than LimitsOf allows.
func ErrPastLimits(members, bytes int) error {
	return PastLimit("the key would exceed the limit of %d members or %d bytes", members, bytes)
}

// checkSize refuses a change that grows a collection past a limit. One that is past it
// may shrink, and a restore builds whatever a cluster once held. So does a feed's edit, which may pass the limit on its way.
func (c *Collection) checkSize() error {
	if c.x.Admitted {
		return nil
	}
	members, bytes := LimitsOf(c.Family)
	if max(c.rows[valuePart], c.Ordered()) > members {
		return ErrPastLimits(members, bytes)
	}
	if c.LiveBytes() > bytes && c.Class != StagedRows {
		if before, _ := c.Stored.DecodeShape(); c.memberBytes() > before.memberBytes() {
			return ErrPastLimits(members, bytes)
		}
	}
	return nil
}

// PastLimit returns the error for input past a limit. It fails a whole transaction or script: see resp.Refusal.
func PastLimit(format string, args ...any) error {
	return resp.Refusal("ERR " + fmt.Sprintf(format, args...))
}
