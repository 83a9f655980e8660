package follow

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// roundWeight is about the most that a sink holds.
const roundWeight = 32 << 20

// sink takes one part's changes to the shards, in rounds. A shard gets its own in order, and one request at a time.
// So whatever is repeated or cut short, it has exactly those up to the position that it stores.
type sink struct {
	to     *Target
	author ingest.Author
	// leads, unless they are nil, are those by which the shards are to read the changes' dates.
	leads *clock.Leads
	// position is that of the last change that was added.
	position uint64
	// pending has the changes that are yet to be sent, by their root, which no split alters.
	pending map[cluster.ShardID]queue
	weight  int
}

type queue struct {
	changes []ingest.Change
	weight  int
}

func newSink(to *Target, author ingest.Author, position uint64) *sink {
	return &sink{to: to, author: author, position: position, pending: map[cluster.ShardID]queue{}}
}

// add gives a change the next position.
func (s *sink) add(c ingest.Change) {
	if c.Position = s.position + 1; !c.Partial {
		s.position++
	}
	root := s.to.Spec().RootAt(c.Hash)
	q := s.pending[root]
	s.pending[root], s.weight = queue{append(q.changes, c), q.weight + c.Weight}, s.weight+c.Weight
}

// run adds a command whose first argument is its key.
func (s *sink) run(db command.DB, name string, args ...[]byte) {
	s.add(ingest.ChangeBy(db, args[0], append(command.Words(name), args...)))
}

// put adds what replaces a key by an entry, or deletes it if that is empty. It takes one position.
func (s *sink) put(e *command.Entry) {
	if len(e.Values) == 0 {
		s.run(e.DB, "del", e.Name)
	}
	for c := range ingest.ChangesOf(e) {
		s.add(c)
	}
}

func (s *sink) full() bool { return s.weight >= roundWeight }

// load is put for one of many.
func (s *sink) load(ctx context.Context, e *command.Entry) error {
	if s.put(e); !s.full() {
		return nil
	}
	return s.flush(ctx)
}

// flush returns once all that was added is saved.
func (s *sink) flush(ctx context.Context) error {
	return s.flushSome(ctx, func(cluster.ShardID, queue) bool { return true })
}

// flushKey is flush for one key's changes. Those that fill a request go along, or roots would only ever be served in turn.
func (s *sink) flushKey(ctx context.Context, key []byte) error {
	own := s.to.Spec().RootAt(cluster.Hash(key))
	return s.flushSome(ctx, func(root cluster.ShardID, q queue) bool { return root == own || q.weight >= command.RestoreWeight/2 })
}

func (s *sink) flushSome(ctx context.Context, chosen func(cluster.ShardID, queue) bool) error {
	var queues [][]ingest.Change
	for root, q := range s.pending {
		if chosen(root, q) {
			queues, s.weight = append(queues, q.changes), s.weight-q.weight
			delete(s.pending, root)
		}
	}
	return byShard(ctx, s.to, slices.Concat(queues...), func(c ingest.Change) uint64 { return c.Hash }, s.send)
}

func (s *sink) send(ctx context.Context, shard cluster.HashRange, changes []ingest.Change) (err error) {
	author := s.author
	author.Lead, author.HasLead = s.leads.Of(s.to.Spec().RootAt(shard.First))
	for len(changes) > 0 && err == nil {
		n := 1
		for weight := changes[0].Weight; n < len(changes) && weight+changes[n].Weight <= command.RestoreWeight; n++ {
			weight += changes[n].Weight
		}
		err = halving(changes[:n], func(some []ingest.Change) error {
			_, err := s.to.ask(ctx, shard, true, author.Apply(some))
			return err
		})
		changes = changes[n:]
	}
	return err
}

// wipe deletes the keys in some slots, of one database or with command.Databases of all.
func (s *sink) wipe(ctx context.Context, db command.DB, slots *ingest.SlotSet) error {
	if err := s.flush(ctx); err != nil {
		return err
	}
	s.position++
	return s.to.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		return s.wipeShard(ctx, shard, ingest.Wiped{DB: db, Slots: slots})
	})
}

func (s *sink) wipeShard(ctx context.Context, shard cluster.HashRange, keys ingest.Wiped) error {
	for from := []byte(nil); ; {
		v, err := s.to.ask(ctx, shard, true, s.author.Wipe(s.position, keys, from))
		from = v.Text
		if err != nil || len(from) == 0 {
			return err
		}
	}
}

// replace has load write a whole copy over some keys, and only then deletes the keys that the copy lacks.
// So a copy that never ends takes no key away.
func (s *sink) replace(ctx context.Context, keys ingest.Wiped, load func() error) error {
	s.position++
	before, err := s.stampShards(ctx)
	if err != nil {
		return err
	}
	if err := load(); err != nil {
		return err
	}
	if err := s.flush(ctx); err != nil {
		return err
	}
	s.position++
	return s.to.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		return s.wipeShard(ctx, shard, ingest.Wiped{DB: keys.DB, Slots: keys.Slots, UpTo: before.at(shard.First)})
	})
}

// shardStamps tile the hashes. A split leaves one valid for both halves, whose stamps go on from their parent's.
type shardStamps []shardStamp

type shardStamp struct {
	first, stamp uint64
}

func (all shardStamps) at(hash uint64) uint64 {
	after := sort.Search(len(all), func(i int) bool { return all[i].first > hash })
	return all[after-1].stamp
}

// stampShards takes every shard to the sink's position, and returns the stamps of those writes.
func (s *sink) stampShards(ctx context.Context) (all shardStamps, err error) {
	var mu sync.Mutex
	err = s.to.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		v, err := s.to.ask(ctx, shard, true, s.author.Stamp(s.position))
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		all = append(all, shardStamp{shard.First, uint64(v.Int)})
		return nil
	})
	slices.SortFunc(all, func(a, b shardStamp) int { return cmp.Compare(a.first, b.first) })
	return all, err
}
