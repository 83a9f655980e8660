package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

func TestTheBaseOfALogIsRefusedThoughItDoesNotSaySo(t *testing.T) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	for _, name := range []string{"appendonly.aof.2.base.rdb", "listed one.rdb", "dump.rdb"} {
		must(t, os.Rename(writeRDB(t, numbered("key", 1)), in(name)))
	}
	must(t, os.WriteFile(in("log.manifest"), []byte("file \"listed one.rdb\" seq 1 type b\nfile log.1.incr.aof seq 1 type i\n"), 0o600))
	must(t, os.Symlink(in("appendonly.aof.2.base.rdb"), in("link.rdb")))
	t.Chdir(dir)
	for name, want := range map[string]error{"appendonly.aof.2.base.rdb": rdb.ErrLogBase, "listed one.rdb": rdb.ErrLogBase, "link.rdb": rdb.ErrLogBase, "dump.rdb": nil} {
		files, err := OpenRDB(t.Context(), []string{name}, nil, testOptions)
		if !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", name, err, want)
		}
		if err == nil {
			must(t, files.Close())
		}
	}
}

func slotOf(key []byte) int {
	var s slotsUsed
	s.add(key)
	return slices.Index(s[:], true)
}

func TestAMissingShardIsNoticed(t *testing.T) {
	for key, want := range map[string]int{"123456789": 0x31c3, "a{123456789}{b}": 0x31c3, "foo": 12182} {
		if got := slotOf([]byte(key)); got != want {
			t.Errorf("%s is in slot %d, not %d", key, got, want)
		}
	}
	const shards = 8
	var entries [shards][]command.Entry
	for _, e := range numbered("order:", 4000) {
		shard := slotOf(e.Name) * shards / slotCount
		entries[shard] = append(entries[shard], e)
	}
	var paths []string
	for _, part := range entries {
		paths = append(paths, writeRDB(t, part))
	}
	for _, given := range [][]string{paths, paths[1:], paths[:shards-1], slices.Delete(slices.Clone(paths), 3, 4)} {
		files, err := OpenRDB(t.Context(), given, nil, testOptions)
		must(t, err)
		if must(t, files.Close()); errors.Is(files.Incomplete, ErrShardMissing) != (len(given) < shards) {
			t.Errorf("%d of %d files: %v", len(given), shards, files.Incomplete)
		}
	}
}

func TestCountedKeysAreNotTakenForSomeShards(t *testing.T) {
	for _, form := range []string{"%d", "key:%d", "%08x", "%012b", "%o", "user:%d:cart", "{%d}", "s:%06d:a", "%X.session"} {
		for _, step := range []int{1, 2, 10, 256, 1000} {
			var s slotsUsed
			for i := range 20_000 {
				if s.add(fmt.Appendf(nil, form, i*step)); i%100 == 0 && s.check() != nil {
					t.Errorf("%d keys like %s, in steps of %d: %v", i, form, step, s.check())
					break
				}
			}
		}
	}
}
