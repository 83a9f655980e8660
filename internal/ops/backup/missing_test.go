package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// These tests are of the ways in which a job could succeed with keys missing or stale.

func numbered(prefix string, n int) (entries []command.Entry) {
	for i := range n {
		entries = append(entries, command.Entry{Kind: command.StringEntry, Name: fmt.Append(nil, prefix, i), Values: command.Words("v")})
	}
	return entries
}

// writeRDB writes whole entries to a file, in their order.
func writeRDB(t *testing.T, entries []command.Entry) string {
	file, err := os.Create(filepath.Join(t.TempDir(), "dump.rdb"))
	must(t, err)
	var records []byte
	for _, e := range entries {
		records = rdb.Valkey.AppendKey(rdb.AppendSelect(records, uint64(e.DB)), rdb.Key{Name: e.Name, Type: e.Kind.RDBType(), Expiry: int64(e.Expiry)}, e.Members())
		records = e.AppendMembers(records, rdb.Valkey, nil)
	}
	w := rdb.NewWriter(file, rdb.Valkey)
	_, err = w.Write(records)
	must(t, errors.Join(err, w.Finish(rdb.String.Age()), file.Close()))
	return file.Name()
}

func keyspaceOf(t *testing.T, c Cluster) command.Keyspace {
	return command.Keyspace{Map: c.Map, Ask: func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		return ask(t.Context(), c, shard, write, args)
	}}
}

// importPart interrupts an import of several files after some rounds.
func importPart(t *testing.T, paths []string, to Cluster, rounds int) {
	t.Helper()
	files, err := OpenRDB(t.Context(), paths, nil, testOptions)
	must(t, err)
	defer files.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, _, err = files.importIn(ctx, smallRounds, newRestore(to, Refuse, Options{Progress: func(Progress) {
		if rounds--; rounds == 0 {
			interrupt()
		}
	}}))
	wantError(t, err, "incomplete")
}

func TestImportResumesOnlyIfItsKeysAreStillThere(t *testing.T) {
	entries := numbered("key", 4000)
	entries[3].Expiry, entries[5].DB = 1, 7 // one has expired, and is not missed
	path := writeRDB(t, entries)
	for name, c := range map[string]struct {
		harm     func(command.Keyspace) error
		existing Existing
		resumes  bool
	}{
		"nothing":  {func(command.Keyspace) error { return nil }, Refuse, true},
		"FLUSHALL": {command.Keyspace.Flush, Keep, false},
		"DEL": {func(k command.Keyspace) error {
			_, err := k.Ask(cluster.Point(cluster.Hash([]byte("key5"))), true, command.DB(7).In(command.Words("del", "key5")))
			return err
		}, Keep, false},
	} {
		t.Run(name, func(t *testing.T) {
			target := commandtest.NewCluster(3)
			importPart(t, []string{path}, target, 2)
			must(t, c.harm(keyspaceOf(t, target)))
			do(t, target, "set", "health", "ok")
			_, at, err := importFile(t, path, target, nil, c.existing, testOptions)
			if must(t, err); countKeys(t, target) != 4000 || (at > 0) != c.resumes {
				t.Errorf("it resumed at %d, and left %d keys", at, countKeys(t, target))
			}
		})
	}
}

func TestAFlushEndsTheLeaveToWriteIntoAFullCluster(t *testing.T) {
	path, target := writeRDB(t, numbered("key", 4000)), commandtest.NewCluster(3)
	importPart(t, []string{path}, target, 2)
	must(t, keyspaceOf(t, target).FlushDB())
	do(t, target, "set", "key0", "from a rehearsal")
	if _, _, err := importFile(t, path, target, nil, Refuse, testOptions); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("got %v", err)
	}
}

func TestAFlushDuringAJobFailsIt(t *testing.T) {
	target, dir := commandtest.NewCluster(3), Dir(t.TempDir())
	flushOnce := func(when func(Progress) bool) Options {
		return Options{Parallel: 1, Progress: func(p Progress) {
			if when(p) {
				when = func(Progress) bool { return false }
				if err := keyspaceOf(t, target).Flush(); err != nil {
					t.Error(err)
				}
			}
		}}
	}
	_, _, err := importFile(t, writeRDB(t, numbered("key", 4000)), target, nil, Keep, flushOnce(func(p Progress) bool { return p.Pass == "imported" }))
	wantError(t, err, "flushed during the import")
	_, err = sample(t, dir, "b").Restore(t.Context(), dir, target, Keep, flushOnce(func(p Progress) bool { return p.Pass == "restored" && p.Shards == 2 }))
	wantError(t, err, "flushed during the restore")
}

