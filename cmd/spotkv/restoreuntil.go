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

// parseUntil returns the zero time for the latest.
func (c *restoreCommand) parseUntil() (at time.Time, err error) {
	switch {
	case c.Partial:
		return at, errors.New("--partial does not go with --until")
	case *c.Until == "latest" || *c.Until == "now":
		return at, nil
	}
	at, err = changes.ParseTime(*c.Until, time.Now())
	if err == nil && at.IsZero() {
		err = errors.New("no feed is that old")
	}
	if err != nil {
		return at, fmt.Errorf("--until: %w", err)
	}
	return at, nil
}

// restoreUntil makes a backup of a moment in a temporary directory, and restores that.
func (c *restoreCommand) restoreUntil(ctx context.Context, place backup.Storage, o backup.Options) error {
	at, err := c.parseUntil()
	if err != nil {
		return err
	}
	moment, err := backup.FindMoment(ctx, place, at, o)
	if err != nil {
		return err
	}
	fmt.Printf("Reading %s, of cluster %v, and the changes up to %s.\n", moment.Folder, moment.Base.Cluster.ID, moment.Time.UTC().Format(time.RFC3339Nano))
	dir, err := os.MkdirTemp("", "spotkv-until-")
	if err != nil {
		return fmt.Errorf("create a temporary directory (TMPDIR says where): %w", err)
	}
	defer os.RemoveAll(dir)
	if c.Undo {
		return c.undo(ctx, moment, backup.Dir(dir), o)
	}
	manifest, requests, err := moment.Write(ctx, backup.Dir(dir), o)
	if err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	total, _ := manifest.Total()
	fmt.Printf("With %s requests since that backup, the cluster then had %s.\n", humanize.Comma(int64(requests)), describeContents(total))
	return c.restore(ctx, manifest, backup.Dir(dir), o)
}
