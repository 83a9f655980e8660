package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	// longestStop is how long the source refuses writes before a cut-over is given up. Opening the shards comes on top.
	longestStop = 4 * time.Second
	// The fence has a server wait for more replicas than it has. Unlike CLIENT PAUSE, that refuses writes, and does not put them off.
	fenceSetting, fenceValue = "min-replicas-to-write", "999"
	// lagSetting turns the fence off if it is zero.
	lagSetting = "min-replicas-max-lag"
)

// ErrNoFence means that the source's writes could not be stopped.
var ErrNoFence = errors.New("the source's writes cannot be stopped from here")

var errCopiedAnew = errors.New("the follower began a new copy at the last moment: abandon this follow, and start over")

// Outcome is what a cut-over has done.
type Outcome struct {
	Verdict
	// Stopped is how long neither side took writes. It is zero if they were stopped before.
	Stopped time.Duration
}

// CutOver compares both sides, stops the source's writes, waits for the last, and opens the cluster. If it fails
// before it has begun to open it, the source takes writes again. Otherwise a second call finishes the work, if the fence still stands.
//
// If the caller has stopped the writes, it compares nothing, and only makes sure that none comes for a moment.
func CutOver(ctx context.Context, from Source, to *Target, writesStopped bool) (o Outcome, err error) {
	if pact, p, err := to.planned(ctx); err != nil {
		return o, err
	} else if pact.Stage == command.Ending {
		if !writesStopped {
			if err := from.checkFenced(ctx, p.Parts); err != nil {
				return o, fmt.Errorf("an earlier cut-over was cut short, and the cluster lacks any write that the source has taken since: %w\n"+
					"If you know that it took none, pass --writes-stopped. Otherwise --abandon, empty the cluster, and start over", err)
			}
		}
		return o, to.takeOver(ctx, pact)
	}
	session, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	c, err := newComparison(session, from, to)
	if err == nil && writesStopped {
		if err = c.checkQuiet(session); err == nil {
			return Outcome{Verdict: c.Verdict}, to.takeOver(ctx, c.pact)
		}
	}
	if err != nil {
		return o, err
	}
	f := &fence{from: from}
	if err := f.survey(session, c); err != nil { // before the long part
		return o, err
	} else if err := c.all(session); err != nil {
		return o, err
	} else if err := f.survey(session, c); err != nil {
		return o, err
	}
	to.tellf("Stopping the source's writes, with CONFIG SET %s %s. It was %s.", fenceSetting, fenceValue, f.posts[len(f.posts)-1].was)
	began, limit := time.Now(), time.AfterFunc(longestStop, func() { hangUp(fmt.Errorf("the cluster did not catch up within %v", longestStop)) })
	defer limit.Stop()
	if err := f.lastLook(session, c); err != nil {
		return o, errors.Join(cmp.Or(context.Cause(session), err), f.lift(context.WithoutCancel(ctx), to))
	}
	if err = to.takeOver(ctx, c.pact); errors.Is(err, errCopiedAnew) {
		return o, errors.Join(err, f.lift(context.WithoutCancel(ctx), to))
	}
	return Outcome{c.Verdict, time.Since(began)}, err
}

// checkFenced returns an error unless every master refuses writes.
func (s *Source) checkFenced(ctx context.Context, parts []Part) error {
	for _, p := range parts {
		servers, err := s.find(ctx, &p, false)
		if err != nil {
			return err
		}
		is, err := servers.master.setting(fenceSetting)
		if servers.close(); err != nil || is != fenceValue {
			return cmp.Or(err, fmt.Errorf("%s takes writes again", servers.master.addr))
		}
	}
	return nil
}

// checkQuiet catches up, and fails if a master takes a write meanwhile.
func (c *comparison) checkQuiet(ctx context.Context) error {
	var before []int64
	for _, f := range c.families {
		before = append(before, f.master.changes)
	}
	if err := cmp.Or(pause(ctx, watchPause), c.catchUp(ctx)); err != nil {
		return err
	}
	for i, f := range c.families {
		if f.master.changes != before[i] {
			return fmt.Errorf("%s still takes writes", f.master.addr)
		}
	}
	return nil
}

// Abandon opens the cluster with whatever keys it has, and leaves the source alone.
func Abandon(ctx context.Context, to *Target) error {
	pact, _, err := to.planned(ctx)
	if err != nil {
		return err
	} else if pact.Stage == command.Open {
		return ErrNotFollowing
	}
	return to.open(ctx, pact)
}

