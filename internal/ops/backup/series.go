package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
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
	// unprunedName is the label by which a folder is the series' own. A backup writes it before any data, and pruning deletes it before any.
	// Release 0.8 left it empty.
	unprunedName = "unpruned"

	seriesText = "These backups share files. Delete old ones only with `spotkv prune`.\n"
	// clusterPrefix and the cluster's id follow that, unless release 0.8 began the series.
	clusterPrefix = "They are of cluster "
)

var errNoSeries = errors.New("holds no series: name the place that `spotkv backup --incremental` was given")

type series struct {
	Storage
	*Options
	// cluster is empty if the series does not name it.
	cluster string
}

func (o *Options) openSeries(ctx context.Context, place Storage) (series, error) {
	if found, err := o.exists(ctx, place, seriesName); err != nil {
		return series{}, err
	} else if !found {
		return series{}, fmt.Errorf("%s %w", place, errNoSeries)
	}
	text, err := o.readText(ctx, place, seriesName)
	_, id, _ := strings.Cut(text, clusterPrefix)
	return series{place, o, strings.TrimSpace(id)}, err
}

// beginSeries opens a cluster's series, and first makes the place one if need be.
func (o *Options) beginSeries(ctx context.Context, place Storage, of cluster.ID) (series, error) {
	s, err := o.findSeries(ctx, place, of)
	if !errors.Is(err, errNoSeries) {
		return s, err
	}
	id := fmt.Sprint(of)
	return series{place, o, id}, o.put(ctx, place, seriesName, strings.NewReader(seriesText+clusterPrefix+id+"\n"))
}

// findSeries opens a cluster's series. It fails with errNoSeries only if the place could become one.
func (o *Options) findSeries(ctx context.Context, place Storage, of cluster.ID) (series, error) {
	if err := o.checkVacant(ctx, place); err != nil {
		return series{}, err
	}
	// Another first backup makes its folder after the series, so this looks in the opposite order.
	numbers, err := o.numbered(ctx, place, "", "/")
	if err != nil {
		return series{}, err
	}
	s, err := o.openSeries(ctx, place)
	switch id := fmt.Sprint(of); {
	case err == nil && s.cluster != "" && s.cluster != id:
		return s, s.ofAnotherCluster()
	case !errors.Is(err, errNoSeries):
		return s, err
	case len(numbers) > 0:
		return s, fmt.Errorf("%s has a folder %s that is of no series: give the series a place of its own", place, folderName(numbers[0]))
	}
	return s, err
}

func (s series) ofAnotherCluster() error {
	return fmt.Errorf("%s holds the backups of another cluster: give each cluster a place of its own", s.Storage)
}

// folder is a numbered name in a series.
type folder struct {
	Storage
	number int
	// closed means that it is no folder after all, as with a link to a disk that is away.
	closed bool
}

func folderName(number int) string { return fmt.Sprintf("%06d", number) }

func (s series) folder(number int) folder {
	return folder{Storage: s.Folder(folderName(number)), number: number}
}

// numberIn returns the number that stands between a prefix and a suffix in a name, or zero.
func numberIn(name, prefix, suffix string) int {
	if n, _ := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(name, prefix), suffix)); n > 0 && name == prefix+folderName(n)+suffix {
		return n
	}
	return 0
}

