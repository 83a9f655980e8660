package backup

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Pruning is a plan to delete the older backups of a series.
type Pruning struct {
	series
	// Kept has the whole backups that stay, the newest first.
	Kept []Kept
	// Doomed has the folders of those that go, whole or not, the oldest first.
	Doomed []string
	// needed has the files in those folders that the others borrow from.
	needed map[string]bool
}

// Kept is a backup that stays.
type Kept struct {
	Folder  string
	Summary string
}

// PlanPruning keeps a series' newest whole backups, all that began later, and whatever those build on. It changes nothing.
func PlanPruning(ctx context.Context, place Storage, keep int, describe func(*Manifest) string, o Options) (*Pruning, error) {
	if found, err := o.exists(ctx, place, seriesName); err != nil {
		return nil, err
	} else if !found {
		return nil, fmt.Errorf("%s holds no series: name the place that `spotkv backup --incremental` was given", place)
	}
	p := &Pruning{series: series{place, &o}, needed: map[string]bool{}}
	_, whole, err := p.survey(ctx, keep)
	if err != nil || len(whole) == 0 {
		return p, err
	}
	// Only now does it look for claims. See series.next.
	all, _, err := p.survey(ctx, 0)
	oldest := slices.Min(whole)
	for i := 0; i < len(all) && err == nil; i++ {
		if all[i] < oldest {
			p.Doomed = slices.Insert(p.Doomed, 0, folderName(all[i]))
			continue
		}
		var claims []int
		claims, err = p.keep(ctx, all[i], describe)
		oldest = slices.Min(append(claims, oldest))
	}
	return p, err
}

// keep notes the files that a backup needs. If it is unfinished, it returns the backups that it has claimed instead.
func (p *Pruning) keep(ctx context.Context, number int, describe func(*Manifest) string) (claims []int, err error) {
	if whole, err := p.exists(ctx, p.folder(number), manifestName); err != nil {
		return nil, err
	} else if !whole {
		return p.numbered(ctx, p.folder(number), claimPrefix, "")
	}
	m, err := p.readManifest(ctx, p.folder(number), manifestName)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.folder(number), err)
	}
	p.Kept = append(p.Kept, Kept{folderName(number), describe(m)})
	for shard := range m.Shards {
		for _, base := range m.Shards[shard].Bases {
			name := path.Join(folderName(number), fileName(base.Run, m.shardAt(shard)))
			p.needed[name], p.needed[path.Dir(name)] = true, true // which may be a symbolic link
		}
	}
	return nil, nil
}

// Apply deletes the manifests first, so that an interruption leaves no backup that only looks whole.
// It returns how many files it has deleted beside those.
func (p *Pruning) Apply(ctx context.Context) (deleted int, err error) {
	for _, folder := range p.Doomed {
		if err := p.remove(ctx, p.Folder(folder), unprunedName); err != nil {
			return 0, err
		}
		if err := p.removeManifests(ctx, p.Folder(folder)); err != nil {
			return 0, err
		}
	}
	for _, folder := range p.Doomed {
		if _, err := p.empty(ctx, folder, &deleted); err != nil {
			return deleted, err
		}
	}
	return deleted, nil
}

func (o *Options) removeManifests(ctx context.Context, folder Storage) error {
	if err := o.remove(ctx, folder, progressName); err != nil {
		return err
	}
	return o.remove(ctx, folder, manifestName)
}

// empty deletes what is not needed of a folder, and reports whether that was all of it.
func (p *Pruning) empty(ctx context.Context, folder string, deleted *int) (emptied bool, err error) {
	names, err := p.list(ctx, p.Folder(folder))
	var files errgroup.Group
	files.SetLimit(max(p.Parallel, 1))
	emptied = true
	for i := 0; i < len(names) && err == nil; i++ {
		gone := false
		if name := path.Join(folder, names[i]); strings.HasSuffix(names[i], "/") {
			gone, err = p.empty(ctx, name, deleted)
		} else if gone = !p.needed[name]; gone {
			*deleted++
			files.Go(func() error { return p.remove(ctx, p.Storage, name) })
		}
		emptied = emptied && gone
	}
	if failure := files.Wait(); err == nil {
		err = failure
	}
	if _, isDir := p.Storage.(Dir); isDir && emptied && err == nil {
		err = p.remove(ctx, p.Storage, folder)
	}
	return emptied, err
}
