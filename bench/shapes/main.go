// Command shapes times four commands on different tags at light load: as one ordered pipeline, and as the rounds
// that other designs of ordered pipelines would take. The client plays those rounds on unordered connections.
//
//	go run ./bench/shapes --addr 127.0.0.1:6379
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

const batchSize, keys, readShare, valueBytes = 4, 100_000, 0.7, 1024

// batch has one flag for each command, which is set for a write.
type batch []bool

// design turns a batch into rounds. The commands of a round are sent together.
type design struct {
	name    string
	ordered bool
	rounds  func(batch) []batch
}

var designs = []design{
	{"one command", true, func(b batch) []batch { return []batch{b[:1]} }},
	{"an ordered pipeline", true, func(b batch) []batch { return []batch{b} }},
	{"no order", false, func(b batch) []batch { return []batch{b} }},
	{"one at a time", false, func(b batch) []batch { return slices.Collect(slices.Chunk(b, 1)) }},
	{"each write alone", false, eachWriteAlone},
	{"writes, then reads", false, writesThenReads},
}

// eachWriteAlone sends neighbouring reads together.
func eachWriteAlone(b batch) (rounds []batch) {
	for len(b) > 0 {
		n := slices.Index(b, true)
		if n < 0 {
			n = len(b)
		}
		n = max(n, 1)
		rounds, b = append(rounds, b[:n]), b[n:]
	}
	return rounds
}

// writesThenReads sends all writes with the reads before the first, and then the other reads.
func writesThenReads(b batch) []batch {
	var first, second batch
	for i, write := range b {
		if write || !slices.Contains(b[:i], true) {
			first = append(first, write)
		} else {
			second = append(second, write)
		}
	}
	return []batch{first, second}
}

func main() {
	addr := flag.String("addr", "127.0.0.1:6379", "a gateway")
	clients := flag.Int("clients", 16, "connections")
	rate := flag.Int("rate", 1000, "batches a second, of all connections together")
	length := flag.Duration("duration", 8*time.Second, "how long each design runs")
	flag.Parse()

	for _, d := range designs {
		took := make([][]time.Duration, *clients)
		var running sync.WaitGroup
		for i := range took {
			gap := time.Second * time.Duration(*clients) / time.Duration(*rate)
			running.Go(func() { took[i] = d.play(*addr, gap, *length) })
		}
		running.Wait()
		all := slices.Sorted(slices.Values(slices.Concat(took...)))
		fmt.Printf("%-20s p50 %.2f  p99 %.2f ms\n", d.name, all[len(all)/2].Seconds()*1e3, all[len(all)*99/100].Seconds()*1e3)
	}
}

// play sends batches on one connection, about a gap apart, and returns how long each took.
func (d design) play(addr string, gap, length time.Duration) (took []time.Duration) {
	options := &redis.Options{Addr: addr, PoolSize: 1, MaxRetries: -1}
	if !d.ordered {
		options.ClientName = "unordered"
	}
	client := redis.NewClient(options)
	defer client.Close()
	send(client, batch{false})

	for end := time.Now().Add(length); time.Now().Before(end); {
		time.Sleep(rand.N(2 * gap))
		b := make(batch, batchSize)
		for i := range b {
			b[i] = rand.Float64() >= readShare
		}
		began := time.Now()
		for _, round := range d.rounds(b) {
			send(client, round)
		}
		took = append(took, time.Since(began))
	}
	return took
}

var value = make([]byte, valueBytes)

func send(client *redis.Client, round batch) {
	ctx, pipeline := context.Background(), client.Pipeline()
	for _, write := range round {
		key := "shapes:" + strconv.Itoa(rand.IntN(keys))
		if write {
			pipeline.Set(ctx, key, value, 0)
		} else {
			pipeline.Get(ctx, key)
		}
	}
	replies, _ := pipeline.Exec(ctx) // each reply has its own error
	for _, reply := range replies {
		if err := reply.Err(); err != nil && !errors.Is(err, redis.Nil) {
			log.Fatal(err)
		}
	}
}
