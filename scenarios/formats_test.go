package scenarios

import (
	"archive/zip"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// Each directory under testdata/formats was written by a release: the data
// directories of a five-node cluster that was killed, and a backup of it. Every
// later release must read them all. So what they hold, below, must not change.
const (
	formatsDir   = "testdata/formats"
	sampleNodes  = 5
	sampleScript = "return redis.call('get', KEYS[1])"
	// A sample has each key once for each of these. Keys of the first were
	// checkpointed, and those of the second are only in the log.
	inRows, inLog = "rows", "log"
)

// sampleKey is a string, or a hash if it has fields.
type sampleKey struct {
	value   string
	fields  map[string]string
	expires bool
}

func sampleKeys(part string) map[string]sampleKey {
	large := map[string]string{}
	for i := range 300 {
		large[fmt.Sprint("item", i)] = fmt.Sprint(part, i)
	}
	keys := map[string]sampleKey{
		part + ":empty":        {},
		part + ":\x00\xff\r\n": {value: "\x00\xff\r\n"},
		part + ":long":         {value: strings.Repeat(part, 20000)},
		part + ":session":      {value: "token", expires: true},
		part + ":cart":         {fields: map[string]string{"tea": "2", "": ""}},
		part + ":timed cart":   {fields: map[string]string{"rice": "1"}, expires: true},
		"{tag}" + part:         {fields: large, expires: true},
	}
	for i := range 30 {
		keys[fmt.Sprint(part, ":order:", i)] = sampleKey{value: fmt.Sprint("state ", i)}
	}
	return keys
}

// keyspaceOf waits for each request to a cluster.
func keyspaceOf(c backup.Cluster) command.Keyspace {
	return command.Keyspace{Spec: c.Spec(), Ask: func(shard cluster.ShardID, write bool, args command.Args) (resp.Value, error) {
		done := make(chan router.Result, 1)
		c.Submit(router.Call{Shard: shard, Write: write, Body: command.Body(args), Done: func(r router.Result) { done <- r }})
		result := <-done
		if result.Err != nil {
			return resp.Value{}, result.Err
		}
		return command.Reply(result.Body)
	}}
}

func runOn(t *testing.T, k command.Keyspace, words ...string) resp.Value {
	t.Helper()
	args := command.Words(words...)
	v, err := k.Ask(k.Spec.ShardOf(cluster.Hash(args[1])), command.Lookup(args[0]).Has(command.Write), args)
	if err != nil {
		t.Fatalf("%.40q: %v", words, err)
	}
	return v
}

func checkSample(t *testing.T, k command.Keyspace) {
	want := sampleKeys(inRows)
	maps.Copy(want, sampleKeys(inLog))
	listed, listing := k.Keys([]byte("*"))
	count, counting := k.Count()
	if err := errors.Join(listing, counting); err != nil || len(listed) != len(want) || count != int64(len(want)) {
		t.Fatalf("%d keys are listed and %d counted, of %d: %v", len(listed), count, len(want), err)
	}
	for name, key := range want {
		if key.fields == nil {
			if got := runOn(t, k, "get", name); got.Kind != resp.Bulk || string(got.Text) != key.value {
				t.Errorf("%q is %.40v", name, got)
			}
		} else {
			got := map[string]string{}
			for pair := range slices.Chunk(runOn(t, k, "hgetall", name).Items, 2) {
				got[string(pair[0].Text)] = string(runOn(t, k, "hget", name, string(pair[0].Text)).Text)
			}
			if !maps.Equal(got, key.fields) {
				t.Errorf("%q is %q", name, got)
			}
		}
		expiry := int64(-1)
		if key.expires {
			expiry = farFuture.UnixMilli()
		}
		if got := runOn(t, k, "pexpiretime", name).Int; got != expiry {
			t.Errorf("%q expires at %d, not %d", name, got, expiry)
		}
		runOn(t, k, "del", name)
	}
	if source, err := k.Script(script.SHA([]byte(sampleScript))); string(source) != sampleScript {
		t.Errorf("the script is %q: %v", source, err)
	}
	if count, err := k.Count(); count != 0 || err != nil {
		t.Errorf("%d keys are left after deleting them all: %v", count, err)
	}
}

func TestEveryReleasesFilesStillOpen(t *testing.T) {
	releases, err := os.ReadDir(formatsDir)
	if err != nil || len(releases) == 0 {
		t.Fatalf("found no samples: %v", err)
	}
	for _, release := range releases {
		dir := filepath.Join(formatsDir, release.Name())
		stored := backup.Dir(filepath.Join(dir, "backup"))
		manifest, err := backup.ReadManifest(t.Context(), stored, backup.Options{})
		if err != nil {
			t.Fatal(err)
		}
		t.Run(release.Name()+"/backup", func(t *testing.T) {
			target := commandtest.NewCluster(3)
			if _, err := manifest.Restore(t.Context(), stored, target, backup.Refuse, backup.Options{}); err != nil {
				t.Fatal(err)
			}
			checkSample(t, keyspaceOf(target))
		})
		t.Run(release.Name()+"/nodes", func(t *testing.T) {
			r := revive(t, unzip(t, filepath.Join(dir, "nodes.zip")), sampleNodes, manifest.Finished.Add(time.Hour))
			if checkSample(t, keyspaceOf(r)); r.copies.Load() > 0 {
				t.Error("a node wanted a copy, though it should find all that it needs on its own disk")
			}
		})
	}
}

func unzip(t *testing.T, path string) (dir string) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	dir = t.TempDir()
	if err := os.CopyFS(dir, archive); err != nil {
		t.Fatal(err)
	}
	return dir
}