// takeOver decides a cut-over in the home, and opens the cluster. The plan cannot change after that, so no new copy can begin.
func (t *Target) takeOver(ctx context.Context, last command.Pact) error {
	ending := command.Pact{Job: last.Job, Stage: command.Ending}
	if _, err := t.ask(ctx, home, true, ending.Enter()); err != nil {
		return unfinished(err)
	}
	if _, p, err := t.planned(ctx); err != nil {
		return unfinished(err)
	} else if slices.ContainsFunc(p.Parts, func(p Part) bool { return !p.Copied }) {
		return errCopiedAnew
	}
	return t.open(ctx, last)
}

func unfinished(err error) error {
	return fmt.Errorf("%w\nSome shards may be shut: run this again, or with --abandon", err)
}

// open ends a follow. The home is the last to open, so it shows an end that was cut short.
func (t *Target) open(ctx context.Context, last command.Pact) error {
	for open := (command.Pact{Job: last.Job}); ; {
		first := t.Map().At(0).HashRange
		err := t.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) (err error) {
			if shard.First > 0 {
				_, err = t.ask(ctx, shard, true, open.Enter())
			}
			return err
		})
		if err == nil {
			_, err = t.ask(ctx, first, true, open.Enter())
		}
		if err == nil {
			return nil
		} else if !errors.Is(err, cluster.ErrSplit) { // which leaves a child that was passed over
			return unfinished(err)
		}
	}
}

// fence stops the writes of a source's masters, and of the replicas that could replace them.
type fence struct {
	from Source
	// posts has the masters last, so that writes stop for the shortest time.
	posts []post
	// tried counts the posts that may have been changed.
	tried int
}

// post is one server of a fence, with the setting that it had.
type post struct {
	*server
	was string
}

// survey finds the servers, and changes none.
func (f *fence) survey(ctx context.Context, c *comparison) error {
	_, now, err := c.to.planned(ctx)
	if err != nil {
		return err
	}
	f.posts = nil
	for i, p := range now.Parts {
		servers, err := f.from.find(ctx, &p, false)
		if err != nil {
			return err
		} else if i >= len(c.families) || servers.master.process != c.families[i].master.process {
			return fmt.Errorf("%s has become a master meanwhile", servers.master.addr)
		} else if err := servers.checkAlone(); err != nil {
			return err
		}
		for _, s := range servers.servers {
			if s.history != servers.master.history || slices.ContainsFunc(f.posts, func(p post) bool { return p.process == s.process }) {
				continue
			}
			was, err := s.setting(fenceSetting)
			if lag, _ := s.setting(lagSetting); err == nil && lag == "0" {
				err = fmt.Errorf("%s has %s 0", s.addr, lagSetting)
			}
			if err != nil {
				return fmt.Errorf("%w: %w", ErrNoFence, err)
			}
			if s.master {
				f.posts = append(f.posts, post{s, was})
			} else {
				f.posts = slices.Insert(f.posts, 0, post{s, was})
			}
		}
	}
	return nil
}

// lastLook raises the fence, and returns nil once the two sides are equal.
func (f *fence) lastLook(ctx context.Context, c *comparison) error {
	for _, p := range f.posts {
		f.tried++
		if _, err := p.do("CONFIG", "SET", fenceSetting, fenceValue); err != nil {
			return fmt.Errorf("%w: %w", ErrNoFence, err)
		}
	}
	if err := c.catchUp(ctx); err != nil {
		return err
	} else if err := c.lookAgain(ctx, 3); err != nil { // keys still expire
		return err
	}
	return c.differences(1)
}

// lift uses new connections, since an interruption ends the others.
func (f *fence) lift(ctx context.Context, to *Target) (failures error) {
	for _, p := range slices.Backward(f.posts[:f.tried]) {
		c, err := f.from.dial(ctx, p.addr)
		if err == nil {
			_, err = c.do("CONFIG", "SET", fenceSetting, p.was)
			c.close()
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s may still refuse writes, until it gets CONFIG SET %s %s: %w", p.addr, fenceSetting, p.was, err))
		} else if p.was == fenceValue {
			failures = errors.Join(failures, fmt.Errorf("%s still refuses writes, since an earlier cut-over left its %s at %s", p.addr, fenceSetting, fenceValue))
		}
	}
	if failures == nil {
		to.Tell("The source's setting is as it was, and the cluster still follows it.")
	}
	return failures
}
