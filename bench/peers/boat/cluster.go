package boat

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// Cluster is the operator of running hosts, and what their clients know of them.
type Cluster struct {
	addrs   []string
	leaders [Shards]atomic.Int32
	pools   [Hosts]pool
}

// Connect waits until every shard has a leader, and spreads the leaders evenly.
func Connect(ctx context.Context, addrs []string) (*Cluster, error) {
	c := &Cluster{addrs: addrs}
	var group errgroup.Group
	group.SetLimit(16)
	for shard := range uint64(Shards) {
		leader := firstLeader(shard)
		c.leaders[shard].Store(int32(leader))
		group.Go(func() error {
			for {
				err := c.call(ctx, leader, stepLead, shard, leader)
				if err == nil || ctx.Err() != nil {
					return err
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	return c, group.Wait()
}

// call has host `at` take one step.
func (c *Cluster) call(ctx context.Context, at int, s step, shard uint64, host int) error {
	conn, err := loadgen.Dial(ctx, new(net.Dialer).DialContext, c.addrs[at], "", 1<<10)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.Command(3, string(s)).Text(strconv.FormatUint(shard, 10)).Text(strconv.Itoa(host))
	if err := errors.Join(conn.SetDeadline(time.Now().Add(2*requestTimeout)), conn.Flush()); err != nil {
		return err
	}
	reply, err := conn.Receive()
	if err == nil && reply.Type == '-' {
		err = fmt.Errorf("%s of shard %d at host %d: %s", s, shard, at, reply)
	}
	return err
}

// Evacuate moves every replica off a host, starting the moves evenly over a time. It can be called once.
func (c *Cluster) Evacuate(ctx context.Context, doomed int, over time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	tick := time.NewTicker(over / Shards)
	defer tick.Stop()
	for shard := range uint64(Shards) {
		if spare(shard) != doomed {
			group.Go(func() error { return c.move(ctx, shard, doomed) })
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
		}
	}
	return group.Wait()
}

// move replaces a replica as Dragonboat's docs advise: by a non-voting one that is promoted once it has caught up.
func (c *Cluster) move(ctx context.Context, shard uint64, from int) error {
	leader, to := int(c.leaders[shard].Load()), spare(shard)
	if leader == from {
		for leader = int(shard / Hosts % Hosts); leader == from || leader == to; {
			leader = (leader + 1) % Hosts
		}
		if err := c.call(ctx, from, stepLead, shard, leader); err != nil {
			return err
		}
		c.leaders[shard].Store(int32(leader))
	}
	for _, next := range []struct {
		at   int
		step step
		host int
	}{
		{to, stepJoin, to}, {leader, stepAdd, to}, {to, stepCatchUp, to}, {leader, stepPromote, to},
		{from, stepLead, leader}, // waits for any request that the old replica still has
		{leader, stepRemove, from},
	} {
		if err := c.call(ctx, next.at, next.step, shard, next.host); err != nil {
			return err
		}
	}
	return nil
}
