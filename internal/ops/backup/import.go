package backup

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// roundWeight is about how much of a file is sorted by shard at a time. An import holds two rounds.
const roundWeight = 32 << 20

// round is a stretch of a file, whose keys come in no useful order.
type round struct {
	shards map[cluster.ShardID][]command.Entry
	weight int
	// Once this round and all before it are written, so is every key whose value starts before done.
	done int64
	// end is where the round ends in the file, and read what this run has read up to there.
	end  int64
	read Contents
}

// Import writes the file's keys into a cluster. If an import of the same file was
// interrupted, it goes on from the last round that was written, and says from what byte.
func (f *RDBFile) Import(ctx context.Context, to Cluster, existing Existing, o Options) (tally command.Tally, resumedAt int64, err error) {
	return f.importIn(ctx, roundWeight, newRestore(to, existing, o))
}

func (f *RDBFile) importIn(ctx context.Context, weight int, r *restore) (tally command.Tally, resumedAt int64, err error) {
	id := r.jobID(fmt.Sprintf("RDB file %016x of %d bytes", f.checksum, f.size))
	place, err := r.admit(ctx, id)
	if err != nil {
		return tally, 0, err
	}
	// Keys that were kept the first time may be due to be overwritten now.
	if rule, offset, _ := strings.Cut(place, " "); r.existing != Overwrite || Existing(rule) == Overwrite {
		resumedAt, _ = strconv.ParseInt(offset, 10, 64) // zero if there is none
	}
	note := func(ctx context.Context, done int64) error {
		return r.setNote(ctx, fmt.Sprint(id, placeMark, r.existing, " ", done))
	}
	if err := note(ctx, resumedAt); err != nil {
		return tally, 0, err
	}
	rounds := make(chan *round)
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(rounds)
		return f.readRounds(running, r, resumedAt, weight, rounds)
	})
	group.Go(func() error {
		for next := range rounds {
			if err := r.writeRound(running, next); err != nil {
				return err
			}
			if err := note(running, next.done); err != nil {
				return err
			}
			r.report(Progress{Pass: "imported", Offset: next.end, Size: f.size, Contents: next.read})
		}
		return nil
	})
	if err = group.Wait(); err == nil {
		err = r.setNote(ctx, "")
	}
	if err != nil {
		err = fmt.Errorf("%w\nThe import is incomplete. Run the same command again to finish it", err)
	}
	return r.tally, resumedAt, err
}

// readRounds cuts the file into rounds, from the key whose value starts at or after an offset.
func (f *RDBFile) readRounds(ctx context.Context, r *restore, from int64, weight int, rounds chan<- *round) error {
	spec, next := r.to.Spec(), &round{shards: map[cluster.ShardID][]command.Entry{}}
	send := func(done, end int64) error {
		following := &round{shards: map[cluster.ShardID][]command.Entry{}, read: next.read}
		next.done, next.end = done, end
		select {
		case rounds <- next:
			next = following
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	sum, err := f.eachKey(ctx, &r.Options, func(file *rdb.Reader, key rdb.Key) error {
		at := file.Offset()
		if at < from || !fits(key) || f.oversized[at] {
			return nil
		}
		shard := spec.ShardOf(cluster.Hash(key.Name))
		return eachEntry(file, key, func(e command.Entry) error {
			next.shards[shard], next.weight = append(next.shards[shard], e), next.weight+e.Weight()
			switch next.read.add(contentsOf(&e)); {
			case next.weight < weight:
				return nil
			case e.More:
				return send(at, file.Offset())
			}
			return send(at+1, file.Offset())
		})
	})
	if err != nil {
		return err
	} else if sum != f.checksum {
		return fmt.Errorf("%s changed while it was being imported", f.file.Name())
	}
	return send(f.size, f.size)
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

func (r *restore) writeRound(ctx context.Context, next *round) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(r.Parallel, 1))
	for _, entries := range next.shards {
		group.Go(func() error {
			b := batch{restore: r}
			for i := range entries {
				if err := b.add(ctx, entries[i]); err != nil {
					return err
				}
			}
			return b.flush(ctx)
		})
	}
	return group.Wait()
}
