package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/ops/backup"
)

type restoreCommand struct {
	From    string `required:"" placeholder:"DIR|s3://BUCKET/PREFIX" help:"Where the backup is."`
	Partial bool   `help:"Take a backup that lacks some shards. The exit code is then still 1."`
	loadFlags
	transferFlags
	s3Flags
}

func (c *restoreCommand) Run(ctx context.Context) error {
	if err := errors.Join(c.loadFlags.check(), c.transferFlags.check()); err != nil {
		return err
	}
	storage, err := c.open(ctx, c.From)
	if err != nil {
		return err
	}
	return c.showing(ctx, c.Match, func(o backup.Options) error {
		read := backup.ReadManifest
		if c.Partial {
			read = backup.ReadAnyManifest
		}
		manifest, err := read(ctx, storage, o)
		if err != nil {
			return err
		}
		fmt.Printf("The backup has %s.\n", describeBackup(manifest))
		if c.VerifyOnly {
			if err = manifest.Verify(ctx, storage, o); err == nil {
				fmt.Println("Every file is whole.")
			}
			return errors.Join(err, manifest.CheckWhole())
		}
		session, err := dialCluster(ctx, c.Seed, c.SecretFile)
		if err != nil {
			return err
		}
		defer session.Close()
		o.Afresh = c.Afresh
		tally, err := manifest.Restore(ctx, storage, session, c.Existing, o)
		return errors.Join(c.report("Restored", tally, err), manifest.CheckWhole())
	})
}
