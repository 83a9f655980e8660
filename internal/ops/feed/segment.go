// Package feed is the files in which a cluster's changes are kept beside its backups: numbered segments, each of
// which names the one before it. journal/feed-formats.md has the reasons for their form.
package feed

import (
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

// Header is what a segment says besides its changes.
type Header struct {
	// Number counts the segments from one.
	Number  uint64
	Cluster cluster.ID
	// Through is the date up to which this segment and the earlier ones have every shard's changes.
	Through cluster.Millis
	// Cursors has the Number of each shard's last change before this segment. Few segments have them, and CursorsIn names the latest that does.
	Cursors   map[cluster.ShardID]uint64 `cbor:",omitempty"`
	CursorsIn uint64
	Gaps      []Gap `cbor:",omitempty"`
	// End means that the cluster was cut over, so that no segment follows.
	End bool `cbor:",omitempty"`
}

// Gap says that changes of some hashes are missing, before one of the segment's steps. Only a later backup makes up for them.
type Gap struct {
	Step   int
	Hashes cluster.HashRange
	// Since is the date up to which those hashes were whole.
	Since cluster.Millis
	// Why is for the operator.
	Why string
}
