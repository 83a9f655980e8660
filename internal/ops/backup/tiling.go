package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// Shards go on splitting during a backup, so no map says which there are to copy. The copies do: each has a depth, which says
// what hashes it holds, and names the children that hold the rest. A map only lets the work on those begin sooner.

// errBornLate means that a shard's rows are in a forebear's copy, which had crossed the cut before it split.
var errBornLate = errors.New("the shard came of a split after the backup began")

// Tiling returns the shards, by id, that own each hash once if they have some depths. Those must be Valid, or zero for the least.
func Tiling(spec cluster.Spec, depthOf func(cluster.ShardID) cluster.Depth) []cluster.ShardID {
	shards := make([]cluster.ShardID, spec.Shards)
	for i := 0; i < len(shards); i++ {
		if i < int(spec.Shards) {
			shards[i] = cluster.ShardID(i)
		}
		shards = slices.AppendSeq(shards, spec.Children(shards[i], 0, depthOf(shards[i])))
	}
	slices.Sort(shards)
	return shards
}

// SpanOf returns the rows that count in a copy of a shard. Its tables may still have its sibling's.
func SpanOf(spec cluster.Spec, shard cluster.ShardID, copied *replica.State) rows.Span {
	return spec.Hashes(shard, copied.Config.Depth).Span()
}

// depthIn returns the depths of a map, and zero for a shard that it lacks.
func depthIn(owners cluster.Map) func(cluster.ShardID) cluster.Depth {
	return func(shard cluster.ShardID) cluster.Depth {
		if !owners.Has(shard) {
			return 0
		}
		return owners.Range(shard).Depth
	}
}

// shardAt returns the id of one of the manifest's Shards.
func (m *Manifest) shardAt(i int) cluster.ShardID {
	if i < int(m.Cluster.Shards) {
		return cluster.ShardID(i)
	}
	return m.Shards[i].Child
}

func (m *Manifest) shardIDs() []cluster.ShardID {
	shards := make([]cluster.ShardID, len(m.Shards))
	for i := range shards {
		shards[i] = m.shardAt(i)
	}
	return shards
}

func (m *Manifest) files() map[cluster.ShardID]ShardFile {
	files := make(map[cluster.ShardID]ShardFile, len(m.Shards))
	for i, f := range m.Shards {
		files[m.shardAt(i)] = f
	}
	return files
}

// setShards lists those of some files that tile the hashes, with blanks for any that are missing.
func (m *Manifest) setShards(files map[cluster.ShardID]ShardFile) {
	shards := Tiling(m.Cluster, func(shard cluster.ShardID) cluster.Depth { return files[shard].Depth })
	m.Shards = make([]ShardFile, len(shards))
	for i, shard := range shards {
		if m.Shards[i] = files[shard]; i >= int(m.Cluster.Shards) {
			m.Shards[i].Child, m.Shards[i].Depth = shard, max(m.Shards[i].Depth, m.Cluster.BornAt(shard))
		}
	}
}

// tiles reports whether the manifest's Shards have each hash once.
func (m *Manifest) tiles() bool {
	shards, files, named := m.shardIDs(), m.files(), int(m.Cluster.Shards)
	for _, shard := range shards {
		if !m.Cluster.Valid(shard, files[shard].Depth) {
			return false
		}
		named += int(files[shard].Depth - m.Cluster.BornAt(shard))
	}
	return named == len(shards) && slices.Equal(shards, Tiling(m.Cluster, func(shard cluster.ShardID) cluster.Depth { return files[shard].Depth }))
}

// whyNotKept tells errBornLate from errCutLost, for a shard that no replica has as it was before the cut.
func (r *reader) whyNotKept(ctx context.Context, shard cluster.ShardID) error {
	spec := r.cluster.Spec()
	if spec.BornAt(shard) == 0 {
		return errCutLost
	}
	switch parent, err := r.stateBefore(ctx, spec.Parent(shard)); {
	case err != nil:
		return err
	case parent.Config.Depth < spec.BornAt(shard):
		return errBornLate
	}
	return errCutLost
}

// start returns the address of a shard, of which the cluster's map may not have heard.
func (r *reader) start(shard cluster.ShardID) cluster.HashRange {
	spec := r.cluster.Spec()
	return cluster.Point(spec.Hashes(shard, spec.BornAt(shard)).First)
}
