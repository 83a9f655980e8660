// Package feed is the files in which a cluster's changes are kept beside its backups: numbered segments, each of
// which names the one before it. journal/feed-formats.md has the reasons for their form.
package feed

import (
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Segment is the changes that one round of shipping has put in order.
type Segment struct {
	Header
	Steps []Step
}

// Step is one request: a single change, or the parts of a transaction. The steps up to any one have each key's
// changes in order, and only whole transactions, but for those that a Gap names.
type Step []change.Change

// Whole reports whether the step has every part of its transaction. One that has not follows a gap.
func (s Step) Whole() bool {
	for i := range s {
		if part := s[i].Part; part == nil || part.Home == s[i].Shard {
			return part == nil || len(s) > len(part.Others)
		}
	}
	return false
}

// Header is what a segment says besides its changes.
type Header struct {
	// Number counts the segments from one.
	Number  uint64
	Cluster cluster.ID
	// This segment and the earlier ones have every write that was acknowledged before Through, and no change or gap dated after Latest.
	Through, Latest cluster.Millis
	// Cursors has where some shards are after this segment: those whose steps do not show that.
	// CursorsIn names the latest segment that has them all.
	Cursors   map[cluster.ShardID]Cursor `cbor:",omitempty"`
	CursorsIn uint64
	// Gaps stand before the segment's steps. GapIn names the latest segment that has any. The first has one: all that came before the feed.
	Gaps  []Gap `cbor:",omitempty"`
	GapIn uint64
	// End means that the cluster was cut over, so that no segment follows.
	End bool `cbor:",omitempty"`
	// Forced means that the second region has written that end, so that the cluster may have later writes.
	Forced bool `cbor:",omitempty"`
}

// Cursor is how far a shard's changes are in the feed: all up to a Number, and some parts of transactions Ahead of that.
type Cursor struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Ahead  []uint64
}

// Gap says that changes of some hashes are missing. Only a backup that begins after its segment makes up for them.
type Gap struct {
	Hashes cluster.HashRange
	// Since is the date up to which those hashes were whole, and Until when the gap was found.
	Since, Until cluster.Millis
	// Why is for the operator.
	Why string
}

func (g Gap) String() string {
	return fmt.Sprintf("changes of the hashes %016x-%016x between %s and %s are missing: %s", g.Hashes.First, g.Hashes.Last, Date(g.Since), Date(g.Until), g.Why)
}

// Date spells a date of the feed as RFC 3339 does.
func Date(at cluster.Millis) string {
	return time.UnixMilli(int64(at)).UTC().Format("2006-01-02T15:04:05.000Z")
}
