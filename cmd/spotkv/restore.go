package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/ops/backup"
)

type restoreCommand struct {
	From    string  `required:"" placeholder:"DIR|s3://BUCKET/PREFIX" help:"Where the backup is. Of a series it takes the newest, unless this names one of its folders."`
	Partial bool    `help:"Take a backup that lacks some shards, or with --until latest all that the feed has. The exit code is then still 1."`
	Hashes  *string `placeholder:"FIRST-LAST,..." help:"Take only the keys of these ranges of hashes. 'recover' prints those of the shards that it recreates."`
	Until   *string `placeholder:"TIME|now|latest" help:"Restore the moment of this time, in RFC 3339, from the place of 'backup --follow'."`
	Undo    bool    `help:"With --until and --match: put only the keys that have changed since then back as they were, and delete those that were made since."`
	DryRun  bool    `help:"With --undo: list the keys, and change nothing."`
	loadFlags
	transferFlags
	s3Flags
}

func (c *restoreCommand) Run(ctx context.Context) error {
	if err := errors.Join(c.checkUndo(), c.transferFlags.check()); err != nil {
		return err
	}
	storage, err := c.open(ctx, c.From)
	if err != nil {
		return err
	}
	var hashes backup.Hashes
	if c.Hashes != nil {
		if hashes, err = backup.ParseHashes(*c.Hashes); err != nil {
			return fmt.Errorf("--hashes: %w", err)
		}
	}
	return c.showing(ctx, c.Match, func(o backup.Options) error {
		o.Hashes = hashes
		if c.Until != nil {
			return c.restoreUntil(ctx, storage, o)
		}
		read := backup.ReadManifest
		if c.Partial {
			read = backup.ReadAnyManifest
		}
		storage, err := backup.Newest(ctx, storage, c.Partial, o)
		if err != nil {
			return err
		}
		manifest, err := read(ctx, storage, o)
		if err != nil {
			return err
		}
		fmt.Printf("Reading %s, of cluster %v.\nThe backup has %s.\n", storage, manifest.Cluster.ID, describeBackup(manifest))
		return c.restore(ctx, manifest, storage, o)
	})
}

func (c *restoreCommand) restore(ctx context.Context, manifest *backup.Manifest, storage backup.Storage, o backup.Options) error {
	if c.VerifyOnly {
		o.Hashes = nil
		err := c.verify(ctx, manifest, storage, o)
		if err == nil {
			fmt.Println("Every file is whole.")
		}
		return errors.Join(err, manifest.CheckWhole())
	}
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	defer session.Close()
	o.Afresh, o.Fleet = c.Afresh, c.fleet(c.Seed, c.SecretFile)
	tally, err := manifest.Restore(ctx, storage, session, c.Existing, o)
	return errors.Join(c.report("Restored", tally, err), manifest.CheckWhole())
}

// verify has the nodes read the files, if a seed is named and answers.
func (c *restoreCommand) verify(ctx context.Context, manifest *backup.Manifest, from backup.Storage, o backup.Options) error {
	if _, here := from.(backup.Dir); here || len(c.Seed) == 0 {
		return manifest.Verify(ctx, from, o)
	}
	o.Fleet = c.fleet(c.Seed, c.SecretFile)
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		o.Fleet.Unable(err)
		return manifest.Verify(ctx, from, o)
	}
	defer session.Close()
	return manifest.VerifyOn(ctx, from, session, o)
}
