package main

import (
	"context"

	"github.com/spotkv/spotkv/client"
	"github.com/spotkv/spotkv/internal/lab/bench"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// caller is one goroutine's use of a Go client that all share. It has no pipeline, and so sends operations one by one.
type caller struct {
	ctx    context.Context //nolint:containedctx // bench.Conn passes none
	client *client.Client
	value  []byte
}

// dialGoClient is a bench.Dialer. The client is this build's, and runs on the load's cores.
func (s *servers) dialGoClient(ctx context.Context, _ int) (_ bench.Conn, err error) {
	if s.client == nil {
		s.client, err = client.Dial(ctx, client.Options{Seeds: []string{s.seed}, SecretFile: s.secret})
	}
	return &caller{ctx: ctx, client: s.client}, err
}

func (c *caller) Do(ops []bench.Op, reply func(*bench.Op, []byte, error)) error {
	for i := range ops {
		op := &ops[i]
		if op.Kind == bench.Set {
			c.value = loadgen.AppendValue(c.value[:0], op.Salt, op.ID, op.Size)
			reply(op, nil, c.client.Set(c.ctx, op.Key, string(c.value), 0))
			continue
		}
		value, err := c.client.Get(c.ctx, op.Key)
		c.value = append(c.value[:0], value...)
		reply(op, c.value, err)
	}
	return c.ctx.Err()
}

func (c *caller) Close() error { return nil }
