package audit

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// onSmallDisk runs a node in a mount namespace of its own, where its directory is a file system of 300 MiB.
func onSmallDisk(dir string, args []string) *exec.Cmd {
	const mount = `mkdir -p "$0" && mount -t tmpfs -o size=300m,mode=700 none "$0" && exec "$@"`
	flags := cmd("--mount")
	if os.Getuid() != 0 {
		flags = append(flags, "--map-root-user")
	}
	return exec.Command("unshare", slices.Concat(flags, cmd("sh", "-c", mount, dir, binary), args)...)
}

// Real file systems fill up: first one by another program's file, and then all by the clients' data.
func TestFullDisks(t *testing.T) {
	t.Parallel()
	const size = 64 << 10
	c := startOpenClusterWith(t, onSmallDisk)
	everyTagWrites := func() bool {
		var refusals atomic.Int64
		each(tags, func(tag int) {
			if !c.writes(tag) {
				refusals.Add(1)
			}
		})
		return refusals.Load() == 0
	}

	hog, err := os.Create(fmt.Sprintf("/proc/%d/root%s", c.pids["node3"], filepath.Join(c.dir, "cluster", "disks", "node3", "hog")))
	must(t, err)
	for block := make([]byte, 4096); err == nil; {
		_, err = hog.Write(block)
	}
	hog.Close()
	time.Sleep(5 * time.Second)
	await(t, "writes beside a disk with no space", time.Minute, everyTagWrites)
	t.Logf("%5.1fs writes go on without node3", c.now().Seconds())
	must(t, os.Remove(hog.Name()))
	c.operate("wait", "--timeout", "80s")

	// Twice what the disks can hold. Each key is written once.
	slots := make([]slot, 2*300<<20/size*6/5)
	name := func(n int) string { return fmt.Sprint("fill", n) }
	var saved, refusals atomic.Int64
	each(len(slots), func(n int) {
		c.with(func(conn *conn) {
			r := conn.do("SET", name(n), content(name(n), n+1, size))
			switch slots[n].wrote(n+1, r); {
			case r.ok():
				saved.Add(1)
			case r.is("NOTAPPLIED"):
				refusals.Add(1)
			case !r.is("UNKNOWN"):
				t.Errorf("a write to a full disk got %+v", r)
			}
		})
	})
	t.Logf("%5.1fs of %d writes %d were saved and %d refused", c.now().Seconds(), len(slots), saved.Load(), refusals.Load())
	if saved.Load() < int64(len(slots)/10) || refusals.Load() < int64(len(slots)/3) {
		t.Error("unfinished: the disks did not fill")
	}
	var failures atomic.Int64
	for _, verb := range []string{"GET", "DEL"} {
		each(len(slots), func(n int) {
			c.with(func(conn *conn) {
				r := conn.do(verb, name(n))
				if wrong := !r.ok() || verb == "GET" && !slots[n].saw(name(n), r.value(), size); wrong && failures.Add(1) <= 5 {
					t.Errorf("%s of %+v on a full disk got %.100q", verb, slots[n], r.value())
				}
			})
		})
	}
	t.Logf("%5.1fs read and deleted, with %d failures", c.now().Seconds(), failures.Load())
	await(t, "writes after the deletes", time.Minute, everyTagWrites)
	c.judge()
}

// Values of the largest size are written, read and deleted flat out by nodes of 256 MiB, while leaders are killed.
func TestLargestValues(t *testing.T) {
	t.Parallel()
	const size, writers = 4 << 20, 24
	c := startCluster(t, "--nodes", "6", "--memory-mb", fmt.Sprint(nodeMB))
	if r := once(c.addr, "SET", "too large", strings.Repeat("v", size+1)); !r.is("ERR") || !once(c.addr, "GET", "too large").null {
		t.Errorf("a value past the limit got %+v", r)
	}
	slots := make([]slot, writers)
	var versions, saved atomic.Int64
	read := func(i int) (ok bool) {
		c.with(func(conn *conn) {
			r := conn.do("GET", key(i, "largest"))
			if ok = r.ok(); ok && !slots[i].saw(key(i, "largest"), r.value(), size) || r.kind == '-' && !r.is("NOTAPPLIED") {
				t.Errorf("%s is %.60q, not %+v", key(i, "largest"), r.value(), slots[i])
			}
		})
		return ok
	}
	var running sync.WaitGroup
	var stopped atomic.Bool
	stop := func() { stopped.Store(true); running.Wait() }
	defer stop()
	for i := range writers {
		running.Go(func() {
			for !stopped.Load() {
				c.with(func(conn *conn) {
					version := int(versions.Add(1))
					r := conn.do("SET", key(i, "largest"), content(key(i, "largest"), version, size))
					if slots[i].wrote(version, r); r.ok() {
						saved.Add(1)
					}
				})
				if !read(i) {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	time.Sleep(10 * time.Second)
	c.checkMemory(nodeMB) // a restart forgets the peak
	for tag := range 3 {
		c.bounce(time.Second, c.locate(tag).Leader)
		time.Sleep(3 * time.Second)
	}
	stop()
	c.judge(nil)
	for i := range writers {
		await(t, "a large value", time.Minute, func() bool { return read(i) })
	}
	if t.Logf("%d of %d large writes were saved", saved.Load(), versions.Load()); saved.Load() < 2*writers {
		t.Error("unfinished: too few large writes were saved")
	}
	c.checkMemory(nodeMB)
}
