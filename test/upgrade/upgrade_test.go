// Package upgrade runs two builds in one cluster, as real processes: an earlier release and
// this tree, and this tree and a later release that is made out of it.
package upgrade

import (
	"archive/zip"
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/test/overlay"
)

var (
	upgrade     = flag.Bool("upgrade", false, "build other releases, and upgrade clusters")
	compileOnly = flag.Bool("compile-only", false, "only fill Go's cache with those releases")
)

const (
	thisTree  = "../.."
	release08 = "921070433052c1959e4067b71b175b28b2cb253d"
	release09 = "0165adb7afe51b68dab0694423c6b0d559915141"
	release10 = "1519233873fa2f24bbd9b19aaab3df09c28e23a5"
	// mixedFor is several times what the cluster's format takes to rise.
	mixedFor = 12 * time.Second
)

// CI runs this ahead, so that the compiler does not starve the clusters that start beside the other tests.
func TestTheReleasesCompile(t *testing.T) {
	if !*compileOnly {
		t.Skip("needs -compile-only")
	}
	f := &fleet{T: t, dir: t.TempDir()}
	f.buildReleased(tooOld, release08)
	f.buildReleased(older, release09)
	f.buildReleased(older, release10)
	f.build(newer, thisTree, "-overlay", overlay.Write(t, later))
}

func TestUpgradeFromTheOldestRelease(t *testing.T) { upgradeFrom(t, release09, cluster.Format7) }

func TestUpgradeFromTheLastRelease(t *testing.T) { upgradeFrom(t, release10, cluster.Format8) }

func upgradeFrom(t *testing.T, commit string, format cluster.Format) {
	t.Parallel()
	f := newFleet(t)
	f.buildReleased(older, commit)
	f.olderIsReleased = true
	f.build(newer, thisTree)
	f.upgradeUnderLoad(format, cluster.BuildFormats.Newest)
}

// buildReleased compiles a commit.
func (f *fleet) buildReleased(r release, commit string) {
	zipped, err := exec.Command("git", "-C", thisTree, "archive", "--format=zip", commit, ":!deploy").Output()
	if err != nil {
		f.Skipf("git does not find that release here (%v): use a clone with the whole history", err)
	}
	archive, err := zip.NewReader(bytes.NewReader(zipped), int64(len(zipped)))
	f.check(err)
	tree := f.TempDir()
	f.check(os.CopyFS(tree, archive))
	f.build(r, tree, "-buildvcs=false", "-trimpath")
}

func TestUpgradeToALaterRelease(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.build(older, thisTree)
	f.build(newer, thisTree, "-overlay", overlay.Write(t, later))
	f.upgradeUnderLoad(cluster.BuildFormats.Newest, cluster.BuildFormats.Newest+1)
	for _, i := range f.nodes() {
		f.awaitLog(i, laterItem)
	}
}

