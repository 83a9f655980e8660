package disk

import "github.com/spotkv/spotkv/internal/base/rows"

// Mender is a Disk that can replace only the unreadable rows of a damaged shard, and keep the rest.
type Mender interface {
	// Inspect fixes a shard's stored rows as they are now, and finds those that cannot be read.
	// It calls done later, on the node's thread.
	Inspect(span rows.Span, done func(Mend))
	// Verify reads all of a shard's stored rows, so that Damaged knows of any bad block. It calls done as Inspect does.
	Verify(span rows.Span, done func())
	// Unearth reads what it can of some spans of one shard, which must be in order. It blocks, and returns the oldest stratum first.
	Unearth(spans []rows.Span) []Stratum
}

// Stratum is the changes that were stored together. A later stratum hides an earlier one's rows.
type Stratum struct {
	// Rows has the rows and deletions that can be read, and Gaps stand for the others.
	Rows *rows.Layer
	Gaps []Gap
}

// Gap is a bad block.
type Gap struct {
	rows.Span
	// MayHold returns false only if the block has no row with some key, or with some prefix of cluster.RowPrefixLen bytes.
	MayHold func(keyOrPrefix []byte) bool
}

// Mend is a shard's rows as they were inspected. It needs one call of Finish or Abandon.
type Mend interface {
	// Holes returns a few spans, in order, outside which every row can be read. There may be none.
	Holes() []rows.Span
	// Finish replaces the inspected rows by patches, which together cover the holes, on top of those outside them. What checkpoints
	// have stored since stays above all. It takes over the patches. Unless it fails, the shard is no longer damaged.
	Finish(patches []Patch, done func(error))
	Abandon()
}

// Patch is what a Mender's disk has staged of some spans.
type Patch interface {
	Staged
	// Lacks returns those that its source could not read, in order.
	Lacks() []rows.Span
}
