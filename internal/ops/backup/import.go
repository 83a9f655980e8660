package backup

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// roundWeight is about how much of a file is sorted by shard at a time. An import holds two rounds.
const roundWeight = 32 << 20

// round is a stretch of a file, whose keys come in no useful order.
type round struct {
	items  []item
	weight int
	// end is where the round ends in the files, and read what this run has read up to there.
	end  int64
	read Contents
}

// Import writes the files' keys into a cluster. If an import of the same files was interrupted,
// it goes on from there, and says how many keys that had written.
func (f *RDBFiles) Import(ctx context.Context, to Cluster, existing Existing, o Options) (tally command.Tally, earlier int64, err error) {
	return f.importIn(ctx, roundWeight, newRestore(to, existing, o))
}

func (f *RDBFiles) importIn(ctx context.Context, weight int, r *restore) (tally command.Tally, earlier int64, err error) {
	over := func(pass string, send sender) error {
		return f.eachRound(ctx, r, weight, func(ctx context.Context, next *round) error {
			if err := r.sendRound(ctx, next, send); err != nil {
				return err
			}
			r.report(Progress{Pass: pass, Offset: next.end, Size: f.size, Contents: next.read})
			return nil
		})
	}
	r.name(f.id())
	if err := r.noteForerunner(ctx); err != nil {
		return tally, 0, err
	}
	if err := r.begin(ctx, func() error { return over("compared", r.expect) }); err != nil {
		return tally, 0, err
	}
	err = r.writeKeys(ctx, func() error { return over("imported", r.write) })
	return r.tally, r.skipped, r.finish(ctx, "import", err)
}

// eachRound uses the rounds in turn, and reads each while the one before is in use.
func (f *RDBFiles) eachRound(ctx context.Context, r *restore, weight int, use func(context.Context, *round) error) error {
	rounds := make(chan *round)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(rounds)
		return f.readRounds(ctx, r, weight, rounds)
	})
	group.Go(func() error {
		for next := range rounds {
			if err := use(ctx, next); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// readRounds cuts the keys into rounds.
func (f *RDBFiles) readRounds(ctx context.Context, r *restore, weight int, rounds chan<- *round) error {
	next := &round{}
	send := func(end int64) error {
		following := &round{read: next.read}
		next.end = end
		select {
		case rounds <- next:
			next = following
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := f.eachKey(ctx, &r.Options, func(file *rdbFile, reader *rdb.Reader, key rdb.Key) error {
		at := file.start + reader.Offset()
		if !fits(key) || f.oversized[at] {
			return nil
		}
		return eachEntry(reader, key, func(e command.Entry) error {
			next.items, next.weight = append(next.items, item{Entry: e, position: uint64(at)}), next.weight+e.Weight()
			if next.read.add(contentsOf(&e)); next.weight < weight {
				return nil
			}
			return send(file.start + reader.Offset())
		})
	})
	if err != nil {
		return err
	}
	return send(f.size)
}

// eachEntry cuts a key into entries of about command.RestoreWeight. An empty collection has none.
func eachEntry(file *rdb.Reader, key rdb.Key, visit func(command.Entry) error) error {
	e := command.Entry{Kind: command.EntryKindOf(key.Type), DB: command.DB(key.DB), Name: key.Name, Expiry: cluster.Millis(key.Expiry)}
	weight := 0
	err := file.Members(func(m rdb.Member) error {
		if weight >= command.RestoreWeight {
			e.More = true
			if err := visit(e); err != nil {
				return err
			}
			e.Offset, e.Values, e.More, weight = e.Offset+e.Members(), nil, false, 0
		}
		e.AddMember(m)
		weight += command.MemberWeight + len(m.Name) + len(m.Value)
		return nil
	})
	if err != nil || len(e.Values) == 0 {
		return err
	}
	return visit(e)
}

// sendRound goes by the latest map. By an older one, each batch would be cut up among the shards that have come since.
func (r *restore) sendRound(ctx context.Context, next *round, send sender) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(r.Parallel, 1))
	owners, shards := r.to.Map(), map[cluster.ShardID][]*item{}
	for i := range next.items {
		shard := owners.ShardOf(next.items[i].Hash())
		shards[shard] = append(shards[shard], &next.items[i])
	}
	for _, entries := range shards {
		group.Go(func() error {
			b := batch{owners: owners, send: send}
			for i := range entries {
				if err := b.add(ctx, *entries[i]); err != nil {
					return err
				}
			}
			return b.flush(ctx)
		})
	}
	return group.Wait()
}
