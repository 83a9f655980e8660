package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/bench/peers/boat"
)

func startDragonboat(ctx context.Context, o *options, s *servers) (*cluster, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var redis, raft []string
	for i := range boat.Hosts {
		redis, raft = append(redis, loopback(o.Port+1+i)), append(raft, loopback(o.Port+1+boat.Hosts+i))
	}
	var hosts []process
	for i := range boat.Hosts {
		host, err := s.start(syscall.SIGKILL, peerEnv, self, "host", fmt.Sprint("--index=", i),
			"--dir", filepath.Join(s.dir, fmt.Sprint("h", i)), "--redis", redis[i], "--raft", strings.Join(raft, ","),
			fmt.Sprint("--workers=", o.Dragonboat.Workers), fmt.Sprint("--snapshot-entries=", o.Dragonboat.SnapshotEntries))
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, host)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	boats, err := boat.Connect(ctx, redis)
	if err != nil {
		return nil, err
	}
	s.stops = append(s.stops, boats.Close)
	// The moves are spread as spotkv's are.
	evacuate := func(ctx context.Context, notice time.Duration) error { return boats.Evacuate(ctx, 0, notice*2/3) }
	return &cluster{routes: []route{{"leaders", boats.Dial}}, reclaim: byHand(evacuate, hosts[0].stop)}, nil
}
