package backup

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
	"github.com/spotkv/spotkv/internal/redis/command"
)

var seriesOptions = Options{Parallel: 4, Incremental: true}

// shop is the keys of a cluster, with values that do not compress.
type shop struct {
	keys map[string]string
	dice *rand.ChaCha8
}

func newShop(keys int) *shop {
	s := &shop{map[string]string{}, rand.NewChaCha8([32]byte{})}
	for i := range keys {
		s.set(fmt.Sprint("cart:", i))
	}
	return s
}

func (s *shop) set(key string) {
	value := make([]byte, 64)
	_, _ = s.dice.Read(value)
	s.keys[key] = string(value)
}

// churn changes, adds and deletes some keys.
func (s *shop) churn(n int) {
	names := slices.Sorted(maps.Keys(s.keys))
	for i := range n {
		switch key := names[s.dice.Uint64()%uint64(len(names))]; i % 4 {
		case 0:
			delete(s.keys, key)
		case 1:
			s.set(key + "+")
		default:
			s.set(key)
		}
	}
}

// begin chooses a backup's folder and base. The function that it returns does the rest.
func (s *shop) begin(t *testing.T, place Storage) func() *Manifest {
	to, bases, err := seriesOptions.findPlace(t.Context(), place, sampleSpec, false)
	must(t, err)
	var entries []command.Entry
	for _, key := range slices.Sorted(maps.Keys(s.keys)) {
		entries = append(entries, command.Entry{Kind: command.StringEntry, Name: []byte(key), Values: command.Words(s.keys[key])})
	}
	return func() *Manifest {
		defer seriesOptions.keepRunning(t.Context(), to)()
		m := newManifest(sampleSpec)
		m.bases = bases
		must(t, m.fill(t.Context(), copyOf(entries), to, &seriesOptions))
		return m
	}
}

func wantKeys(t *testing.T, from Storage, want map[string]string) {
	t.Helper()
	from, err := Newest(t.Context(), from, false, testOptions)
	must(t, err)
	m, err := ReadManifest(t.Context(), from, testOptions)
	must(t, err)
	got := map[string]string{}
	for shard := range cluster.ShardID(len(m.Shards)) {
		must(t, testOptions.read(t.Context(), from, m.part(shard), func(e command.Entry) error {
			got[string(e.Name)] = string(e.Values[0])
			return nil
		}))
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s has %d keys, which are not the %d that were backed up", from, len(got), len(want))
	}
}

func prune(t *testing.T, place Storage, keep int) {
	t.Helper()
	plan, err := PlanPruning(t.Context(), place, keep, func(*Manifest) string { return "" }, testOptions)
	must(t, err)
	_, err = plan.Apply(t.Context())
	must(t, err)
}

func bytesIn(t *testing.T, dir string) (total int64) {
	must(t, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += info.Size()
		}
		return err
	}))
	return total
}

func TestASecondBackupSendsOnlyTheChanges(t *testing.T) {
	for name, open := range map[string]func(*testing.T) (Storage, string){
		"directory": func(t *testing.T) (Storage, string) { dir := t.TempDir(); return Dir(dir), dir },
		"S3": func(t *testing.T) (Storage, string) {
			server := s3test.Start(t)
			place, err := OpenStorage(t.Context(), "s3://"+s3test.Bucket+"/a b", S3Options{Endpoint: server.Endpoint})
			must(t, err)
			return place, server.Dir
		},
	} {
		t.Run(name, func(t *testing.T) {
			place, dir := open(t)
			s := newShop(10_000)
			s.begin(t, place)()
			before, first := maps.Clone(s.keys), bytesIn(t, dir)
			s.churn(100)
			s.begin(t, place)()
			if second := bytesIn(t, dir) - first; second > first/30 {
				t.Errorf("the first took %d bytes, and the second %d", first, second)
			}
			wantKeys(t, place.Folder("000001"), before)
			prune(t, place, 1)
			wantKeys(t, place, s.keys)
			_, err := ReadAnyManifest(t.Context(), place.Folder("000001"), testOptions)
			wantError(t, err, "there is no backup there")
		})
	}
}

func TestALongSeriesStaysWholeAndSmall(t *testing.T) {
	dir, s := t.TempDir(), newShop(2000)
	var kept []map[string]string
	var first int64
	for number := 1; number <= 30; number++ {
		for _, file := range s.begin(t, Dir(dir))().Shards {
			if len(file.Bases) > maxBases {
				t.Fatalf("backup %d borrows from %d files", number, len(file.Bases))
			}
		}
		if kept = append(kept, maps.Clone(s.keys)); number == 1 {
			first = bytesIn(t, dir)
		}
		prune(t, Dir(dir), 2)
		for n := max(number-1, 1); n <= number; n++ {
			wantKeys(t, Dir(dir).Folder(folderName(n)), kept[n-1])
		}
		s.churn(400 * (number % 3))
	}
	prune(t, Dir(dir), 1)
	if left := bytesIn(t, dir); left > first*5/2 {
		t.Errorf("one backup of %d bytes keeps %d", first, left)
	}
}

