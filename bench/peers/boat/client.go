package boat

import (
	"context"
	"errors"
	"sync"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

// pool is the idle connections to one host, which all callers share.
type pool struct {
	sync.Mutex
	idle []bench.Conn
}

// send is bench.Conn's Do, at one host.
func (c *Cluster) send(ctx context.Context, host int, ops []bench.Op, reply func(*bench.Op, []byte, error)) (err error) {
	var conn bench.Conn
	p := &c.pools[host]
	p.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		conn, p.idle = p.idle[last], p.idle[:last]
	}
	p.Unlock()
	if conn == nil {
		if conn, err = bench.Redis(c.addrs, "")(ctx, host); err != nil {
			return err
		}
	}
	if err := conn.Do(ops, reply); err != nil {
		return errors.Join(err, conn.Close())
	}
	p.Lock()
	defer p.Unlock()
	p.idle = append(p.idle, conn)
	return nil
}

// Close closes the clients' connections.
func (c *Cluster) Close() {
	for host := range c.pools {
		for _, conn := range c.pools[host].idle {
			conn.Close()
		}
	}
}

// Dial is a bench.Dialer. Like a client of Redis Cluster, a caller splits its pipeline among the hosts.
func (c *Cluster) Dial(ctx context.Context, _ int) (bench.Conn, error) {
	return &caller{ctx: ctx, cluster: c}, nil
}

type caller struct {
	ctx     context.Context
	cluster *Cluster
	parts   [Hosts][]bench.Op
}

func (c *caller) leaderOf(op *bench.Op) int {
	return int(c.cluster.leaders[shardOf([]byte(op.Key))].Load())
}

// Do replies in the order of arrival, so that one slow host delays only its own requests.
func (c *caller) Do(ops []bench.Op, reply func(*bench.Op, []byte, error)) error {
	if len(ops) == 1 {
		return c.cluster.send(c.ctx, c.leaderOf(&ops[0]), ops, reply)
	}
	for i := range ops {
		host := c.leaderOf(&ops[i])
		c.parts[host] = append(c.parts[host], ops[i])
	}
	var (
		sending  sync.WaitGroup
		replying sync.Mutex
		errs     [Hosts]error
	)
	for host, part := range c.parts {
		if c.parts[host] = part[:0]; len(part) == 0 {
			continue
		}
		sending.Go(func() {
			errs[host] = c.cluster.send(c.ctx, host, part, func(op *bench.Op, value []byte, refusal error) {
				replying.Lock()
				defer replying.Unlock()
				reply(op, value, refusal)
			})
		})
	}
	sending.Wait()
	return errors.Join(errs[:]...)
}

func (c *caller) Close() error { return nil }
