package follow

import (
	"context"
	"slices"
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// setbacks are the events after which a cluster's shards may lack changes that they had taken. No split changes either list.
type setbacks struct {
	// Recoveries has each shard's last, and so has Revivals.
	// A shard lists a revival when it goes on from its disks alone. It cannot tell whether those are snapshots, each of another moment.
	Recoveries []int64
	Revivals   []int64 `cbor:",omitempty"`
	// KnowsRevivals is false below cluster format 9.
	KnowsRevivals bool `cbor:",omitempty"`
}

// follow reports whether there has been a setback since an earlier look.
func (s *setbacks) follow(earlier *setbacks) bool {
	revived := earlier.KnowsRevivals && s.KnowsRevivals && !slices.Equal(s.Revivals, earlier.Revivals)
	return revived || !slices.Equal(s.Recoveries, earlier.Recoveries)
}

func (t *Target) setbacks(ctx context.Context) (all setbacks, err error) {
	commands, lists := []command.Args{ingest.RecoveryArgs()}, []*[]int64{&all.Recoveries, &all.Revivals}
	all.KnowsRevivals = t.Format() >= cluster.Format9
	if all.KnowsRevivals {
		commands = append(commands, ingest.RevivalArgs())
	}
	var mu sync.Mutex
	err = t.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		reply, err := t.call(ctx, shard, false, command.Body(commands...))
		if err != nil {
			return err
		}
		values, err := repliesIn(reply, len(commands))
		mu.Lock()
		defer mu.Unlock()
		for i, v := range values {
			if v.Int != 0 {
				*lists[i] = append(*lists[i], v.Int)
			}
		}
		return err
	})
	for _, list := range lists {
		slices.Sort(*list)
		*list = slices.Compact(*list)
	}
	return all, err
}

// recoveries returns those of the setbacks.
func (t *Target) recoveries(ctx context.Context) ([]int64, error) {
	all, err := t.setbacks(ctx)
	return all.Recoveries, err
}
