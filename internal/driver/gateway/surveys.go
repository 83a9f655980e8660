package gateway

import (
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The commands that visit many shards are worked out at the gateway, outside a pipeline's count of memory.

const (
	// maxSurveys is how many commands may be asking all shards at once. Each has many goroutines.
	maxSurveys = 16
	// nameBytes is what a gathered key costs beside two copies of its name: one in its shard's reply, and one in the client's.
	nameBytes = 48
)

const errSurveys resp.Error = notApplied + "too many commands are visiting every shard"

// survey runs a command that asks all shards at once, when it has its turn. It waits for that as long as a read is held.
func (c *session) survey(run func(command.Keyspace) error) error {
	keyspace, p, err := c.keyspace(), &c.pipe, error(nil)
	p.mu.Lock()
	p.unlocked(func() {
		select {
		case c.server.surveys <- struct{}{}:
		case <-time.After(c.server.Hold):
			err = errSurveys
		}
	})
	p.mu.Unlock()
	if err != nil {
		return err
	}
	defer func() { <-c.server.surveys }()
	return run(keyspace)
}

// gather runs a command that collects keys' names, and counts those as held until it returns.
// Without room it is refused, unless it is the only one, so that the largest reply can always be had.
func (c *session) gather(run func(command.Keyspace) ([]byte, error)) ([]byte, error) {
	s, keyspace := c.server, c.keyspace()
	var held atomic.Int64
	var left atomic.Bool
	leave := func() {
		if !left.Swap(true) {
			s.gathering.Add(-1)
		}
	}
	s.gathering.Add(1)
	defer func() { leave(); s.held.Add(-held.Load()) }()
	ask := keyspace.Ask
	keyspace.Ask = func(shard cluster.ShardID, write bool, args command.Args) (resp.Value, error) {
		v, err := ask(shard, write, args)
		bytes := gatheredBytes(v)
		held.Add(int64(bytes))
		if s.held.Add(int64(bytes)); held.Load() > lightBytes && s.pressed() && s.gathering.Load() > 1 {
			leave()
			return resp.Value{}, errOverloaded
		}
		return v, err
	}
	keyspace.Dropped = func(name []byte) {
		held.Add(-int64(nameCost(name)))
		s.held.Add(-int64(nameCost(name)))
	}
	return run(keyspace)
}

func nameCost(name []byte) int { return nameBytes + 2*len(name) }

// gatheredBytes returns the cost of the names in the lists of a shard's reply.
func gatheredBytes(v resp.Value) (bytes int) {
	for _, list := range v.Items {
		for _, name := range list.Items {
			bytes += nameCost(name.Text)
		}
	}
	return bytes
}
