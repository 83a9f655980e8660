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

// markedRDB writes some keys as a cluster's server does.
func markedRDB(t *testing.T, mark string, keys ...string) string {
	text := "REDIS0012\xfa\x05ctime\x041000\xfe\x00"
	for _, key := range keys {
		text += fmt.Sprintf("%s\x00%c%s\x01v", mark, len(key), key)
	}
	path := filepath.Join(t.TempDir(), "dump.rdb")
	must(t, os.WriteFile(path, append([]byte(text+"\xff"), make([]byte, 8)...), 0o600))
	return path
}

func TestFilesOfShardsAreWholeOnlyByTheSourcesCount(t *testing.T) {
	const valkey, redis = "\xfa\x09slot-info\x051,1,0", "\xf4\x01\x01\x00"
	pair := []string{markedRDB(t, "", "a", "b"), markedRDB(t, "", "c")}
	for _, c := range []struct {
		paths []string
		keys  *int64
		want  string
	}{
		{pair[:1], nil, "do not show"}, // as a shard of Redis 7.2
		{pair[:1], new(int64(2)), ""},
		{pair[:1], new(int64(1)), "has changed since"},
		{pair[:1], new(int64(3)), "only 2"},
		{pair, nil, "do not show"},
		{pair, new(int64(4)), "only 3"},
		{pair, new(int64(3)), ""},
		{[]string{markedRDB(t, valkey, "a")}, nil, "do not show"},
		{[]string{markedRDB(t, redis, "a")}, nil, "do not show"},
		{[]string{markedRDB(t, valkey, "{b}1"), markedRDB(t, valkey, "{b}2")}, new(int64(2)), "slot 3300"},
	} {
		o := testOptions
		o.Match = []string{"a"}
		files, err := OpenRDB(t.Context(), c.paths, nil, o)
		must(t, err)
		if err := errors.Join(files.CheckWhole(c.keys), files.Close()); c.want != "" {
			wantError(t, err, c.want)
		} else if must(t, err); files.Keys != 1 || files.Oldest().Unix() != 1000 {
			t.Errorf("got %d keys as of %v, want the one that matches", files.Keys, files.Oldest())
		}
	}
}

// A replica's base is the very snapshot that it was sent.
func TestARenamedBaseOfALogDoesNotPassUncounted(t *testing.T) {
	for path, want := range map[string]error{markedRDB(t, "\xfa\x08aof-base\x010", "a"): ErrUncounted, writeRDB(t, numbered("exported", 1)): nil} {
		files, err := OpenRDB(t.Context(), []string{path}, nil, testOptions)
		must(t, err)
		if err := errors.Join(files.CheckWhole(nil), files.Close()); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestExpiredKeysDoNotMakeUpForMissingOnes(t *testing.T) {
	const expired = "\xfd\x01\x00\x00\x00"
	files, err := OpenRDB(t.Context(), []string{markedRDB(t, "", "a", "b"), markedRDB(t, expired, "c")}, nil, testOptions)
	must(t, err)
	must(t, errors.Join(files.CheckWhole(new(int64(2))), files.Close()))
	wantError(t, files.CheckWhole(new(int64(3))), "up to 1 may be missing")
}
