package gateway

import (
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func startWithClusterPort(t *testing.T, advertised string) (usual, clustered string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	usual, _ = start(t, commandtest.NewCluster(8), Options{ClusterPort: listener, ClusterAddress: advertised})
	return usual, listener.Addr().String()
}

func (p *peer) expectWithin(command string, want string) {
	p.t.Helper()
	if got := p.do(strings.Fields(command)...).String(); !strings.Contains(got, want) {
		p.t.Errorf("%s: got %s, want %s in it", command, got, want)
	}
}

func TestOnlyTheClusterPortLooksLikeACluster(t *testing.T) {
	usualAddr, clusteredAddr := startWithClusterPort(t, "")
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{clusteredAddr}})
	defer client.Close()
	if err := client.MSet(t.Context(), "a", 1, "b", 2).Err(); err != nil {
		t.Fatal(err)
	}
	shards, err := client.ClusterShards(t.Context()).Result()
	if err != nil || len(shards) != 1 || shards[0].Slots[0] != (redis.SlotRange{End: 16383}) || shards[0].Nodes[0].Endpoint != "127.0.0.1" {
		t.Errorf("%+v, %v", shards, err)
	}
	usual, clustered := dial(t, usualAddr), dial(t, clusteredAddr)
	for command, wants := range map[string][2]string{
		"get b": {"2", "2"}, "hello 3": {"standalone", "cluster"}, "info cluster": {"enabled:0", "enabled:1"},
		"cluster info": {"support disabled", "cluster_state:ok"}, "cluster nodes": {"support disabled", clusteredAddr + "@"},
		"cluster keyslot x{123456789}": {"support disabled", "12739"}, "cluster failover": {"support disabled", "unknown subcommand"},
	} {
		usual.expectWithin(command, wants[0])
		clustered.expectWithin(command, wants[1])
	}
}

func TestClusterClientsAreToldTheAdvertisedAddress(t *testing.T) {
	_, clustered := startWithClusterPort(t, "kv.example:7001")
	dial(t, clustered).expectWithin("cluster slots", `0 16383 *[$"kv.example" 7001 `)
	for _, bad := range []string{"kv.example", ":7001", "kv.example:0", "kv.example:redis"} {
		if o := (Options{ClusterPort: new(net.TCPListener), ClusterAddress: bad}); o.Check(nil) == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
