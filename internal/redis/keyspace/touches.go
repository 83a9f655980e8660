package keyspace

import (
	"strconv"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// The feed's records are made from a request's changed rows, once it has run. So no command can leave a key out.
// A head's row is all that is needed of most keys. But a large collection's rows do not show what was done to them,
// and no row shows what it replaced. So while the feed is on, a request notes that here.

// touchBytes is about the memory of a Touch.
const touchBytes = 160

// A Touch is one write or deletion of the head of a key, a token or a script.
type Touch struct {
	// Change is its place among the request's changed rows.
	Change int
	// Was is what the row held. Only a string keeps its payload. WasOwner named that record's other rows, and Owner names the new one's.
	Was             Record
	WasOwner, Owner OwnerID
	// Lapsed means that what the row held had expired.
	Lapsed bool
	// Partial means that the command has changed only a part of a string, or only the expiry.
	Partial bool
	// From is the row of the head whose value was transferred here, or nil.
	From []byte
	Edits
}

// Edits is what was done to a collection that had rows of its own already.
type Edits struct {
	// Commands repeat it on any Redis server. Each is its count of words, and then those behind their lengths. The key is left out.
	Commands []byte
	// Untold means that something was done which they do not repeat.
	Untold bool
}

// IsScript reports whether the head is a loaded script, which is named by its SHA-1 in hex.
func (h *Head) IsScript() bool { return h.Class == SharedRows && len(h.Name) == 40 }

// IsBackedUp reports whether the head is of a kind that backups and the feed have.
func (h *Head) IsBackedUp() bool { return h.Class == KeyRows || h.IsToken() || h.IsScript() }

// noteTouch follows the change of a head's row.
func (x *Access) noteTouch(h *Head) {
	if !h.IsBackedUp() {
		return
	}
	t := Touch{Change: len(x.Tx.Changes()) - 1, Was: h.Stored, WasOwner: h.Stored.owner(), Owner: h.owner()}
	if t.Was.Kind != StringKind {
		t.Was.Payload = nil
	}
	end := cluster.Earliest(h.Stored.Expiry, h.FieldsEnd(&h.Stored))
	t.Lapsed = end != 0 && end <= x.TimeAt(h.Hash) && !x.Following
	x.Keep(touchBytes)
	x.Touches = append(x.Touches, t)
}

// ForgetTouches drops all but the first few.
func (x *Access) ForgetTouches(keep int) {
	if keep < len(x.Touches) {
		clear(x.Touches[keep:])
		x.Touches = x.Touches[:keep]
	}
}

// lastTouch returns that of a head which has just been saved, or nil if it has none.
func (x *Access) lastTouch(h *Head) *Touch {
	if !x.Feeding || !h.IsBackedUp() {
		return nil
	}
	return &x.Touches[len(x.Touches)-1]
}

// NotePartial follows the saving of a head whose command has changed only a part of its string, or only its expiry.
func (x *Access) NotePartial(h *Head) {
	if t := x.lastTouch(h); t != nil {
		t.Partial = h.Exists()
	}
}

// handOverEdits follows the saving of a collection's head.
func (c *Collection) handOverEdits() {
	if c.noting {
		c.edits.Untold = c.edits.Untold || c.raw
		c.x.lastTouch(&c.Head).Edits = c.edits
		c.edits = Edits{}
	}
}

// Noting reports whether edits are wanted. A caller need not build the arguments of Tell otherwise.
func (c *Collection) Noting() bool { return c.noting }

// Tell gives the Redis command, without its key, that repeats what the caller has just done with Insert, Overwrite or Cut.
// An empty name says that there is nothing to repeat. If a caller does not tell, the feed takes the whole collection.
func (c *Collection) Tell(name string, args ...[]byte) {
	c.raw = false
	if name != "" {
		c.note(name, args...)
	}
}

// note adds an edit.
func (c *Collection) note(name string, args ...[]byte) {
	if !c.noting {
		return
	}
	before := len(c.edits.Commands)
	commands := codec.AppendBytes(codec.AppendUints(c.edits.Commands, uint64(1+len(args))), []byte(name))
	for _, arg := range args {
		commands = codec.AppendBytes(commands, arg)
	}
	c.edits.Commands = commands
	c.x.Keep(len(commands) - before)
}

// Insert puts an item before the one at a rank, or at the end. It keeps the item until commit. See Tell.
func (c *Collection) Insert(rank int, data []byte) {
	c.raw = true
	c.insert(rank, data)
}

// Cut removes the items from one rank up to another. See Tell.
func (c *Collection) Cut(lo, hi int) {
	c.raw = true
	c.cut(lo, hi)
}

// noteValue adds the edit that gives a name a value.
func (c *Collection) noteValue(name, value []byte) {
	if c.Family == SetKind {
		c.note("sadd", name)
		return
	}
	c.note("hset", name, value)
	at, expires := c.Score(name)
	if expires { // HSET takes a field's expiry away
		c.noteScore(name, at)
	}
}

// noteScore adds the edit that gives a member a score, or a field an expiry.
func (c *Collection) noteScore(name []byte, s Score) {
	if c.Family == SortedSetKind {
		c.note("zadd", strconv.AppendFloat(nil, s.Float(), 'g', -1, 64), name)
	} else {
		c.note("hpexpireat", Number(Shifted(cluster.Millis(s), c.x.Lead)), []byte("fields"), Number(1), name)
	}
}

// noteRemoval adds the edit that removes a member or a field.
func (c *Collection) noteRemoval(name []byte) {
	c.note([...]string{HashKind: "hdel", SetKind: "srem", SortedSetKind: "zrem"}[c.Family], name)
}

// noteRanks adds the edit that removes the members from one rank up to another.
func (c *Collection) noteRanks(lo, hi int) {
	switch {
	case c.Family == SortedSetKind:
		c.note("zremrangebyrank", Number(lo), Number(hi-1))
	case c.Family == ListKind && lo == 0:
		c.note("ltrim", Number(hi), Number(-1))
	case c.Family == ListKind && hi == c.Ordered():
		c.note("ltrim", Number(0), Number(lo-1))
	default:
		c.raw = true
	}
}

// Number spells an argument of an edit.
func Number[T ~int | ~int64](n T) []byte { return strconv.AppendInt(nil, int64(n), 10) }
