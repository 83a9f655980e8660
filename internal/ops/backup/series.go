package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A series is a place with one backup in each of its numbered folders. Each may borrow from the files of earlier ones.
const (
	// seriesName is the file that marks a place as a series.
	seriesName = "series"
	// claimPrefix and a number name a file by which a backup keeps the one that it builds on from being pruned.
	claimPrefix = "builds-on-"
	// unprunedName is the first file that a backup writes in its folder, and the first that pruning deletes there.
	unprunedName = "unpruned"
)

type series struct {
	Storage
	*Options
}

func folderName(number int) string { return fmt.Sprintf("%06d", number) }

func (s series) folder(number int) Storage { return s.Folder(folderName(number)) }

// numbered returns, in order, the numbers that stand between a prefix and a suffix in the names of a place.
func (o *Options) numbered(ctx context.Context, in Storage, prefix, suffix string) (numbers []int, err error) {
	names, err := o.list(ctx, in)
	for _, name := range names {
		n, _ := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(name, prefix), suffix))
		if n > 0 && name == prefix+folderName(n)+suffix {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// survey returns the numbers of all folders, and of up to so many of the last that have a manifest. The newest come first.
func (s series) survey(ctx context.Context, most int) (all, whole []int, err error) {
	if all, err = s.numbered(ctx, s.Storage, "", "/"); err != nil {
		return nil, nil, err
	}
	slices.Reverse(all)
	for i := 0; i < len(all) && len(whole) < most; i++ {
		if found, err := s.exists(ctx, s.folder(all[i]), manifestName); err != nil {
			return nil, nil, err
		} else if found {
			whole = append(whole, all[i])
		}
	}
	return all, whole, nil
}

func first(numbers []int) int {
	if len(numbers) == 0 {
		return 0
	}
	return numbers[0]
}

// next returns the folder for a new backup, and the files that each shard may borrow from.
func (s series) next(ctx context.Context, spec cluster.Spec, resume bool) (Storage, map[cluster.ShardID][]Base, error) {
	if err := s.checkVacant(ctx, s.Storage); err != nil {
		return nil, nil, err
	}
	all, whole, err := s.survey(ctx, 1)
	if err == nil {
		err = s.mark(ctx, all)
	}
	if err != nil {
		return nil, nil, err
	}
	number := first(all)
	if !resume || number == first(whole) {
		number++
	}
	if err := s.put(ctx, s.folder(number), unprunedName, strings.NewReader("")); err != nil || len(whole) == 0 {
		return s.folder(number), nil, err
	}
	// Pruning looks for manifests and then for claims, and this does the reverse. So either that sees
	// the claim, or this sees the newer backup for whose sake that deletes the claimed one.
	for {
		base := first(whole)
		bases, err := s.basesIn(ctx, base, spec)
		if err == nil {
			err = s.put(ctx, s.folder(number), claimPrefix+folderName(base), strings.NewReader(""))
		}
		if err == nil {
			_, whole, err = s.survey(ctx, 1)
		}
		if err != nil || first(whole) == base {
			return s.folder(number), bases, err
		}
	}
}

// mark makes the place a series, unless it has numbered folders of something else, which pruning would delete.
func (s series) mark(ctx context.Context, folders []int) error {
	if found, err := s.exists(ctx, s.Storage, seriesName); err != nil || found {
		return err
	} else if len(folders) > 0 {
		return fmt.Errorf("%s has a folder %s that is of no series, and `spotkv prune` would delete it: give the series a place of its own", s.Storage, folderName(folders[0]))
	}
	return s.put(ctx, s.Storage, seriesName, strings.NewReader("These backups share files. Delete old ones only with `spotkv prune`.\n"))
}

// checkUnpruned withdraws the manifest of a backup of a series, and fails, if pruning has begun on its folder.
// Pruning that begins later deletes the manifest itself, before any data.
func (o *Options) checkUnpruned(ctx context.Context, folder Storage) error {
	if !o.Incremental {
		return nil
	}
	if found, err := o.exists(ctx, folder, unprunedName); err != nil || found {
		return err
	}
	return errors.Join(fmt.Errorf("%s was pruned, since a backup that began later had finished first", folder), o.removeManifests(ctx, folder))
}

// basesIn returns each shard's files in one backup, as any other folder names them.
func (s series) basesIn(ctx context.Context, number int, spec cluster.Spec) (map[cluster.ShardID][]Base, error) {
	m, err := s.readManifest(ctx, s.folder(number), manifestName)
	switch {
	case errors.Is(err, ErrDamaged):
		return nil, nil
	case err != nil:
		return nil, err
	case m.Cluster != spec:
		return nil, fmt.Errorf("%s holds the backups of another cluster: give each cluster a place of its own", s.Storage)
	}
	bases := make(map[cluster.ShardID][]Base, len(m.Shards))
	for _, shard := range m.shardIDs() {
		p := m.part(shard)
		p.Run = path.Join("..", folderName(number), p.Run)
		bases[shard] = worthKeeping(append(p.Bases, Base{Stored: p.Stored, Lends: p.Holds}))
	}
	return bases, nil
}

// Newest returns the folder of a series' last whole backup, or with unfinished its last of any kind.
// It returns any other place as it is.
func Newest(ctx context.Context, place Storage, unfinished bool, o Options) (Storage, error) {
	if found, err := o.exists(ctx, place, seriesName); err != nil || !found {
		return place, err
	}
	s := series{place, &o}
	all, whole, err := s.survey(ctx, 1)
	if unfinished || len(whole) == 0 {
		whole = all
	}
	return s.folder(max(first(whole), 1)), err
}
