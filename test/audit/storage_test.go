package audit

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// filesBySize lists the files under a running node's directory, the smallest first, and adds up their sizes.
func filesBySize(dir string) (paths []string, total int) {
	sizes := map[string]int{}
	_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return nil //nolint:nilerr // files come and go
		}
		if info, err := d.Info(); err == nil {
			paths, sizes[path], total = append(paths, path), int(info.Size()), total+int(info.Size())
		}
		return nil
	})
	slices.SortFunc(paths, func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })
	return paths, total
}

// flipMiddleBit changes a file in place, so that a process that has it open reads the change.
func flipMiddleBit(t *testing.T, path string) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	info, err := f.Stat()
	must(t, err)
	b := make([]byte, 1)
	_, err = f.ReadAt(b, info.Size()/2)
	must(t, err)
	_, err = f.WriteAt([]byte{b[0] ^ 1}, info.Size()/2)
	must(t, err)
}

// Blocks go bad under a running node. Its replicas have just arrived, so each is one file, with no unused part.
// The planner moves other voters of every shard meanwhile. The node is alone in its pool and holds every shard, so all that is copied to it is due to the blocks.
func TestOneBadBlockCostsOneReplica(t *testing.T) {
	t.Parallel()
	const bad = 4
	c := startCluster(t, append(cmd("--replace-after", "1s"), fleetWithAPair...)...)
	c.startBallast(20_000).stop()
	reclaimed := c.ids("pool-2")
	survivors := without(c.ids("spot"), reclaimed...)
	c.reclaim("0s", "pool-2")
	await(t, "a replacement that holds replicas", time.Minute, func() bool {
		added := without(c.ids("pool-2"), reclaimed...)
		return len(added) == 1 && c.holdings()[added[0]].Replicas > 0
	})
	c.awaitStandbys(shards)
	victim := c.machine(without(c.ids("spot"), survivors...)[0])
	// It must vote, or no client would depend on it.
	c.bounce(3*time.Second, c.ids("pool-3")[0])
	c.heal()
	c.awaitStandbys(shards)

	before := c.holdings()[victim.ID]
	files, stored := filesBySize(filepath.Join(victim.Data, "replicas", "tables"))
	sizes := map[string]int{}
	for _, file := range files {
		_, sizes[file] = filesBySize(file)
	}
	stopMoving := c.keepMoving()
	for _, file := range files[len(files)/2:][:bad] {
		flipMiddleBit(t, file)
	}
	damaged := func() int {
		log, _ := os.ReadFile(victim.Log)
		return strings.Count(string(log), "a replica is damaged")
	}
	await(t, "the scrub to find the blocks", 2*time.Minute, func() bool { return damaged() >= bad })
	await(t, "the replicas to be replaced", time.Minute, func() bool {
		now, _ := filesBySize(filepath.Join(victim.Data, "replicas", "tables"))
		return !slices.ContainsFunc(files[len(files)/2:][:bad], func(file string) bool { return slices.Contains(now, file) })
	})
	t.Logf("%d machines were drained meanwhile", stopMoving())
	c.heal()
	c.awaitStandbys(shards)
	after := c.holdings()[victim.ID]
	copied := after.Received.Bytes - before.Received.Bytes
	// A mend writes its replica anew, and counts as no snapshot. So its cost shows in the files that are gone. Ordinary merges take a few more.
	rewritten := 0
	for file, size := range sizes {
		_, err := os.Stat(file)
		if err != nil {
			rewritten += size
		}
	}
	t.Logf("%d replicas were damaged; %d bytes were copied to a node that holds %d, and it wrote %d of %d anew", damaged(), copied, after.Bytes, rewritten, stored)
	if damaged() != bad || copied > after.Bytes*(2*bad-1)/shards || rewritten > stored/4 {
		t.Errorf("%d bad blocks cost more than their replicas", bad)
	}
	if _, err := os.Stat(filepath.Join(victim.Data, "replicas.aside")); err == nil || c.machine(victim.ID).PID != victim.PID {
		t.Error("the node restarted, or set its data aside")
	}
	c.judge(nil)
}

