package replica

import (
	"bytes"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// When a shard's last copy has bad blocks, a recovery rebuilds the shard from the remnant: all rows but those of the
// tags that may lie in the blocks (sift.go). Whole tags go, so that no collection is left in part.
// The remnant is read into memory and counted afresh. One checkpoint then stores it in place of the damaged rows.
// A relic is always rebuilt in this way, since a bad block may have spoilt the count that made it.

var errNewDamage = errors.New("the replica has a bad block that the plan did not know of")

// keepsRemnants reports whether every node knows that a relic's totals may be wrong.
func (h *Host) keepsRemnants() bool { return h.Format >= cluster.Format8 }

// loss is what a rebuild from a damaged replica would give up.
type loss struct {
	// hashes have every key that may be lost, also those that are only in bad blocks.
	hashes []cluster.HashRange
	// The tags that have readable rows, and would be dropped with them.
	tags, bytes int64
}

// findLostHashes notes what a damaged replica cannot read, and then calls done.
func (r *Replica) findLostHashes(done func()) {
	r.Inspect(func(found disk.Mend) {
		r.loss = loss{hashes: hashesOf(found.Holes(), r.hashes)}
		found.Abandon()
		if r.phase == running {
			holes := spansOf(r.loss.hashes)
			readable := sift(withUnstored(r.host.Disk.(disk.Mender).Unearth(holes), r, holes))
			r.loss.tags, r.loss.bytes = readable.droppedTags, readable.droppedBytes
		}
		done()
	})
}

// hashesOf returns those of a shard's hashes that may have a row in some holes. Both lists are in order.
func hashesOf(holes []rows.Span, shard cluster.HashRange) (lost []cluster.HashRange) {
	hashOf := func(bound []byte) uint64 {
		if bytes.Compare(bound, shard.Span().Hi) >= 0 {
			return shard.Last
		}
		padded := slices.Concat(bound, make([]byte, cluster.RowPrefixLen)) // a table's bounds may be shorter than its keys
		return max(cluster.RowHash(padded), shard.First)
	}
	for _, hole := range holes {
		hashes := cluster.HashRange{First: hashOf(hole.Lo), Last: hashOf(hole.Hi)}
		if hashes.First > shard.First && bytes.Compare(hole.Lo, hashes.Span().Lo) < 0 {
			hashes.First-- // a short bound lies before the rows of its hash
		}
		if n := len(lost); n > 0 && lost[n-1].Last >= hashes.First {
			lost[n-1].Last = hashes.Last
		} else {
			lost = append(lost, hashes)
		}
	}
	return lost
}

func spansOf(ranges []cluster.HashRange) (spans []rows.Span) {
	for _, hashes := range ranges {
		spans = append(spans, hashes.Span())
	}
	return spans
}

// withUnstored puts a replica's changes that no checkpoint has on top of its stored strata.
func withUnstored(stored []disk.Stratum, r *Replica, spans []rows.Span) []disk.Stratum {
	unstored := rows.NewLayer()
	applied := r.serving.AppliedOver(rows.Empty{})
	for _, span := range spans {
		rows.ScanAll(applied, span, func(key, value []byte) bool {
			unstored.Set(rows.Change{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			return true
		})
	}
	return append(stored, disk.Stratum{Rows: unstored})
}

// remnant is the stored rows of a replica that can be read.
type remnant struct {
	// stored has the rows of the sound spans, and strata those among the lost hashes.
	sound  []rows.Span
	stored *rows.Layer
	lost   []cluster.HashRange
	strata []disk.Stratum
}

func readRemnant(r *Replica, lost []cluster.HashRange) (*remnant, error) {
	m := &remnant{lost: r.hashes.Clip(lost)}
	holes := spansOf(m.lost)
	_, m.sound = rows.Part([]rows.Span{r.span}, holes)
	snapshot := r.host.Disk.Snapshot(r.span)
	m.stored = copyRows(snapshot, m.sound)
	if snapshot.Close() != nil {
		return nil, errNewDamage
	}
	if len(holes) > 0 {
		m.strata = r.host.Disk.(disk.Mender).Unearth(holes)
	}
	return m, nil
}

func copyRows(from rows.Reader, spans []rows.Span) *rows.Layer {
	copied := rows.NewLayer()
	for _, span := range spans {
		from.Scan(span, func(key, value []byte) bool {
			copied.Set(rows.Change{Key: bytes.Clone(key), Value: append([]byte{}, value...)})
			return true
		})
	}
	return copied
}

// fill gives a rebuilt replica the remnant, with the changes that the old replica has applied to it.
// Recreated is that of the shard's configuration before this recovery.
func (m *remnant) fill(rebuilt, old *Replica, recreated bool) {
	// The old replica may have split since it was read.
	sound, _ := rows.Part(m.sound, []rows.Span{rebuilt.span})
	lost := rebuilt.hashes.Clip(m.lost)

	all := copyRows(old.serving.AppliedOver(&rows.Overlay{Top: m.stored, Base: rows.Empty{}}), sound)
	sift(withUnstored(m.strata, old, spansOf(lost))).kept.Within(rebuilt.span).All(func(c rows.Change) bool {
		all.Set(c)
		return true
	})
	changes := rebuilt.serving.Refill(all, lost, recreated)
	rebuilt.applyNormal(&raftpb.Entry{Index: new(rebuilt.state.Applied), Term: new(rebuilt.state.AppliedTerm), Data: changes})
	rebuilt.refilled = true
}
