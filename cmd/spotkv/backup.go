package main

import (
	"context"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
)

type backupCommand struct {
	operatorFlags
	To   string `required:"" placeholder:"DIR|s3://BUCKET/PREFIX" help:"Where to put the backup. It must not hold one already."`
	Zone string `help:"Copy from replicas in this zone where there are any."`
	transferFlags
}

func (c *backupCommand) Run(ctx context.Context) error {
	storage, err := c.open(ctx, c.To)
	if err != nil {
		return err
	}
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	defer session.Close()
	source := backup.Source{Cluster: session, Seeds: c.Seed, SecretFile: c.SecretFile, Zone: cluster.ZoneID(c.Zone)}
	var manifest *backup.Manifest
	err = c.showing(ctx, func(o backup.Options) (err error) {
		manifest, err = backup.Write(ctx, source, storage, o)
		return err
	})
	if err == nil {
		fmt.Printf("Backed up to %s: %s.\n", storage, describeBackup(manifest))
	}
	return err
}