// litter has ways to write a batch of bytes of which almost none stay alive. Each takes a tag and a new name.
var litter = map[string]func(tag int, name string, values []string) [][]string{
	"expired keys": func(tag int, name string, values []string) (all [][]string) {
		for i, v := range values {
			all = append(all, cmd("SET", key(tag, fmt.Sprint(name, i)), v, "PX", "100"))
		}
		return all
	},
	"expired fields": func(tag int, name string, values []string) [][]string {
		return [][]string{append(cmd("HSETEX", key(tag, "fields"), "PX", "100", "FIELDS", fmt.Sprint(len(values))), fields(name, values)...)}
	},
	"deleted hashes": func(tag int, name string, values []string) [][]string {
		return [][]string{append(cmd("HSET", key(tag, name)), fields("", values)...), cmd("DEL", key(tag, name))}
	},
	"replaced lists": func(tag int, _ string, values []string) [][]string {
		return [][]string{append(cmd("RPUSH", key(tag, "source")), values...), cmd("COPY", key(tag, "source"), key(tag, "copy"), "REPLACE"), cmd("DEL", key(tag, "source"))}
	},
}

func fields(prefix string, values []string) (words []string) {
	for i, v := range values {
		words = append(words, fmt.Sprint(prefix, i), v)
	}
	return words
}

// Each kind of litter is written flat out, to a tag of its own, while leaders are killed. Every node
// holds all of it, and any one kind is more than a node's directory may ever take.
func TestStoredBytesAreBounded(t *testing.T) {
	t.Parallel()
	const batch, size, eachKind, bound, atRest = 400, 1024, 192 << 20, 160 << 20, 80 << 20
	c := startCluster(t, "--nodes", "6", "--memory-mb", fmt.Sprint(nodeMB))
	var dirs []string
	for _, id := range c.ids("spot", "on-demand") {
		dirs = append(dirs, c.machine(id).Data)
	}
	largest := func() (most int) {
		for _, dir := range dirs {
			_, bytes := filesBySize(dir)
			most = max(most, bytes)
		}
		return most
	}
	var writers sync.WaitGroup
	var stopped atomic.Bool
	var finished atomic.Int64
	defer func() { stopped.Store(true); writers.Wait() }()
	tag := tags
	for kind, write := range litter {
		tag++
		own := tag
		writers.Go(func() {
			defer finished.Add(1)
			for written := 0; written < eachKind && !stopped.Load(); {
				var values []string
				for v := range slices.Chunk(noise(batch*size), size) {
					values = append(values, string(v))
				}
				c.with(func(conn *conn) {
					for _, r := range conn.pipeline(write(own, c.unique(), values)...) {
						if outcome, problem := outcomeOf(r); outcome == unexpected {
							t.Errorf("%s: %s", kind, problem)
							stopped.Store(true)
						} else if outcome != done {
							time.Sleep(10 * time.Millisecond)
							return
						}
					}
					written += batch * size
				})
			}
		})
	}
	peak, kills, began := 0, 0, c.now()
	await(t, "the litter to be written", 4*time.Minute, func() bool {
		if peak = max(peak, largest()); kills < len(litter) && c.now()-began > time.Duration(kills+1)*3*time.Second {
			kills++
			c.bounce(0, c.locate(tags+kills).Leader)
		}
		return int(finished.Load()) == len(litter)
	})
	if t.Logf("%5.1fs the largest directory reached %d MiB", c.now().Seconds(), peak>>20); peak > bound {
		t.Errorf("that is over %d MiB", bound>>20)
	}
	await(t, "the directories to shrink", 90*time.Second, func() bool { return largest() < atRest })
	t.Logf("%5.1fs and then %d MiB", c.now().Seconds(), largest()>>20)
	c.judge(nil)
}
