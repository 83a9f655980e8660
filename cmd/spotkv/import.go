package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/redis/command"
)

type importCommand struct {
	From            string `required:"" placeholder:"FILE.rdb" help:"A snapshot from Redis or Valkey."`
	SkipUnsupported bool   `help:"Leave out keys of a type that spotkv lacks or past its limits, and list them on standard error."`
	loadFlags
	// A file's keys are in no order, so each shard has only a few at a time.
	transferFlags `set:"parallel=64"`
}

func (c *importCommand) Run(ctx context.Context) error {
	if err := errors.Join(c.loadFlags.check(), c.transferFlags.check()); err != nil {
		return err
	}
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
	var file *backup.RDBFile
	err := c.showing(ctx, c.Match, func(o backup.Options) (err error) {
		file, err = backup.OpenRDB(ctx, c.From, skip, o)
		return err
	})
	if errors.Is(err, backup.ErrUnsupported) {
		return fmt.Errorf("%w\nNothing was changed. To list such keys and import the rest, pass --skip-unsupported", err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	fmt.Printf("The file is whole, with %s to import and %s to skip.\n", describeKeys(file.Contents), humanize.Comma(file.Skipped))
	if c.VerifyOnly {
		return nil
	}
	var tally command.Tally
	var resumedAt int64
	err = c.showing(ctx, c.Match, func(o backup.Options) (err error) {
		tally, resumedAt, err = file.Import(ctx, target, c.Existing, o)
		return err
	})
	if resumedAt > 0 {
		fmt.Printf("An earlier run had imported the file's first %s.\n", humanize.Bytes(uint64(resumedAt)))
	}
	return reportLoad("Imported", tally, err)
}
