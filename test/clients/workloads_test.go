package clients

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bsm/redislock"
	"github.com/go-redis/redis_rate/v10"
	"github.com/redis/go-redis/v9"
	"github.com/valkey-io/valkey-go"
)

// A pipeline increments each counter twice, so that order within a key is checked too.
const pipelineLen = 64

func counter(t *testing.T, i int) string { return fmt.Sprint(t.Name(), ":count:", i/2) }

func countAfter(round int64, i int) int64 { return 2*round - 1 + int64(i%2) }

func connect(t *testing.T, addr string) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: addr})
	t.Cleanup(func() { client.Close() })
	return client
}

func goRedis(t *testing.T, addr string) func(int64) { return shop(t, connect(t, addr)) }

func goRedisCluster(t *testing.T, addr string) func(int64) {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}})
	t.Cleanup(func() { client.Close() })
	return shop(t, client)
}

func shop(t *testing.T, client redis.UniversalClient) func(int64) {
	ctx := t.Context()
	return func(round int64) {
		pipe := client.Pipeline()
		var counts []*redis.IntCmd
		for i := range pipelineLen {
			counts = append(counts, pipe.Incr(ctx, counter(t, i)))
		}
		_, err := pipe.Exec(ctx)
		check(t, err)
		for i, count := range counts {
			expect(t, countAfter(round, i))(count.Result())
		}

		order, cart := fmt.Sprintf("{%d}:order:%s", round, t.Name()), fmt.Sprintf("{%d}:cart:%s", round, t.Name())
		check(t, client.Watch(ctx, func(tx *redis.Tx) error {
			_, err := tx.TxPipelined(ctx, func(pipe redis.Pipeliner) error {
				pipe.Set(ctx, order, "placed", time.Hour)
				return pipe.HSet(ctx, cart, "tea", round).Err()
			})
			return err
		}, order))
		expect(t, "OK")(client.SetIFEQ(ctx, order, "paid", "placed", time.Hour).Result())
		expect(t, map[string]string{"tea": fmt.Sprint(round)})(client.HGetAll(ctx, cart).Result())
	}
}

func valkeyGo(t *testing.T, addr string) func(int64) {
	ctx := t.Context()
	client, err := valkey.NewClient(valkey.ClientOption{InitAddress: []string{addr}})
	check(t, err)
	t.Cleanup(client.Close)
	if err := client.DoCache(ctx, client.B().Get().Key("cached").Cache(), time.Minute).Error(); !*onValkey && (err == nil || valkey.IsValkeyNil(err)) {
		t.Fatal("a cached read succeeded, though nothing would invalidate it")
	}
	return func(round int64) {
		var commands []valkey.Completed
		for i := range pipelineLen {
			commands = append(commands, client.B().Incr().Key(counter(t, i)).Build())
		}
		for i, reply := range client.DoMulti(ctx, commands...) {
			expect(t, countAfter(round, i))(reply.AsInt64())
		}
		expect(t, 2*round)(client.Do(ctx, client.B().Get().Key(counter(t, 0)).Build()).AsInt64())
	}
}

func locks(t *testing.T, addr string) func(int64) {
	locks, ctx := redislock.New(connect(t, addr)), t.Context()
	return func(round int64) {
		name := fmt.Sprint("lock:", round)
		lock, err := locks.Obtain(ctx, name, time.Minute, nil)
		check(t, err)
		if _, err := locks.Obtain(ctx, name, time.Minute, nil); !errors.Is(err, redislock.ErrNotObtained) {
			t.Fatalf("a second holder got %v", err)
		}
		check(t, lock.Refresh(ctx, time.Minute, nil))
		check(t, lock.Release(ctx))
	}
}

func rateLimits(t *testing.T, addr string) func(int64) {
	limiter := redis_rate.NewLimiter(connect(t, addr))
	return func(round int64) {
		for _, allowed := range []int{1, 1, 0} {
			verdict, err := limiter.Allow(t.Context(), fmt.Sprint(round), redis_rate.PerHour(2))
			check(t, err)
			expect(t, allowed)(verdict.Allowed, nil)
		}
	}
}

func scan(t *testing.T, addr string) func(int64) {
	// The keys are loaded while every other workload starts. By default the library would resend them after 3 s.
	pipe := connect(t, addr).WithTimeout(patience).Pipeline()
	var keys []string
	for i := range 2000 {
		keys = append(keys, fmt.Sprintf("scanned:%04d", i))
		pipe.Set(t.Context(), keys[i], "x", 0)
	}
	_, err := pipe.Exec(t.Context())
	check(t, err)
	return func(int64) {
		listed := strings.Fields(output(t, "valkey-cli", "-u", "redis://"+addr, "--scan", "--pattern", "scanned:*"))
		slices.Sort(listed)
		expect(t, keys)(listed, nil)
	}
}

func benchmark(t *testing.T, addr string) func(int64) {
	return func(int64) {
		results := output(t, "valkey-benchmark", "-u", "redis://"+addr, "-t", "ping,set,get,incr,hset", "-n", "200", "-c", "4", "-r", "500", "--csv")
		expect(t, 7)(strings.Count(results, "\n"), nil) // a header, and two kinds of PING
		// Its own test of MSET has keys of different tags.
		results = output(t, "valkey-benchmark", "-u", "redis://"+addr, "-n", "200", "-c", "4", "-r", "500", "--csv", "mset", "{m}a:__rand_int__", "1", "{m}b:__rand_int__", "2")
		expect(t, 2)(strings.Count(results, "\n"), nil)
		time.Sleep(time.Second) // leave a small machine to the others
	}
}
