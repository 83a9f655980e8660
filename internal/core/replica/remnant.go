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
// hashes that the blocks touch. Whole hashes go, so that no collection or tag is left in part.
// The remnant is read into memory and counted afresh. One checkpoint then stores it in place of the damaged rows.
// A relic is always rebuilt in this way, since a bad block may have spoilt the count that made it.

var errNewDamage = errors.New("the replica has a bad block that the plan did not know of")

// keepsRemnants reports whether every node knows that a relic's totals may be wrong.
func (h *Host) keepsRemnants() bool { return h.Format >= cluster.Format8 }

// findLostHashes notes the hashes that a damaged replica cannot read, and then calls done.
func (r *Replica) findLostHashes(done func()) {
	r.Inspect(func(found disk.Mend) {
		r.lostHashes = hashesOf(found.Holes(), r.hashes)
		found.Abandon()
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

// remnant is the stored rows of a replica outside its lost hashes.
type remnant struct {
	sound  []rows.Span
	stored *rows.Layer
}

func readRemnant(r *Replica, lost []cluster.HashRange) (*remnant, error) {
	var holes []rows.Span
	for _, hashes := range lost {
		holes = append(holes, hashes.Span())
	}
	_, sound := rows.Part([]rows.Span{r.span}, holes)
	snapshot := r.host.Disk.Snapshot(r.span)
	stored := copyRows(snapshot, sound)
	if snapshot.Close() != nil {
		return nil, errNewDamage
	}
	return &remnant{sound, stored}, nil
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
func (m *remnant) fill(rebuilt, old *Replica) {
	applied := old.serving.AppliedOver(&rows.Overlay{Top: m.stored, Base: rows.Empty{}})
	kept, _ := rows.Part(m.sound, []rows.Span{rebuilt.span}) // the old replica may have split since it was read
	changes := rebuilt.serving.Refill(copyRows(applied, kept))
	rebuilt.applyNormal(&raftpb.Entry{Index: new(rebuilt.state.Applied), Term: new(rebuilt.state.AppliedTerm), Data: changes})
	rebuilt.refilled = true
}
