package command

import (
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Census counts each database's keys, and those of them that have an expiry.
type Census = keyspace.Census

// A census is of one of these kinds. Release 0.9 takes the last two for exactKeys.
const (
	// The exact ones leave out every expired key, and read as much as that takes.
	exactKeys, exactExpiring = "false", "true"
	// storedKeys only looks up the shard's counts, which include expired keys that are not yet swept.
	storedKeys = "stored"
	// The quick ones are exact for a shard of up to sampledKeys. For others they give the counts, and work out Expiring from that many.
	quickKeys, quickExpiring = "quick", "sampled"
)

const (
	// countKeysAtOnce bounds a step that only counts.
	countKeysAtOnce = 3000
	sampledKeys     = 256
)

// Census returns each database's Keys that a read would find, and if asked its Expiring. It has to look at
// every key of a shard that holds an expired one, or for Expiring one with an expiry.
func (k Keyspace) Census(expiring bool) (Census, error) {
	if expiring {
		return k.census(exactExpiring)
	}
	return k.census(exactKeys)
}

// QuickCensus is Census at a cost that does not grow with the shards' size. Like Redis, it may count expired keys that are still stored.
// Expiring may be an estimate.
func (k Keyspace) QuickCensus(expiring bool) (Census, error) {
	if expiring {
		return k.census(quickExpiring)
	}
	return k.census(quickKeys)
}

func (k Keyspace) census(kind string) (total Census, err error) {
	var mu sync.Mutex
	err = k.eachShard(func(shard cluster.Range) error {
		var own Census // which is dropped if the shard splits between two steps
		for from, more := []byte(nil), true; more; more = len(from) > 0 {
			v, err := k.Ask(shard.HashRange, false, Args{[]byte("_census"), from, []byte(kind)})
			if err != nil {
				return err
			}
			if len(v.Items) != 1+2*Databases {
				return resp.ErrMalformed
			}
			for db := range own {
				own[db].Keys += v.Items[1+2*db].Int
				own[db].Expiring += v.Items[2+2*db].Int
			}
			from = v.Items[0].Text
		}
		mu.Lock()
		defer mu.Unlock()
		for db := range total {
			total[db].Keys += own[db].Keys
			total[db].Expiring += own[db].Expiring
		}
		return nil
	})
	return total, err
}

// censusStep is "_census from kind". It replies with where to go on, or an empty string, and then its share of a Census.
func censusStep(x *Request, args Args) error {
	var c Census
	var next []byte
	from, kind := args[1], string(args[2])
	due := cluster.Earliest(x.Due, x.NextExpiry)
	wantsExpiring := kind == exactExpiring || kind == quickExpiring
	large := x.Keys > sampledKeys
	switch {
	case len(from) > 0:
		c, next = countSome(x, from, countKeysAtOnce)
	case due == 0, due > x.Now && !wantsExpiring, kind == storedKeys, kind == quickKeys && large:
		c = x.StoredKeys()
	case kind == quickExpiring && large:
		c = sampleExpiring(x)
	default:
		c, next = countSome(x, from, countKeysAtOnce)
	}
	x.Out = resp.AppendBulk(resp.AppendArray(x.Out, 1+2*Databases), next)
	for _, db := range c {
		x.Out = resp.AppendInt(resp.AppendInt(x.Out, db.Keys), db.Expiring)
	}
	return nil
}

// countSome counts the live ones among about so many keys, and returns where to go on.
func countSome(x *Request, from []byte, keys int) (c Census, next []byte) {
	next = x.Walk(from, x.Span.Hi, keys, func(h *keyspace.Head) {
		if h.Class == keyspace.KeyRows && h.Exists() {
			c[h.DB].Keys++
			c[h.DB].Expiring += int64(codec.Flag(h.Expiry != 0))
		}
	})
	return c, next
}

// sampleExpiring takes the shard's first keys for a sample, since their order is that of their hashes.
func sampleExpiring(x *Request) Census {
	var sample Census
	x.Walk(nil, x.Span.Hi, sampledKeys, func(h *keyspace.Head) {
		if h.Class == keyspace.KeyRows {
			sample[h.DB].Keys++
			sample[h.DB].Expiring += int64(codec.Flag(h.Stored.Expiry != 0))
		}
	})
	c := x.StoredKeys()
	for db := range c {
		c[db].Expiring = c[db].Keys * sample[db].Expiring / max(sample[db].Keys, 1)
	}
	return c
}
