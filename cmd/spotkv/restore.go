package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/ops/backup"
)

type restoreCommand struct {
	From    string  `required:"" placeholder:"DIR|s3://BUCKET/PREFIX" help:"Where the backup is. Of a series it takes the newest, unless this names one of its folders."`
	Partial bool    `help:"Take a backup that lacks some shards. The exit code is then still 1."`
	Hashes  *string `placeholder:"FIRST-LAST,..." help:"Take only the keys of these ranges of hashes. 'recover' prints those of the shards that it recreates."`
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
	var hashes backup.Hashes
	if c.Hashes != nil {
		if hashes, err = backup.ParseHashes(*c.Hashes); err != nil {
			return fmt.Errorf("--hashes: %w", err)
		}
	}
	return c.showing(ctx, c.Match, func(o backup.Options) error {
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
		if c.VerifyOnly {
			if err = c.verify(ctx, manifest, storage, o); err == nil {
				fmt.Println("Every file is whole.")
			}
			return errors.Join(err, manifest.CheckWhole())
		}
		session, err := dialCluster(ctx, c.Seed, c.SecretFile)
		if err != nil {
			return err
		}
		defer session.Close()
		o.Hashes, o.Afresh, o.Fleet = hashes, c.Afresh, c.fleet(c.Seed, c.SecretFile)
		tally, err := manifest.Restore(ctx, storage, session, c.Existing, o)
		return errors.Join(c.report("Restored", tally, err), manifest.CheckWhole())
	})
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
