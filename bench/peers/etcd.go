package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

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

// etcd is a running cluster, with room for one more member.
type etcd struct {
	servers *servers
	port    int
	running []process
	// all is the clients of every member that may take requests.
	all atomic.Pointer[[]pb.KVClient]
}

func (e *etcd) client(i int) string { return loopback(e.port + 1 + i) }
func (e *etcd) peer(i int) string   { return "http://" + loopback(e.port+2+members+i) }

// startMember starts the next member, in a cluster of the given size and state.
func (e *etcd) startMember(size int, state string) error {
	var cluster []string
	for i := range size {
		cluster = append(cluster, fmt.Sprintf("m%d=%s", i, e.peer(i)))
	}
	i := len(e.running)
	name := fmt.Sprint("m", i)
	// The quota has room for every revision, so etcd is spared compaction.
	member, err := e.servers.start(syscall.SIGKILL, peerEnv, "etcd", "--name", name,
		"--data-dir", filepath.Join(e.servers.dir, name), "--initial-cluster", strings.Join(cluster, ","), "--initial-cluster-state", state,
		"--listen-client-urls", "http://"+e.client(i), "--advertise-client-urls", "http://"+e.client(i),
		"--listen-peer-urls", e.peer(i), "--initial-advertise-peer-urls", e.peer(i),
		"--quota-backend-bytes", fmt.Sprint(16<<30), "--log-level", "error")
	e.running = append(e.running, member)
	return err
}

func startEtcd(ctx context.Context, o *options, s *servers) (*cluster, error) {
	e := &etcd{servers: s, port: o.Port}
	for range members {
		if err := e.startMember(members, "new"); err != nil {
			return nil, err
		}
	}

	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var (
		all, leader []pb.KVClient
		operator    pb.ClusterClient
		doomed      int
		doomedID    uint64
	)
	for i := range members * channels {
		conn, err := grpc.NewClient(e.client(i%members), grpc.WithTransportCredentials(insecure.NewCredentials()))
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
			leader, operator = append(leader, pb.NewKVClient(conn)), pb.NewClusterClient(conn)
		} else {
			doomed, doomedID = i%members, status.Header.MemberId
		}
	}
	if len(leader) == 0 {
		return nil, fmt.Errorf("none of the %d members leads", members)
	}
	e.all.Store(&all)
	// The wave takes a follower, which is both the likelier case and the easier one.
	replace := func(ctx context.Context, _ time.Duration) error { return e.replace(ctx, operator, doomed, doomedID) }
	return &cluster{
		routes: []route{
			{"all members", etcdDialer(func() []pb.KVClient { return *e.all.Load() })},
			{"leader only", etcdDialer(func() []pb.KVClient { return leader })},
		},
		reclaim: byHand(replace, e.running[doomed].stop),
	}, nil
}

// replace turns the clients away from a member, and swaps in a learner once it has caught up.
func (e *etcd) replace(ctx context.Context, operator pb.ClusterClient, doomed int, doomedID uint64) error {
	var others []pb.KVClient
	for i, client := range *e.all.Load() {
		if i%members != doomed {
			others = append(others, client)
		}
	}
	e.all.Store(&others)
	// etcd refuses each change until it finds that safe.
	persist := func(change func() error) error {
		for {
			if err := change(); err == nil || sleep(ctx, 250*time.Millisecond) != nil {
				return err
			}
		}
	}
	var added *pb.MemberAddResponse
	if err := persist(func() (err error) {
		added, err = operator.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{e.peer(members)}, IsLearner: true})
		return err
	}); err != nil {
		return fmt.Errorf("add a learner: %w", err)
	}
	if err := e.startMember(members+1, "existing"); err != nil {
		return err
	}
	if err := persist(func() error {
		_, err := operator.MemberPromote(ctx, &pb.MemberPromoteRequest{ID: added.Member.ID})
		return err
	}); err != nil {
		return fmt.Errorf("promote the learner: %w", err)
	}
	return persist(func() error {
		_, err := operator.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: doomedID})
		return err
	})
}

func etcdDialer(clients func() []pb.KVClient) bench.Dialer {
	return func(ctx context.Context, n int) (bench.Conn, error) {
		return &etcdConn{ctx: ctx, n: n, clients: clients}, nil
	}
}

// etcdConn is one caller on a shared gRPC connection. Its reads are linearizable, as etcd's are by default.
type etcdConn struct {
	ctx     context.Context
	n       int
	clients func() []pb.KVClient
	value   []byte
}

func (c *etcdConn) Do(ops []bench.Op, reply func(*bench.Op, []byte, error)) error {
	clients := c.clients()
	kv := clients[c.n%len(clients)]
	for i := range ops {
		op := &ops[i]
		if op.Kind == bench.Set {
			c.value = loadgen.AppendValue(c.value[:0], op.Salt, op.ID, op.Size)
			_, err := kv.Put(c.ctx, &pb.PutRequest{Key: []byte(op.Key), Value: c.value})
			reply(op, nil, err)
			continue
		}
		var value []byte
		found, err := kv.Range(c.ctx, &pb.RangeRequest{Key: []byte(op.Key)})
		if len(found.GetKvs()) > 0 {
			value = found.Kvs[0].Value
		}
		reply(op, value, err)
	}
	return c.ctx.Err()
}

func (c *etcdConn) Close() error { return nil }