// upgradeUnderLoad takes a cluster from the older release to the newer, with a gateway of each
// attached. There are five pools besides each that is reclaimed, so all replicas go to one node.
func (f *fleet) upgradeUnderLoad(from, to cluster.Format) {
	for i := range 6 {
		f.start(i, older)
	}
	f.start(oldGateway, older)
	f.start(newGateway, newer)
	f.operate(older, "init", "--shards", fmt.Sprint(shards), "--machines", "6")
	f.operate(older, "wait", "--steady", "1s")
	f.awaitFormat(from)
	f.awaitLog(oldGateway, "gateway ready")
	f.awaitLog(newGateway, "gateway ready")
	finish, replaceHash := f.load(), f.largeHashes()
	step := func(what string, format cluster.Format, do func()) {
		f.Helper()
		f.Log(what)
		do()
		replaceHash()
		for _, i := range f.nodes() {
			if got := f.format(i); got != format {
				f.Fatalf("%s is at format %d, not %d", name(i), got, format)
			}
			if format == from && strings.Contains(f.log(i), laterItem) {
				f.Fatalf("%s applied the later format while a node could not read it", name(i))
			}
		}
	}

	step("snapshots go from the older release to the newer", from, func() {
		f.join(6, newer)
		f.reclaim(4, func() {})
	})
	step("nodes are upgraded while a pool is reclaimed", from, func() {
		f.join(7, older)
		f.reclaim(3, func() {
			for i := range 3 {
				f.restart(i, newer)
			}
		})
	})
	step("snapshots go from the newer release to the older", from, func() {
		f.join(8, older)
		f.restart(7, newer)
		f.reclaim(6, func() {})
		f.operate(newer, "backup", "--to", "mixed")
		f.operate(older, "backup", "--to", "mixed-by-older")
	})
	step("with one older node left, there is still a way back", from, func() {
		time.Sleep(mixedFor)
		f.restart(7, older)
		f.restart(7, newer)
	})
	step("the format rises with the last node", to, func() {
		f.restart(8, newer)
		f.awaitFormat(to)
		for _, i := range f.nodes() {
			before := slices.Max(append(f.tableFiles(i), ""))
			f.until("tables were written in it", func() bool { replaceHash(); return slices.Max(append(f.tableFiles(i), "")) > before })
		}
	})
	step("snapshots in the new format reach a new node, and only the newer release's backup", to, func() {
		f.join(9, newer)
		f.reclaim(7, func() {})
		f.operate(newer, "backup", "--to", "upgraded")
		f.refuseBackup(older, "use the release that the nodes run")
	})
	step("the older release says why it cannot go back, and leaves the data alone", to, func() {
		f.stop(2)
		f.start(2, older)
		f.awaitLog(2, "run a newer release|run the release that wrote it")
		if f.wait(2) == nil {
			f.Error("the older release exited as if all were well")
		}
		f.join(2, newer)
	})

	r := finish()
	f.Logf("%d operations checked, %d keys read back; the longest stall was %+v", r.Checked, r.ReadBack, r.Stall)
	if r.ErrorCount()+r.Violations+r.Lost+r.Unread+r.Inconclusive > 0 || r.Checked == 0 || r.ReadBack == 0 {
		f.Errorf("errors %v %v; %d keys violated, %d lost, %d unread, %d inconclusive: %+v", r.Errors, r.ErrorSamples, r.Violations, r.Lost, r.Unread, r.Inconclusive, r.Findings)
	}
	for i := range 10 {
		if log := f.log(i); strings.Contains(log, "set the data aside") || strings.Contains(log, "panic") {
			f.Errorf("%s:\n%s", name(i), log)
		}
	}
}

// refuseBackup requires that the nodes say why they give an older release no rows. It would go on asking for minutes.
func (f *fleet) refuseBackup(r release, why string) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), patience)
	defer cancel()
	cmd := f.command(ctx, r, "backup", "--to", "refused")
	out, err := cmd.StderrPipe()
	cmd.Stdout = cmd.Stderr
	f.check(errors.Join(err, cmd.Start()))
	told := false
	for lines := bufio.NewScanner(out); !told && lines.Scan(); {
		told = strings.Contains(lines.Text(), why)
	}
	cancel()
	ended := cmd.Wait()
	if _, missing := os.Stat(filepath.Join(f.dir, "refused", "manifest.json")); !told || ended == nil || missing == nil {
		f.Fatalf("the older release's backup: told %t, ended with %v, and its manifest gives %v", told, ended, missing)
	}
}

// largeHashes returns a function that checks two hashes with rows of their own, and replaces
// one of them, which leaves its rows to be swept. The gateways take turns.
func (f *fleet) largeHashes() (replace func()) {
	var gateways []*redis.Client
	for _, i := range []int{oldGateway, newGateway} {
		gateways = append(gateways, redis.NewClient(&redis.Options{Addr: f.addr(i), MaxRetries: -1, ReadTimeout: patience}))
		f.Cleanup(func() { gateways[i-oldGateway].Close() })
	}
	want, round := map[string]map[string]string{}, 0
	write := func(key string) {
		want[key] = map[string]string{}
		for field := range 2000 {
			want[key][fmt.Sprint(round+field)] = fmt.Sprint(round)
		}
		gateway := gateways[round%2]
		f.check(errors.Join(gateway.Del(f.Context(), key).Err(), gateway.HSet(f.Context(), key, want[key]).Err()))
	}
	write("kept")
	return func() {
		round++
		for key, fields := range want {
			got, err := gateways[round%2].HGetAll(f.Context(), key).Result()
			f.check(err)
			if !maps.Equal(got, fields) {
				f.Fatalf("the hash %q has changed, to %d fields", key, len(got))
			}
		}
		write("replaced")
	}
}
