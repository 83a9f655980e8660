package clients

import (
	"flag"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"
)

var onValkey = flag.Bool("valkey", false, "run the libraries against Valkey instead, to show that the workloads themselves are right")

func TestLibrariesOnValkey(t *testing.T) {
	if !*onValkey {
		t.Skip("this needs -valkey")
	}
	usual, clustered := startValkey(t), startValkey(t, "--cluster-enabled", "yes", "--cluster-port", freePort(t), "--cluster-announce-ip", "127.0.0.1")
	node := connect(t, clustered)
	check(t, node.ClusterAddSlotsRange(t.Context(), 0, 16383).Err())
	for !strings.Contains(node.ClusterInfo(t.Context()).Val(), "cluster_state:ok") {
		time.Sleep(100 * time.Millisecond)
	}
	runLibraries(t, usual, clustered, func() { time.Sleep(10 * time.Second) })
}

func freePort(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return port
}

func startValkey(t *testing.T, args ...string) (addr string) {
	port := freePort(t)
	server := exec.CommandContext(t.Context(), "valkey-server", append([]string{"--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", t.TempDir()}, args...)...)
	check(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	addr = "127.0.0.1:" + port
	check(t, connect(t, addr).Ping(t.Context()).Err()) // which retries
	return addr
}
