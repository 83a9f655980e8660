package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/driver/transport"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

func spotkv(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = []string{asCommand + "=1", "TMPDIR=" + t.TempDir()}
	return cmd
}

// startDev returns once it is ready. Its function repeats a command until the reply's first line is no error.
func startDev(t *testing.T, dir string, env ...string) (*exec.Cmd, net.Conn, func(command string) string) {
	dev := spotkv(t, "dev", "--port", "0", "--dir", dir)
	dev.Stderr, dev.Env = t.Output(), append(dev.Env, env...)
	out, _ := dev.StdoutPipe()
	if err := dev.Start(); err != nil {
		t.Fatal(err)
	}
	addr, ready := "", false
	for lines := bufio.NewScanner(out); !ready && lines.Scan(); {
		addr, ready = strings.CutPrefix(lines.Text(), "ready: clients connect to ")
	}
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	in := bufio.NewReader(conn)
	ask := func(command string) (reply string) {
		for reply = "-"; strings.HasPrefix(reply, "-"); reply, _ = in.ReadString('\n') {
			fmt.Fprintln(conn, command)
		}
		return reply
	}
	return dev, conn, ask
}

func TestDevKeepsItsDataThroughAStopAndAKill(t *testing.T) {
	dir := t.TempDir()
	for i, end := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGINT} {
		dev, conn, ask := startDev(t, dir)
		if set, size := ask(fmt.Sprintf("MSET a%d 1 b%[1]d 2", i)), ask("DBSIZE"); set != "+OK\r\n" || size != fmt.Sprintf(":%d\r\n", 2*i+2) {
			t.Errorf("start %d: got %q and %q", i+1, set, size)
		}
		if said, err := spotkv(t, "dev", "--port", "0", "--dir", dir).CombinedOutput(); err == nil || !strings.Contains(string(said), dir) {
			t.Errorf("a second process on the directory said %q", said)
		}
		conn.Close()
		_ = dev.Process.Signal(end)
		if err := dev.Wait(); (err != nil) != (end == syscall.SIGKILL) {
			t.Errorf("on %v it ended with %v", end, err)
		}
	}
}

func TestDevWithADirectoryNeedsNoTemporaryOne(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	dev, conn, ask := startDev(t, dir, "TMPDIR="+filepath.Join(t.TempDir(), "absent"))
	if got := ask("SET a 1"); got != "+OK\r\n" {
		t.Errorf("got %q", got)
	}
	conn.Close()
	_ = dev.Process.Signal(syscall.SIGTERM)
	err := dev.Wait()
	if left, _ := filepath.Glob(filepath.Join(dir, "spotkv-dev-*")); err != nil || len(left) > 0 {
		t.Errorf("it ended with %v, and left %v", err, left)
	}
}

// The nodes of a second process, on a copy of the directory, would otherwise join them.
func TestDevsNodesAnswerOnlyTheirOwnProcess(t *testing.T) {
	secret := filepath.Join(t.TempDir(), "secret")
	if err := transport.WriteSecret(secret); err != nil {
		t.Fatal(err)
	}
	var nodes errgroup.Group
	ctx, stop := context.WithCancel(t.Context())
	defer func() { stop(); _ = nodes.Wait() }()
	seed, err := startDevCluster(ctx, ctx, &nodes, t.TempDir(), secret)
	if err != nil {
		t.Fatal(err)
	}
	stranger, err := admin.Connect([]string{seed}, "")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := stranger.Status(ctx); err == nil {
		t.Error("a node answered a process without its secret")
	}
}

func TestDevDoesNotStartEmptyOnGarbledFiles(t *testing.T) {
	dir := t.TempDir()
	dev, conn, ask := startDev(t, dir)
	ask("SET a 1")
	conn.Close()
	_ = dev.Process.Signal(syscall.SIGTERM)
	_ = dev.Wait()
	err := filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		return os.WriteFile(path, bytes.Repeat([]byte{0xa5}, int(min(info.Size(), 1<<20))), 0o600)
	})
	if err != nil {
		t.Fatal(err)
	}
	for start := range 2 {
		again := spotkv(t, "dev", "--port", "0", "--dir", dir)
		var complaint strings.Builder
		again.Stderr = &complaint
		out, _ := again.StdoutPipe()
		if err := again.Start(); err != nil {
			t.Fatal(err)
		}
		if said, _ := bufio.NewReader(out).ReadString('\n'); said != "" {
			t.Fatalf("start %d said %q", start+1, said)
		}
		if err := again.Wait(); err == nil || !strings.Contains(complaint.String(), dir+" is damaged") {
			t.Errorf("start %d ended with %v: %s", start+1, err, &complaint)
		}
	}
}

func TestHelpAndVersion(t *testing.T) {
	for line, want := range map[string]string{"help": "Usage: spotkv <command>", "help sim up": "Usage: spotkv sim up", "--version": versionLine()} {
		if said, err := spotkv(t, strings.Fields(line)...).Output(); err != nil || !strings.HasPrefix(string(said), want) {
			t.Errorf("%s gave %.60q and %v", line, said, err)
		}
	}
}
