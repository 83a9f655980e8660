package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// These match all that a backup writes in its folder, and in its folders of shards' files. Pruning deletes nothing else.
const runPattern, draftPattern = `\d{8}T\d{6}Z-[0-9a-f]{8}(-\d+)?`, `\.partial-\d+`

var (
	runFolder  = regexp.MustCompile(`^` + runPattern + `/$`)
	backupPath = regexp.MustCompile(`^\d+/(` + strings.Join([]string{
		runningName, trialName, signatureName, doorName, claimPrefix + `\d+`, draftPattern, `(progress|undecided)-` + runPattern + `\.json`,
		runPattern + `(/shard-\d+\.zst|/` + draftPattern + `)?`,
	}, "|") + `)$`)
)

// Pruning is a plan to delete the older backups of a series.
type Pruning struct {
	series
	// Kept has the folders that stay, the newest first, but for those of later backups that have failed.
	Kept []Kept
	// Doomed has the folders of the backups that go, whole or not, the oldest first.
	Doomed []string
	// needed has the files in those folders that the others borrow from.
	needed map[string]bool
	// staying has the numbers of the backups that stay, and runs their folders of shards' files.
	staying map[int]bool
	runs    map[string]bool
	// listed has the sorted names in some folders of shards' files.
	listed map[string][]string
}

// Kept is a folder that stays.
type Kept struct {
	Folder  string
	Summary string
	// Segment is its manifest's, if it is a base of the place's feed.
	Segment uint64
}

