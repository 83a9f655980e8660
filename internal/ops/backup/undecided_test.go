package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Shard 0 is copied while a transaction's home is away. Before that returns, the shard is lost and made anew.
func TestAnUndecidedCopyOutlivesItsReplacement(t *testing.T) {
	for _, resumed := range []bool{true, false} {
		dir, o, copies := t.TempDir(), &Options{Parallel: 1, Patience: time.Minute}, 0
		from := copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
			if shard != 0 {
				return copyOf(nil)(ctx, shard, w)
			}
			if copies++; copies == 2 && resumed {
				return Copied{}, local(errors.ErrUnsupported)
			} else if copies > 1 {
				return copyOf(nil)(ctx, shard, w)
			}
			c, err := copyOf(numbered("key", 100))(ctx, shard, w)
			c.Undecided = true
			return c, errors.Join(err, errors.New("the home does not answer"))
		})
		for done := false; !done; {
			m, err := o.startManifest(t.Context(), sampleSpec, Dir(dir), true)
			must(t, err)
			if done = m.fill(t.Context(), from, Dir(dir), o) == nil; !done && copies > 2 {
				t.Fatal("the backup does not end")
			} else if done {
				must(t, m.Verify(t.Context(), Dir(dir), *o))
			}
		}
		files, err := os.ReadDir(dir)
		must(t, err)
		if !slices.ContainsFunc(files, func(f os.DirEntry) bool {
			m, err := o.readManifest(t.Context(), Dir(dir), f.Name())
			return filepath.Ext(f.Name()) == ".json" && err == nil && m.Shards[0].Keys > 0 && m.Verify(t.Context(), Dir(dir), *o) == nil
		}) {
			t.Errorf("resumed %t: none of %v leads to the shard's keys", resumed, files)
		}
	}
}
