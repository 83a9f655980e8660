package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

func startSpotkv(ctx context.Context, o *options, s *servers, shards int) (*cluster, error) {
	dir := filepath.Join(s.dir, "cluster")
	up, err := s.start(syscall.SIGTERM, nil, o.Spotkv, "sim", "up", "--dir", dir,
		"--port", strconv.Itoa(o.Port), "--nodes", "6", "--pools", "6", "--shards", strconv.Itoa(shards))
	if err != nil {
		return nil, err
	}
	ready := make(chan error, 2)
	go func() {
		for lines, seen := bufio.NewScanner(up.out), false; lines.Scan(); {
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
	gateway := route{"gateway", bench.Redis([]string{loopback(o.Port)}, "")}
	if o.Unordered {
		gateway = route{"unordered", bench.Unordered(gateway.dial)}
	}
	return &cluster{
		routes: []route{gateway},
		reclaim: func(ctx context.Context, notice time.Duration) error {
			return reclaimSpotkv(ctx, o.Spotkv, dir, notice)
		},
	}, err
}

// reclaimSpotkv gives one of the six nodes its notice, and says how whole the cluster is when that has ended.
func reclaimSpotkv(ctx context.Context, binary, dir string, notice time.Duration) error {
	if out, err := exec.CommandContext(ctx, binary, "sim", "reclaim", "--dir", dir, "--pool", "pool-1", "--notice", notice.String()).CombinedOutput(); err != nil {
		return fmt.Errorf("sim reclaim: %w: %s", err, out)
	}
	if err := sleep(ctx, notice); err != nil {
		return err
	}
	out, err := exec.CommandContext(ctx, binary, "sim", "status", "--dir", dir, "--json").Output()
	var status struct{ Shards struct{ Total, Healthy int } }
	if err := errors.Join(err, json.Unmarshal(out, &status)); err != nil {
		return fmt.Errorf("sim status: %w", err)
	}
	fmt.Printf("  %d of %d shards healthy after %v\n", status.Shards.Healthy, status.Shards.Total, notice)
	return nil
}
