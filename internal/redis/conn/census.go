package conn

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

var errHugeCensus = command.Errorf("INFO keyspace reads keys of every shard, so it is refused on a cluster of over %d shards: use DBSIZE", hugeShards)

// lastCount is the latest count of a huge cluster's keys.
type lastCount struct {
	mu     sync.Mutex
	census command.Census
	// ended is zero before the first.
	ended time.Duration
}

func (c *session) dbsize(args command.Args) ([]byte, error) {
	s := c.shared
	return c.visit(readingAll, args, func(k command.Keyspace) ([]byte, error) {
		census, err := s.countKeys(k)
		return resp.AppendInt(nil, census[k.DB].Keys), err
	})
}

// quickCensus may count expired keys that are still stored, and reads few rows however large the shards are.
func (s *Shared) quickCensus(k command.Keyspace, expiring bool) (command.Census, error) {
	return survey(s, func() (command.Census, error) { return k.QuickCensus(expiring) })
}

func (s *Shared) countKeys(k command.Keyspace) (command.Census, error) {
	last := &s.lastCount
	if s.Backend.Map().Len() <= hugeShards {
		return survey(s, func() (command.Census, error) { return k.Census(false) })
	}
	last.mu.Lock()
	defer last.mu.Unlock()
	if last.ended == 0 || s.Mono()-last.ended >= countRest {
		census, err := s.quickCensus(k, false)
		if err != nil {
			return census, err
		}
		last.census, last.ended = census, s.Mono()
	}
	return last.census, nil
}

// keyspaceSection is that part of INFO.
func (s *Shared) keyspaceSection(k command.Keyspace) ([]any, error) {
	if s.Backend.Map().Len() > hugeShards {
		return nil, errHugeCensus
	}
	census, err := s.quickCensus(k, true)
	section := []any{"Keyspace"}
	for db, n := range census {
		if n.Keys > 0 {
			section = append(section, fmt.Sprint("db", db), fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", n.Keys, n.Expiring))
		}
	}
	return section, err
}
