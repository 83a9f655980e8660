package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// longestWait is how long a cut-over waits for the fence, the follower or a shard while the source refuses writes. Tests lengthen it.
var longestWait = 4 * time.Second

var errCopiedAnew = errors.New("the follower began a new copy at the last moment: abandon this follow, and start over")

// Outcome is what a cut-over has done.
type Outcome struct {
	Verdict
	// Resumed means that an earlier run had compared the keys.
	Resumed bool
	// Stopped is how long this run kept both sides from taking writes.
	Stopped time.Duration
	// Fenced servers refuse writes. The Fleeting ones among them, which are retired, do so only until they restart.
	// The Overridable ones do so until they restart with a flag for the fence's setting.
	Fenced, Fleeting, Overridable []string
}

// cutter is one run of a cut-over.
type cutter struct {
	fence
	// stoppedAt is when it began to raise the fence. Deciding means that it has sent its decision.
	stoppedAt time.Time
	deciding  bool
}

// CutOver stops the source's writes unless the caller has, compares every key, and opens the cluster. If it fails before it has
// decided that, the source takes writes again, even if an earlier run had stopped them. Otherwise a second call finishes the work.
func CutOver(ctx context.Context, from Source, to *Target, writesStopped bool) (Outcome, error) {
	pact, _, err := to.planned(ctx)
	if err != nil || pact.Stage == ingest.Open {
		return Outcome{}, cmp.Or(err, ErrNotFollowing)
	}
	k := &cutter{fence: fence{from: from, turn: &turn{to: to, job: pact.Job}}}
	defer k.close()
	if err := k.turn.read(ctx); err != nil {
		return Outcome{}, err
	}
	o, err := k.run(ctx, writesStopped)
	if err != nil && (pact.Stage == ingest.Following || errors.Is(err, errCopiedAnew)) {
		err = k.giveUp(context.WithoutCancel(ctx), err)
	}
	return o, err
}

func (k *cutter) run(ctx context.Context, writesStopped bool) (o Outcome, err error) {
	session, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	if err := k.checkPlan(ctx); err != nil {
		return o, err
	}
	if k.turn.recoveries, err = k.turn.to.recoveries(ctx); err != nil {
		return o, err
	}
	c, err := newComparison(session, k.from, k.turn.to)
	if err != nil {
		return o, err
	} else if err := c.checkNoneSilent(); err != nil {
		return o, err
	}
	switch o.Resumed = c.frozen(); {
	case o.Resumed:
		err = k.resume(session, c, writesStopped)
	case writesStopped && len(k.turn.Fenced) == 0: // or another run's lifting could yet land
		err = k.verifyStopped(session, c)
	default:
		err = k.stopAndVerify(session, c, hangUp)
	}
	if err == nil {
		err = k.checkUnrecovered(session, c.to)
	}
	if err == nil {
		err = c.to.noteRefilled(session, k.turn.recoveries)
	}
	if err = cmp.Or(err, c.checkNoneSilent()); err == nil {
		o.Fleeting, err = k.from.persist(session, k.turn.Fenced)
	}
	if err = cmp.Or(context.Cause(session), err); err == nil && !o.Resumed {
		k.deciding = true
		err = k.turn.write(ctx, k.turn.Fenced, c.tallies())
	}
	if err != nil {
		return o, err
	} else if err := k.checkPlan(ctx); err != nil {
		return o, err
	}
	o.Verdict, o.Fenced = c.Verdict, k.turn.Fenced
	if err = k.turn.to.open(ctx, c.pact); !k.stoppedAt.IsZero() {
		o.Stopped = time.Since(k.stoppedAt)
	}
	if err != nil {
		return o, err
	} else if err := k.checkUnrecovered(ctx, k.turn.to); err != nil {
		return o, fmt.Errorf("the cluster is open, but may lack keys, so do not use it yet: %w\n"+
			"The source has them all. To start over, lower its %s by %d, and empty the cluster", err, fenceSetting, fenceHeight)
	}
	// This gives a master a new history, so it comes when nothing is left to compare or to undo.
	lasting := slices.DeleteFunc(slices.Clone(o.Fenced), func(addr string) bool { return slices.Contains(o.Fleeting, addr) })
	o.Overridable = k.from.persistAsReplicas(session, lasting)
	return o, nil
}

