package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Rebuild returns the keys of one hash as they were after one of the stretch's steps, which the reading's base must lack.
// It reads the last base from before that step, and every segment since.
func (s *Stretch) Rebuild(ctx context.Context, place Storage, step int, hash uint64, o Options) (*command.Replay, error) {
	base, folder, err := o.newestBase(ctx, place, func(m *Manifest) bool {
		return m.Segment < s.Number && lacks(m, s.Steps[step], hash)
	})
	if err != nil {
		return nil, err
	}
	if base == nil {
		return nil, errors.New("the place has no earlier base")
	}
	replay := command.NewReplay()
	err = o.read(ctx, folder, base.part(base.shardAt(base.placeAt(hash))), base.Redating(s.After.Leads, func(e command.Entry) error {
		if e.Hash() != hash {
			return nil
		}
		return replay.Add(&e)
	}))
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reading := FeedReading{Place: place, From: base.Bookmark(folder, s.After.Leads), Base: base, Written: s.Number, Options: o}
	stretches, failure := reading.Start(ctx)
	for next := range stretches {
		if next.Number < s.Number {
			if err := next.replay(replay, len(next.Steps), hash); err != nil {
				return nil, err
			}
			continue
		}
		if next.After.Digest != s.After.Digest {
			return nil, feed.ErrForked
		}
		return replay, next.replay(replay, step+1, hash)
	}
	return nil, failure()
}

// lacks reports whether a base is from before what a step did to the keys of a hash.
func lacks(base *Manifest, step feed.Step, hash uint64) bool {
	has := false
	for i := range step {
		_ = step[i].EachRecord(func(r *change.Record) error { // the replay reports any that are malformed
			has = has || (r.Hash == hash && base.Has(&step[i], hash))
			return nil
		})
	}
	return !has
}

// replay applies what the stretch's first steps did to the keys of a hash.
func (s *Stretch) replay(to *command.Replay, steps int, hash uint64) error {
	for _, gap := range s.Gaps {
		if gap.Hashes.Has(hash) && gap.Why != change.WhyValuesLost { // whose records fail if they have that hash
			return errors.New(gap.String())
		}
	}
	for _, step := range s.Steps[:steps] {
		err := s.EachRecord(step, func(r *change.Record) error {
			if r.Hash != hash {
				return nil
			}
			return to.Apply(r)
		})
		if err != nil {
			return fmt.Errorf("segment %d: %w", s.Number, err)
		}
	}
	return nil
}
