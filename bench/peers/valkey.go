package main

import (
	"context"
	"strconv"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

// startValkey starts one process that syncs each write before it answers. It is spared the rewriting of its log.
func startValkey(ctx context.Context, o *options, s *servers) (*cluster, error) {
	_, err := s.start(syscall.SIGKILL, nil, "valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(o.Port), "--dir", s.dir,
		"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--auto-aof-rewrite-percentage", "0",
		"--io-threads", strconv.Itoa(o.ValkeyThreads), "--logfile", s.logPath())
	if err != nil {
		return nil, err
	}
	dial := bench.Redis([]string{loopback(o.Port)}, "")
	waiting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		conn, err := dial(waiting, 0)
		if err == nil {
			return &cluster{routes: []route{{"direct", dial}}}, conn.Close()
		}
		if sleep(waiting, 50*time.Millisecond) != nil {
			return nil, err
		}
	}
}
