//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	zones = 3
	// The first port of each kind. A store has its network to itself.
	nodePort, gatewayPort, httpPort = 9000, 11000, 13000
	startTimeout                    = 2 * time.Minute
	// floorDials is how long the floor may take to connect, once it listens.
	floorDials = 1500 * time.Millisecond
)

// store is a running cluster.
type store struct {
	program, dir    string
	env             []string
	nodes, gateways []*process
	addrs           []string // of the gateways
	started         []*exec.Cmd
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func (s *store) logPath() string { return filepath.Join(s.dir, "log") }

func (s *store) start(args ...string) (*process, error) {
	log, err := os.OpenFile(s.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(s.program, args...)
	cmd.Env = s.env
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	s.started = append(s.started, cmd)
	return &process{PID: cmd.Process.Pid}, nil
}

func (s *store) stop() {
	for _, cmd := range s.started {
		_ = cmd.Process.Signal(syscall.SIGTERM)
	}
	for _, cmd := range s.started {
		_ = cmd.Wait()
	}
}

// await polls until done, which sees all that the store's processes have printed.
func (s *store) await(ctx context.Context, done func(log string) bool) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		log, _ := os.ReadFile(s.logPath())
		if done(string(log)) {
			return nil
		} else if ctx.Err() != nil || time.Since(began) > startTimeout {
			return fmt.Errorf("it is not ready:\n%s", log)
		}
	}
}

func (s *store) startSpotkv(ctx context.Context, o *options) error {
	dir := filepath.Join(s.dir, "cluster")
	if _, err := s.start("sim", "up", "--dir", dir, "--port", "0", "--no-namespaces", "--nodes", strconv.Itoa(o.Nodes), "--shards", strconv.Itoa(o.Shards)); err != nil {
		return err
	}
	if err := s.await(ctx, func(log string) bool { return strings.Contains(log, "\nready") }); err != nil {
		return err
	}
	list, err := exec.CommandContext(ctx, s.program, "sim", "machines", "--dir", dir, "--json").Output()
	if err != nil {
		return err
	}
	if err := json.Unmarshal(list, &s.nodes); err != nil {
		return err
	}
	s.nodes = slices.DeleteFunc(s.nodes, func(p *process) bool { return p.Role == "gateway" })
	for i := range o.Gateways {
		addr, http := loopback(gatewayPort+i), loopback(httpPort+i)
		p, err := s.start("gateway", fmt.Sprint("--unordered=", o.Unordered), "--listen", addr, "--http", http, "--seed", s.nodes[0].Addr,
			"--zone", fmt.Sprintf("zone-%c", 'a'+i%zones), "--secret-file", filepath.Join(dir, "cluster.secret"))
		if err != nil {
			return err
		}
		p.HTTP, s.gateways, s.addrs = http, append(s.gateways, p), append(s.addrs, addr)
	}
	return s.await(ctx, func(log string) bool { return strings.Count(log, "gateway ready") == o.Gateways })
}

func (s *store) startFloor(ctx context.Context, o *options) error {
	var nodes []string
	for i := range o.Nodes {
		nodes = append(nodes, loopback(nodePort+i))
	}
	shared := []string{"-nodes", strings.Join(nodes, ","), "-secret", rand.Text()}
	for i := range nodes {
		dir := filepath.Join(s.dir, strconv.Itoa(i))
		if err := os.Mkdir(dir, 0o700); err != nil {
			return err
		}
		p, err := s.start(slices.Concat(shared, []string{"-node", strconv.Itoa(i), "-dir", dir})...)
		if err != nil {
			return err
		}
		s.nodes = append(s.nodes, p)
	}
	for i := range o.Gateways {
		addr := loopback(gatewayPort + i)
		p, err := s.start(slices.Concat(shared, []string{"-gateway", addr, "-zone", strconv.Itoa(i % zones)})...)
		if err != nil {
			return err
		}
		s.gateways, s.addrs = append(s.gateways, p), append(s.addrs, addr)
	}
	defer time.Sleep(floorDials)
	return s.await(ctx, func(string) bool { return !slices.ContainsFunc(s.addrs, refuses) })
}

func refuses(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err != nil
}
