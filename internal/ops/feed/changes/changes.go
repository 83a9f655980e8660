// Package changes reads a feed for a consumer: as lines of JSON, in each key's order, and at least once.
package changes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	// flushInterval is how often a reader looks whether its batch is due.
	flushInterval = 200 * time.Millisecond
	// batchBytes of lines are delivered whatever their age.
	batchBytes = 64 << 20
)

// ErrGap is the failure of a reader that has come to a gap.
var ErrGap = errors.New("the feed has a gap")

// Reader reads one feed.
type Reader struct {
	Place backup.Storage
	// Since is where to begin, unless the Checkpoint says.
	Since When
	// Until, unless it is zero, ends the reading once every write that was acknowledged before it has been delivered.
	Until When
	// Checkpoint is a file for the position, or empty.
	Checkpoint string
	// SkipGaps makes a line of a gap, in place of a failure.
	SkipGaps bool
	Format
	// Deliver takes a batch of lines, and the position of its first. The checkpoint passes them once it has returned nil.
	Deliver func(ctx context.Context, first string, lines [][]byte) error
	// Gather is how long a line may wait for more.
	Gather time.Duration
	// Patience is how long the place may be unavailable.
	Patience time.Duration
	// Tell is given sentences for the operator. It must be safe for concurrent use.
	Tell func(string)

	// at is the position after the batch, and saved the one in the checkpoint.
	at, saved position
	batch     batch
	// last is the feed's last segment when the reading began. now is set if Until is.
	last *feed.Header
	now  *backup.Now
	// base is set while changes may be in the base that the reading began with.
	base *backup.Manifest
}

// batch is lines that have not been delivered.
type batch struct {
	first  string
	began  time.Time
	chunks [][]byte
	size   int
}

func (r *Reader) options() backup.Options { return backup.Options{Patience: r.Patience, Tell: r.Tell} }

// patiently repeats a step while the place fails in a way that may pass.
func (r *Reader) patiently(ctx context.Context, step func() error) error {
	return backup.Patiently(ctx, r.options(), step)
}

// Run reads until the context ends, or up to Until. Its arguments are checked before anything is written.
func (r *Reader) Run(ctx context.Context) error {
	if err := r.check(); err != nil {
		return err
	}
	if err := r.begin(ctx); err != nil {
		return err
	}
	err := r.readBase(ctx)
	if err == nil {
		err = r.follow(ctx)
	}
	if err == nil || errors.Is(err, ErrGap) || errors.Is(err, feed.ErrEnded) {
		return errors.Join(r.flush(ctx), err)
	}
	return err
}

func (r *Reader) add(first string, chunks ...[]byte) {
	for _, lines := range chunks {
		if len(lines) == 0 {
			continue
		}
		if r.batch.size == 0 {
			r.batch.first, r.batch.began = first, time.Now()
		}
		r.batch.chunks, r.batch.size = append(r.batch.chunks, lines), r.batch.size+len(lines)
	}
}

// flush delivers the batch, and then moves the checkpoint.
func (r *Reader) flush(ctx context.Context) error {
	if r.batch.size > 0 {
		if err := r.Deliver(ctx, r.batch.first, r.batch.chunks); err != nil {
			return err
		}
		r.batch = batch{}
	}
	return r.save(ctx)
}

func (r *Reader) flushIfDue(ctx context.Context) error {
	if r.batch.size > 0 && r.batch.size < batchBytes && time.Since(r.batch.began) < r.Gather {
		return nil
	}
	return r.flush(ctx)
}

// readBase gives the keys of the base, if the position is in one.
func (r *Reader) readBase(ctx context.Context) error {
	if r.at.Base == "" {
		return nil
	}
	folder := r.Place.Folder(r.at.Base)
	m, err := r.baseManifest(ctx, folder)
	if err != nil {
		return fmt.Errorf("read the base with which this reading began: %w", err)
	}
	r.base = m
	var lines []byte
	count := 0
	prefix := func() string { return fmt.Sprintf("%016d-b%07d", m.Tied().Rank, r.at.BaseShard) }
	started := m.Bookmark(folder, r.at.Leads).Through
	visit := m.Redating(r.at.Leads, func(e command.Entry) error {
		if e.IsKey() && r.matches(e.Name) {
			l := line{op: "key", date: started, position: fmt.Sprintf("%s-%08d", prefix(), count)}
			lines = r.appendEntry(lines, &l, &e)
		}
		count++
		return ctx.Err()
	})
	return backup.EachEntry(ctx, folder, m, r.at.BaseShard, r.options(), visit, func(next int) error {
		r.add(prefix(), lines)
		lines, count, r.at.BaseShard = nil, 0, next
		return r.flushIfDue(ctx)
	})
}

