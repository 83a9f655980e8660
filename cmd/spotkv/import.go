package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/redis/command"
)

type importCommand struct {
	From            []string `sep:"none" placeholder:"FILE.rdb" help:"A snapshot from Redis or Valkey, on this machine. For a cluster, name the file of every shard."`
	More            []string `arg:"" optional:"" name:"file" help:"More files, so that --from move-*.rdb works."`
	SkipUnsupported bool     `help:"Leave out keys of a type that spotkv lacks or past its limits, and list them on standard error."`
	Keys            *int64   `placeholder:"N" help:"How many keys the source has, on all its masters and in all databases, counted just after the files were taken. Files with another number are refused. All but an export need it."`
	CountExpired    bool     `help:"Let keys that have expired since count toward --keys, though they could hide as many missing ones."`
	Partial         bool     `help:"Import files that may lack keys, such as those of only some shards of a cluster."`
	followFlags
	regionFlags
	loadFlags
	transferFlags `kong:"set='parallel=64',set='parallel_help=Requests to have under way at once.',set='patience_help=one shard or a live source'"`
}

func (c *importCommand) Run(ctx context.Context) error {
	if err := errors.Join(c.loadFlags.check(), c.transferFlags.check(), c.checkRegion()); err != nil {
		return err
	}
	if len(c.Follow)+len(c.Retired) > 0 || c.Events || c.CountedAsReplica || c.Compare || c.CutOver || c.WritesStopped || c.Abandon {
		return c.runLive(ctx)
	} else if len(c.From) == 0 {
		return errors.New("--from or --follow is required")
	}
	if c.Keys != nil && *c.Keys < 0 {
		return errors.New("--keys must not be negative")
	}
	c.Parallel = new(given(c.Parallel, 64)) // a file's keys are in no order, so each shard has only a few at a time
	var target backup.Cluster
	if !c.VerifyOnly {
		session, err := dialCluster(ctx, c.Seed, c.SecretFile)
		if err != nil {
			return err
		}
		defer session.Close()
		target = session
	}
	var skip func(error)
	if c.SkipUnsupported {
		skip = func(why error) { fmt.Fprintln(os.Stderr, "Skipped:", why) }
	}
	paths := slices.Concat(c.From, c.More)
	var file *backup.RDBFiles
	err := c.showing(ctx, c.Match, func(o backup.Options) (err error) {
		file, err = backup.OpenRDB(ctx, paths, skip, o)
		return err
	})
	if errors.Is(err, backup.ErrUnsupported) {
		return fmt.Errorf("%w\nNothing was changed. To list such keys and import the rest, pass --skip-unsupported", err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	if at := file.Oldest(); !at.IsZero() {
		fmt.Printf("The data is as of %s, %s.\n", at.UTC().Format(time.RFC3339), humanize.Time(at))
	}
	if err := c.checkWhole(file); err != nil {
		return err
	}
	sound := "The file is undamaged"
	if len(paths) > 1 {
		sound = fmt.Sprintf("The %d files are undamaged", len(paths))
	}
	fmt.Printf("%s, with %s to import and %s to skip.\n", sound, describeKeys(file.Contents), humanize.Comma(file.Skipped))
	if c.VerifyOnly {
		return nil
	}
	var tally command.Tally
	var earlier int64
	err = c.showing(ctx, c.Match, func(o backup.Options) (err error) {
		o.Afresh = c.Afresh
		tally, earlier, err = file.Import(ctx, target, c.Existing, o)
		return err
	})
	if earlier > 0 {
		fmt.Printf("An earlier run had imported %s of the keys.\n", humanize.Comma(earlier))
	}
	return c.report("Imported", tally, err)
}

// checkWhole refuses files that may lack keys, unless the operator has allowed for that.
func (c *importCommand) checkWhole(files *backup.RDBFiles) error {
	err := files.CheckWhole(c.Keys)
	switch blurred := errors.Is(err, backup.ErrCountBlurred); {
	case err == nil || c.Partial || (blurred && c.CountExpired):
		return nil
	case blurred:
		return fmt.Errorf("%w\nNothing was changed. If you counted just after taking the files, pass --count-expired", err)
	}
	return fmt.Errorf("%w\nNothing was changed. Stop writes and resharding, take a new file of every master, and pass the sum of their keys in INFO keyspace as --keys. To import only these, pass --partial", err)
}
