package client

import (
	"context"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

func texts(v resp.Value, err error) ([]string, error) {
	if err != nil {
		return nil, err
	}
	all := make([]string, len(v.Items))
	for i, item := range v.Items {
		all[i] = string(item.Text)
	}
	return all, nil
}

func float(v resp.Value, err error) (float64, error) {
	s, err := text(v, err)
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(s, 64)
}

func formatScore(score float64) string { return strconv.FormatFloat(score, 'g', -1, 64) }

// onMembers runs a command that takes a key and members, and replies with a count.
func (c *Client) onMembers(ctx context.Context, name, key string, members []string) (int64, error) {
	return integer(c.do(ctx, append([]string{name, key}, members...)...))
}

// HExpire sets a field's time to live, and reports whether it existed.
func (c *Client) HExpire(ctx context.Context, key, field string, ttl time.Duration) (bool, error) {
	v, err := c.do(ctx, "hpexpire", key, millis(max(ttl, 0)), "fields", "1", field)
	return len(v.Items) == 1 && v.Items[0].Int > 0, err
}

// SAdd adds members to a set, and counts the new ones.
func (c *Client) SAdd(ctx context.Context, key string, members ...string) (int64, error) {
	return c.onMembers(ctx, "sadd", key, members)
}

// SRem removes members from a set, and counts those that were there.
func (c *Client) SRem(ctx context.Context, key string, members ...string) (int64, error) {
	return c.onMembers(ctx, "srem", key, members)
}

// SIsMember reports whether a set has a member.
func (c *Client) SIsMember(ctx context.Context, key, member string) (bool, error) {
	return happened(c.do(ctx, "sismember", key, member))
}

// SMembers returns a set's members in no useful order, or none if the key is absent.
func (c *Client) SMembers(ctx context.Context, key string) ([]string, error) {
	return texts(c.do(ctx, "smembers", key))
}

// Scored is a member of a sorted set.
type Scored struct {
	Member string
	Score  float64
}

func scored(v resp.Value, err error) ([]Scored, error) {
	var all []Scored
	for i := 1; err == nil && i < len(v.Items); i += 2 {
		all = append(all, Scored{Member: string(v.Items[i-1].Text)})
		all[i/2].Score, err = float(v.Items[i], nil)
	}
	return all, err
}

// ZAdd adds members to a sorted set or changes their scores, and counts the new ones.
func (c *Client) ZAdd(ctx context.Context, key string, members ...Scored) (int64, error) {
	var words []string
	for _, m := range members {
		words = append(words, formatScore(m.Score), m.Member)
	}
	return c.onMembers(ctx, "zadd", key, words)
}

// ZRem removes members from a sorted set, and counts those that were there.
func (c *Client) ZRem(ctx context.Context, key string, members ...string) (int64, error) {
	return c.onMembers(ctx, "zrem", key, members)
}

// ZScore returns a member's score, or ErrNotFound.
func (c *Client) ZScore(ctx context.Context, key, member string) (float64, error) {
	return float(c.do(ctx, "zscore", key, member))
}

// ZRange returns the members from rank first to last, both included. Rank 0 has the
// lowest score, and -1 the highest.
func (c *Client) ZRange(ctx context.Context, key string, first, last int) ([]Scored, error) {
	return scored(c.do(ctx, "zrange", key, strconv.Itoa(first), strconv.Itoa(last), "withscores"))
}

// ZRangeByScore returns up to limit members with scores from low to high, both
// included. A negative limit is none.
func (c *Client) ZRangeByScore(ctx context.Context, key string, low, high float64, limit int) ([]Scored, error) {
	return scored(c.do(ctx, "zrangebyscore", key, formatScore(low), formatScore(high), "withscores", "limit", "0", strconv.Itoa(limit)))
}

// LPush adds elements at a list's start, one after another, and returns its length.
func (c *Client) LPush(ctx context.Context, key string, elements ...string) (int64, error) {
	return c.onMembers(ctx, "lpush", key, elements)
}

// RPush adds elements at a list's end, and returns its length.
func (c *Client) RPush(ctx context.Context, key string, elements ...string) (int64, error) {
	return c.onMembers(ctx, "rpush", key, elements)
}

// LPop removes and returns a list's first element, or ErrNotFound.
func (c *Client) LPop(ctx context.Context, key string) (string, error) {
	return text(c.do(ctx, "lpop", key))
}

// RPop removes and returns a list's last element, or ErrNotFound.
func (c *Client) RPop(ctx context.Context, key string) (string, error) {
	return text(c.do(ctx, "rpop", key))
}

// LRange returns the elements from index first to last, both included. The last element is also -1.
func (c *Client) LRange(ctx context.Context, key string, first, last int) ([]string, error) {
	return texts(c.do(ctx, "lrange", key, strconv.Itoa(first), strconv.Itoa(last)))
}

// LTrim keeps only the elements that LRange would return.
func (c *Client) LTrim(ctx context.Context, key string, first, last int) error {
	_, err := c.do(ctx, "ltrim", key, strconv.Itoa(first), strconv.Itoa(last))
	return err
}