// numbered returns, in order, the numbers that stand between a prefix and a suffix in the names of a place.
func (o *Options) numbered(ctx context.Context, in Storage, prefix, suffix string) (numbers []int, err error) {
	names, err := o.list(ctx, in)
	for _, name := range names {
		if n := numberIn(name, prefix, suffix); n > 0 {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// folders lists the numbered names, the highest first. It trusts no listing that lacks the file which is known to be there.
func (s series) folders(ctx context.Context) (folders []folder, err error) {
	names, err := s.list(ctx, s.Storage)
	if err != nil {
		return nil, err
	} else if !slices.Contains(names, seriesName) {
		return nil, fmt.Errorf("the listing of %s is incomplete: it lacks the file %q, which is there", s.Storage, seriesName)
	}
	for _, name := range names {
		bare, open := strings.CutSuffix(name, "/")
		if n := numberIn(bare, "", ""); n > 0 && (open || !slices.Contains(names, name+"/")) {
			folders = append(folders, folder{s.Folder(bare), n, !open})
		}
	}
	slices.SortFunc(folders, func(a, b folder) int { return cmp.Compare(b.number, a.number) })
	return folders, nil
}

func (s series) hasManifest(ctx context.Context, f folder) (bool, error) {
	if f.closed {
		return false, fmt.Errorf("%s is named as a backup is, but is a file or a broken link", f)
	}
	return s.exists(ctx, f, manifestName)
}

func (s series) labelOf(f folder) string {
	return strings.TrimSpace(folderName(f.number) + " " + s.cluster)
}

// owns reports whether a backup of this series made a folder, under that number, and pruning has not begun on it.
func (s series) owns(ctx context.Context, f folder) (bool, error) {
	if label, err := s.readText(ctx, f, unprunedName); err != nil || label != "" {
		return label == s.labelOf(f), err
	}
	if found, err := s.exists(ctx, f, unprunedName); !found {
		return false, err
	}
	return s.fitsItsNumber(ctx, f)
}

// fitsItsNumber stands in for a label. A backup claims the last whole one below it, so any
// whole one between the two ran beside it. One that began only after its end shows that it has been moved.
func (s series) fitsItsNumber(ctx context.Context, f folder) (bool, error) {
	own, err := s.soundManifest(ctx, f)
	if own == nil {
		return true, err
	}
	claims, err := s.numbered(ctx, f, claimPrefix, "")
	if err != nil {
		return false, err
	}
	folders, err := s.folders(ctx)
	for _, lower := range folders {
		if lower.closed || lower.number >= f.number || lower.number <= slices.Max(append(claims, 0)) {
			continue
		}
		if m, err := s.soundManifest(ctx, lower); err != nil || (m != nil && m.Started.After(own.Finished)) {
			return false, err
		}
	}
	return true, err
}

// soundManifest returns nil if a folder's is missing, damaged or archived.
func (s series) soundManifest(ctx context.Context, f folder) (*Manifest, error) {
	m, err := s.readManifest(ctx, f, manifestName)
	if err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errArchived) {
		return m, nil
	}
	return nil, fmt.Errorf("%s: %w", f, err)
}

// survey returns the highest number in use, and those of up to so many of the series' last whole backups, the newest first.
func (s series) survey(ctx context.Context, most int) (highest int, whole []int, err error) {
	folders, err := s.folders(ctx)
	for i := 0; i < len(folders) && len(whole) < most && err == nil; i++ {
		var found bool
		if found, err = s.hasManifest(ctx, folders[i]); found {
			found, err = s.owns(ctx, folders[i])
		}
		if highest = folders[0].number; found {
			whole = append(whole, folders[i].number)
		}
	}
	return highest, whole, err
}

func first(numbers []int) int {
	if len(numbers) == 0 {
		return 0
	}
	return numbers[0]
}

// next returns the folder for a new backup, and the files that each shard may borrow from.
func (s series) next(ctx context.Context, spec cluster.Spec, resume bool) (Storage, map[cluster.ShardID][]Base, error) {
	number, whole, err := s.survey(ctx, 1)
	if resume = resume && err == nil && number != first(whole); resume {
		resume, err = s.owns(ctx, s.folder(number))
	}
	if err != nil {
		return nil, nil, err
	}
	if !resume {
		number++
	}
	to := s.folder(number)
	if err := s.noteRunning(ctx, to); err != nil {
		return nil, nil, err
	}
	if err := s.put(ctx, to, unprunedName, strings.NewReader(s.labelOf(to))); err != nil || len(whole) == 0 {
		return to.Storage, nil, err
	}
	// Pruning looks for manifests and then for claims, and this does the reverse. So either that sees
	// the claim, or this sees the newer backup for whose sake that deletes the claimed one.
	for {
		base := first(whole)
		bases, err := s.basesIn(ctx, base, spec)
		if err == nil {
			err = s.put(ctx, to, claimPrefix+folderName(base), strings.NewReader(""))
		}
		if err == nil {
			_, whole, err = s.survey(ctx, 1)
		}
		if err != nil || first(whole) == base {
			return to.Storage, bases, err
		}
	}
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
	return errors.Join(fmt.Errorf("%s was pruned, since it seemed abandoned and a later backup had finished", folder), o.removeManifests(ctx, folder))
}

// basesIn returns each shard's files in one backup, as any other folder names them.
func (s series) basesIn(ctx context.Context, number int, spec cluster.Spec) (map[cluster.ShardID][]Base, error) {
	m, err := s.soundManifest(ctx, s.folder(number))
	switch {
	case m == nil: // as when it was pruned before it could be claimed
		return nil, err
	case m.Cluster != spec:
		return nil, s.ofAnotherCluster()
	}
	bases := make(map[cluster.ShardID][]Base, len(m.Shards))
	for _, shard := range m.shardIDs() {
		p := m.part(shard)
		p.Run = path.Join("..", folderName(number), p.Run)
		bases[shard] = worthKeeping(append(p.Bases, Base{Stored: p.Stored, Lends: p.Holds}))
	}
	return bases, nil
}
