package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spotkv/spotkv/internal/ops/backup"
)

type backupCommand struct {
	To             string `placeholder:"DIR|s3://BUCKET/PREFIX" help:"Where to put the backup. It must not hold one already, unless with --incremental, --every or --follow."`
	Incremental    bool   `help:"Add a backup to the series in that place, and send only what has changed since the last."`
	Resume         bool   `help:"Keep the shards that an unfinished or partial backup in that place has copied. The backup is then as old as that one."`
	AcceptDataLoss bool   `help:"Do without the keys that 'recover' gave up. Until that, or their restore, every backup is partial. Also back up a cluster that follows another store."`
	Follow         bool   `help:"Keep running, and put every change in that place within seconds, beside a backup every 6h or as --every says."`
	CutOver        bool   `help:"Stop the cluster's writes for good, ship its last changes, and end the feed in that place, so that a second region can take over."`
	Unfollow       bool   `help:"Only have the cluster stop keeping changes for --follow, and give up those that are not shipped."`
	copyFlags
	transferFlags
	s3WriteFlags
	scheduleFlags
}

func (c *backupCommand) Run(ctx context.Context) error {
	if err := cmp.Or(c.check(), c.checkSchedule()); err != nil {
		return err
	}
	if c.Unfollow {
		return c.unfollow(ctx)
	}
	storage, err := backup.OpenStorage(ctx, c.To, c.writeOptions())
	if err != nil {
		return err
	}
	if c.Every > 0 {
		return c.runOnSchedule(ctx, storage)
	}
	return c.backUp(ctx, storage)
}

func (c *backupCommand) backUp(ctx context.Context, storage backup.Storage) error {
	return c.withSource(ctx, func(source backup.Source) error {
		return c.showing(ctx, nil, func(o backup.Options) error {
			o.Incremental, o.Fleet = c.Incremental, c.fleet(c.Seed, c.SecretFile)
			if c.AcceptDataLoss {
				if err := backup.AcceptLosses(ctx, source.Cluster, o); err != nil {
					return err
				}
			}
			o.AsBase, o.WhileFollowing = c.Follow, c.AcceptDataLoss
			manifest, err := backup.Write(ctx, source, storage, c.Resume, o)
			if err == nil {
				fmt.Printf("Backed up to %s: %s.\n", manifest.Place, describeBackup(manifest))
			}
			return err
		})
	})
}
