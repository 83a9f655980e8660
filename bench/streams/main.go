// Command streams times streams and the GEO commands on one server, with small and large keys, and checks the answers.
//
//	go run ./bench/streams 127.0.0.1:6379
//
// It uses, and deletes, the keys bench:stream and bench:places.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

const stream, places, callers, batch = "bench:stream", "bench:places", 64, 1000

var (
	large = flag.Int("large", 1_000_000, "entries and places in the large keys")
	each  = flag.Duration("for", time.Second, "how long each rate is measured")
	ctx   = context.Background()
	kv    *redis.Client
)

func main() {
	flag.Parse()
	if flag.NArg() != 1 || *large < 2*batch {
		log.Fatal("usage: streams [-large N] [-for DURATION] HOST:PORT, with N at least 2000")
	}
	kv = redis.NewClient(&redis.Options{Addr: flag.Arg(0), PoolSize: callers, MaxRetries: -1, ReadTimeout: time.Minute})
	for _, n := range []int{2 * batch, *large / batch * batch} {
		do("del", stream, places)
		timeStream(n)
		timePlaces(n)
	}
	do("del", stream, places)
}

func do(args ...any) any {
	reply, err := kv.Do(ctx, args...).Result()
	check(err == nil, args[0], err)
	return reply
}

func check(ok bool, what ...any) {
	if !ok {
		log.Fatalln(what...)
	}
}

// rate prints how often a second all callers together get through some work.
func rate(n int, name string, work func(caller int)) {
	var done atomic.Int64
	var running sync.WaitGroup
	began := time.Now()
	for caller := range callers {
		running.Go(func() {
			for ; time.Since(began) < *each; done.Add(1) {
				work(caller)
			}
		})
	}
	running.Wait()
	fmt.Printf("%d\t%s\t%.0f a second\n", n, name, float64(done.Load())/time.Since(began).Seconds())
}

func once(n int, name string, work func()) {
	began := time.Now()
	work()
	fmt.Printf("%d\t%s\t%.1f ms\n", n, name, time.Since(began).Seconds()*1000)
}

func entry(id any) []any { return []any{"xadd", stream, id, "order", rand.Uint64(), "state", "paid"} }

func take(consumer, count int) []redis.XMessage {
	read, err := kv.XReadGroup(ctx, &redis.XReadGroupArgs{Group: "g", Consumer: fmt.Sprint("worker", consumer), Streams: []string{stream, ">"}, Count: int64(count), Block: -1}).Result()
	check(err == nil && len(read[0].Messages) == count, "xreadgroup", err)
	return read[0].Messages
}

func timeStream(n int) {
	once(n, "fill by pipelines of XADD", func() {
		for i := 1; i <= n; {
			pipe := kv.Pipeline()
			for ; pipe.Len() < batch; i++ {
				pipe.Do(ctx, entry(i)...)
			}
			_, err := pipe.Exec(ctx)
			check(err == nil, err)
		}
	})
	do("xgroup", "create", stream, "g", 0)
	once(n, "make half pending", func() {
		for i := range n / 2 / batch {
			take(i%16, batch)
		}
	})
	do("xgroup", "setid", stream, "g", "$")
	rate(n, "XADD, XREADGROUP and XACK", func(caller int) {
		do(entry("*")...)
		check(do("xack", stream, "g", take(caller, 1)[0].ID) == int64(1), "an entry was taken twice")
	})
	rate(n, "XADD", func(int) { do(entry("*")...) })
	rate(n, "XRANGE of 100", func(int) {
		from := 1 + rand.IntN(n-100)
		last := do("xrange", stream, from, "+", "count", 100).([]any)[99].([]any)[0]
		check(last == fmt.Sprint(from+99, "-0"), "xrange", from, last)
	})
	rate(n, "XAUTOCLAIM of 10", func(caller int) {
		from := 1 + rand.IntN(n/2-20)
		next := do("xautoclaim", stream, "g", caller, 0, from, "count", 10).([]any)[0]
		check(next == fmt.Sprint(from+10, "-0"), "xautoclaim", from, next)
	})
	rate(n, "XPENDING", func(int) { check(do("xpending", stream, "g").([]any)[0] == int64(n/2/batch*batch), "xpending") })
	once(n, "XGROUP DELCONSUMER", func() { do("xgroup", "delconsumer", stream, "g", "worker0") })
	once(n, "XTRIM to half", func() { do("xtrim", stream, "maxlen", n/2) })
	once(n, "XGROUP DESTROY", func() { do("xgroup", "destroy", stream, "g") })
	check(do("xlen", stream) == int64(n/2), "xlen")
	do("del", stream)
}

// The places lie in a square of one degree, and a search finds about 25 at either size.
func timePlaces(n int) {
	place := func(i int) []any { return []any{13 + rand.Float64(), 52 + rand.Float64(), strconv.Itoa(i)} }
	once(n, "fill by GEOADD", func() {
		for i := 0; i < n; {
			args := []any{"geoadd", places}
			for end := i + batch; i < end; i++ {
				args = append(args, place(i)...)
			}
			do(args...)
		}
	})
	rate(n, "GEOADD", func(int) { check(do(append([]any{"geoadd", places}, place(rand.IntN(n))...)...) == int64(0), "geoadd") })
	radius := 245_000 / math.Sqrt(float64(n))
	rate(n, "GEOSEARCH for 10", func(int) {
		from := strconv.Itoa(rand.IntN(n))
		nearest := do("geosearch", places, "frommember", from, "byradius", radius, "m", "count", 10).([]any)
		check(slices.Contains(nearest, any(from)), "geosearch", from, nearest)
	})
}
