package main

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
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

// process is a running server.
type process struct {
	out  io.Reader
	stop func()
}

// peerEnv spares the peers most garbage collection, and idle threads that spin on shared cores.
var peerEnv = []string{"GOGC=400", "GOMAXPROCS=6"}

// start runs a server until it is stopped by a signal.
func (s *servers) start(stop syscall.Signal, env []string, command ...string) (process, error) {
	log, err := os.OpenFile(s.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return process{}, err
	}
	defer log.Close()
	ctx, cancel := context.WithCancel(context.Background())
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", s.cores}, command...)...)
	cmd.Env, cmd.Stderr, cmd.WaitDelay = append(os.Environ(), env...), log, stopTimeout
	cmd.Cancel = func() error { return cmd.Process.Signal(stop) }
	end := sync.OnceFunc(func() {
		cancel()
		_ = cmd.Wait() // it was told to die
	})
	s.stops = append(s.stops, end)
	out, err := cmd.StdoutPipe()
	if err != nil {
		return process{}, err
	}
	return process{out, end}, cmd.Start()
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
