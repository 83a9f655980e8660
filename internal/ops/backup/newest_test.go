package backup

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// threeNights returns a series of three backups, and the path of a name in it.
func threeNights(t *testing.T) (place Dir, s *shop, in func(string) string) {
	place, s = Dir(t.TempDir()), newShop(100)
	for range 3 {
		s.churn(20)
		s.begin(t, place)()
	}
	return place, s, func(name string) string { return filepath.Join(string(place), name) }
}

func TestEverySpellingOfAnS3AddressListsTheSameFiles(t *testing.T) {
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if prefix := r.URL.Query().Get("prefix"); prefix != "a/b/" {
			t.Errorf("it listed %q", prefix)
		}
		fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
	}))
	for _, address := range []string{"bucket/a//b", "bucket/./a/b/", "bucket//a/c/../b/."} {
		_, err := namedBucketAt(t, address, mock).List(t.Context())
		if err != nil && !isPassing(err) {
			t.Error(err)
		}
	}
}

func TestAListingThatIsCutShortFails(t *testing.T) {
	_, err := testOptions.list(t.Context(), bucketAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")
	}))))
	wantError(t, err, "cut the listing short")
}

// unlisted is a place whose listing is empty, whatever it holds.
type unlisted struct{ Storage }

func (unlisted) List(context.Context) ([]string, error) { return nil, nil }

func TestNoCommandTrustsAListingThatLacksTheSeries(t *testing.T) {
	place, _, _ := threeNights(t)
	_, err := Newest(t.Context(), unlisted{place}, false, testOptions)
	wantError(t, err, "is incomplete")
	_, _, err = seriesOptions.findPlace(t.Context(), unlisted{place}, sampleSpec, false)
	wantError(t, err, "is incomplete")
	_, err = PlanPruning(t.Context(), unlisted{place}, 1, nil, testOptions)
	wantError(t, err, "is incomplete")
}

func TestLinkedFoldersAreBackupsLikeAnyOther(t *testing.T) {
	place, s, in := threeNights(t)
	for _, name := range []string{"000001", "000002", "000003"} {
		moved := filepath.Join(t.TempDir(), "moved")
		must(t, os.Rename(in(name), moved))
		must(t, os.Symlink(moved, in(name)))
	}
	wantKeys(t, place, s.keys)
	s.churn(20)
	s.begin(t, place)()
	prune(t, place, 1)
	wantKeys(t, place.Folder("000004"), s.keys)
}

func TestARestoreStopsIfTheNewestBackupIsInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(t *testing.T, in func(string) string)
		want string
	}{
		"its disk is away": {func(t *testing.T, in func(string) string) {
			must(t, os.RemoveAll(in("000003")))
			must(t, os.Symlink(in("away"), in("000003")))
		}, "broken link"},
		"its manifest is lost": {func(t *testing.T, in func(string) string) {
			must(t, os.Remove(in("000003/"+manifestName)))
		}, "manifest.json is gone"},
		"an old one was copied": {func(t *testing.T, in func(string) string) {
			must(t, os.CopyFS(in("900001"), os.DirFS(in("000001"))))
		}, "did not put there"},
		"a stranger has a number": {func(t *testing.T, in func(string) string) { sample(t, Dir(in("20270107")), "b") }, "did not put there"},
	} {
		t.Run(name, func(t *testing.T) {
			place, _, in := threeNights(t)
			c.harm(t, in)
			_, err := Newest(t.Context(), place, false, testOptions)
			wantError(t, err, c.want)
		})
	}
}

func TestAPartialBackupIsFoundBehindARunThatCopiedNothing(t *testing.T) {
	place, _, _ := threeNights(t)
	for _, serving := range []cluster.ShardID{2, 0} {
		to, _, err := seriesOptions.findPlace(t.Context(), place, sampleSpec, false)
		must(t, err)
		wantError(t, newManifest(sampleSpec).fill(t.Context(), copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
			if shard >= serving {
				return Copied{}, errNoReplica
			}
			return copyOf(nil)(ctx, shard, w)
		}), to, &seriesOptions), "no replica")
	}
	for unfinished, want := range map[bool]string{true: "000004", false: "000003"} {
		if got, err := Newest(t.Context(), place, unfinished, testOptions); err != nil || got != place.Folder(want) {
			t.Errorf("got %v, %v, want %s", got, err, want)
		}
	}
}

func TestACopiedFolderWithoutALabelIsNotTakenForTheNewest(t *testing.T) {
	for _, copied := range [][]string{{"000001"}, {"000002"}, {"000001", "000002"}} {
		synctest.Test(t, func(t *testing.T) {
			place, s := t.TempDir(), newShop(100)
			for night := range 3 {
				s.churn(20)
				s.begin(t, Dir(place))()
				must(t, os.Truncate(filepath.Join(place, folderName(night+1), unprunedName), 0))
				time.Sleep(time.Hour)
			}
			wantKeys(t, Dir(place), s.keys)
			for _, name := range copied {
				must(t, os.CopyFS(filepath.Join(place, "9"+name[1:]), os.DirFS(filepath.Join(place, name))))
			}
			_, err := Newest(t.Context(), Dir(place), false, testOptions)
			wantError(t, err, "did not put there")
			prune(t, Dir(place), 1)
			wantKeys(t, Dir(place).Folder("000003"), s.keys)
		})
	}
}
