package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	// watchPause lies between two looks at a master. A lag is known no better than that.
	watchPause = 200 * time.Millisecond
	// maxSamples bounds the looks that are remembered.
	maxSamples = 4096
	// steadyAfter is how long a link must have lasted for patience to begin anew.
	steadyAfter = 10 * time.Second
)

// tracker keeps one part linked to its master.
type tracker struct {
	*Follower
	index int
}

// method is a way to follow a master. It returns when the link fails.
type method func(ctx context.Context, master *server) error

// update changes the part, and returns it.
func (t *tracker) update(change func(*Part)) Part {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.plan.Parts[t.index])
	return t.plan.Parts[t.index]
}

func (t *tracker) part() Part { return t.update(func(*Part) {}) }

func (t *tracker) reached(at Checkpoint) {
	t.update(func(p *Part) { p.Copied, p.Checkpoint = true, at })
}

func (t *tracker) newSink(position uint64) *sink {
	return newSink(t.To, command.Author{Runner: t.runner, Part: uint64(t.index)}, position)
}

// forget must come before a part's keys are wiped, so that no later run resumes it.
func (t *tracker) forget(ctx context.Context, history string) error {
	t.update(func(p *Part) { p.Copied, p.History, t.lags[t.index] = false, history, lag{{at: time.Now()}} })
	return t.save(ctx)
}

// run takes the last position that any shard has.
func (t *tracker) run(ctx context.Context, position uint64) error {
	t.update(func(*Part) { t.lags[t.index] = lag{{at: time.Now()}} })
	group, ctx := errgroup.WithContext(ctx)
	var follow method
	if t.Events {
		follow = (&listener{tracker: t, sink: t.newSink(position)}).follow
	} else {
		follow = newReplica(ctx, group, t, position).follow
	}
	group.Go(func() error {
		var linked, wasUnclear bool
		for lost := (time.Time{}); ; {
			began := time.Now()
			err := t.link(ctx, !linked, func(ctx context.Context, master *server) error {
				linked = true
				return follow(ctx, master)
			})
			unclear := errors.Is(err, ErrUnclear)
			if ctx.Err() != nil {
				return ctx.Err()
			} else if !errors.Is(err, errLink) && !unclear {
				return err
			}
			if lost.IsZero() || t.heardSince(began.Add(steadyAfter)) {
				lost = time.Now()
				t.To.tellf("Trying again: %v", err)
			} else if unclear && !wasUnclear {
				t.To.tellf("Waiting: %v", err)
			}
			if wasUnclear = unclear; time.Since(lost) >= t.To.Patience {
				return fmt.Errorf("gave up after %v: %w", t.To.Patience, err)
			}
			_ = pause(ctx, retryPause)
		}
	})
	return group.Wait()
}

func (t *tracker) heardSince(when time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.lags[t.index], func(s sample) bool { return s.at.After(when) })
}

// link finds the master, and follows it for as long as it answers and is that.
func (t *tracker) link(ctx context.Context, first bool, follow method) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		last := t.part()
		servers, err := t.From.find(ctx, &last, first)
		if err != nil {
			return err
		}
		defer servers.close()
		if first || servers.master.addr != last.Addrs[0] {
			t.To.tellf("Following the master %s.", servers.master.addr)
		}
		t.update(func(p *Part) { p.meet(servers.master.addr, servers.master.replicas) })
		group.Go(func() error { return t.watch(ctx, servers.master.addr) })
		return follow(ctx, servers.master)
	})
	return group.Wait()
}

func (t *tracker) watch(ctx context.Context, master string) error {
	c, err := t.From.dial(ctx, master)
	if err != nil {
		return err
	}
	defer c.close()
	for slots := t.part().Slots; err == nil; err = pause(ctx, watchPause) {
		asked := time.Now()
		s, err := c.standing()
		if err != nil {
			return err
		} else if err := s.serves(slots); err != nil {
			return err
		}
		t.update(func(p *Part) {
			p.meet(master, s.replicas)
			t.lags[t.index].add(sample{asked, s.mark(t.Events)})
		})
	}
	return err
}

// mark is the Offset at which a part has all that the server had.
func (s *standing) mark(events bool) int64 {
	if events {
		return s.micros
	}
	return s.offset
}

// sample is a master's mark at some time.
type sample struct {
	at   time.Time
	mark int64
}

// lag is the latest sample that the cluster is known to have reached, and then those since.
type lag []sample

func (l *lag) add(s sample) {
	if len(*l) == maxSamples {
		for i := range maxSamples / 2 {
			(*l)[i] = (*l)[2*i]
		}
		*l = (*l)[:maxSamples/2]
	}
	*l = append(*l, s)
}

// at returns the lag of a cluster that has reached an offset.
func (l *lag) at(now time.Time, offset int64) time.Duration {
	for len(*l) > 1 && (*l)[1].mark <= offset {
		*l = (*l)[1:]
	}
	if len(*l) == 0 {
		return 0
	}
	return now.Sub((*l)[0].at)
}
