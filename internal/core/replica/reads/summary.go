// Package reads keeps a summary of a log, by which a voter shows that a quorum read is current.
package reads

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// Summary is what attestations say of a log, committed or not.
type Summary struct {
	// Written has, for each bucket, an index after which no entry changes or locks its rows.
	Written [wire.Buckets + 1]uint64
	// Time is the latest in any entry.
	Time cluster.Millis
	// Membership is the index of the last configuration or admission that was added.
	Membership uint64
}

// NewSummary describes a log of which nothing is known up to an index, but for its time there.
func NewSummary(index uint64, now cluster.Millis) *Summary {
	s := &Summary{Time: now}
	for i := range s.Written {
		s.Written[i] = index
	}
	return s
}

// Add takes in the entries that follow.
func (s *Summary) Add(entries []*raftpb.Entry) {
	for _, e := range entries {
		if entry.IsConfig(e) || entry.IsAdmission(e) {
			s.Membership = e.GetIndex()
			continue
		}
		s.Written[0] = e.GetIndex()
		// An entry that does not parse stops the node when it is applied.
		_ = entry.ReadChanges(e.Data, entry.Visitor{
			Time:   func(now cluster.Millis) { s.Time = max(s.Time, now) },
			Row:    func(c rows.Change) { s.Written[BucketOf(c.Key)] = e.GetIndex() },
			Staged: func(row entry.StagedRow) { s.Written[BucketOf(row.Key)] = e.GetIndex() },
			Step: func(step *wire.Step) {
				for _, row := range step.Locks {
					s.Written[BucketOf(row)] = e.GetIndex()
				}
			},
		})
	}
}

// BucketOf returns the bucket of a row.
func BucketOf(rowKey []byte) wire.Bucket { return wire.BucketOf(cluster.RowHash(rowKey)) }
