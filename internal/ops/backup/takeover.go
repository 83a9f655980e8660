package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Of two runs with one source, the later takes over: see command.Kin. Only one that overwrites
// outlasts a run that does not, unless that starts afresh, since it has work left which the other leaves undone.

var errTakenOver = errors.New("another run with the same source has taken over")

// forerunner is a kin's latest run, or zero.
type forerunner struct {
	kin command.Kin
	run uint64
}

func (r *restore) kinOf(overwrites bool) command.Kin {
	return command.Kin(cluster.Hash(fmt.Appendf(nil, "%t %x", overwrites, r.note.id)) | 1)
}

func (r *restore) kin() command.Kin { return r.kinOf(r.existing == Overwrite) }

// noteForerunners is a run's first look at the cluster. It may replace only the runs that it finds then.
func (r *restore) noteForerunners(ctx context.Context) error {
	if err := r.awaitFormat(ctx); err != nil {
		return err
	}
	r.run, r.forerunners = rand.Uint64()|1, []forerunner{{kin: r.kin()}}
	if r.existing == Overwrite || r.Afresh {
		r.forerunners = append(r.forerunners, forerunner{kin: r.kinOf(r.existing != Overwrite)})
	}
	return r.do(ctx, func(k command.Keyspace) (err error) {
		for i := 0; i < len(r.forerunners) && err == nil; i++ {
			r.forerunners[i].run, err = k.Runner(r.forerunners[i].kin)
		}
		return err
	})
}

// takeOver returns once they can write no key.
func (r *restore) takeOver(ctx context.Context) error {
	for _, f := range r.forerunners {
		var found uint64
		err := r.do(ctx, func(k command.Keyspace) (err error) {
			found, err = k.SwapRunner(f.kin, f.run, r.run)
			return err
		})
		switch replaced := found == f.run || found == r.run; {
		case err != nil:
		case !replaced && f.kin == r.kin():
			return fmt.Errorf("%w, so this one has written nothing. Go by that run's result", errTakenOver)
		case replaced && f.run != 0:
			err = r.inEveryShard(ctx, stepsAtOnce, func(k command.Keyspace, shard cluster.Range) error {
				_, err := k.StepLease(shard.HashRange, command.Lease{ID: r.run, Kin: f.kin}, command.Oust)
				return err
			})
		}
		if err != nil {
			return fmt.Errorf("take over from earlier runs: %w", err)
		}
	}
	return nil
}

// checkLatest fails with errTakenOver if this run has been replaced.
func (r *restore) checkLatest(ctx context.Context) error {
	return r.do(ctx, func(k command.Keyspace) error {
		latest, err := k.Runner(r.kin())
		if err == nil && latest != 0 && latest != r.run {
			return errTakenOver
		}
		return err
	})
}
