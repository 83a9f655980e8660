package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A backup in the place of a feed of changes is a base: with the segments after its Manifest.Segment it gives any later moment.

// IsPassing reports whether a failure of a Storage may pass by itself.
func IsPassing(err error) bool { return isPassing(err) }

// Patiently repeats a step while a Storage fails in a way that may pass, for up to the options' Patience.
func Patiently(ctx context.Context, o Options, step func() error) error {
	return o.retry(ctx, isPassing, step)
}

// CheckSeries fails unless a place has a cluster's series, or could begin one.
func CheckSeries(ctx context.Context, place Storage, of cluster.ID, o Options) error {
	_, err := o.findSeries(ctx, place, of)
	if errors.Is(err, errNoSeries) {
		return nil
	}
	return err
}

// CheckUnbroken fails if the segments that a search of a place's feed finds end before its newest base. Some have then been deleted.
func CheckUnbroken(ctx context.Context, place Storage, o Options) error {
	base, _, err := NewestBase(ctx, place, o)
	if base == nil {
		return err
	}
	last, err := LastSegment(ctx, place, o)
	if errors.Is(err, feed.ErrNone) || (err == nil && last.Number < base.Segment) {
		return fmt.Errorf("%w: %s has segment %d, and lacks earlier ones. Only `spotkv prune` may delete them: put them back, or name a new place", ErrDamaged, place, base.Segment)
	}
	return err
}

// NewestBase returns a series' last whole backup that began after a segment which its feed still has, with its folder. It returns no manifest if there is none.
func NewestBase(ctx context.Context, place Storage, o Options) (*Manifest, Storage, error) {
	return o.newestBase(ctx, place, func(*Manifest) bool { return true })
}

func (o *Options) newestBase(ctx context.Context, place Storage, fits func(*Manifest) bool) (*Manifest, Storage, error) {
	s, err := o.openSeries(ctx, place)
	if errors.Is(err, errNoSeries) {
		return nil, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	for most := 1; ; most++ {
		_, whole, err := s.survey(ctx, most)
		if err != nil || len(whole) < most {
			return nil, nil, err
		}
		f := s.folder(whole[most-1])
		m, err := s.soundManifest(ctx, f)
		if err != nil {
			return nil, nil, err
		}
		isBase, err := o.isBaseIn(ctx, place, m)
		if err != nil {
			return nil, nil, err
		}
		if isBase && fits(m) {
			return m, f.Storage, nil
		}
	}
}

// EachEntry visits all of a whole backup, a shard at a time.
// It begins at the shard in some place of the manifest's list, and calls done with the next place after each.
func EachEntry(ctx context.Context, from Storage, m *Manifest, start int, o Options, visit func(command.Entry) error, done func(next int) error) error {
	for at := start; at < len(m.Shards); at++ {
		shard := m.shardAt(at)
		if err := o.read(ctx, from, m.part(shard), visit); err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		if err := done(at + 1); err != nil {
			return err
		}
	}
	return nil
}

// EachShard gives all of a whole backup to load, several shards at once. Load calls read once, with what is to visit the shard's entries.
func EachShard(ctx context.Context, from Storage, m *Manifest, o Options, load func(ctx context.Context, read func(visit func(command.Entry) error) error) error) error {
	return m.eachPart(ctx, "loaded", &o, func(ctx context.Context, p *part, _ cluster.HashRange) error {
		return load(ctx, func(visit func(command.Entry) error) error { return o.read(ctx, from, p, visit) })
	})
}

// CopyTo keeps a manifest in a directory without the backup's files, for ReadManifest.
func (m *Manifest) CopyTo(ctx context.Context, dir Dir, o Options) error {
	return m.write(ctx, dir, manifestName, &o)
}

// ForgetCopy undoes CopyTo, if that was done.
func ForgetCopy(ctx context.Context, dir Dir) error { return dir.Delete(ctx, manifestName) }

// FolderName returns the name by which Storage.Folder finds one of a series' backups again.
func FolderName(folder Storage) string { return path.Base(filepath.ToSlash(folder.String())) }

// Has reports whether a whole backup has what a change did to the keys of a hash.
func (m *Manifest) Has(c *change.Change, hash uint64) bool {
	at := m.placeAt(hash)
	copied, shard := &m.Shards[at].Copied, m.shardAt(at)
	if c.Part != nil && slices.Contains(copied.Committed, c.Part.ID) {
		return true
	}
	// A shard that starts from snapshots uses its log's indexes again. It gives a change's number again only behind a gap.
	isLater := m.Cluster.BornAt(c.Shard) > m.Cluster.BornAt(shard) || (c.Shard == shard && c.Number > copied.LastChange)
	return c.Index <= copied.Index && (copied.LastChange == 0 || !isLater)
}

// placeAt returns the place among the Shards of the one with a hash.
func (m *Manifest) placeAt(hash uint64) int {
	shard := m.Cluster.RootAt(hash)
	for {
		at := m.placeOf(shard)
		if m.Cluster.Hashes(shard, m.Shards[at].Depth).Has(hash) {
			return at
		}
		for child := range m.Cluster.Children(shard, 0, m.Shards[at].Depth) {
			if m.Cluster.Hashes(child, m.Cluster.BornAt(child)).Has(hash) {
				shard = child
			}
		}
	}
}