// The third is begun before the second ends, so it builds on the first. The second shares nothing with that.
func TestPruningSparesWhatARunningBackupBuildsOn(t *testing.T) {
	place, s := Dir(t.TempDir()), newShop(100)
	s.begin(t, place)()
	second := (&shop{keys: map[string]string{"other": "key"}}).begin(t, place)
	third := s.begin(t, place)
	second()
	m := third()
	manifest := filepath.Join(string(place), "000003", manifestName)
	must(t, os.Rename(manifest, manifest+".late"))
	prune(t, place, 1)
	must(t, os.Rename(manifest+".late", manifest))
	if wantKeys(t, place, s.keys); len(m.Shards[0].Bases) == 0 {
		t.Error("it borrowed nothing")
	}
}

func TestTheNextBackupDoesWithoutADamagedBase(t *testing.T) {
	for name, harm := range map[string]func(path string, content []byte) error{
		"deleted": func(path string, _ []byte) error { return os.Remove(path) },
		"short":   func(path string, b []byte) error { return os.WriteFile(path, b[:len(b)/2], 0o600) },
		"long":    func(path string, b []byte) error { return os.WriteFile(path, append(b, 0), 0o600) },
		"record":  func(path string, b []byte) error { b[len(b)/3] ^= 1; return os.WriteFile(path, b, 0o600) },
		"digest":  func(path string, b []byte) error { b[len(b)-9]++; return os.WriteFile(path, b, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			place, s := Dir(t.TempDir()), newShop(100)
			path := filepath.Join(string(place), "000001", fileName(s.begin(t, place)().ID, 2))
			content, err := os.ReadFile(path)
			must(t, err)
			must(t, harm(path, content))
			s.begin(t, place)()
			wantKeys(t, place, s.keys)
		})
	}
}

func TestASeriesHasItsPlaceToItself(t *testing.T) {
	inSeries, single := Dir(t.TempDir()), Dir(t.TempDir())
	newShop(10).begin(t, inSeries)()
	sample(t, single, "b")
	_, _, err := testOptions.findPlace(t.Context(), inSeries, sampleSpec, false)
	wantError(t, err, "holds a series of backups")
	_, _, err = seriesOptions.findPlace(t.Context(), inSeries, cluster.Spec{ID: 2, Shards: 4, Cells: 1}, false)
	wantError(t, err, "another cluster")
	_, _, err = seriesOptions.findPlace(t.Context(), single, sampleSpec, false)
	wantError(t, err, "already holds a backup")
	_, err = PlanPruning(context.Background(), single, 1, nil, testOptions)
	wantError(t, err, "holds no series")
}

// Pruning would take such a folder for an abandoned backup.
func TestNoSeriesBeginsBesideNumberedFolders(t *testing.T) {
	invoices, dated := Dir(t.TempDir()), Dir(t.TempDir())
	must(t, invoices.Put(t.Context(), "202612/invoice", strings.NewReader("paid")))
	sample(t, dated.Folder("20270107"), "b")
	for _, place := range []Dir{invoices, dated} {
		_, _, err := seriesOptions.findPlace(t.Context(), place, sampleSpec, false)
		wantError(t, err, "is of no series")
	}
}

// beforeManifest calls a function just before a manifest is written.
type beforeManifest struct {
	Storage
	do func()
}

func (b beforeManifest) Create(ctx context.Context, name string, content io.ReadSeeker) error {
	if name == manifestName {
		b.do()
	}
	return b.Storage.Create(ctx, name, content)
}

func TestABackupThatSeemsAbandonedAndIsPrunedFails(t *testing.T) {
	place, s := Dir(t.TempDir()), newShop(100)
	slow, _, err := seriesOptions.findPlace(t.Context(), place, sampleSpec, false)
	must(t, err)
	err = newManifest(sampleSpec).fill(t.Context(), copyOf(nil), beforeManifest{slow, func() {
		s.begin(t, place)()
		must(t, slow.Put(t.Context(), runningName, strings.NewReader(time.Now().Add(-abandonedAfter).Format(time.RFC3339))))
		prune(t, place, 1)
	}}, &seriesOptions)
	wantError(t, err, "was pruned")
	_, err = ReadAnyManifest(t.Context(), slow, testOptions)
	wantError(t, err, "there is no backup there")
	wantKeys(t, place, s.keys)
}
