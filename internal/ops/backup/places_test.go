package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/snapshot"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

func TestAnExportReplacesNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "dump.rdb")
	_, err := testOptions.export(t.Context(), sampleSpec, copyFunc(func(_ context.Context, _ cluster.ShardID, w encoder) (Copied, error) {
		return Copied{}, errors.Join(os.WriteFile(path, []byte("another's"), 0o600), w.begin())
	}), NewFile{path: path}, rdb.Valkey)
	wantError(t, err, "exists already")
	files, _ := os.ReadDir(filepath.Dir(path))
	if content, _ := os.ReadFile(path); string(content) != "another's" || len(files) != 1 {
		t.Errorf("the file holds %q, beside %v", content, files)
	}
}

// unseeing is a place as one backup sees it while another finishes there: a manifest shows only once it has tried to write one.
type unseeing struct {
	Storage
	tried bool
}

func (u *unseeing) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == manifestName && !u.tried {
		return nil, os.ErrNotExist
	}
	return u.Storage.Open(ctx, name)
}

func (u *unseeing) Create(ctx context.Context, name string, content io.ReadSeeker) error {
	u.tried = true
	return u.Storage.Create(ctx, name, content)
}

// memoryBucket is an S3 server. It answers a conditional upload with 501 unless it is able, and loses the first reply to one.
func memoryBucket(t *testing.T, able bool) Storage {
	var objects sync.Map
	var loseReply sync.Once
	return bucketAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		stored, found := objects.Load(r.URL.Path)
		switch conditional := r.Header.Get("If-None-Match") == "*"; {
		case r.Method == http.MethodGet && found:
			_, _ = w.Write(stored.([]byte))
		case r.Method == http.MethodGet:
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, "<Error><Code>NoSuchKey</Code></Error>")
		case conditional && !able:
			w.WriteHeader(http.StatusNotImplemented)
		case conditional && found:
			w.WriteHeader(http.StatusPreconditionFailed)
		default:
			if objects.Store(r.URL.Path, body); conditional {
				loseReply.Do(func() { w.WriteHeader(http.StatusRequestTimeout) })
			}
		}
	})))
}

func TestOnlyOneOfTwoBackupsGetsAPlace(t *testing.T) {
	for _, place := range []Storage{Dir(t.TempDir()), memoryBucket(t, true)} {
		sample(t, place, "first")
		second := newManifest(sampleSpec)
		wantError(t, second.fill(t.Context(), copyOf(nil), &unseeing{Storage: place}, &testOptions), "already holds a backup")
		if m, err := ReadManifest(t.Context(), place, testOptions); err != nil || m.ID != "first" {
			t.Errorf("%s holds %+v: %v", place, m, err)
		}
	}
}

func TestABucketWithoutConditionsTakesABackup(t *testing.T) {
	place := memoryBucket(t, false)
	must(t, sample(t, place, "b").Verify(t.Context(), place, testOptions))
}

// backUp copies a cluster of 100 keys, and fails at a shard if there is such a one. It returns how many it copied.
func backUp(t *testing.T, to Storage, resume bool, failAt cluster.ShardID) (m *Manifest, copied int) {
	t.Helper()
	o := &Options{Parallel: 1}
	m, err := o.startManifest(t.Context(), sampleSpec, to, resume)
	must(t, err)
	err = m.fill(t.Context(), copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
		if shard == failAt {
			return Copied{}, local(errors.ErrUnsupported)
		}
		copied++
		return copyOf(numbered("key", 100))(ctx, shard, w)
	}), to, o)
	if (err != nil) != (uint32(failAt) < sampleSpec.Shards) {
		t.Fatal(err)
	}
	return m, copied
}

func TestResumingTakesNothingFromAnOlderBackup(t *testing.T) {
	t.Run("that was retired", func(t *testing.T) {
		dir := t.TempDir()
		backUp(t, Dir(dir), false, 4)
		must(t, os.Remove(filepath.Join(dir, manifestName)))
		if _, copied := backUp(t, Dir(dir), true, 4); copied != 4 {
			t.Errorf("it copied %d shards", copied)
		}
	})
	t.Run("that was given up", func(t *testing.T) {
		dir := Dir(t.TempDir())
		old, _ := backUp(t, dir, false, 3)
		backUp(t, dir, false, 0)
		if _, copied := backUp(t, dir, true, 4); copied != 4 {
			t.Errorf("it copied %d shards", copied)
		}
		if kept, err := testOptions.readManifest(t.Context(), dir, "progress-"+old.ID+".json"); err != nil || len(kept.Missing()) != 1 {
			t.Errorf("of the older one there is %+v: %v", kept, err)
		}
	})
}

func TestResumingCopiesADamagedFileAgain(t *testing.T) {
	dir := t.TempDir()
	first, _ := backUp(t, Dir(dir), false, 3)
	must(t, os.Truncate(filepath.Join(dir, fileName(first.part(0).Run, 0)), 10))
	must(t, os.WriteFile(filepath.Join(dir, fileName(first.part(1).Run, 1)), make([]byte, first.Shards[1].Size), 0o600))
	m, copied := backUp(t, Dir(dir), true, 4)
	if err := m.Verify(t.Context(), Dir(dir), testOptions); err != nil || copied != 3 {
		t.Errorf("it copied %d shards: %v", copied, err)
	}
}

func TestPatienceCountsOnlyTimeWithoutProgress(t *testing.T) {
	const patience = time.Minute
	for name, c := range map[string]struct {
		failure error
		// Shard 0 fails so many times, and each other takes so long.
		failures int
		others   time.Duration
	}{
		"a wait behind other shards": {errors.New("no leader"), 2, patience},
		"busy replicas":              {snapshot.ErrBusy, 200, 0},
	} {
		run := func(t *testing.T) {
			must(t, newManifest(sampleSpec).fill(t.Context(), copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
				if shard != 0 {
					time.Sleep(c.others)
				} else if c.failures--; c.failures >= 0 {
					return Copied{}, c.failure
				}
				return copyOf(nil)(ctx, shard, w)
			}), Dir(t.TempDir()), &Options{Parallel: 1, Patience: patience}))
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, run) })
	}
}

// unconfirmed is a cluster whose copies cannot be shown to be of one cut.
type unconfirmed struct{ copyFunc }

func (unconfirmed) confirm(context.Context, *Options) error { return errCutLost }

func TestABackupThatWasNeverConfirmedIsNotWhole(t *testing.T) {
	dir, o := Dir(t.TempDir()), &Options{Parallel: 1}
	outage := copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
		if shard == 2 {
			return Copied{}, errors.New("no leader")
		}
		return copyOf(nil)(ctx, shard, w)
	})
	for _, from := range []copier{outage, unconfirmed{copyOf(nil)}} {
		m, err := o.startManifest(t.Context(), sampleSpec, dir, true)
		if must(t, err); m.fill(t.Context(), from, dir, o) == nil {
			t.Fatal("the backup succeeded")
		}
	}
	if _, err := ReadManifest(t.Context(), dir, *o); !errors.Is(err, ErrPartial) {
		t.Errorf("it was taken for whole: %v", err)
	}
}
