package conn

import (
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The commands that visit many shards are worked out at the gateway, outside a pipeline's count of memory.

// nameBytes is what a gathered key costs beside two copies of its name: one in its shard's reply, and one in the client's.
const nameBytes = 48

const errSurveys resp.Error = notApplied + "too many commands are visiting every shard"

// survey runs a function that asks all shards at once, when it has its turn.
func survey[T any](s *Shared, run func() (T, error)) (result T, err error) {
	if !s.Survey(func() { result, err = run() }) {
		err = errSurveys
	}
	return result, err
}

// gather wraps a function that collects keys' names, to count those as held until it returns.
// Without room it is refused, unless it is the only one, so that the largest reply can always be had.
func (s *Shared) gather(run func(command.Keyspace) ([]byte, error)) func(command.Keyspace) ([]byte, error) {
	return func(keyspace command.Keyspace) ([]byte, error) {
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
		keyspace.Ask = func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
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
