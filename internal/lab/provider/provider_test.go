package provider

import (
	"bytes"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestDirectoryIsResumedButNeverOverwritten(t *testing.T) {
	opts := Options{Dir: t.TempDir(), Machines: SteadyMachines(OnDemandMachines, 1), Shards: 8}
	precious := filepath.Join(opts.Dir, trashDir)
	must(t, os.Mkdir(precious, 0o700))
	if _, err := prepareDir(opts); err == nil {
		t.Fatal("took over a directory that is somebody else's")
	}
	must(t, os.Remove(precious))
	rec, err := prepareDir(opts)
	must(t, err)
	rec.Founded = true
	must(t, rec.write(opts.Dir))

	opts.Shards = 99
	if rec, err := prepareDir(opts); err != nil || rec.Shards != 8 {
		t.Errorf("resumed with %d shards: %v", rec.Shards, err)
	}
	opts.Scratch = true
	if _, err := prepareDir(opts); err == nil || !strings.Contains(err.Error(), "sim up") {
		t.Errorf("a scenario took a kept cluster's directory: %v", err)
	}
}

func TestEarlierRunIsSetAside(t *testing.T) {
	opts := Options{Dir: t.TempDir(), Scratch: true}
	_, err := prepareDir(opts)
	must(t, err)
	must(t, os.Mkdir(filepath.Join(opts.Dir, logsDir), 0o700))
	_, err = prepareDir(opts)
	must(t, err)
	if kept, _ := filepath.Glob(filepath.Join(opts.Dir, "earlier-*", logsDir)); len(kept) != 1 {
		t.Errorf("kept %v", kept)
	}
}

func TestDamageChangesFiles(t *testing.T) {
	dir, random, good := t.TempDir(), rand.New(rand.NewPCG(1, 1)), make([]byte, 1000)
	path := filepath.Join(dir, "log")
	must(t, os.WriteFile(path, good, 0o600))
	must(t, flipBits(dir, random))
	if got, _ := os.ReadFile(path); len(got) != len(good) || bytes.Equal(got, good) {
		t.Error("flipping should change the content and keep the length")
	}
	must(t, truncateOne(dir, random))
	if got, _ := os.ReadFile(path); len(got) >= len(good) {
		t.Error("nothing was cut off")
	}
}

func TestDoorRefusesWhileShut(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can shut a listening socket")
	}
	d, err := newDoor(0)
	must(t, err)
	defer d.file.Close()
	accepts := func() bool {
		conn, err := net.Dial("tcp", d.addr)
		if err == nil {
			conn.Close()
		}
		return err == nil
	}
	if d.shut(); accepts() {
		t.Error("a shut door took a connection")
	}
	if must(t, d.open()); !accepts() {
		t.Error("the door did not open again on its port")
	}
}
