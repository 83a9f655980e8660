package replica

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A block of a small table can span most of a shard, and hold rows of only a few tags. The table's filter tells which
// tags it may hold. Such a tag is spoilt, and must go whole, in two cases:
//
//   - It has a readable row in the block's stratum or a later one, which may depend on rows in the block.
//   - The filter has the key of one of its older rows, which the block may have changed or deleted.
//
// Any other tag that the filter passes is only in older strata, and is whole as of the last of those.

// sifted is the readable rows among a replica's lost hashes.
type sifted struct {
	// kept has the rows of the tags that no bad block has spoilt.
	kept *rows.Layer
	// These count the others.
	droppedTags, droppedBytes int64
}

// sift takes the oldest stratum first.
func sift(strata []disk.Stratum) sifted {
	all, spoilt := rows.NewLayer(), map[uint64]bool{}
	var gaps []disk.Gap
	for _, stratum := range strata {
		for _, gap := range stratum.Gaps {
			spoilOlder(spoilt, all, gap)
		}
		gaps = append(gaps, stratum.Gaps...)
		for _, gap := range gaps {
			spoilNewer(spoilt, stratum.Rows, gap)
		}
		stratum.Rows.All(func(c rows.Change) bool {
			all.Set(c)
			return true
		})
	}

	result, dropped := sifted{kept: rows.NewLayer()}, map[uint64]bool{}
	all.All(func(c rows.Change) bool {
		hash := cluster.RowHash(c.Key)
		switch {
		case c.Value == nil:
		case spoilt[hash]:
			dropped[hash] = true
			result.droppedBytes += int64(c.Size())
		default:
			result.kept.Set(c)
		}
		return true
	})
	result.droppedTags = int64(len(dropped))
	return result
}

func tagOf(key []byte) []byte { return key[:min(len(key), cluster.RowPrefixLen)] }

// spoilOlder marks the tags with a row that a gap may have changed.
func spoilOlder(spoilt map[uint64]bool, older *rows.Layer, gap disk.Gap) {
	older.From(gap.Lo, func(c rows.Change) bool {
		if !gap.Contains(c.Key) {
			return false
		}
		if gap.MayHold(tagOf(c.Key)) && gap.MayHold(c.Key) {
			spoilt[cluster.RowHash(c.Key)] = true
		}
		return true
	})
	// A bound that reaches into a tag may have been cut short, so that the gap covers rows of which its filter knows nothing.
	for _, bound := range [][]byte{gap.Lo, gap.Hi} {
		if len(bound) > cluster.RowPrefixLen && gap.MayHold(tagOf(bound)) {
			spoilt[cluster.RowHash(bound)] = true
		}
	}
}

// spoilNewer marks the tags that have a row in some layer, and may have others in a gap.
func spoilNewer(spoilt map[uint64]bool, newer *rows.Layer, gap disk.Gap) {
	newer.From(tagOf(gap.Lo), func(c rows.Change) bool {
		tag := tagOf(c.Key)
		if bytes.Compare(tag, gap.Hi) >= 0 {
			return false
		}
		if gap.MayHold(tag) {
			spoilt[cluster.RowHash(c.Key)] = true
		}
		return true
	})
}
