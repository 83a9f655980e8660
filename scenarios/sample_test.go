package scenarios

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/dispatch"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const sampleShards, sampleNodes = 4, cluster.ReplicationFactor + 1

var sampleName = flag.String("write-sample", "", "write testdata/formats/`NAME` with this build's formats")
var sampleProgram = flag.String("sample-program", "", "write it with the spotkv at `PATH` instead")

// TestWriteSample makes what TestEveryReleasesFilesStillOpen reads.
func TestWriteSample(t *testing.T) {
	if *sampleName == "" {
		t.Skip("only with -write-sample NAME")
	}
	s, out := &simulation{T: t}, filepath.Join(formatsDir, filepath.Base(*sampleName))
	s.must(os.RemoveAll(out))

	killed := s.foundSampleCluster()
	killed.fill()
	killed.operate("backup", "--to", filepath.Join(out, "backup"))
	time.Sleep(time.Second) // for the slowest followers
	killed.end(syscall.SIGKILL)
	killed.archive(filepath.Join(out, killedDisks))
	for i := range sampleNodes {
		checkWhereKeysAre(t, killed.disks, i)
	}

	stopped := s.foundSampleCluster()
	stopped.fill()
	stopped.end(syscall.SIGUSR1)
	stopped.archive(filepath.Join(out, stoppedDisks))
}

// sampleCluster is real nodes of the program that a sample is written with.
type sampleCluster struct {
	*simulation
	program, disks, seed string
	processes            []*exec.Cmd
}

func (c *sampleCluster) operate(args ...string) {
	if text, err := exec.Command(c.program, append(args, "--seed", c.seed)...).CombinedOutput(); err != nil {
		c.Fatalf("%s: %v\n%s", args[0], err, text)
	}
}

// end sends all the processes a signal, and waits for them.
func (c *sampleCluster) end(signal syscall.Signal) {
	for _, cmd := range c.processes {
		_ = cmd.Process.Signal(signal)
	}
	for _, cmd := range c.processes {
		_ = cmd.Wait()
	}
	c.processes = nil
}

func (c *sampleCluster) archive(path string) {
	// A zip file takes no link. The disks are copies once they are unpacked, with or without it.
	links, _ := filepath.Glob(filepath.Join(c.disks, "*", "replicas", "SEAL.link"))
	for _, link := range links {
		c.must(os.Remove(link))
	}
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	c.must(errors.Join(w.AddFS(os.DirFS(c.disks)), w.Close()))
	c.must(os.MkdirAll(filepath.Dir(path), 0o755))
	c.must(os.WriteFile(path, archive.Bytes(), 0o644))
}

// fill writes the keys of a sample.
func (c *sampleCluster) fill() {
	t := c.T
	session, err := dispatch.Dial(t.Context(), dispatch.Options{Seeds: []string{c.seed}, Hold: patience})
	c.must(err)
	defer session.Close()
	k := keyspaceOf(session)

	writeSampleKeys(t, k, inRows)
	_, err = k.LoadScript([]byte(sampleScript))
	c.must(err)
	runOn(t, k, "set", "deleted in the log", "x")
	time.Sleep(time.Second) // a checkpoint takes only what a follower knows to be committed
	// A node with the least memory makes a checkpoint after 2 MiB of log, and another once that much is deleted.
	runOn(t, k, "set", "filler", strings.Repeat("x", 3<<20))
	runOn(t, k, "del", "filler")
	time.Sleep(2 * time.Second)
	writeSampleKeys(t, k, inLog)
	runOn(t, k, "del", "deleted in the log")
}

func (s *simulation) foundSampleCluster() *sampleCluster {
	c := &sampleCluster{simulation: s, program: cmp.Or(*sampleProgram, binary), disks: s.TempDir()}
	s.Cleanup(func() { c.end(syscall.SIGKILL) })
	for i := range sampleNodes {
		m := sampleMachine(i, sampleNodes)
		addr := c.start("node", "--dir", filepath.Join(c.disks, m.Name),
			"--name", m.Name, "--pool", string(m.Pool), "--zone", string(m.Zone), "--memory-mb", "64")
		c.seed = cmp.Or(c.seed, addr)
	}
	c.operate("init", "--shards", fmt.Sprint(sampleShards), "--machines", fmt.Sprint(sampleNodes))
	c.operate("wait", "--standbys")
	return c
}

// start runs a node or a gateway, and returns its address.
func (c *sampleCluster) start(args ...string) (addr string) {
	log, err := os.Create(filepath.Join(c.TempDir(), "log"))
	c.must(err)
	defer log.Close()
	cmd := exec.Command(c.program, append(args, "--listen", "127.0.0.1:0")...)
	cmd.Stderr = log
	if c.seed != "" {
		cmd.Args = append(cmd.Args, "--seed", c.seed)
	}
	c.must(cmd.Start())
	c.processes = append(c.processes, cmd)
	c.until("it listens", func() bool {
		text, _ := os.ReadFile(log.Name())
		found := regexp.MustCompile(`127\.0\.0\.1:[1-9]\d*`).FindAllString(string(text), -1)
		if i := slices.IndexFunc(found, func(a string) bool { return a != c.seed }); i >= 0 {
			addr = found[i]
		}
		return addr != ""
	})
	return addr
}

func writeSampleKeys(t *testing.T, k command.Keyspace, part string) {
	for name, key := range sampleKeys(*sampleName, part) {
		key.write(t, k, name)
	}
}

// checkWhereKeysAre makes sure that reading a sample takes both its rows and its log.
func checkWhereKeysAre(t *testing.T, disks string, i int) {
	opened, _ := openSample(t, disks, i, func(func()) {})
	checkpointed := map[string]bool{}
	exporter := command.Exporter{Emit: func(e *command.Entry) error {
		checkpointed[string(e.Name)] = true
		return nil
	}}
	for shard := range cluster.ShardID(sampleShards) {
		span := cluster.Spec{Shards: sampleShards}.FoundingMap().Span(shard)
		snapshot := opened.Snapshot(span)
		exporter.Rows = snapshot
		snapshot.Scan(span, func(key, value []byte) bool { return exporter.Add(key, value) == nil })
		if err := errors.Join(exporter.Finish(), snapshot.Close()); err != nil {
			t.Fatal(err)
		}
	}
	for _, part := range []string{inRows, inLog} {
		for name := range sampleKeys(*sampleName, part) {
			if checkpointed[name] != (part == inRows) {
				t.Fatalf("on node %d, key %q is not where its name says: checkpoints no longer come when this test expects", i, name)
			}
		}
	}
}
