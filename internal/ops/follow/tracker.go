package follow

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/redis/ingest"
)

const (
	// watchPause lies between two looks at a master. A lag is known no better than that.
	watchPause = 200 * time.Millisecond
	// maxSamples bounds the looks that are remembered.
	maxSamples = 4096
	// steadyAfter is how long a link must have lasted for patience to begin anew.
	steadyAfter = 10 * time.Second
)

var errStopping = errors.New("it is shutting down")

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
	return newSink(t.To, ingest.Author{Runner: t.runner, Part: uint64(t.index)}, position)
}

// forget must come before a part's keys are replaced, so that no later run resumes it.
func (t *tracker) forget(ctx context.Context, history string) error {
	t.update(func(p *Part) {
		p.Copied, p.History, p.Copy = false, history, rand.Uint64()
		t.lags[t.index] = lag{{at: time.Now()}}
	})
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
			began, used := time.Now(), &conn{}
			err := t.link(ctx, !linked, func(ctx context.Context, master *server) error {
				linked, used = true, master.conn
				return follow(ctx, master)
			})
			unclear := errors.Is(err, ErrUnclear)
			if ctx.Err() != nil {
				return ctx.Err()
			} else if !errors.Is(err, errLink) && !unclear {
				return err
			}
			if heard := used.heardAt.Load(); lost.IsZero() || (heard != nil && heard.Sub(began) > steadyAfter) {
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

// admit returns what counts a key of a copy, and reports whether it is in the part's slots. A resharding that was
// given up leaves others behind, which no client sees.
func (t *tracker) admit() func(key) bool {
	p, told := t.part(), false
	slots := slotSet(p.Slots)
	return func(k key) bool {
		if slots.Has(k.slot()) {
			t.loaded.Add(1)
			return true
		} else if !told {
			told = true
			t.To.tellf("%s has keys of slots that are not its own, such as %v. No client sees them, so they are left out.", p.Addrs[0], k)
		}
		return false
	}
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
		if servers.master.stopping {
			return servers.master.broken(errStopping)
		} else if err := t.checkHarmless(servers.master); err != nil {
			return err
		}
		if first || servers.master.addr != last.Addrs[0] {
			t.To.tellf("Following the master %s.", servers.master.addr)
		}
		t.update(func(p *Part) { p.meet(servers.master.addr, servers.master.replicas) })
		group.Go(func() error { return t.watch(ctx, servers.master) })
		return follow(ctx, servers.master)
	})
	return group.Wait()
}

// watch asks a master on a connection of its own, and returns why its link must end.
func (t *tracker) watch(ctx context.Context, master *server) error {
	c, err := t.From.dial(ctx, master.addr)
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
		} else if err := t.checkGuard(&server{c, s}); errors.Is(err, ErrCounted) { // without CONFIG, it may be a cut-over's fence
			return err
		} else if err := master.checkStream(&s, asked); err != nil {
			return master.broken(err)
		}
		t.update(func(p *Part) {
			p.meet(master.addr, s.replicas)
			t.lags[t.index].add(sample{asked, s.mark(t.Events)})
		})
	}
	return err
}

// checkStream takes what a master has said on another connection, and returns an error if this one should be given up.
func (c *conn) checkStream(s *standing, asked time.Time) error {
	switch start := c.streamStart.Load(); {
	case start == nil:
	case *start+c.bytesRead.Load() < s.offset:
		if asked.Sub(*c.heardAt.Load()) > answerTimeout {
			return errors.New("it takes writes, and its stream has stopped")
		}
	case s.stopping: // and would wait for an acknowledgement
		return errStopping
	default:
		c.heardAt.Store(&asked)
	}
	return nil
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