// checkUnrecovered fails if a shard may have lost keys since this run began.
func (k *cutter) checkUnrecovered(ctx context.Context, to *Target) error {
	now, err := to.recoveries(ctx)
	if err == nil && !slices.Equal(now, k.turn.recoveries) {
		return errors.New("`spotkv recover` has rebuilt a shard during the cut-over")
	}
	return err
}

// inTurn takes some steps until one fails.
func inTurn(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// stopAndVerify returns nil if the source is fenced, and equal to the cluster.
func (k *cutter) stopAndVerify(ctx context.Context, c *comparison, hangUp func(error)) error {
	if len(k.turn.Fenced) == 0 { // what can fail while writes go on had better do so
		if err := k.probe(ctx, c.families); err != nil {
			return err
		} else if err := inTurn(ctx, c.track, c.rehearse, c.narrow, c.locate, k.turn.read); err != nil {
			return err
		}
	}
	if err := k.enlist(ctx, c.families); err != nil {
		return err
	}
	mender, err := c.newMender(ctx, k.turn.number)
	if err != nil {
		return err
	}
	c.to.tellf("Stopping the writes of %s, by adding %d to %s.", strings.Join(k.turn.Fenced, ", "), fenceHeight, fenceSetting)
	c.to = &Target{Cluster: c.to.Cluster, Parallel: c.to.Parallel, Patience: longestWait, Tell: c.to.Tell}
	k.stoppedAt, mender.to = time.Now(), c.to
	limit := time.AfterFunc(longestWait, func() { hangUp(fmt.Errorf("the cluster did not catch up within %v", longestWait)) })
	if err = k.raise(); err == nil {
		err = c.catchUp(ctx)
	}
	if limit.Stop(); err != nil {
		return err
	} else if err := c.settle(ctx, mender); err != nil {
		return err
	} else if err := c.locate(ctx); err != nil {
		return err
	}
	return k.check(ctx, c.families)
}

// verifyStopped returns nil if the source takes no writes, and is equal to the cluster.
func (k *cutter) verifyStopped(ctx context.Context, c *comparison) error {
	if err := k.turn.write(ctx, nil, nil); err != nil {
		return err
	} else if err := c.quietly(ctx, func() error { return pause(ctx, watchPause) }); err != nil {
		return err
	}
	mender, err := c.newMender(ctx, k.turn.number)
	if err != nil {
		return err
	}
	return c.quietly(ctx, func() error { return c.settle(ctx, mender) })
}

// quietly does something, and fails if a master takes a write meanwhile. A save hides that, so it then does it again.
func (c *comparison) quietly(ctx context.Context, do func() error) error {
	for range 3 {
		before := c.tallies()
		if err := do(); err != nil {
			return err
		} else if err := c.locate(ctx); err != nil || slices.Equal(before, c.tallies()) {
			return err
		}
		for i, now := range c.tallies() {
			if now != before[i] && now.Saved == before[i].Saved {
				return fmt.Errorf("%s still takes writes", c.Masters[i])
			}
		}
	}
	return errors.New("the source saves too often to show that it takes no writes")
}

func (c *comparison) tallies() (all []tally) {
	for _, f := range c.families {
		all = append(all, tally{f.master.process, f.master.history, f.master.changes, f.master.saved})
	}
	return all
}

// resume returns nil if the source has nothing new since an earlier run decided. Some shards may have taken writes since.
func (k *cutter) resume(ctx context.Context, c *comparison, writesStopped bool) (err error) {
	if !writesStopped {
		err = k.check(ctx, c.families)
	}
	if err == nil && (!slices.Equal(k.turn.Decided, c.tallies()) || !slices.Equal(k.turn.Recoveries, k.turn.recoveries)) {
		err = c.quietly(ctx, func() error { return cmp.Or(c.all(ctx), c.differences(1)) })
	}
	if err != nil {
		return fmt.Errorf("an earlier cut-over was cut short, and the cluster lacks any write that the source has taken since, and any key that a recovery has lost: %w\n"+
			"To compare without a fence, stop the writers and pass --writes-stopped. To open the cluster as it is, or to start over, pass --abandon", err)
	}
	return nil
}

// checkPlan returns errCopiedAnew if the follow has ended with other keys than were compared. That is final, since the plan can no longer change.
func (k *cutter) checkPlan(ctx context.Context) error {
	pact, p, err := k.turn.to.planned(ctx)
	for i, part := range p.Parts {
		if pact.Stage == ingest.Ending && (!part.Copied || (i < len(k.turn.Decided) && k.turn.Decided[i].History != part.History)) {
			return errCopiedAnew
		}
	}
	return err
}

// giveUp has the source take writes again, unless the cluster may open. It adds to the cause how things stand.
func (k *cutter) giveUp(ctx context.Context, cause error) error {
	t := k.turn
	confirm := func() error { return t.write(ctx, t.Fenced, nil) }
	switch {
	case len(t.Fenced) == 0 || errors.Is(cause, errOvertaken):
		return cause
	case errors.Is(cause, errCopiedAnew):
		confirm = func() error { return nil }
	case len(t.Decided) > 0 && !k.deciding:
		return cause
	case k.deciding:
		if err := confirm(); err != nil {
			return errors.Join(cause, fmt.Errorf("the source still refuses writes: %w", err))
		}
	}
	if err := k.lift(ctx, confirm); errors.Is(err, errOvertaken) {
		return err
	} else if err != nil {
		return errors.Join(cause, err)
	}
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	if err := t.write(ctx, nil, nil); errors.Is(err, errOvertaken) { // after another failure, the next run only skips its rehearsal
		return err
	}
	t.to.Tell("The source's setting is as it was before any cut-over.")
	return cause
}

// Abandon opens the cluster with whatever keys it has, and leaves the source alone.
func Abandon(ctx context.Context, to *Target) error {
	pacts, err := to.pacts(ctx)
	if err != nil || !slices.ContainsFunc(pacts, func(p ingest.Pact) bool { return p.Stage != ingest.Open }) {
		return cmp.Or(err, ErrNotFollowing)
	}
	last := ingest.Pact{Job: latestJob(pacts)}
	if slices.ContainsFunc(pacts, func(p ingest.Pact) bool { return p.Job == last.Job && p.Stage == ingest.Retired }) {
		return ErrRetired
	}
	if t := (&turn{to: to, job: last.Job}); t.read(ctx) == nil && len(t.Fenced) > 0 { // an older format has no record
		to.tellf("A cut-over has stopped the writes of %s. To use that source again, lower %s there by %d.", strings.Join(t.Fenced, ", "), fenceSetting, fenceHeight)
	}
	return to.open(ctx, last)
}

func unfinished(err error) error {
	return fmt.Errorf("%w\nSome shards may be shut: run this again, or with --abandon", err)
}

// open ends a follow.
func (t *Target) open(ctx context.Context, last ingest.Pact) error {
	return t.enterHomeLast(ctx, ingest.Pact{Job: last.Job})
}

// enterHomeLast brings every shard to a pact. The home is the last, so it shows whether that was cut short.
func (t *Target) enterHomeLast(ctx context.Context, pact ingest.Pact) error {
	for {
		first := t.Map().At(0).HashRange
		err := t.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) (err error) {
			if shard.First > 0 {
				_, err = t.ask(ctx, shard, true, pact.Enter())
			}
			return err
		})
		if err == nil {
			_, err = t.ask(ctx, first, true, pact.Enter())
		}
		if err == nil {
			return nil
		} else if !errors.Is(err, cluster.ErrSplit) { // which leaves a child that was passed over
			return unfinished(err)
		}
	}
}
