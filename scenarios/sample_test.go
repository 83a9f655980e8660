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
	"strings"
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
	s, program := &simulation{T: t}, cmp.Or(*sampleProgram, binary)
	disks, out := t.TempDir(), filepath.Join(formatsDir, filepath.Base(*sampleName))
	s.must(os.RemoveAll(out))
	seed, kill := s.startSampleNodes(program, disks)
	operate := func(args ...string) {
		if text, err := exec.Command(program, append(args, "--seed", seed)...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", args[0], err, text)
		}
	}
	operate("init", "--shards", fmt.Sprint(sampleShards), "--machines", fmt.Sprint(sampleNodes))
	operate("wait", "--standbys")
	session, err := dispatch.Dial(t.Context(), dispatch.Options{Seeds: []string{seed}, Hold: patience})
	s.must(err)
	defer session.Close()
	k := keyspaceOf(session)

	writeSampleKeys(t, k, inRows)
	_, err = k.LoadScript([]byte(sampleScript))
	s.must(err)
	runOn(t, k, "set", "deleted in the log", "x")
	time.Sleep(time.Second) // a checkpoint takes only what a follower knows to be committed
	// A node with the least memory makes a checkpoint after 2 MiB of log, and another once that much is deleted.
	runOn(t, k, "set", "filler", strings.Repeat("x", 3<<20))
	runOn(t, k, "del", "filler")
	time.Sleep(2 * time.Second)
	writeSampleKeys(t, k, inLog)
	runOn(t, k, "del", "deleted in the log")
	operate("backup", "--to", filepath.Join(out, "backup"))
	time.Sleep(time.Second) // for the slowest followers
	kill()

	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	s.must(errors.Join(w.AddFS(os.DirFS(disks)), w.Close()))
	s.must(os.WriteFile(filepath.Join(out, "nodes.zip"), archive.Bytes(), 0o644))
	for i := range sampleNodes {
		checkWhereKeysAre(t, disks, i)
	}
}

func (s *simulation) startSampleNodes(program, disks string) (seed string, kill func()) {
	var nodes []*exec.Cmd
	kill = func() {
		for _, cmd := range nodes {
			_ = cmd.Process.Kill()
			_ = cmd.Wait()
		}
	}
	s.Cleanup(kill)
	log, err := os.Create(filepath.Join(s.TempDir(), "log"))
	s.must(err)
	defer log.Close()
	for i := range sampleNodes {
		m := sampleMachine(i, sampleNodes)
		cmd := exec.Command(program, "node", "--dir", filepath.Join(disks, m.Name), "--listen", "127.0.0.1:0",
			"--name", m.Name, "--pool", string(m.Pool), "--zone", string(m.Zone), "--memory-mb", "64")
		if cmd.Stderr = log; seed != "" {
			cmd.Args = append(cmd.Args, "--seed", seed)
		}
		s.must(cmd.Start())
		nodes = append(nodes, cmd)
		s.until("the seed listens", func() bool {
			text, _ := os.ReadFile(log.Name())
			seed = string(regexp.MustCompile(`127\.0\.0\.1:[1-9]\d*`).Find(text))
			return seed != ""
		})
	}
	return seed, kill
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
