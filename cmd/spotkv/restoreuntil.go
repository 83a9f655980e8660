package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed/changes"
)

// usualLag is more than a feed trails by while every shard answers.
const usualLag = 10 * time.Second

// findMoment returns the one that --until names.
func (c *restoreCommand) findMoment(ctx context.Context, place backup.Storage, o backup.Options) (*backup.Moment, error) {
	if c.Partial {
		return backup.AllShipped(ctx, place, o)
	}
	if *c.Until == "latest" {
		return backup.LatestMoment(ctx, place, o)
	}
	until, err := changes.ParseUntil(*c.Until)
	switch {
	case err != nil:
		return nil, fmt.Errorf("--until: %w", err)
	case until == changes.When{}:
		return nil, errors.New("--until is empty: name a time, now or latest")
	case !until.Now:
		return backup.FindMoment(ctx, place, until.Time, o)
	}
	if _, err := backup.AwaitNow(ctx, place, o); err != nil {
		return nil, fmt.Errorf("%w\nTo restore as far as the feed goes, pass --until latest", err)
	}
	return backup.LatestMoment(ctx, place, o)
}

// restoreUntil makes a backup of a moment in a temporary directory, and restores that.
func (c *restoreCommand) restoreUntil(ctx context.Context, place backup.Storage, o backup.Options) error {
	if c.Partial && (*c.Until != "latest" || c.Undo) {
		return errors.New("--partial goes with --until only if that is latest, and not with --undo")
	}
	started := time.Now()
	moment, err := c.findMoment(ctx, place, o)
	if err != nil {
		return err
	}
	fmt.Printf("Reading %s, of cluster %v, and the changes up to %s.\n", moment.Folder, moment.Base.Cluster.ID, moment.Time.UTC().Format(time.RFC3339Nano))
	if c.Partial {
		fmt.Println("Later ones are taken too, unless a gap has touched them.")
	} else if behind := moment.LeavesOut(); *c.Until == "latest" && behind > usualLag {
		fmt.Fprintf(os.Stderr, "The feed is complete only up to there, and has some shards' changes of %v more. To take those too, pass --partial.\n", behind.Round(time.Second))
	}
	dir, err := os.MkdirTemp("", "spotkv-until-")
	if err != nil {
		return fmt.Errorf("create a temporary directory (TMPDIR says where): %w", err)
	}
	defer os.RemoveAll(dir)
	if c.Undo {
		return c.undo(ctx, place, moment, started, backup.Dir(dir), o)
	}
	manifest, requests, err := moment.Write(ctx, backup.Dir(dir), o)
	if err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	total, _ := manifest.Total()
	fmt.Printf("With %s requests since that backup, the cluster then had %s.\n", humanize.Comma(int64(requests)), describeContents(total))
	err = c.restore(ctx, manifest, backup.Dir(dir), o)
	if err == nil && c.Partial {
		err = fmt.Errorf("%w: writes from after %s, or from a gap, may be missing", backup.ErrPartial, moment.Time.UTC().Format(time.RFC3339Nano))
	}
	return err
}
