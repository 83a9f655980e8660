package scenarios

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
)

// TestTheManualOnChanges runs each command of docs/changes.md, as it is written there, with a script in the place of kcat.
func TestTheManualOnChanges(t *testing.T) {
	long(t)
	server := s3test.Start(t)
	s, dir := up(t, workDir(t), "--no-namespaces"), t.TempDir()
	s.ends(s.operate("backup", "--follow", "--to", "s3://backups/refused", "--s3-endpoint", server.Endpoint), 1, "ignores conditional writes")

	page := readFile(s, "../docs/changes.md")
	endpoint := server.Conditional(t)
	seed := s.machines(func(m provider.Machine) bool { return m.Role == provider.OnDemand })[0].Addr
	local := []string{"spotkv ", "exec " + binary + " ", "10.0.0.5:7000", seed, "cluster.secret", filepath.Join(s.dir, "cluster.secret"),
		"s3://my-bucket/spotkv", "s3://backups/spotkv --s3-endpoint " + endpoint, "my-bucket", s3test.Bucket}
	s.must(os.WriteFile(filepath.Join(dir, "kcat"), []byte("#!/bin/sh\ncat >> topic\n"), 0o700))
	blocks := regexp.MustCompile("(?s)```sh\n.*?```").FindAllString(page, -1)
	examples := regexp.MustCompile(`(?m)^spotkv .*`).FindAllString(strings.Join(blocks, "\n"), -1)
	next := func() *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", strings.NewReplacer(local...).Replace(strings.TrimSuffix(examples[0], " &")))
		cmd.Dir, cmd.Env, cmd.Stdout = dir, append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH")), new(bytes.Buffer)
		cmd.Stderr, examples = cmd.Stdout, examples[1:]
		return cmd
	}
	status := func() string {
		cmd := s.operate("status")
		s.must(cmd.Run())
		return fmt.Sprint(cmd.Stdout)
	}

	s.must(s.client.MSet(t.Context(), "order:6", "placed", "cart:1", "tea").Err())
	shipper := s.background(next())
	s.until("there is a base", func() bool { return strings.Contains(status(), "The last base is of") })
	s.must(s.client.HSet(t.Context(), "order:7", "state", "paid").Err())
	local = append(local, "2027-01-10T05:06:00Z", time.Now().Format(time.RFC3339Nano))
	time.Sleep(100 * time.Millisecond)
	s.must(s.client.Del(t.Context(), "order:6").Err())
	printing := next()
	s.ends(printing, 0, "")
	varying := regexp.MustCompile(`"ts_ms":.*`)
	printed := varying.ReplaceAllString(fmt.Sprint(printing.Stdout), "")
	shown := regexp.MustCompile(`(?m)^\{"op".*`).FindAllString(varying.ReplaceAllString(page, ""), -1)
	for _, line := range shown {
		if !strings.Contains(printed, line+"\n") || strings.Count(printed, "\n") != len(shown) {
			t.Errorf("the manual shows %s among %d lines", line, len(shown))
		}
	}

	s.background(next())
	s.until("the reader has begun", func() bool { _, err := os.Stat(filepath.Join(dir, "kafka.json")); return err == nil })
	// These make a segment that goes to S3 in parts.
	s.must(shipper.Process.Signal(syscall.SIGSTOP))
	for i := range 40 {
		s.must(s.client.Set(t.Context(), fmt.Sprint("photo:", i), noise(600<<10), 0).Err())
	}
	s.must(shipper.Process.Signal(syscall.SIGCONT))
	s.must(s.client.Set(t.Context(), "order:8", "placed", 0).Err())
	s.until("Kafka has the order", func() bool {
		topic, _ := os.ReadFile(filepath.Join(dir, "topic"))
		return bytes.HasPrefix(topic, []byte("order:8\t{"))
	})

	s.ends(next(), 0, "")
	files, _ := filepath.Glob(filepath.Join(server.Dir, s3test.Bucket, "warehouse", "*.jsonl.gz"))
	if ops := opsIn(s, files); ops["key"] != 2 || ops["set"] != 42 || ops["del"] != 1 {
		t.Errorf("the warehouse has %v", ops)
	}

	s.ends(next(), 0, "It would restore 1 keys, and delete 1.")
	s.ends(next(), 0, `delete "order:8" in database 0: 1 change, the last at`)
	if n, err := s.client.Del(t.Context(), "order:6", "order:8").Result(); n != 1 {
		t.Errorf("the undo has left %d of the two orders: %v", n, err)
	}
	s.ends(next(), 0, "then had 3 keys")
	if order := s.client.Get(t.Context(), "order:6").Val(); order != "placed" {
		t.Errorf("the order that was deleted is restored as %q", order)
	}

	s.must(shipper.Process.Signal(syscall.SIGTERM))
	s.ends(shipper, 0, "")
	s.ends(next(), 0, "keeps no changes")
	if strings.Contains(status(), "Changes go to") || len(examples) > 0 {
		t.Errorf("the status still has a feed, or these were not run: %q", examples)
	}
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.Read(b)
	return b
}

// opsIn counts the lines of some files by their ops.
func opsIn(s *simulation, files []string) map[string]int {
	ops := map[string]int{}
	for _, file := range files {
		unzipped, err := gzip.NewReader(strings.NewReader(readFile(s, file)))
		s.must(err)
		for lines := json.NewDecoder(unzipped); ; {
			var line struct{ Op string }
			err := lines.Decode(&line)
			if err == io.EOF {
				break
			}
			s.must(err)
			ops[line.Op]++
		}
	}
	return ops
}
