package clients

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// shoppers is enough for the reclaimed pool to lead some of their shards.
const shoppers = 32

// sessionIndex keeps each user's sessions in a set, so that all of them can be logged out.
func sessionIndex(t *testing.T, addr string) func(int64) {
	client, ctx := connect(t, addr), t.Context()
	var sessions [shoppers][]string
	return func(round int64) {
		for user := range shoppers {
			index, session := fmt.Sprintf("{user%d}:sessions", user), fmt.Sprintf("{user%d}:session:%032d", user, round)
			_, err := client.TxPipelined(ctx, func(pipe redis.Pipeliner) error {
				pipe.Set(ctx, session, "signed in", time.Hour)
				return pipe.SAdd(ctx, index, session).Err()
			})
			check(t, err)
			sessions[user] = append(sessions[user], session)
			listed, err := client.SMembers(ctx, index).Result()
			slices.Sort(listed)
			expect(t, sessions[user])(listed, err)
			// Some sets stay within one row, and others outgrow it.
			if len(listed) > 2*user {
				expect(t, int64(len(listed)+1))(client.Del(ctx, append(listed, index)...).Result())
				expect(t, int64(0))(client.Exists(ctx, listed...).Result())
				sessions[user] = nil
			}
		}
	}
}

// recentOrders keeps each user's latest orders in a list, where a lost or repeated push would show.
func recentOrders(t *testing.T, addr string) func(int64) {
	client, ctx := connect(t, addr), t.Context()
	order := func(n int64) string { return fmt.Sprintf(`{"order":%d,"note":"leave it with the neighbour"}`, n) }
	return func(round int64) {
		for user := range int64(shoppers) {
			key, keep := fmt.Sprint("orders:", user), 1+3*user
			var recent *redis.StringSliceCmd
			_, err := client.Pipelined(ctx, func(pipe redis.Pipeliner) error {
				pipe.LPush(ctx, key, order(round))
				pipe.LTrim(ctx, key, 0, keep-1)
				recent = pipe.LRange(ctx, key, 0, -1)
				return nil
			})
			var want []string
			for n := round; n > max(round-keep, 0); n-- {
				want = append(want, order(n))
			}
			expect(t, want)(recent.Val(), err)
		}
	}
}
