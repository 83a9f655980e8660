package client

import (
	"context"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Watch is the state that some keys had at one time. It needs no closing.
type Watch struct {
	client *Client
	batch  batch
	tokens []byte
}

// Watch notes the state of keys that share a hash tag. Read them afterwards,
// then call Commit.
func (c *Client) Watch(ctx context.Context, keys ...string) (*Watch, error) {
	w := &Watch{client: c}
	if _, err := w.batch.admit(c.db, append([]string{"exists"}, keys...)); err != nil {
		return nil, err
	}
	for _, key := range keys {
		token, err := c.keyspace(ctx, w.batch.place.Hash()).Watch([]byte(key))
		if err != nil {
			return nil, typed(err)
		}
		w.tokens = append(w.tokens, token...)
	}
	return w, nil
}

// Commit is Transaction, but fails with ErrConflict if a watched key has changed.
func (w *Watch) Commit(ctx context.Context, commands ...[]string) ([]any, error) {
	b, encoded := w.batch, make([][]byte, len(commands))
	words, size := 0, len(w.tokens)
	for i := range commands {
		args, err := b.admit(w.client.db, commands[i])
		if err != nil {
			return nil, err
		}
		encoded[i] = command.Append(nil, args...)
		if words, size = words+len(args), size+len(encoded[i]); words > command.MaxArgs || size > command.MaxRequestBytes {
			return nil, typed(command.ErrRequestSize)
		}
	}
	v, err := w.client.run(ctx, &b, command.Transaction(w.tokens, encoded))
	if err != nil {
		return nil, err
	}
	if v.Kind == resp.Nil {
		return nil, ErrConflict
	}
	replies, _ := plain(v).([]any)
	return replies, nil
}

// Transaction runs commands on keys that share a hash tag, with nothing in
// between, and returns a reply for each as Do would. As in Redis, a command that
// fails does not stop the others: its reply is a *CommandError.
func (c *Client) Transaction(ctx context.Context, commands ...[]string) ([]any, error) {
	return (&Watch{client: c}).Commit(ctx, commands...)
}
