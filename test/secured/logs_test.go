package secured

import (
	"context"
	"net/http"
	"os"
	"regexp"
	"syscall"
	"testing"
	"time"
)

// lostLogReaders starts a further node and gateway on a pipe that is closed, and on one that is full.
func (c *cluster) lostLogReaders(t *testing.T) {
	const i = nodes + 3
	for _, closed := range []bool{true, false} {
		for _, args := range [][]string{{"gateway"}, {"node", "--dir", t.TempDir(), "--pool", "other", "--seed", c.addr(i + 1)}} {
			reader, writer, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			if closed {
				reader.Close()
			} else {
				fill(writer)
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			run := func(extra ...string) (*os.Process, func() int) {
				cmd := c.command(ctx, append(append(args, "--listen", c.addr(i), "--http", c.httpAddr(i)), extra...)...)
				cmd.Stderr = writer
				if err := cmd.Start(); err != nil {
					t.Fatal(err)
				}
				return cmd.Process, func() int {
					_ = cmd.Wait()
					return cmd.ProcessState.ExitCode()
				}
			}
			process, wait := run()
			served := regexp.MustCompile(map[bool]string{true: `(?m)^spotkv_log_lines_dropped_total [1-9]`, false: `(?m)^spotkv_log_lines_dropped_total 0`}[closed])
			for code, body := 0, ""; ctx.Err() == nil && (code != http.StatusOK || !served.MatchString(body)); time.Sleep(20 * time.Millisecond) {
				code, body = c.get(i, "/metrics", httpPassword)
			}
			if args[0] == "gateway" && ctx.Err() == nil {
				c.awaitReadiness(t, i, http.StatusOK)
			}
			_ = process.Signal(syscall.SIGINT)
			if status := wait(); status != 0 {
				t.Fatalf("closed %v: the %s ended with status %d", closed, args[0], status)
			}
			_, wait = run("--http-password-file", "missing")
			if status := wait(); status != 1 {
				t.Fatalf("closed %v: a %s that cannot start ended with status %d", closed, args[0], status)
			}
			cancel()
			reader.Close()
			writer.Close()
		}
	}
}

// fill leaves no room in a pipe.
func fill(pipe *os.File) {
	raw := must(pipe.SyscallConn())
	_ = raw.Write(func(fd uintptr) bool {
		for err := error(nil); err == nil; {
			_, err = syscall.Write(int(fd), make([]byte, 512))
		}
		return true
	})
}

func (c *cluster) restartsAreLogged(t *testing.T) {
	lines := 0
	for i := range nodes {
		lines += c.logged(i, `"a machine restarted","machine":"process-`)
	}
	if lines == 0 {
		t.Error("no planner logged another machine's restart")
	}
}
