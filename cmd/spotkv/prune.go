package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

// deletionsAtOnce is well below what S3 takes for one prefix.
const deletionsAtOnce = 32

type pruneCommand struct {
	In       string        `required:"" placeholder:"DIR|s3://BUCKET/PREFIX" help:"The place that 'backup --incremental' was given."`
	Keep     int           `required:"" placeholder:"N" help:"How many of the newest whole backups to keep."`
	DryRun   bool          `help:"Only list the backups that would stay, and those that would go."`
	Patience time.Duration `default:"5m" help:"How long S3 may be unavailable before giving up."`
	s3Flags
}

func (c *pruneCommand) Run(ctx context.Context) error {
	if c.Keep < 1 {
		return errors.New("--keep must be at least 1")
	}
	storage, err := c.open(ctx, c.In)
	if err != nil {
		return err
	}
	plan, err := backup.PlanPruning(ctx, storage, c.Keep, describeBackup, backup.Options{Parallel: deletionsAtOnce, Patience: c.Patience})
	if err != nil {
		return fmt.Errorf("%w\nNothing was deleted", err)
	}
	for _, kept := range plan.Kept {
		fmt.Printf("Keeping %s: %s.\n", kept.Folder, kept.Summary)
	}
	if len(plan.Doomed) == 0 {
		fmt.Println("There is nothing to delete.")
		return c.pruneFeed(ctx, storage, plan)
	}
	last := plan.Doomed[len(plan.Doomed)-1]
	if c.DryRun {
		fmt.Printf("Without --dry-run, the backups up to %s would be deleted.\n", last)
		return nil
	}
	files, err := plan.Apply(ctx)
	if err != nil {
		return fmt.Errorf("%w\nThe backups listed above are unharmed. Run the same command again", err)
	}
	fmt.Printf("Deleted the backups up to %s, and %d files. Any that remain there are needed by other backups, or are no backup's.\n", last, files)
	return c.pruneFeed(ctx, storage, plan)
}

// pruneFeed deletes the segments of changes from before the oldest base that is kept.
func (c *pruneCommand) pruneFeed(ctx context.Context, storage backup.Storage, plan *backup.Pruning) error {
	var oldest uint64
	for _, kept := range plan.Kept {
		if kept.Segment != 0 && (oldest == 0 || kept.Segment < oldest) {
			oldest = kept.Segment
		}
	}
	if oldest == 0 || c.DryRun {
		return nil
	}
	return backup.Patiently(ctx, backup.Options{Patience: c.Patience}, func() error {
		deleted, err := feed.Prune(ctx, storage, oldest)
		if deleted > 0 {
			fmt.Printf("Deleted %d segments of changes from before the oldest backup that is kept.\n", deleted)
		}
		return err
	})
}
