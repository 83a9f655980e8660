package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/ship"
)

// A cut-over is a shipper that first stops the cluster's writes. Any shipper of a retired cluster ends the feed.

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
	retired, err := f.shipper.Door.IsRetired(ctx)
	if err != nil || retired || last.End {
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
	retired, err := f.shipper.Door.IsRetired(ctx)
	switch {
	case err != nil:
		return err
	case !retired:
		return fmt.Errorf("the feed in %s has ended with a cut-over, and the cluster has moved on since: name a new place", f.storage)
	case f.shipper.State().Last.Forced:
		fmt.Printf("A second region has taken over, and this cluster takes no writes. `spotkv changes --from %s --since start` lists those that it has lost.\n",
			f.storage.Folder(feed.RemainderFolder))
	default:
		fmt.Println("The cluster takes no writes, and the feed has ended with all that it took.")
	}
	return nil
}
