package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/ship"
	"github.com/spotkv/spotkv/internal/ops/follow"
)

// A cut-over is a shipper that first stops the cluster's writes. Any shipper of a retired cluster ends the feed.

// unsealedEndWait is how long a cut-over that is being called off looks for an end that no shipper has sealed.
const unsealedEndWait = 5 * time.Second

// retire stops the writes, unless the feed could not end at once.
func (f *following) retire(ctx context.Context) error {
	o := backup.Options{Patience: f.Patience}
	var last *feed.Header
	err := backup.Patiently(ctx, o, func() (err error) {
		last, err = feed.Last(ctx, f.storage)
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", f.storage, err)
	}
	if last.End { // after a forced end the shipper shuts the shards, also while the first is down
		return nil
	}
	job, _, err := f.shipper.Door.Retirement(ctx)
	if err != nil || job != 0 {
		return err
	}
	if err := f.checkReady(ctx, last, o); err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	fmt.Println("Stopping the cluster's writes.")
	return f.shipper.Door.Retire(ctx)
}

func (f *following) checkReady(ctx context.Context, last *feed.Header, o backup.Options) error {
	if err := ship.CheckFeeds(ctx, f.shipper.Cluster, f.storage); err != nil {
		return err
	}
	if err := backup.Patiently(ctx, o, func() error { return feed.Probe(ctx, f.storage) }); err != nil {
		return err
	}
	lag, err := ship.Lag(ctx, f.shipper.Cluster, last)
	if err != nil {
		return err
	}
	base, _, err := backup.NewestBase(ctx, f.storage, o)
	switch {
	case err != nil:
		return err
	case lag > mostCutOverLag:
		return fmt.Errorf("the feed reaches only %s: let `spotkv backup --follow` catch up first", feed.Date(last.Through))
	case base == nil || base.Segment < last.GapIn:
		return errors.New("the feed has no whole base since it began, or since its last gap: wait until `spotkv backup --follow` has taken one")
	}
	f.shipper.Healed(base.Segment)
	return nil
}

// reportEnd says why the shipper has stopped, unless it was only told to.
func (f *following) reportEnd(ctx context.Context) error {
	if ctx.Err() != nil && f.CutOver {
		return errors.New("interrupted, and the cluster may refuse writes: run the same command again")
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // that is how a service ends
	}
	job, sealed, err := f.shipper.Door.Retirement(ctx)
	if err == nil && job != 0 {
		err = ship.CheckLastFeed(ctx, f.shipper.Cluster, f.storage, sealed)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", f.storage, err)
	case job == 0:
		return fmt.Errorf("the feed in %s has ended with a cut-over, and the cluster has moved on since: name a new place", f.storage)
	case f.shipper.State().Last.Forced:
		fmt.Printf("A second region has taken over, and this cluster takes no writes. `spotkv changes --from %s --since start` lists those that it has lost.\n",
			f.storage.Folder(feed.RemainderFolder))
	default:
		fmt.Println("The cluster takes no writes, and the feed has ended with all that it took.")
	}
	return nil
}

// callOff lets a cluster that is being cut over take writes again, unless the other store may have taken over.
func (c *importCommand) callOff(ctx context.Context, session ship.Cluster, cluster *follow.Target) error {
	job, sealed, err := cluster.Retirement(ctx)
	if err != nil {
		return err
	}
	var unsealed *feed.Ending
	if sealed == nil {
		unsealed, err = c.recallUnsealed(ctx, session, job != 0)
	}
	if err := c.judgeRecall(err); err != nil {
		return err
	}
	end, err := cluster.CallOff(ctx, func(end *feed.Ending) error { return c.judgeRecall(c.recall(ctx, end)) })
	end = cmp.Or(end, unsealed)
	if err != nil {
		return err
	}
	fmt.Println("The cut-over is called off, and the cluster takes writes again.")
	if end != nil {
		fmt.Printf("Its feed in %s has ended. Start a new one, with another --to, and its follower with --afresh.\n", end.Place)
	}
	return nil
}

// judgeRecall explains why the other store may have taken over, unless the operator has accepted that.
func (c *importCommand) judgeRecall(err error) error {
	switch {
	case err == nil:
		return nil
	case c.AcceptDataLoss:
		fmt.Fprintf(os.Stderr, "Going on, though %v. Make sure that no client uses the other store.\n", err)
		return nil
	case errors.Is(err, feed.ErrTakenOver):
		return fmt.Errorf("%w, and this cluster lacks what that has taken since\n"+
			"Nothing was changed. Let this cluster follow the other one. To open it all the same, pass --accept-data-loss", err)
	case errors.Is(err, feed.ErrUnheard), errors.Is(err, feed.ErrContested):
		return fmt.Errorf("%w\nThe cluster stays shut. Make sure that no other store takes its writes, or will, and then pass --accept-data-loss", err)
	}
	return fmt.Errorf("the feed has ended, and it is not known whether another store has taken over: %w\n"+
		"Nothing was changed. Name the feed's place in --follow, with its S3 options. To open the cluster all the same, pass --accept-data-loss", err)
}

// openFeed returns the place that --follow names, or else the one that a shipper knew by some name.
func (c *importCommand) openFeed(ctx context.Context, name string) (backup.Storage, error) {
	if c.followsPlace() {
		name = c.Follow[0]
	}
	return backup.OpenStorage(ctx, name, c.writeOptions())
}

// recallUnsealed is recall for an end that the cluster does not know of: a forced one, or one that release 0.10 has written.
// It returns that end, if there is one. Retired means that all the shards were shut.
func (c *importCommand) recallUnsealed(ctx context.Context, session ship.Cluster, retired bool) (*feed.Ending, error) {
	feeds, err := ship.HasFeed(ctx, session)
	if err != nil || (!feeds && !retired) {
		return nil, err
	}
	end, err := c.findEnd(ctx, session)
	switch {
	case err != nil && feeds: // a place that is away is a usual reason to call a cut-over off
		fmt.Fprintf(os.Stderr, "It is not known whether another store has forced a cut-over: %v.\n", err)
		return nil, nil
	case err != nil || end == nil:
		return nil, err
	}
	return end, c.recall(ctx, end)
}

// findEnd returns the end of the cluster's last feed, or nil if that has none.
func (c *importCommand) findEnd(ctx context.Context, session ship.Cluster) (*feed.Ending, error) {
	ctx, cancel := context.WithTimeout(ctx, unsealedEndWait)
	defer cancel()
	note, err := ship.ReadNote(ctx, session)
	if err != nil {
		return nil, err
	}
	name := cmp.Or(note, &admin.Feed{}).Place
	if name == "" && !c.followsPlace() {
		return nil, errors.New("the cluster does not know its place")
	}
	place, err := c.openFeed(ctx, name)
	if err != nil {
		return nil, err
	}
	owner, id, err := feed.Identify(ctx, place)
	if err == nil && owner != session.Spec().ID {
		err = errors.New("the place has the feed of another cluster")
	}
	if err == nil {
		err = ship.CheckLastFeed(ctx, session, place, nil)
	}
	if err != nil {
		return nil, err
	}
	last, err := feed.Last(ctx, place)
	if err != nil || !last.End {
		return nil, err
	}
	return &feed.Ending{Feed: id, Place: place.String(), Segment: last.Number, Forced: last.Forced}, nil
}

// recall tells the followers of a feed that its end is not the last of the cluster's writes.
func (c *importCommand) recall(ctx context.Context, end *feed.Ending) error {
	place, err := c.openFeed(ctx, end.Place)
	if err != nil {
		return err
	}
	err = backup.Patiently(ctx, backup.Options{Patience: c.Patience}, func() error { return feed.CallOff(ctx, place, end, c.AcceptDataLoss) })
	if err != nil && !errors.Is(err, feed.ErrTakenOver) {
		return fmt.Errorf("%s: %w", place, err)
	}
	return err
}
