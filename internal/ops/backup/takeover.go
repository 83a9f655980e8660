package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Of two runs with one source, the later takes over: see command.Kin. Only one that overwrites
// outlasts a run that does not, unless that starts afresh, since it has work left which the other leaves undone.

var errTakenOver = errors.New("a later run with the same source has taken over")

func (r *restore) kinOf(overwrites bool) command.Kin {
	return command.Kin(cluster.Hash(fmt.Appendf(nil, "%t %x", overwrites, r.note.id)) | 1)
}

func (r *restore) kin() command.Kin { return r.kinOf(r.existing == Overwrite) }

// takeOver returns once no earlier run can write a key.
func (r *restore) takeOver(ctx context.Context) error {
	kins := []command.Kin{r.kinOf(false)}
	if r.existing == Overwrite || r.Afresh {
		kins = append(kins, r.kinOf(true))
	}
	for _, kin := range kins {
		var last uint64
		err := r.do(ctx, func(k command.Keyspace) (err error) {
			last, err = k.SetRunner(kin, r.run)
			return err
		})
		if err == nil && last != 0 {
			err = r.inEveryShard(ctx, stepsAtOnce, func(k command.Keyspace, shard cluster.Range) error {
				_, err := k.StepLease(shard.HashRange, command.Lease{ID: r.run, Kin: kin}, command.Oust)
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
