package main

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func spotkv(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = []string{asCommand + "=1", "TMPDIR=" + t.TempDir()}
	return cmd
}

func TestDevKeepsItsDataThroughAStopAndAKill(t *testing.T) {
	dir := t.TempDir()
	for i, end := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGINT} {
		dev := spotkv(t, "dev", "--port", "0", "--dir", dir)
		dev.Stderr = t.Output()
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

func TestHelpAndVersion(t *testing.T) {
	for line, want := range map[string]string{"help": "Usage: spotkv <command>", "help sim up": "Usage: spotkv sim up", "--version": versionLine()} {
		if said, err := spotkv(t, strings.Fields(line)...).Output(); err != nil || !strings.HasPrefix(string(said), want) {
			t.Errorf("%s gave %.60q and %v", line, said, err)
		}
	}
}
