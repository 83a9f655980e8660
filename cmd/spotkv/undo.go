package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

func (c *restoreCommand) checkUndo() error {
	switch {
	case c.DryRun && !c.Undo:
		return errors.New("--dry-run goes with --undo. To check a backup, pass --verify-only")
	case c.Undo && (c.Until == nil || len(c.Match) == 0):
		return errors.New("--undo needs --until, and --match, which may be '*'")
	case c.Undo && (c.Hashes != nil || c.VerifyOnly || c.Existing == backup.Keep):
		return errors.New("--undo does not go with --hashes, --verify-only or --existing=keep")
	case c.DryRun:
		return nil
	}
	return c.loadFlags.check()
}

// dateOf returns the cluster's time when the command started. This machine's clock only tells how long ago that was.
// A dry run may have no cluster to ask, and then goes by a moment a little later.
func (c *restoreCommand) dateOf(ctx context.Context, started time.Time, place backup.Storage, moment *backup.Moment, o backup.Options) (clock.Time, error) {
	if len(c.Seed) == 0 {
		return backup.AwaitNow(ctx, place, o)
	}
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return clock.Time{}, err
	}
	defer session.Close()
	if err := moment.CheckCluster(session.Spec().ID); err != nil {
		return clock.Time{}, err
	}
	now, err := backup.ReadClock(ctx, session, o)
	return now.Add(cluster.Millis(0).Add(-time.Since(started))), err
}

// undo takes the keys that have changed between a moment and the command's start back to that moment, by way of an empty temporary directory.
func (c *restoreCommand) undo(ctx context.Context, place backup.Storage, moment *backup.Moment, started time.Time, scratch backup.Dir, o backup.Options) error {
	began, err := c.dateOf(ctx, started, place, moment, o)
	if err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	undo, err := moment.PlanUndo(ctx, scratch, began, o)
	if err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	if len(undo.Keys) == 0 {
		fmt.Println("No key that matches has changed since then.")
		return nil
	}
	deleted, err := listUndone(undo.Keys)
	if err != nil {
		return err
	}
	restored, gone := humanize.Comma(int64(len(undo.Keys)-deleted)), humanize.Comma(int64(deleted))
	if c.DryRun {
		fmt.Printf("It would restore %s keys, and delete %s. Nothing was changed.\n", restored, gone)
		return nil
	}
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := undo.Apply(ctx, session, o); err != nil {
		return err
	}
	fmt.Printf("Restored %s keys, and deleted %s.\n", restored, gone)
	return nil
}

// listUndone prints a line for each key, and returns how many are to be deleted.
func listUndone(keys []*backup.Undone) (deleted int, err error) {
	out := bufio.NewWriter(os.Stdout)
	for _, k := range keys {
		verb := "restore"
		if k.Deleted {
			verb = "delete"
			deleted++
		}
		fmt.Fprintf(out, "%s %q in database %d: %s, the last at %s\n", verb, k.Key, k.DB, english.Plural(k.Changes, "change", ""), feed.Date(k.Last))
	}
	return deleted, out.Flush()
}
