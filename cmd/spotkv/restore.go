package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/redis/command"
)

type restoreCommand struct {
	Seed       []string `placeholder:"HOST:PORT" help:"Any nodes of the cluster to restore into. Not needed with --verify-only."`
	SecretFile string   `placeholder:"FILE" help:"The cluster's secret. Required off loopback."`
	configFlag
	From       string          `required:"" placeholder:"DIR|s3://BUCKET/PREFIX" help:"Where the backup is."`
	VerifyOnly bool            `help:"Read and check the whole backup, and touch no cluster."`
	Existing   backup.Existing `default:"refuse" enum:"refuse,keep,overwrite" help:"If the cluster holds keys: refuse, keep them and add the rest, or overwrite those that the backup has too."`
	transferFlags
}

func (c *restoreCommand) Run(ctx context.Context) error {
	if len(c.Seed) == 0 && !c.VerifyOnly {
		return errors.New("--seed is required, unless with --verify-only")
	}
	storage, err := c.open(ctx, c.From)
	if err != nil {
		return err
	}
	manifest, err := backup.ReadManifest(ctx, storage)
	if err != nil {
		return err
	}
	fmt.Printf("The backup has %s.\n", describeBackup(manifest))
	if c.VerifyOnly {
		if err = c.showing(ctx, func(o backup.Options) error { return manifest.Verify(ctx, storage, o) }); err == nil {
			fmt.Println("Every file is whole.")
		}
		return err
	}
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	defer session.Close()
	var tally command.Tally
	err = c.showing(ctx, func(o backup.Options) (err error) {
		tally, err = manifest.Restore(ctx, storage, session, c.Existing, o)
		return err
	})
	if errors.Is(err, backup.ErrNotEmpty) {
		return fmt.Errorf("%w\nNothing was changed. To restore into it anyway, pass --existing=keep or --existing=overwrite", err)
	} else if err != nil {
		return err
	}
	fmt.Printf("Restored %s keys. %s were there already, and %s have expired.\n", humanize.Comma(tally.Written), humanize.Comma(tally.Kept), humanize.Comma(tally.Expired))
	return nil
}
