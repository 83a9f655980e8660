package gateway

import (
	"fmt"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// Counting keys asks every shard, and tools do it every few seconds. Over hugeShards that must be rationed.
	hugeShards = 16_384
	// countRest is how long a count of a huge cluster is reused.
	countRest = time.Minute
)

var errHugeCensus = command.Errorf("INFO keyspace could read every key, so it is refused on a cluster of over %d shards: use DBSIZE", hugeShards)

// lastCount is the latest count of a huge cluster's keys.
type lastCount struct {
	mu     sync.Mutex
	census command.Census
	// ended is zero before the first.
	ended time.Time
}

func (c *session) dbsize(command.Args) ([]byte, error) {
	census, err := c.countKeys()
	return resp.AppendInt(nil, census[c.tx.db].Keys), err
}

func (c *session) census(expiring bool) (census command.Census, err error) {
	err = c.survey(func(k command.Keyspace) (err error) {
		census, err = k.Census(expiring)
		return err
	})
	return census, err
}

func (c *session) countKeys() (command.Census, error) {
	last := &c.server.lastCount
	if c.server.owners.Len() <= hugeShards {
		return c.census(false)
	}
	c.pipe.settle()
	c.pipe.mu.Lock()
	c.pipe.unlocked(last.mu.Lock)
	c.pipe.mu.Unlock()
	defer last.mu.Unlock()
	if last.ended.IsZero() || time.Since(last.ended) >= countRest {
		census, err := c.census(false)
		if err != nil {
			return census, err
		}
		last.census, last.ended = census, time.Now()
	}
	return last.census, nil
}

// keyspaceSection is that part of INFO.
func (c *session) keyspaceSection() ([]any, error) {
	if c.server.owners.Len() > hugeShards {
		return nil, errHugeCensus
	}
	census, err := c.census(true)
	if err != nil {
		return nil, readFailure(err)
	}
	section := []any{"Keyspace"}
	for db, n := range census {
		if n.Keys > 0 {
			section = append(section, fmt.Sprint("db", db), fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", n.Keys, n.Expiring))
		}
	}
	return section, nil
}