// PlanPruning keeps a series' newest whole backups, all that began later or are running, whatever those build on,
// the newest base of the place's feed, and every folder that it cannot show to be the series' own. It changes nothing.
func PlanPruning(ctx context.Context, place Storage, keep int, describe func(*Manifest) string, o Options) (*Pruning, error) {
	s, err := o.openSeries(ctx, place)
	if err != nil {
		return nil, err
	}
	p := &Pruning{series: s, needed: map[string]bool{}, staying: map[int]bool{}, runs: map[string]bool{}, listed: map[string][]string{}}
	_, whole, err := p.survey(ctx, keep)
	if err != nil || len(whole) == 0 {
		return p, err
	}
	// Only now does it look for claims. See series.next.
	folders, err := p.folders(ctx)
	if err != nil {
		return nil, err
	}
	folders = slices.DeleteFunc(folders, func(f folder) bool { return f.closed })
	base, baseFolder, err := o.newestBase(ctx, place, func(*Manifest) bool { return true })
	if err != nil {
		return nil, err
	}
	for _, f := range folders {
		running, err := p.mayBeRunning(ctx, f)
		isBase := base != nil && FolderName(baseFolder) == folderName(f.number)
		if err == nil && (running || isBase || f.number >= slices.Min(whole)) {
			err = p.keep(ctx, f, running, describe)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, f := range slices.Backward(folders) {
		if p.staying[f.number] {
			continue
		}
		if own, err := p.mayDelete(ctx, f); err != nil {
			return nil, err
		} else if own {
			p.Doomed = append(p.Doomed, folderName(f.number))
			continue
		}
		p.Kept = append(p.Kept, Kept{Folder: folderName(f.number), Summary: "nothing shows that it belongs to this series"})
		if m, err := p.soundManifest(ctx, f); err != nil {
			return nil, err
		} else if m != nil { // a renamed backup still borrows
			p.spare(f, m)
		}
	}
	slices.SortFunc(p.Kept, func(a, b Kept) int { return cmp.Compare(numberIn(b.Folder, "", ""), numberIn(a.Folder, "", "")) })
	return p, nil
}

// keep notes the files that a backup needs. If it is unfinished, it keeps the backups that it has claimed instead.
func (p *Pruning) keep(ctx context.Context, f folder, running bool, describe func(*Manifest) string) error {
	if p.staying[f.number] {
		return nil
	}
	p.staying[f.number] = true
	m, err := p.readManifest(ctx, f, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		if running {
			p.Kept = append(p.Kept, Kept{Folder: folderName(f.number), Summary: "its backup is running, or was killed within the last day"})
		}
		claims, err := p.numbered(ctx, f, claimPrefix, "")
		for i := 0; i < len(claims) && err == nil; i++ {
			err = p.keep(ctx, p.folder(claims[i]), false, describe)
		}
		return err
	} else if err != nil {
		return fmt.Errorf("%s: %w", f, err)
	}
	kept := Kept{Folder: folderName(f.number), Summary: describe(m)}
	isBase, err := p.isBaseIn(ctx, p.Storage, m)
	if err != nil {
		return err
	}
	if isBase {
		kept.Segment = m.Segment
	}
	p.Kept = append(p.Kept, kept)
	p.spare(f, m)
	return p.checkFiles(ctx, f, m)
}

// checkFiles fails unless a backup that stays has all its files. It does not read them.
func (p *Pruning) checkFiles(ctx context.Context, f folder, m *Manifest) error {
	for _, shard := range m.shardIDs() {
		part := m.part(shard)
		if !part.saved() {
			continue
		}
		for _, file := range append([]Base{{Stored: part.Stored}}, part.Bases...) {
			dir, name := path.Split(path.Join(folderName(f.number), fileName(file.Run, shard)))
			if p.listed[dir] == nil {
				names, err := p.list(ctx, p.Folder(path.Clean(dir)))
				if err != nil {
					return err
				}
				p.listed[dir] = slices.Sorted(slices.Values(names))
			}
			if _, found := slices.BinarySearch(p.listed[dir], name); !found {
				return fmt.Errorf("%w: %s needs %s, which is missing. Nothing was deleted, since an older backup may be the last sound one. "+
					"Put the file back, or take new backups until this one is not among those to keep", ErrDamaged, f, dir+name)
			}
		}
	}
	return nil
}

// spare notes the files of a backup that stays.
func (p *Pruning) spare(f folder, m *Manifest) {
	for _, shard := range m.shardIDs() {
		part := m.part(shard)
		p.runs[part.Run+"/"] = true
		for _, base := range part.Bases {
			p.needed[path.Join(folderName(f.number), fileName(base.Run, shard))] = true
		}
	}
}

// mayDelete reports whether a folder has a backup of this series, or what earlier pruning has left of one.
func (p *Pruning) mayDelete(ctx context.Context, f folder) (bool, error) {
	switch names, err := p.list(ctx, f); {
	case err != nil:
		return false, err
	case slices.ContainsFunc(names, func(name string) bool { return p.runs[name] }): // it may be a link to one that stays
		return false, nil
	case slices.Contains(names, unprunedName):
		return p.owns(ctx, f)
	default:
		return !slices.Contains(names, manifestName) && !slices.Contains(names, progressName) && slices.ContainsFunc(names, runFolder.MatchString), nil
	}
}

// Apply deletes the manifests first, so that an interruption leaves no backup that only looks whole.
// It returns how many files it has deleted beside those.
func (p *Pruning) Apply(ctx context.Context) (deleted int, err error) {
	for _, folder := range p.Doomed {
		if err := p.withdraw(ctx, p.Folder(folder)); err != nil {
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

// withdraw deletes a folder's label. The manifests go before that, since they would look like a stranger's without it,
// and again after it, since a backup that still saw the label may have written one.
func (p *Pruning) withdraw(ctx context.Context, folder Storage) error {
	if err := p.removeManifests(ctx, folder); err != nil {
		return err
	}
	if err := p.remove(ctx, folder, unprunedName); err != nil {
		return err
	}
	return p.removeManifests(ctx, folder)
}

func (o *Options) removeManifests(ctx context.Context, folder Storage) error {
	if err := o.remove(ctx, folder, progressName); err != nil {
		return err
	}
	return o.remove(ctx, folder, manifestName)
}

// empty deletes a backup's files in a folder, unless they are needed, and reports whether that was all of it.
func (p *Pruning) empty(ctx context.Context, folder string, deleted *int) (emptied bool, err error) {
	names, err := p.list(ctx, p.Folder(folder))
	var files errgroup.Group
	files.SetLimit(max(p.Parallel, 1))
	emptied = true
	for i := 0; i < len(names) && err == nil; i++ {
		gone := false
		switch name := path.Join(folder, names[i]); {
		case !backupPath.MatchString(name) || p.needed[name]:
		case strings.HasSuffix(names[i], "/"):
			gone, err = p.empty(ctx, name, deleted)
		case !runFolder.MatchString(names[i] + "/"): // which would be a link to a disk that is away
			gone = true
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
