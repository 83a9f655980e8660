package conn

import (
	"cmp"
	"crypto/sha1"
	"fmt"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// To a client in cluster mode, a gateway is a Redis cluster of one node, which has every slot. So it never
// redirects, and keys of any slots may still meet in a command, if the client lets them.

// ServeAsCluster makes a new connection one of a client in cluster mode.
func (c *Conn) ServeAsCluster() { c.session.mode = clusterMode }

// mode is how a connection's server describes itself.
type mode int

const standaloneMode, clusterMode mode = 0, 1

func (m mode) String() string {
	return [...]string{standaloneMode: "standalone", clusterMode: "cluster"}[m]
}

var clusterArity = map[string]int{"slots": 2, "shards": 2, "nodes": 2, "info": 2, "myid": 2, "myshardid": 2, "keyslot": 3, "replicas": 3, "slaves": 3}

// describeCluster is CLUSTER. Outside cluster mode it must fail, since some libraries choose their mode by it.
func describeCluster(c *session, args command.Args) ([]byte, error) {
	if c.mode != clusterMode {
		return nil, command.Errorf("This instance has cluster support disabled")
	}
	_, local := c.pipe.host.Addresses()
	n := soleNodeAt(cmp.Or(c.shared.ClusterAddress, local))
	sub, err := command.Subcommand(args, clusterArity)
	switch sub {
	case "slots":
		return n.slots(c.proto), nil
	case "shards":
		return n.shards(c.proto), nil
	case "nodes":
		return c.proto.AppendVerbatim(nil, fmt.Sprintf("%s %s:%d@%[3]d myself,master - 0 0 1 connected 0-%d\n", n.id, n.host, n.port, command.RedisSlots-1)), nil
	case "info":
		return c.proto.AppendVerbatim(nil, fmt.Sprintf("cluster_state:ok\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%[1]d\r\ncluster_slots_pfail:0\r\n"+
			"cluster_slots_fail:0\r\ncluster_known_nodes:1\r\ncluster_size:1\r\ncluster_current_epoch:1\r\ncluster_my_epoch:1\r\n", command.RedisSlots)), nil
	case "myid", "myshardid":
		return resp.AppendBulk(nil, n.id), nil
	case "keyslot":
		return resp.AppendInt(nil, int64(command.RedisSlot(args[2]))), nil
	case "replicas", "slaves":
		return resp.AppendArray(nil, 0), nil
	}
	return nil, err
}

type soleNode struct {
	id, host string
	port     int64
}

// soleNodeAt takes its id from its address, so gateways behind one load balancer are one node.
func soleNodeAt(address string) soleNode {
	colon := strings.LastIndexByte(address, ':')
	host := strings.Trim(address[:max(colon, 0)], "[]")
	port, _ := strconv.ParseInt(address[colon+1:], 10, 64)
	return soleNode{fmt.Sprintf("%x", sha1.Sum([]byte(address))), host, port}
}

func appendAllSlots(dst []byte) []byte {
	return resp.AppendInt(resp.AppendInt(dst, 0), command.RedisSlots-1)
}

func (n soleNode) slots(proto resp.Proto) []byte {
	out := appendAllSlots(resp.AppendArray(resp.AppendArray(nil, 1), 3))
	out = resp.AppendInt(resp.AppendBulk(resp.AppendArray(out, 4), n.host), n.port)
	return proto.AppendMap(resp.AppendBulk(out, n.id), 0)
}

func (n soleNode) shards(proto resp.Proto) []byte {
	out := appendAllSlots(resp.AppendArray(resp.AppendBulk(proto.AppendMap(resp.AppendArray(nil, 1), 2), "slots"), 2))
	out = proto.AppendMap(resp.AppendArray(resp.AppendBulk(out, "nodes"), 1), 7)
	out = resp.AppendInt(appendBulks(out, "id", n.id, "port"), n.port)
	out = resp.AppendInt(appendBulks(out, "ip", n.host, "endpoint", n.host, "role", "master", "replication-offset"), 0)
	return appendBulks(out, "health", "online")
}
