package main

import (
	"context"
	"fmt"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

type exportCommand struct {
	To  string      `required:"" placeholder:"FILE.rdb" help:"The file to write, or s3://BUCKET/NAME. It must not exist."`
	For rdb.Dialect `default:"valkey" enum:"valkey,redis" help:"What will load the file: valkey or redis. It matters only if fields of hashes expire, and for rare streams."`
	copyFlags
	s3Flags
	transferFlags `set:"patience_help=one shard"`
}

func (c *exportCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	to, err := backup.OpenNewFile(ctx, c.To, c.options())
	if err != nil {
		return err
	}
	return c.withSource(ctx, func(source backup.Source) error {
		return c.showing(ctx, nil, func(o backup.Options) error {
			contents, err := backup.Export(ctx, source, to, c.For, o)
			if err == nil {
				fmt.Printf("Exported %s to %s.\n", describeKeys(contents), c.To)
			}
			return err
		})
	})
}
