package backup

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

const (
	// roundWeight is about how much of a file is sorted by shard at a time. An import holds two rounds.
	roundWeight = 32 << 20
	// clockMargin is how far the cluster's time may be ahead of this machine's. If it is further,
	// an expired key can pass for a deleted one, and an import starts again where it could have resumed.
	clockMargin = time.Minute
)

// round is a stretch of a file, whose keys come in no useful order.
type round struct {
	shards map[cluster.ShardID][]command.Entry
	weight int
	// Once this round and all before it are written, so is every key whose value starts before done.
	done int64
	// end is where the round ends in the files, and read what this run has read up to there.
	end  int64
	read Contents
}

// Import writes the files' keys into a cluster. If an import of the same files was interrupted,
// and the cluster still has what that wrote, it goes on from there, and says from what byte.
func (f *RDBFiles) Import(ctx context.Context, to Cluster, existing Existing, o Options) (tally command.Tally, resumedAt int64, err error) {
	return f.importIn(ctx, roundWeight, newRestore(to, existing, o))
}

func (f *RDBFiles) importIn(ctx context.Context, weight int, r *restore) (tally command.Tally, resumedAt int64, err error) {
	id := r.jobID(f.id())
	place, err := r.admit(ctx, id)
	if err != nil {
		return tally, 0, err
	}
	// Keys that were kept the first time may be due to be overwritten now.
	if rule, offset, _ := strings.Cut(place, " "); r.existing != Overwrite || Existing(rule) == Overwrite {
		resumedAt, _ = strconv.ParseInt(offset, 10, 64) // zero if there is none
	}
	noteOf := func(done int64) string { return fmt.Sprint(id, placeMark, r.existing, " ", done) }
	if err := r.start(ctx, noteOf(resumedAt)); err != nil {
		return tally, 0, err
	}
	if resumedAt > 0 {
		err = f.eachRound(ctx, r, 0, resumedAt, weight, func(ctx context.Context, next *round) error {
			r.report(Progress{Pass: "compared", Offset: next.end, Size: f.size, Contents: next.read})
			return r.sendRound(ctx, next, r.expect)
		})
		if errors.Is(err, errKeyGone) {
			resumedAt, err = 0, nil
		}
	}
	if done := resumedAt; err == nil {
		err = f.eachRound(ctx, r, resumedAt, f.size, weight, func(ctx context.Context, next *round) error {
			if err := r.sendRound(ctx, next, r.write); err != nil {
				return err
			}
			if r.refusals == 0 { // or a resumed import would not meet them
				done = next.done
			}
			if err := r.note(ctx, noteOf(done)); err != nil {
				return err
			}
			r.report(Progress{Pass: "imported", Offset: next.end, Size: f.size, Contents: next.read})
			return nil
		})
	}
	return r.tally, resumedAt, r.finish(ctx, "import", id, err)
}

var errKeyGone = errors.New("a key that was imported is gone")

// expect is a sender that writes nothing. It fails with errKeyGone unless the cluster has the keys.
func (r *restore) expect(ctx context.Context, shard cluster.ShardID, entries []command.Entry) error {
	return r.do(ctx, func(k command.Keyspace) error {
		held, err := k.Holds(shard, entries, cluster.Millis(time.Now().Add(clockMargin).UnixMilli()))
		if err == nil && !held {
			return errKeyGone
		}
		return err
	})
}

// eachRound uses the rounds in turn, and reads each while the one before is in use.
func (f *RDBFiles) eachRound(ctx context.Context, r *restore, from, until int64, weight int, use func(context.Context, *round) error) error {
	rounds := make(chan *round)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(rounds)
		return f.readRounds(ctx, r, from, until, weight, rounds)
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

// readRounds cuts the keys whose values start from one offset up to another into rounds.
func (f *RDBFiles) readRounds(ctx context.Context, r *restore, from, until int64, weight int, rounds chan<- *round) error {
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
	errFarEnough := errors.New("far enough")
	err := f.eachKey(ctx, &r.Options, func(file *rdbFile, reader *rdb.Reader, key rdb.Key) error {
		at := file.start + reader.Offset()
		if at >= until {
			return errFarEnough
		} else if at < from || !fits(key) || f.oversized[at] {
			return nil
		}
		shard := spec.ShardOf(cluster.Hash(key.Name))
		return eachEntry(reader, key, func(e command.Entry) error {
			next.shards[shard], next.weight = append(next.shards[shard], e), next.weight+e.Weight()
			switch next.read.add(contentsOf(&e)); {
			case next.weight < weight:
				return nil
			case e.More:
				return send(at, file.start+reader.Offset())
			}
			return send(at+1, file.start+reader.Offset())
		})
	})
	if err != nil && !errors.Is(err, errFarEnough) {
		return err
	}
	return send(until, until)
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

func (r *restore) sendRound(ctx context.Context, next *round, send sender) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(r.Parallel, 1))
	for _, entries := range next.shards {
		group.Go(func() error {
			b := batch{spec: r.to.Spec(), send: send}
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
