package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
)

// Newest returns the folder of a series' last whole backup, or with unfinished its last that has any shard.
// It fails if a later folder may hold a better one. It returns any other place as it is.
func Newest(ctx context.Context, place Storage, unfinished bool, o Options) (Storage, error) {
	s, err := o.openSeries(ctx, place)
	if errors.Is(err, errNoSeries) {
		return place, nil
	} else if err != nil {
		return nil, err
	}
	folders, err := s.folders(ctx)
	if err != nil {
		return nil, err
	}
	// The candidates end with the last whole backup, if there is one.
	var candidates []Storage
	var states []string
	chosen := 0
	for _, f := range folders {
		state, whole, err := s.appraise(ctx, f)
		if err != nil {
			return nil, fmt.Errorf("%w\nSo it is not certain which backup is the newest. Name the folder of the one that you want", err)
		} else if state == "" {
			o.tell("Passing over %s, which has no copy of any shard.", f)
			continue
		}
		if candidates, states = append(candidates, f.Storage), append(states, state); whole {
			if !unfinished {
				chosen = len(candidates) - 1
			}
			break
		}
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("%s holds a series, but there is no backup there", place)
	}
	for i, other := range candidates {
		if i != chosen {
			o.tell("Passing over %s, which %s.", other, states[i])
		}
	}
	return candidates[chosen], nil
}

// appraise says what a restore could get from a folder. The state is empty if that is nothing.
func (s series) appraise(ctx context.Context, f folder) (state string, whole bool, err error) {
	if whole, err = s.hasManifest(ctx, f); err != nil {
		return "", false, err
	}
	if state = "is whole"; !whole {
		m, err := s.readManifest(ctx, f, progressName)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return "", false, nil
		case err != nil:
			return "", false, fmt.Errorf("%s: %w", f, err)
		case len(m.Missing()) == len(m.Shards):
			return "", false, nil
		case m.emptied() != nil:
			state = "lacks the keys of shards that were lost"
		case !m.Done:
			state = fmt.Sprintf("is unfinished, with %d of %d shards", len(m.Shards)-len(m.Missing()), len(m.Shards))
		default: // it may have finished just now
			if whole, err = s.hasManifest(ctx, f); !whole {
				return "", false, errors.Join(err, fmt.Errorf("the backup in %s finished, and its %s is gone", f, manifestName))
			}
		}
	}
	own, err := s.owns(ctx, f)
	if err == nil && !own {
		err = fmt.Errorf("%s holds a backup that this series did not put there", f)
	}
	return state, whole, err
}
