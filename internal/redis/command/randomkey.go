package command

import (
	"math/rand/v2"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// RandomKey returns some key, or nil if there is none. It takes scanShards shards at
// random, or all of a smaller cluster, and draws from their keys.
func (k Keyspace) RandomKey(random *rand.Rand) ([]byte, error) {
	return throughSplits(func() ([]byte, error) { return k.randomKeyOf(k.Map().Ranges(), random) })
}

func (k Keyspace) randomKeyOf(all []cluster.Range, random *rand.Rand) ([]byte, error) {
	for order := (keyspace.Shuffle{Size: len(all), Random: random}); order.Size > 0; {
		shards := make([]cluster.HashRange, min(order.Size, scanShards))
		for i := range shards {
			shards[i] = all[order.Next()].HashRange
		}
		counts, total, err := k.countIn(shards)
		if err != nil {
			return nil, err
		}
		for total > 0 {
			i := 0
			for rank := random.IntN(total); rank >= counts[i]; i++ {
				rank -= counts[i]
			}
			picks, err := k.population(shards[i], counts[i]).Draw(random, 1)
			if err != nil {
				return nil, err
			}
			if len(picks) > 0 {
				return picks[0].Name, nil
			}
			total, counts[i] = total-counts[i], 0 // they have expired, or were just deleted
		}
	}
	return nil, nil
}

// countIn returns how many of the database's keys each of some shards stores, and all of them.
func (k Keyspace) countIn(shards []cluster.HashRange) (counts []int, total int, err error) {
	counts = make([]int, len(shards))
	var group errgroup.Group
	group.SetLimit(shardsAtOnce)
	for i, shard := range shards {
		group.Go(func() error {
			v, err := k.Ask(shard, false, Words("_census", "", storedKeys))
			if err != nil {
				return err
			}
			if len(v.Items) != 1+2*Databases {
				return resp.ErrMalformed
			}
			counts[i] = int(v.Items[1+2*k.DB].Int)
			return nil
		})
	}
	err = group.Wait()
	for _, n := range counts {
		total += n
	}
	return counts, total, err
}

// population returns a shard's keys. Their positions are the slots that it has a part of.
func (k Keyspace) population(shard cluster.HashRange, size int) keyspace.Population {
	first, last := shard.First>>slotBits, shard.Last>>slotBits
	read := func(from, to uint64, offer keyspace.OfferFunc) error {
		next := slotStart(first + from)
		for count := 2 * keyspace.WindowItems; len(next) > 0 && slotOf(next) < first+to; count = min(8*count, keyspace.StepKeys) {
			v, err := k.askScan(shard, next, Words("count", strconv.Itoa(count)))
			if err != nil {
				return err
			}
			for _, key := range v.Items[2].Items {
				if keySlot(key.Text) >= first+to {
					break
				}
				if place := offer(); place != nil {
					place.Name = key.Text
				}
			}
			next = v.Items[0].Text
		}
		return nil
	}
	return keyspace.Population{Size: size, Positions: last + 1 - first, PerWindow: keyspace.WindowItems, Read: read}
}
