package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/client"
	"github.com/spotkv/spotkv/internal/driver/transport"
	"github.com/spotkv/spotkv/internal/lab/bench"
)

const startTimeout = 2 * time.Minute

// servers are the processes of one cluster.
type servers struct {
	cores, dir string
	started    []*exec.Cmd
	// nodes and gateways are the ids of the processes that are measured.
	nodes, gateways []int
	seed, secret    string
	// ways has a dialer for each load.way.
	ways   map[string]bench.Dialer
	client *client.Client
}

func (o *options) start(ctx context.Context, build string) (*servers, error) {
	dir, err := os.MkdirTemp(o.Dir, "peak-")
	if err != nil {
		return nil, err
	}
	s := &servers{cores: o.ServerCores, dir: dir}
	if o.FullFleet {
		err = s.startStandIns(ctx, o)
	} else {
		err = s.startNodes(ctx, o, build)
	}
	if err == nil {
		err = s.startGateways(ctx, o, build)
	}
	if err != nil {
		s.stop()
	}
	return s, err
}

func (s *servers) startNodes(ctx context.Context, o *options, build string) error {
	dir := filepath.Join(s.dir, "cluster")
	command := []string{build, "sim", "up", "--dir", dir, "--port", strconv.Itoa(o.Port), "--no-namespaces", "--memory-mb", "2048", "--nodes", strconv.Itoa(o.Nodes)}
	if o.Shards > 0 {
		command = append(command, "--shards", strconv.Itoa(o.Shards), "--split-mb", "0")
	}
	_, err := s.run(ctx, "ready", command...)
	if err != nil {
		return err
	}
	listing, err := exec.CommandContext(ctx, build, "sim", "machines", "--json", "--dir", dir).Output()
	var machines []struct {
		Role, Addr string
		PID        int
	}
	err = errors.Join(err, json.Unmarshal(listing, &machines))
	for _, m := range machines {
		if m.Role != "gateway" {
			s.nodes = append(s.nodes, m.PID)
			s.seed = m.Addr
		}
	}
	s.secret = filepath.Join(dir, "cluster.secret")
	return err
}

func (s *servers) startStandIns(ctx context.Context, o *options) error {
	s.seed = loopback(o.Port)
	s.secret = filepath.Join(s.dir, "secret")
	self, err := os.Executable()
	err = errors.Join(err, transport.WriteSecret(s.secret))
	if err != nil {
		return err
	}
	_, err = s.run(ctx, "ready", self, "stand-ins", s.seed, s.secret)
	return err
}

func (s *servers) startGateways(ctx context.Context, o *options, build string) error {
	command := []string{build, "gateway", "--seed", s.seed, "--secret-file", s.secret, "--zone", "zone-a"}
	dial := new(net.Dialer).DialContext
	if o.TLS {
		file := filepath.Join(s.dir, "tls.pem")
		roots, err := writeCertificate(file)
		if err != nil {
			return err
		}
		command = append(command, "--tls-cert", file, "--tls-key", file)
		dial = (&tls.Dialer{Config: &tls.Config{RootCAs: roots}}).DialContext
	}
	var addrs, clusterAddrs []string
	for i := range o.Gateways {
		addr, clusterAddr := loopback(o.Port+1+2*i), loopback(o.Port+2+2*i)
		pid, err := s.run(ctx, "gateway ready", append(command, "--listen", addr, "--cluster-listen", clusterAddr)...)
		if err != nil {
			return err
		}
		s.gateways = append(s.gateways, pid)
		addrs = append(addrs, addr)
		clusterAddrs = append(clusterAddrs, clusterAddr)
	}
	plain := bench.RedisOver(dial, addrs, "")
	s.ways = map[string]bench.Dialer{"": plain, "u": bench.Unordered(plain), "c": bench.RedisOver(dial, clusterAddrs, ""), "g": s.dialGoClient}
	return nil
}

// run starts a server, and waits until its output has some text.
func (s *servers) run(ctx context.Context, ready string, command ...string) (pid int, err error) {
	log, err := os.CreateTemp(s.dir, "log")
	if err != nil {
		return 0, err
	}
	defer log.Close()
	server := exec.Command("taskset", append([]string{"-c", s.cores}, command...)...)
	server.Stdout, server.Stderr = log, log
	err = server.Start()
	if err != nil {
		return 0, err
	}
	s.started = append(s.started, server)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		output, _ := os.ReadFile(log.Name()) // it is read again
		if bytes.Contains(output, []byte(ready)) {
			return server.Process.Pid, nil
		}
		if ctx.Err() != nil || bytes.Contains(output, []byte("error:")) {
			return 0, fmt.Errorf("%v is not ready:\n%s", command, output)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *servers) stop() {
	if s.client != nil {
		s.client.Close()
	}
	for _, server := range slices.Backward(s.started) {
		_ = server.Process.Signal(syscall.SIGTERM)
		_ = server.Wait() // it was told to end
	}
	_ = os.RemoveAll(s.dir)
}

// writeCertificate makes one for loopback, and writes it with its key.
func writeCertificate(file string) (*x509.CertPool, error) {
	public, private, _ := ed25519.GenerateKey(rand.Reader) // that reader never fails
	key, _ := x509.MarshalPKCS8PrivateKey(private)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(24 * time.Hour)}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, err
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return roots, os.WriteFile(file, append(certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600)
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
