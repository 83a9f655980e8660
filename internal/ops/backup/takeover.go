package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// Of two runs with one source, the later takes over: see command.Kin. Only one that overwrites
// outlasts a run that does not, unless that starts afresh, since it has work left which the other leaves undone.

var errTakenOver = errors.New("another run with the same source has taken over")

func (r *restore) kinOf(overwrites bool) command.Kin {
	return command.Kin(cluster.Hash(fmt.Appendf(nil, "%t %x", overwrites, r.note.id)) | 1)
}

func (r *restore) kin() command.Kin { return r.kinOf(r.existing == Overwrite) }

// noteForerunner is a run's first look at the cluster. Of its own kin, it may replace only the run that it finds then.
func (r *restore) noteForerunner(ctx context.Context) error {
	r.run = rand.Uint64() | 1
	return r.do(ctx, func(k command.Keyspace) (err error) {
		r.forerunner, err = ingest.Runner(k, r.kin())
		return err
	})
}

// takeOver returns once the runs that this one replaces can write no key.
func (r *restore) takeOver(ctx context.Context) error {
	found, err := r.replace(ctx, r.kin(), r.forerunner)
	if err == nil && found != r.run {
		return fmt.Errorf("%w, so this one has written nothing. Go by that run's result", errTakenOver)
	}
	if r.existing == Overwrite || r.Afresh {
		for found = 0; err == nil && found != r.run; {
			found, err = r.replace(ctx, r.kinOf(r.existing != Overwrite), found)
		}
	}
	if err != nil {
		return fmt.Errorf("take over from earlier runs: %w", err)
	}
	return nil
}

// replace takes the place of a kin's latest run, if that is the one expected. It returns which is the latest then.
func (r *restore) replace(ctx context.Context, kin command.Kin, expected uint64) (latest uint64, err error) {
	err = r.do(ctx, func(k command.Keyspace) (err error) {
		latest, err = ingest.SwapRunner(k, kin, expected, r.run)
		return err
	})
	if err != nil || (latest != expected && latest != r.run) {
		return latest, err
	} else if expected == 0 {
		return r.run, nil
	}
	return r.run, r.inEveryShard(ctx, stepsAtOnce, func(k command.Keyspace, shard cluster.Range) error {
		_, err := k.StepLease(shard.HashRange, command.Lease{ID: r.run, Kin: kin}, command.Oust)
		return err
	})
}

// checkLatest fails with errTakenOver if this run has been replaced.
func (r *restore) checkLatest(ctx context.Context) error {
	return r.do(ctx, func(k command.Keyspace) error {
		latest, err := ingest.Runner(k, r.kin())
		if err == nil && latest != 0 && latest != r.run {
			return errTakenOver
		}
		return err
	})
}
