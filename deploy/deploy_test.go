// Package deploy tests the files that the Debian package ships.
package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// The tests themselves are run by promtool, in .ci/run.
func TestEveryAlertIsTestedAndDescribed(t *testing.T) {
	tests, manual := read(t, "alerts_test.yml"), read(t, "../docs/monitoring.md")
	for _, alert := range regexp.MustCompile(`alert: Spotkv(\w+)`).FindAllStringSubmatch(read(t, "alerts.yml"), -1) {
		if !strings.Contains(tests, "alertname: Spotkv"+alert[1]+"\n") || !strings.Contains(manual, "| `"+alert[1]+"`") {
			t.Errorf("%s needs a case in alerts_test.yml and a row in docs/monitoring.md", alert[1])
		}
	}
}

// A crashed node resumes by its mark in /dev/shm, which each of these can hide or delete.
func TestTheNodesUnitKeepsSharedMemory(t *testing.T) {
	harmful := regexp.MustCompile(`(?m)^(RemoveIPC|DynamicUser|TemporaryFileSystem|InaccessiblePaths|ReadOnlyPaths|RootDirectory|RootImage)=|^ProcSubset=pid`)
	if found := harmful.FindString(read(t, "debian/spotkv-node.service")); found != "" {
		t.Errorf("the unit has %s", found)
	}
}

func TestOnlyABlankLocalDiskIsFormatted(t *testing.T) {
	const mounted = "mount -o noatime LABEL=spotkv data\n"
	for _, c := range []struct{ name, mountpoint, blkid, wipefs, want string }{
		{"mounted", "true", "true", "true", ""},
		{"after a reboot", "false", "true", "true", mounted},
		{"after a stop", "false", "false", `[ "$3" = local2 ] || [ "$3" = spare ] || echo xfs`, "mkfs.ext4 -q -L spotkv local2\n" + mounted},
		{"two blank", "false", "false", "true", "local2 stays unused. To use several disks, make an array with the label spotkv before this runs\nmkfs.ext4 -q -L spotkv local1\n" + mounted},
		{"all in use", "false", "false", "echo xfs", "no disk is labelled"},
		{"unreadable", "false", "false", "echo cannot read >&2; false", "cannot read"},
	} {
		dir := t.TempDir()
		// The script finds only these, so it can touch no real disk.
		fakes := map[string]string{
			"mountpoint": c.mountpoint, "blkid": c.blkid, "wipefs": c.wipefs, "udevadm": "true", "mkdir": "true",
			"lsblk": `printf 'root Block Store\nspare Instance Storage-pd\nlocal1 Instance Storage\nlocal2 Instance Storage\n'`,
			"mount": `echo mount "$@"`, "mkfs.ext4": `echo mkfs.ext4 "$@"`, "awk": `PATH=/usr/bin:/bin exec awk "$@"`,
		}
		for name, body := range fakes {
			if err := os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+body+"\n"), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		script := exec.Command("/bin/sh", "-c", read(t, "debian/mount-disk"), "mount-disk", "data")
		script.Env = []string{"PATH=" + dir, "DISK_MODEL=Instance Storage"}
		out, err := script.CombinedOutput()
		if got := string(out); (err == nil && got != c.want) || (err != nil && (c.want == "" || !strings.HasPrefix(got, c.want) || strings.Contains(got, "mkfs"))) {
			t.Errorf("%s: got %q and %v, want %q", c.name, out, err, c.want)
		}
	}
}

// Between releases the chart's version is a prerelease of the next, so that Helm sorts it after the last one.
func TestTheChartsVersionFollowsTheChangelog(t *testing.T) {
	changelog := read(t, "../CHANGELOG.md")
	released := regexp.MustCompile(`(?m)^## (\d+)\.(\d+)`).FindStringSubmatch(changelog)
	want := fmt.Sprintf("%s.%s.0", released[1], released[2])
	if strings.Contains(changelog, "\n## Unreleased\n") {
		minor, _ := strconv.Atoi(released[2])
		want = fmt.Sprintf("%s.%d.0-dev", released[1], minor+1)
	}
	if !strings.Contains(read(t, "chart/Chart.yaml"), "\nversion: "+want+"\nappVersion: "+want+"\n") {
		t.Errorf("the chart's version and appVersion should be %s", want)
	}
}
