package command

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// scanShards is the most shards that one SCAN moves on by.
	scanShards = 256
	// shardsAtOnce is how many shards a command over all of them asks together.
	shardsAtOnce = 64

	// A SCAN cursor is the top cursorBits of a hash. Clients keep it in a signed long
	// or a double, and some print that with 14 digits. The hashes that share a cursor
	// are a slot, and a page ends between slots, unless one is too large for it (page.go).
	cursorBits = 46
	slotBits   = 64 - cursorBits
)

func slotOf(rowKey []byte) uint64 { return keyspace.RowHash(rowKey) >> slotBits }

func slotStart(slot uint64) []byte { return cluster.AppendRowPrefix(nil, slot<<slotBits) }

func startsSlot(rowKey []byte) bool {
	return len(rowKey) == cluster.RowPrefixLen && keyspace.RowHash(rowKey)%(1<<slotBits) == 0
}

// Keyspace carries out the commands that visit every shard, in bounded steps.
type Keyspace struct {
	// Map returns the latest. Only those commands need it.
	Map func() cluster.Map
	// DB is the database of Scan, Keys, RandomKey and FlushDB.
	DB DB
	// Ask runs one command on the shard that is Serving some hashes, and waits. It returns an error reply
	// as an error, and cluster.ErrSplit if there is no such shard. It must be safe for concurrent use.
	Ask func(to cluster.HashRange, write bool, args Args) (resp.Value, error)
	// Dropped, unless it is nil, is told of each name from a reply that Scan has let go of.
	Dropped func(name []byte)
}

const errCursor resp.Error = "ERR invalid cursor"

type scanOptions struct {
	pattern, kind []byte
	count         int
	namesOnly     bool
}

func parseCursor(arg []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(string(arg), 10, 64)
	if err != nil {
		return 0, errCursor
	}
	return cursor, nil
}

