package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/spotkv/spotkv/internal/ops/backup"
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

// undo takes the keys that have changed since a moment back to it, by way of an empty temporary directory.
func (c *restoreCommand) undo(ctx context.Context, moment *backup.Moment, scratch backup.Dir, o backup.Options) error {
	undo, err := moment.PlanUndo(ctx, scratch, o)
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
