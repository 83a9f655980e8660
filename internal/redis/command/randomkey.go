package command

import (
	"math/rand/v2"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// RandomKey returns some key, or nil if there is none. It takes scanShards shards at
// random, or all of a smaller cluster, and draws from their keys.
func (k Keyspace) RandomKey(random *rand.Rand) ([]byte, error) {
	return throughSplits(func() ([]byte, error) { return k.randomKeyOf(k.Map().Ranges(), random) })
}

func (k Keyspace) randomKeyOf(all []cluster.Range, random *rand.Rand) ([]byte, error) {
	for order := (shuffle{size: len(all), random: random}); order.size > 0; {
		shards := make([]cluster.HashRange, min(order.size, scanShards))
		for i := range shards {
			shards[i] = all[order.next()].HashRange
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
			picks, err := k.population(shards[i], counts[i]).draw(random, 1)
			if err != nil {
				return nil, err
			}
			if len(picks) > 0 {
				return picks[0].name, nil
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
			v, err := k.Ask(shard, false, Words("_census", "", "stored"))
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
func (k Keyspace) population(shard cluster.HashRange, size int) population {
	first, last := shard.First>>slotBits, shard.Last>>slotBits
	read := func(from, to uint64, offer offerFunc) error {
		next := slotStart(first + from)
		for count := 2 * windowItems; len(next) > 0 && slotOf(next) < first+to; count = min(8*count, stepKeys) {
			v, err := k.askScan(shard, next, Words("count", strconv.Itoa(count)))
			if err != nil {
				return err
			}
			for _, key := range v.Items[2].Items {
				if keySlot(key.Text) >= first+to {
					break
				}
				if place := offer(); place != nil {
					place.name = key.Text
				}
			}
			next = v.Items[0].Text
		}
		return nil
	}
	return population{size: size, positions: last + 1 - first, perWindow: windowItems, read: read}
}
