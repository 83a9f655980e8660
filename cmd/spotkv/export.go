package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

type exportCommand struct {
	To             string `placeholder:"FILE.rdb" help:"The file to write, or s3://BUCKET/NAME. It must not exist."`
	For            string `default:"valkey" enum:"valkey,valkey-9.1,redis" help:"What will load the file: valkey, valkey-9.1 for that or later, or redis. It matters only if fields of hashes expire, and for rare streams."`
	AcceptDataLoss bool   `help:"Export without the keys that 'recover' gave up, or from a cluster that follows another store."`
	outflowFlags
	copyFlags
	s3WriteFlags
	transferFlags `set:"patience_help=one shard"`
}

func (c *exportCommand) Run(ctx context.Context) error {
	if err := errors.Join(c.check(), c.checkOutflow()); err != nil {
		return err
	}
	if c.Follow != "" {
		return c.runOutflow(ctx)
	}
	to, err := backup.OpenNewFile(ctx, c.To, c.writeOptions())
	if err != nil {
		return err
	}
	return c.withSource(ctx, func(source backup.Source) error {
		return c.showing(ctx, nil, func(o backup.Options) error {
			dialect, newValkey := strings.CutSuffix(c.For, "-9.1")
			o.WithoutLost, o.NewValkey = c.AcceptDataLoss, newValkey
			o.WhileFollowing = c.AcceptDataLoss
			contents, err := backup.Export(ctx, source, to, rdb.Dialect(dialect), o)
			if err == nil {
				fmt.Printf("Exported %s to %s.\n", describeKeys(contents), c.To)
			}
			return err
		})
	})
}
