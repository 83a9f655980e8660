package client

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func text(v resp.Value, err error) (string, error) {
	if err == nil && v.Kind == resp.Nil {
		err = ErrNotFound
	}
	if err != nil {
		return "", err
	}
	return string(v.Text), nil
}

func integer(v resp.Value, err error) (int64, error) { return v.Int, err }

// happened reads a reply of OK or 1, against nil or 0.
func happened(v resp.Value, err error) (bool, error) { return v.Kind == resp.Simple || v.Int > 0, err }

// millis rounds up, so that a short life is not taken for none.
func millis(d time.Duration) string {
	n := d.Milliseconds()
	if d%time.Millisecond > 0 {
		n++
	}
	return strconv.FormatInt(n, 10)
}

func (c *Client) set(ctx context.Context, ttl time.Duration, words ...string) (bool, error) {
	if ttl != 0 {
		words = append(words, "px", millis(ttl))
	}
	return happened(c.do(ctx, words...))
}

// Get returns a string, or ErrNotFound.
func (c *Client) Get(ctx context.Context, key string) (string, error) {
	return text(c.do(ctx, "get", key))
}

// Set stores a string. With a ttl of zero it never expires.
func (c *Client) Set(ctx context.Context, key, value string, ttl time.Duration) error {
	_, err := c.set(ctx, ttl, "set", key, value)
	return err
}

// SetIfAbsent is Set for a key that does not exist, and reports whether it stored.
func (c *Client) SetIfAbsent(ctx context.Context, key, value string, ttl time.Duration) (bool, error) {
	return c.set(ctx, ttl, "set", key, value, "nx")
}

// CompareAndSet is Set for a key that holds old, and reports whether it stored.
func (c *Client) CompareAndSet(ctx context.Context, key, old, value string, ttl time.Duration) (bool, error) {
	return c.set(ctx, ttl, "set", key, value, "ifeq", old)
}

// CompareAndDelete deletes a key that holds old, and reports whether it did.
func (c *Client) CompareAndDelete(ctx context.Context, key, old string) (bool, error) {
	return happened(c.do(ctx, "delifeq", key, old))
}

// Delete deletes a key, and reports whether it existed.
func (c *Client) Delete(ctx context.Context, key string) (bool, error) {
	return happened(c.do(ctx, "del", key))
}

// Expire sets a key's time to live, and reports whether it existed.
func (c *Client) Expire(ctx context.Context, key string, ttl time.Duration) (bool, error) {
	return happened(c.do(ctx, "pexpire", key, millis(ttl)))
}

// IncrBy adds to an integer, which is zero if absent, and returns the sum.
func (c *Client) IncrBy(ctx context.Context, key string, n int64) (int64, error) {
	return integer(c.do(ctx, "incrby", key, strconv.FormatInt(n, 10)))
}

// HSet sets fields of a hash, and leaves its others alone.
func (c *Client) HSet(ctx context.Context, key string, fields map[string]string) error {
	words := []string{"hset", key}
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		words = append(words, field, fields[field])
	}
	_, err := c.do(ctx, words...)
	return err
}

// HGet returns a field's value, or ErrNotFound.
func (c *Client) HGet(ctx context.Context, key, field string) (string, error) {
	return text(c.do(ctx, "hget", key, field))
}

// HGetAll returns a hash, which is empty if the key is absent.
func (c *Client) HGetAll(ctx context.Context, key string) (map[string]string, error) {
	v, err := c.do(ctx, "hgetall", key)
	if err != nil {
		return nil, err
	}
	fields := make(map[string]string, len(v.Items)/2)
	for i := 1; i < len(v.Items); i += 2 {
		fields[string(v.Items[i-1].Text)] = string(v.Items[i].Text)
	}
	return fields, nil
}

// HDel deletes fields, and counts those that existed.
func (c *Client) HDel(ctx context.Context, key string, fields ...string) (int64, error) {
	return integer(c.do(ctx, append([]string{"hdel", key}, fields...)...))
}

// HIncrBy is IncrBy for a field.
func (c *Client) HIncrBy(ctx context.Context, key, field string, n int64) (int64, error) {
	return integer(c.do(ctx, "hincrby", key, field, strconv.FormatInt(n, 10)))
}

// Eval runs a Lua script atomically. It replies as Do does.
func (c *Client) Eval(ctx context.Context, script string, keys []string, args ...string) (any, error) {
	return c.Do(ctx, slices.Concat([]string{"eval", script, strconv.Itoa(len(keys))}, keys, args)...)
}

// Scan yields the keys that fit a glob pattern, and ends after an error. A key
// that exists throughout is yielded exactly once.
func (c *Client) Scan(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for cursor := uint64(0); ; {
			next, keys, err := c.keyspace(ctx).Scan(command.Words(strconv.FormatUint(cursor, 10), "match", pattern, "count", "1000"))
			if err != nil {
				yield("", typed(err))
				return
			}
			for _, key := range keys {
				if !yield(string(key), nil) {
					return
				}
			}
			if cursor = next; cursor == 0 {
				return
			}
		}
	}
}
