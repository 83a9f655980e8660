package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/spotkv/spotkv/internal/lab/bench"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

const (
	members = 5
	// channels is the gRPC connections to each member. Few are best, since each
	// batches the requests that it carries.
	channels = 4
)

func startEtcd(ctx context.Context, o *options, s *servers) ([]route, error) {
	client := func(i int) string { return loopback(o.Port + 1 + i) }
	peer := func(i int) string { return "http://" + loopback(o.Port+1+members+i) }
	var cluster []string
	for i := range members {
		cluster = append(cluster, fmt.Sprintf("m%d=%s", i, peer(i)))
	}
	for i := range members {
		name := fmt.Sprint("m", i)
		// The quota has room for every revision, so etcd is spared compaction.
		_, err := s.start(syscall.SIGKILL, []string{"GOGC=400", "GOMAXPROCS=6"}, "etcd", "--name", name,
			"--data-dir", filepath.Join(s.dir, name), "--initial-cluster", strings.Join(cluster, ","),
			"--listen-client-urls", "http://"+client(i), "--advertise-client-urls", "http://"+client(i),
			"--listen-peer-urls", peer(i), "--initial-advertise-peer-urls", peer(i),
			"--quota-backend-bytes", fmt.Sprint(16<<30), "--log-level", "error")
		if err != nil {
			return nil, err
		}
	}

	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var all, leader []pb.KVClient
	for i := range members * channels {
		conn, err := grpc.NewClient(client(i%members), grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return nil, err
		}
		s.stops = append(s.stops, func() { conn.Close() })
		// A member serves clients only once the cluster has a leader.
		status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{}, grpc.WaitForReady(true))
		if err != nil {
			return nil, fmt.Errorf("wait for member %d: %w", i%members, err)
		}
		if all = append(all, pb.NewKVClient(conn)); status.Leader == status.Header.MemberId {
			leader = append(leader, pb.NewKVClient(conn))
		}
	}
	if len(leader) == 0 {
		return nil, fmt.Errorf("none of the %d members leads", members)
	}
	return []route{{"all members", etcdDialer(all)}, {"leader only", etcdDialer(leader)}}, nil
}

func etcdDialer(clients []pb.KVClient) bench.Dialer {
	return func(ctx context.Context, n int) (bench.Conn, error) {
		return &etcdConn{ctx: ctx, kv: clients[n%len(clients)]}, nil
	}
}

// etcdConn is one caller on a shared gRPC connection. Its reads are linearizable, as etcd's are by default.
type etcdConn struct {
	ctx   context.Context
	kv    pb.KVClient
	value []byte
}

func (c *etcdConn) Do(ops []bench.Op, reply func(*bench.Op, []byte, error)) error {
	for i := range ops {
		op := &ops[i]
		if op.Kind == bench.Set {
			c.value = loadgen.AppendValue(c.value[:0], op.Salt, op.ID, op.Size)
			_, err := c.kv.Put(c.ctx, &pb.PutRequest{Key: []byte(op.Key), Value: c.value})
			reply(op, nil, err)
			continue
		}
		var value []byte
		found, err := c.kv.Range(c.ctx, &pb.RangeRequest{Key: []byte(op.Key)})
		if len(found.GetKvs()) > 0 {
			value = found.Kvs[0].Value
		}
		reply(op, value, err)
	}
	return c.ctx.Err()
}

func (c *etcdConn) Close() error { return nil }
