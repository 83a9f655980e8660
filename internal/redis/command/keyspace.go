package command

import (
	"context"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// scanShards is the most shards that one SCAN moves on by.
	scanShards = 256
	// shardsAtOnce is how many shards a command over all of them asks together.
	shardsAtOnce = 64
)

// Keyspace carries out the commands that visit every shard, in bounded steps.
type Keyspace struct {
	Spec cluster.Spec
	// Ask runs one command on a shard and waits. It returns an error reply as an
	// error, and must be safe for concurrent use.
	Ask func(shard cluster.ShardID, write bool, args Args) (resp.Value, error)
}

type scanOptions struct {
	pattern, kind []byte
	count         int
	noValues      bool
}

func parseCursor(arg []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(string(arg), 10, 64)
	if err != nil {
		return 0, Errorf("invalid cursor")
	}
	return cursor, nil
}

func parseScanOptions(args Args, ofHash bool) (scanOptions, error) {
	o := scanOptions{pattern: []byte("*"), count: 10}
	for ; len(args) > 0; args = args[1:] {
		word := args[0]
		if Is(word, "novalues") {
			if o.noValues = true; !ofHash {
				return o, Errorf("NOVALUES option can only be used in HSCAN")
			}
			continue
		}
		if args = args[1:]; len(args) == 0 {
			return o, ErrSyntax
		}
		switch value := args[0]; {
		case Is(word, "match"):
			if o.pattern = value; len(value) > MaxPatternBytes {
				return o, Errorf("the pattern exceeds the limit of %d bytes", MaxPatternBytes)
			}
		case Is(word, "count"):
			n, err := parseInt(value)
			if err != nil {
				return o, err
			}
			if o.count = int(min(n, stepKeys)); n < 1 {
				return o, ErrSyntax
			}
		case Is(word, "type") && !ofHash:
			known := []string{"string", "hash", "list", "set", "zset", "stream"}
			if o.kind = value; !slices.ContainsFunc(known, func(name string) bool { return Is(value, name) }) {
				return o, Errorf("unknown type name '%.128s'", value)
			}
		default:
			return o, ErrSyntax
		}
	}
	return o, nil
}

// appendPage starts the reply to a SCAN or HSCAN.
func appendPage(dst []byte, cursor uint64, items int) []byte {
	return resp.AppendArray(resp.AppendBulk(resp.AppendArray(dst, 2), strconv.FormatUint(cursor, 10)), items)
}

// AppendPage appends the reply to a SCAN.
func AppendPage(dst []byte, cursor uint64, keys Args) []byte {
	dst = appendPage(dst, cursor, len(keys))
	for _, key := range keys {
		dst = resp.AppendBulk(dst, key)
	}
	return dst
}

// Scan takes SCAN's arguments, and returns the next cursor and some keys. A
// cursor is a position in the hash space, so it means the same everywhere, and
// keys that share a hash tag come in one page.
func (k Keyspace) Scan(args Args) (cursor uint64, keys Args, err error) {
	if cursor, err = parseCursor(args[0]); err != nil {
		return 0, nil, err
	}
	o, err := parseScanOptions(args[1:], false)
	if err != nil {
		return 0, nil, err
	}
	shard, from := k.Spec.ShardOf(cursor), cluster.AppendRowPrefix(nil, cursor)
	for first, left, size := shard, o.count, 0; ; {
		step := slices.Concat(Args{[]byte("_scan"), from}, args[1:])
		v, err := k.Ask(shard, false, step)
		if err != nil {
			return 0, nil, err
		}
		if len(v.Items) != 3 {
			return 0, nil, resp.ErrMalformed
		}
		for _, key := range v.Items[2].Items {
			keys, size = append(keys, key.Text), size+len(key.Text)
		}
		if size > MaxReplyBytes {
			return 0, nil, ErrReplySize
		}
		from, left = v.Items[0].Text, left-int(v.Items[1].Int)
		if len(from) == cluster.RowPrefixLen {
			return rowHash(from), keys, nil
		}
		if len(from) > 0 {
			continue // in the middle of a tag
		}
		if shard++; uint32(shard) == k.Spec.Shards {
			return 0, keys, nil
		}
		if left <= 0 || shard-first == scanShards {
			return k.Spec.FirstHash(shard), keys, nil
		}
	}
}

// Keys returns every key that fits a pattern.
func (k Keyspace) Keys(pattern []byte) (all Args, err error) {
	for cursor, size := uint64(0), 0; ; {
		var keys Args
		cursor, keys, err = k.Scan(Words(strconv.FormatUint(cursor, 10), "count", strconv.Itoa(stepKeys), "match", string(pattern)))
		for _, key := range keys {
			size += len(key)
		}
		if size > MaxReplyBytes {
			return nil, ErrReplySize
		}
		if all = append(all, keys...); err != nil || cursor == 0 {
			return all, err
		}
	}
}

// Count returns the number of keys, including expired ones that are not yet swept.
func (k Keyspace) Count() (total int64, err error) {
	counts := make([]int64, k.Spec.Shards)
	err = k.eachShard(func(shard cluster.ShardID) error {
		v, err := k.Ask(shard, false, Words("_count"))
		counts[shard] = v.Int
		return err
	})
	for _, n := range counts {
		total += n
	}
	return total, err
}

// Flush deletes every key. After an error, some may be gone.
func (k Keyspace) Flush() error {
	return k.eachShard(func(shard cluster.ShardID) error {
		for from := []byte(nil); ; {
			v, err := k.Ask(shard, true, Args{[]byte("_flush"), from})
			if from = v.Text; err != nil || len(from) == 0 {
				return err
			}
		}
	})
}

func (k Keyspace) eachShard(do func(cluster.ShardID) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(shardsAtOnce)
	for shard := uint32(0); shard < k.Spec.Shards && failed.Err() == nil; shard++ {
		group.Go(func() error { return do(cluster.ShardID(shard)) })
	}
	return group.Wait()
}