func TestRefusedKeysAreListedAndTheRestIsWritten(t *testing.T) {
	twice := command.Entry{Kind: command.SetEntry, Name: []byte("twice"), Values: command.Words("m", "m")}
	large := command.Entry{Kind: command.SetEntry, Name: []byte("large"), Values: command.Words("m0")}
	for i := range 3000 {
		large.Values = append(large.Values, fmt.Append(nil, "m", i))
	}
	entries := slices.Concat([]command.Entry{twice, large}, numbered("key", 4000))
	var listed []string
	o := Options{Parallel: 3, Refused: func(err error) { listed = append(listed, strings.Fields(err.Error())[0]) }}
	check := func(target Cluster, err error, want ...string) {
		t.Helper()
		if slices.Sort(listed); !errors.Is(err, ErrRefused) || !slices.Equal(listed, want) || countKeys(t, target) != 4000 {
			t.Errorf("it listed %v, wrote %d keys, and ended with %v", listed, countKeys(t, target), err)
		}
		listed = nil
	}
	dir, target := Dir(t.TempDir()), commandtest.NewCluster(3)
	m := writeEntries(t, dir, "b", append(entries, command.Entry{Kind: command.ScriptEntry, Name: []byte("sha"), Values: command.Words("not lua")}))
	for range 2 { // the same command is admitted again
		_, err := m.Restore(t.Context(), dir, target, Refuse, o)
		check(target, err, `"large"`, `"twice"`, "the")
	}
	// The run that finishes must list what an interrupted one met.
	path, target := writeRDB(t, entries), commandtest.NewCluster(3)
	importPart(t, []string{path}, target, 6)
	_, _, err := importFile(t, path, target, nil, Refuse, o)
	check(target, err, `"large"`, `"twice"`)
}

func TestSeveralFilesAreOneImport(t *testing.T) {
	paths := []string{writeRDB(t, numbered("a", 1000)), writeRDB(t, numbered("b", 2000)), writeRDB(t, numbered("c", 1000))}
	target := commandtest.NewCluster(3)
	importPart(t, paths, target, 2)
	files, err := OpenRDB(t.Context(), paths, nil, testOptions)
	must(t, err)
	defer files.Close()
	_, at, err := files.Import(t.Context(), target, Refuse, testOptions)
	if must(t, err); countKeys(t, target) != 4000 || at <= 1000 { // the first file has so many
		t.Errorf("it resumed at %d, and left %d keys", at, countKeys(t, target))
	}
	if _, _, err = files.Import(t.Context(), target, Refuse, testOptions); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("into a rehearsal's keys: %v", err)
	}
	_, err = OpenRDB(t.Context(), append(paths, writeRDB(t, numbered("b", 1))), nil, testOptions)
	wantError(t, err, `both have "b0" in database 0`)
}

func TestOneSharedKeyIsFoundAmongMoreThanMemoryHolds(t *testing.T) {
	first, second := writeRDB(t, numbered("a", 5000)), numbered("b", 5000)
	check := func(entries []command.Entry) error {
		files, err := OpenRDB(t.Context(), []string{first, writeRDB(t, entries)}, nil, Options{overlapKeys: 100})
		if err == nil {
			err = files.Close()
		}
		return err
	}
	for _, shared := range numbered("a", 8) {
		wantError(t, check(append(second, shared)), fmt.Sprintf("both have %q in database 0", shared.Name))
		shared.DB = 1
		must(t, check(append(second, shared)))
	}
}

func TestAnOverlapHoldsNoMoreHashesThanItsLimit(t *testing.T) {
	seen := &overlap{limit: 100}
	defer seen.close()
	for _, e := range numbered("a", 5000) {
		must(t, seen.add(rdb.Key{Name: e.Name}))
		held := 0
		for i := range seen.buckets {
			held += len(seen.buckets[i].hashes) / hashBytes
		}
		if held > seen.limit {
			t.Fatalf("at %s it holds %d hashes", e.Name, held)
		}
	}
}