// baseManifest returns that of the position's base. A copy stays beside the checkpoint, since the reader needs it for longer than a base may be kept.
func (r *Reader) baseManifest(ctx context.Context, folder backup.Storage) (*backup.Manifest, error) {
	if r.Checkpoint == "" {
		return backup.ReadManifest(ctx, folder, r.options())
	}
	m, err := backup.ReadManifest(ctx, r.baseCopy(), r.options())
	if !errors.Is(err, backup.ErrNoBackup) {
		return m, err
	}
	m, err = backup.ReadManifest(ctx, folder, r.options())
	if err != nil {
		return nil, err
	}
	return m, m.CopyTo(ctx, r.baseCopy(), r.options())
}

func (r *Reader) baseCopy() backup.Dir { return backup.Dir(r.Checkpoint + ".base") }

// follow reads one segment after another.
func (r *Reader) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reading := backup.FeedReading{Place: r.Place, From: r.at.Bookmark, Base: r.base, Written: r.last.Number, Present: true, Options: r.options()}
	segments, failure := reading.Start(ctx)
	ticks := time.NewTicker(flushInterval)
	defer ticks.Stop()
	for {
		select {
		case <-ticks.C:
		case segment, more := <-segments:
			if !more {
				return r.explain(ctx, failure())
			}
			if err := r.take(ctx, segment); err != nil {
				return err
			}
			if r.reachesUntil(&segment.Header) {
				return nil
			}
		}
		if err := r.flushIfDue(ctx); err != nil {
			return err
		}
	}
}

// reachesUntil is given each segment in turn.
func (r *Reader) reachesUntil(h *feed.Header) bool {
	if r.Until.Now {
		return r.now.ReachedBy(h)
	}
	return !r.Until.Time.IsZero() && h.By(r.last.Leads).Through >= r.Until.date()
}

// explain says what to do when no more segments come.
func (r *Reader) explain(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, feed.ErrPruned):
		return fmt.Errorf("%w. Begin again with --since start and no checkpoint, and keep more backups", err)
	case errors.Is(err, feed.ErrForked):
		return fmt.Errorf("%w. If its volume is only away, run this again when it is back. Otherwise begin again with --since start and no checkpoint", err)
	case !errors.Is(err, feed.ErrEnded):
		return err
	case feed.IsRemainder(ctx, r.Place), !r.Until.Time.IsZero() && r.last.Through >= r.Until.date():
		return nil
	}
	return fmt.Errorf("%w, and all its lines are delivered. Later writes are not in it: read the place of the new feed, with --since start and a new checkpoint", err)
}

// take adds a segment's lines to the batch.
func (r *Reader) take(ctx context.Context, segment *backup.Stretch) error {
	first := fmt.Sprintf("%016d", segment.Rank())
	gaps := slices.DeleteFunc(segment.Gaps, func(g feed.Gap) bool { return g.Until < r.at.Since })
	if len(gaps) > 0 && !r.SkipGaps {
		return fmt.Errorf("%w in segment %d: %v (%d in all there).\nPass --skip-gaps to go on without those changes, "+
			"or begin again with --since start and no checkpoint once the next base is whole", ErrGap, segment.Number, gaps[0], len(gaps))
	}
	skipped := 0
	for ; r.at.Since != 0 && skipped < len(segment.Steps); skipped++ {
		if segment.Steps[skipped].Date() >= r.at.Since {
			r.at.Since = 0
			break
		}
	}
	if segment.Through > r.at.Since { // which spares a later step of the clocks from making it skip more
		r.at.Since = 0
	}
	chunks, err := r.render(ctx, segment, skipped)
	if err != nil {
		return fmt.Errorf("segment %d: %w", segment.Number, err)
	}
	for i, gap := range gaps {
		r.Tell(fmt.Sprintf("Going on past a gap: %v.", gap))
		r.add(first, r.appendGap(nil, fmt.Sprintf("%s-%08d-%08d", first, 0, i), gap))
	}
	r.add(first, chunks...)
	r.at.Bookmark = segment.After
	if r.at.Base == "" {
		r.at.BaseShard = 0
	}
	return nil
}
