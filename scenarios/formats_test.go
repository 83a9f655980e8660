package scenarios

import (
	"archive/zip"
	"maps"
	"os"
	"path/filepath"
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
// directories of a cluster that was killed, and a backup of it. From 0.9 on there is a stopped cluster too. Each node has a pool
// of its own, and from 0.3 (19472a2) on there is a sixth, for standbys. Every later release must read them all.
const formatsDir = "testdata/formats"

const killedDisks, stoppedDisks = "nodes.zip", "stopped.zip"

// keyspaceOf waits for each request to a cluster.
func keyspaceOf(c backup.Cluster) command.Keyspace {
	return command.Keyspace{Map: c.Map, Ask: func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		done := make(chan router.Result, 1)
		c.Submit(router.Call{To: shard, Write: write, Body: command.Body(args), Done: func(r router.Result) { done <- r }})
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
	key := args[1]
	if words[0] == "xgroup" {
		key = args[2]
	}
	v, err := k.Ask(cluster.Point(cluster.Hash(key)), command.Lookup(args[0]).Has(command.Write), k.DB.In(args))
	if err != nil {
		t.Fatalf("%.40q: %v", words, err)
	}
	return v
}

func checkSample(t *testing.T, k command.Keyspace, release string) {
	want := sampleKeys(release, inRows)
	maps.Copy(want, sampleKeys(release, inLog))
	var census command.Census
	for _, key := range want {
		census[key.db].Keys++
	}
	if counted, err := k.Census(false); counted != census || err != nil {
		t.Fatalf("the databases count %v, not %v: %v", counted, census, err)
	}
	for db := range census {
		k.DB = command.DB(db)
		if listed, err := k.Keys([]byte("*")); int64(len(listed)) != census[db].Keys || err != nil {
			t.Fatalf("database %d lists %d keys of %d: %v", db, len(listed), census[db].Keys, err)
		}
	}
	for name, key := range want {
		key.check(t, k, name)
		k.DB = key.db
		runOn(t, k, "del", name)
	}
	if source, err := k.Script(script.SHA([]byte(sampleScript))); string(source) != sampleScript {
		t.Errorf("the script is %q: %v", source, err)
	}
	if left, err := k.Census(false); left != (command.Census{}) || err != nil {
		t.Errorf("keys are left after deleting them all: %v, %v", left, err)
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
			checkSample(t, keyspaceOf(target), release.Name())
		})
		archives, err := filepath.Glob(filepath.Join(dir, "*.zip"))
		if err != nil || len(archives) == 0 {
			t.Fatalf("%s has no disks: %v", dir, err)
		}
		for _, archive := range archives {
			t.Run(release.Name()+"/"+filepath.Base(archive), func(t *testing.T) {
				disks := unzip(t, archive)
				nodes, err := os.ReadDir(disks)
				if err != nil {
					t.Fatal(err)
				}
				r := revive(t, disks, len(nodes), len(nodes), manifest.Finished.Add(time.Hour))
				checkSample(t, keyspaceOf(r), release.Name())
				replicas := make(chan int)
				r.post(func() {
					count := 0
					for _, n := range r.nodes {
						count += len(n.Replicas())
					}
					replicas <- count
				})
				if got, want := <-replicas, sampleShards*len(nodes); got != want {
					t.Errorf("the nodes have %d voters and standbys, and had %d", got, want)
				}
				if r.copies.Load() > 0 {
					t.Error("a node wanted a copy, though it should find all that it needs on its own disk")
				}
			})
		}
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
