package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 15 * time.Second
)

// servers is the processes of one store, all pinned to the same cores.
type servers struct {
	cores, dir string
	stops      []func()
}

func (s *servers) logPath() string { return filepath.Join(s.dir, "log") }

// start runs a server until stop sends it a signal, and returns its standard output.
func (s *servers) start(stop syscall.Signal, env []string, command ...string) (io.Reader, error) {
	log, err := os.OpenFile(s.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	ctx, cancel := context.WithCancel(context.Background())
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", s.cores}, command...)...)
	cmd.Env, cmd.Stderr, cmd.WaitDelay = append(os.Environ(), env...), log, stopTimeout
	cmd.Cancel = func() error { return cmd.Process.Signal(stop) }
	s.stops = append(s.stops, func() {
		cancel()
		_ = cmd.Wait() // it was told to die
	})
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return out, cmd.Start()
}

func (s *servers) stop() {
	for _, stop := range s.stops {
		stop()
	}
}

func (s *servers) logTail() string {
	log, _ := os.ReadFile(s.logPath()) // nothing may have started
	return string(log[max(len(log)-2000, 0):])
}

// descendantsCPU adds up the CPU time of every process under this one.
func descendantsCPU() time.Duration {
	all, _ := procfs.AllProcs()
	children := map[int][]procfs.ProcStat{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	var seconds float64
	for queue := children[os.Getpid()]; len(queue) > 0; queue = append(queue[1:], children[queue[0].PID]...) {
		seconds += queue[0].CPUTime()
	}
	return time.Duration(seconds * float64(time.Second))
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func startSpotkv(ctx context.Context, o *options, s *servers) ([]route, error) {
	out, err := s.start(syscall.SIGTERM, nil, o.Spotkv, "sim", "up", "--dir", filepath.Join(s.dir, "cluster"),
		"--port", strconv.Itoa(o.Port), "--nodes", "6", "--pools", "6", "--shards", "256")
	if err != nil {
		return nil, err
	}
	ready := make(chan error, 2)
	go func() {
		for lines, seen := bufio.NewScanner(out), false; lines.Scan(); {
			if !seen && strings.HasPrefix(lines.Text(), "ready") {
				seen = true
				ready <- nil
			}
		}
		ready <- errors.New("sim up ended before it was ready")
	}()
	select {
	case err = <-ready:
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(startTimeout):
		err = fmt.Errorf("sim up was not ready in %v", startTimeout)
	}
	return []route{{"gateway", bench.Redis([]string{loopback(o.Port)}, "")}}, err
}
