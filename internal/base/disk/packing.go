package disk

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// Packer is a Disk that can compress rows. What it stages is Packed.
type Packer interface {
	// SetFormat takes the newest format that may be written. Nothing is compressed below cluster.Format8.
	SetFormat(cluster.Format)
	// Packing is that of the stored rows of the shard that has the start of a span.
	Packing(span rows.Span) Packing
	// SetFull says whether the node refuses writes for lack of room. Only a merge shows how much space some
	// removed rows took, so a full disk merges wherever they may have taken any worth having.
	SetFull(bool)
}

// Packed is Staged rows that may be compressed.
type Packed interface {
	Packing() Packing
}

// Packing says how well a shard's stored rows are compressed. Its zero value means not at all.
type Packing struct {
	// RowBytes sums their keys and values, and SavedBytes is about how much less space those take.
	RowBytes, SavedBytes int64
}

// Saved returns what compression takes off the shard now that it has rows of some bytes. Growth counts in full until it is stored.
func (p Packing) Saved(rowBytes int64) int64 {
	if rowBytes >= p.RowBytes || p.SavedBytes == 0 {
		return p.SavedBytes
	}
	return int64(float64(p.SavedBytes) * float64(max(rowBytes, 0)) / float64(p.RowBytes))
}

// NegligibleShare is the part of a snapshot, one in so many, that is not worth any cost to leave out.
const NegligibleShare = 16