// parseScanOptions takes the family that is scanned, or absent for the keys.
func parseScanOptions(args Args, of keyspace.Kind) (scanOptions, error) {
	o := scanOptions{pattern: []byte("*"), count: 10}
	for ; len(args) > 0; args = args[1:] {
		word := args[0]
		switch noValues, noScores := Is(word, "novalues"), Is(word, "noscores"); {
		case noValues && of != keyspace.HashKind:
			return o, Errorf("NOVALUES option can only be used in HSCAN")
		case noScores && of != keyspace.SortedSetKind:
			return o, Errorf("NOSCORES option can only be used in ZSCAN")
		case noValues || noScores:
			o.namesOnly = true
			continue
		}
		if args = args[1:]; len(args) == 0 {
			return o, ErrSyntax
		}
		switch value := args[0]; {
		case Is(word, "match"):
			if o.pattern = value; len(value) > MaxPatternBytes {
				return o, keyspace.PastLimit("the pattern exceeds the limit of %d bytes", MaxPatternBytes)
			}
		case Is(word, "count"):
			n, err := parseInt(value)
			if err != nil {
				return o, err
			}
			if o.count = int(min(n, keyspace.StepKeys)); n < 1 {
				return o, ErrSyntax
			}
		case Is(word, "type") && of == keyspace.Absent:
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

// appendPage starts the reply to a SCAN or one of its kin.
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
// keys that share a hash tag come in one page if they fit.
func (k Keyspace) Scan(args Args) (cursor uint64, keys Args, err error) {
	if cursor, err = parseCursor(args[0]); err != nil {
		return 0, nil, err
	}
	o, err := parseScanOptions(args[1:], keyspace.Absent)
	if err != nil {
		return 0, nil, err
	}
	p := page{slot: cursor % (1 << cursorBits), lo: cursor >> cursorBits, hi: slotParts, dropped: k.Dropped}
	if p.lo >= slotParts {
		return 0, nil, errCursor
	}
	shard, from := k.Map().At(p.slot<<slotBits), slotStart(p.slot)
	for passed, left := 0, o.count; ; {
		v, err := k.askScan(shard.HashRange, from, args[1:])
		if errors.Is(err, cluster.ErrSplit) {
			shard = k.Map().At(max(keyspace.RowHash(from), shard.First))
			continue
		} else if err != nil {
			return 0, nil, err
		}
		for _, key := range v.Items[2].Items {
			if !p.add(key.Text) {
				return p.endBefore(keySlot(key.Text))
			} else if p.size > MaxReplyBytes {
				return 0, nil, ErrReplySize
			}
		}
		from, left = v.Items[0].Text, left-int(v.Items[1].Int)
		if len(from) == 0 {
			if shard.Last == cluster.AllHashes.Last {
				return p.endBefore(0)
			}
			shard, passed = k.Map().At(shard.Last+1), passed+1
			// A slot may lie across two shards.
			if from = shard.Span().Lo; left > 0 && passed < scanShards {
				from = slotStart(slotOf(from))
				continue
			}
		} else if left == o.count && passed < scanShards {
			continue // past deleted rows, or a caller that starts anew after each page would get nowhere
		}
		if startsSlot(from) {
			return p.endBefore(slotOf(from))
		}
	}
}

// askScan returns the three items of scanStep's reply.
func (k Keyspace) askScan(shard cluster.HashRange, from []byte, options Args) (resp.Value, error) {
	v, err := k.Ask(shard, false, k.DB.In(slices.Concat(Args{[]byte("_scan"), from}, options)))
	if err == nil && len(v.Items) != 3 {
		err = resp.ErrMalformed
	}
	return v, err
}

// Keys returns every key that fits a pattern.
func (k Keyspace) Keys(pattern []byte) (all Args, err error) {
	for cursor, size := uint64(0), 0; ; {
		var keys Args
		cursor, keys, err = k.Scan(Words(strconv.FormatUint(cursor, 10), "count", strconv.Itoa(keyspace.StepKeys), "match", string(pattern)))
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

// Count returns the number of keys in all databases.
func (k Keyspace) Count() (total int64, err error) {
	census, err := k.Census(false)
	for _, db := range census {
		total += db.Keys
	}
	return total, err
}

// Flush deletes every key of every database. After an error, some may be gone.
func (k Keyspace) Flush() error { return k.flush([]byte("all")) }

// FlushDB is Flush for one database.
func (k Keyspace) FlushDB() error { return k.flush() }

// flush takes its first step in the shard of a restore's note, so that no key goes while the note stays.
func (k Keyspace) flush(options ...[]byte) error {
	step := func(shard cluster.HashRange, from []byte) ([]byte, error) {
		v, err := k.Ask(shard, true, k.DB.In(append(Args{[]byte("_flush"), from}, options...)))
		return v.Text, err
	}
	var first cluster.HashRange
	rest, err := throughSplits(func() ([]byte, error) {
		first = k.Map().At(cluster.Hash([]byte(keyspace.NoteName))).HashRange
		return step(first, nil)
	})
	if err != nil {
		return err
	}
	return k.eachShard(func(shard cluster.Range) (err error) {
		from := rest
		if shard.HashRange != first {
			from, err = step(shard.HashRange, nil)
		}
		for err == nil && len(from) > 0 {
			from, err = step(shard.HashRange, from)
		}
		return err
	})
}

// throughSplits does something again for as long as it meets a shard that has split.
func throughSplits[T any](do func() (T, error)) (T, error) {
	for {
		if result, err := do(); !errors.Is(err, cluster.ErrSplit) {
			return result, err
		}
	}
}

// eachShard does something for shards that tile the hashes.
func (k Keyspace) eachShard(do func(cluster.Range) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(shardsAtOnce)
	for r := range k.Map().Over(cluster.AllHashes) {
		if failed.Err() != nil {
			break
		}
		group.Go(func() error { return cluster.Cover(k.Map, r.HashRange, do) })
	}
	return group.Wait()
}
