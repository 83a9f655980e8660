package client

import (
	"context"
	"slices"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// Watch is the state that some keys had at one time. It needs no closing.
type Watch struct {
	client *Client
	batch  batch
	tokens []byte
}

// Watch notes the state of keys. Read them afterwards,
// then call Commit.
func (c *Client) Watch(ctx context.Context, keys ...string) (*Watch, error) {
	w := &Watch{client: c}
	if _, err := c.admit(&w.batch, append([]string{"exists"}, keys...)); err != nil {
		return nil, err
	}
	tokens, err := command.Watch(c.db, command.Words(keys...), func(tag uint64, write bool, body []byte) ([]byte, error) {
		return c.call(ctx, router.Call{Tag: tag, Write: write, Body: body})
	})
	if err != nil {
		return nil, typed(err)
	}
	w.tokens = slices.Concat(tokens...)
	return w, nil
}

// Commit is Transaction, but fails with ErrConflict if a watched key has changed.
func (w *Watch) Commit(ctx context.Context, commands ...[]string) ([]any, error) {
	asked := len(commands)
	if w.client.once != nil && slices.ContainsFunc(commands, isWrite) {
		commands = append(slices.Clip(commands), w.client.once)
	}
	b, encoded := w.batch, make([][]byte, len(commands))
	request := txn.Request{Exec: true, Watches: w.tokens}
	words, size := 0, len(w.tokens)
	for i := range commands {
		args, err := w.client.admit(&b, commands[i])
		if err != nil {
			return nil, err
		}
		if err := command.CheckQueued(args, w.client.backend.Format()); err != nil {
			return nil, typed(err)
		}
		encoded[i], request.Commands = command.Append(nil, args...), append(request.Commands, args)
		if words, size = words+len(args), size+len(encoded[i]); words > command.MaxArgs || size > command.MaxRequestBytes {
			return nil, typed(command.ErrRequestSize)
		}
	}
	v, err := w.client.run(ctx, &b, command.Transaction(w.tokens, encoded), request)
	if err != nil {
		return nil, err
	}
	if v.Kind == resp.Nil {
		return nil, ErrConflict
	}
	replies, _ := plain(v).([]any)
	return replies[:min(asked, len(replies))], nil
}

// Transaction runs commands on any keys, with nothing in
// between, and returns a reply for each as Do would. As in Redis, a command that
// fails does not stop the others: its reply is a *CommandError.
func (c *Client) Transaction(ctx context.Context, commands ...[]string) ([]any, error) {
	return (&Watch{client: c}).Commit(ctx, commands...)
}
