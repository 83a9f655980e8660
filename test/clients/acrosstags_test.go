package clients

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bsm/redislock"
	"github.com/redis/go-redis/v9"
)

// No two keys in this file share a hash tag.

// lockOnTwo takes a courier and a scooter together, or neither.
func lockOnTwo(t *testing.T, addr string) func(int64) {
	client, ctx := connect(t, addr), t.Context()
	locker := redislock.New(client)
	return func(round int64) {
		courier, scooter, spare := fmt.Sprint("courier:", round), fmt.Sprint("scooter:", round), fmt.Sprint("spare:", round)
		lock, err := locker.ObtainMulti(ctx, []string{courier, scooter}, time.Minute, nil)
		check(t, err)
		if _, err := locker.ObtainMulti(ctx, []string{spare, scooter}, time.Minute, nil); !errors.Is(err, redislock.ErrNotObtained) {
			t.Fatalf("a second lock on the scooter: %v", err)
		}
		expect(t, int64(2))(client.Exists(ctx, courier, scooter, spare).Result())
		check(t, lock.Refresh(ctx, time.Minute, nil))
		check(t, lock.Release(ctx))
		expect(t, int64(0))(client.Exists(ctx, courier, scooter, spare).Result())
	}
}

// guestCart renames a cart at login, and then checks it out.
func guestCart(t *testing.T, addr string) func(int64) {
	client, ctx := connect(t, addr), t.Context()
	return func(round int64) {
		guest, cart := fmt.Sprint("cart:guest:", round), fmt.Sprint("cart:user:", round)
		expect(t, int64(2))(client.HSet(ctx, guest, "tea", round, "rice", 1).Result())
		expect(t, true)(client.Expire(ctx, guest, time.Hour).Result())
		expect(t, "OK")(client.Rename(ctx, guest, cart).Result())
		expect(t, int64(0))(client.Exists(ctx, guest).Result())
		expect(t, map[string]string{"tea": fmt.Sprint(round), "rice": "1"})(client.HGetAll(ctx, cart).Result())
		if life, err := client.TTL(ctx, cart).Result(); err != nil || life < time.Hour/2 {
			t.Fatalf("the cart has %v to live: %v", life, err)
		}

		check(t, client.Watch(ctx, func(tx *redis.Tx) error {
			_, err := tx.TxPipelined(ctx, func(pipe redis.Pipeliner) error {
				pipe.DecrBy(ctx, "stock:tea", 2)
				pipe.Rename(ctx, cart, fmt.Sprint("placed:", round))
				return pipe.LPush(ctx, "kitchen", round).Err()
			})
			return err
		}, cart, "stock:tea"))
		expect(t, []any{fmt.Sprint(-2 * round), nil})(client.MGet(ctx, "stock:tea", cart).Result())
		expect(t, fmt.Sprint(round))(client.LMove(ctx, "kitchen", "cooking", "right", "left").Result())
		expect(t, round)(client.LLen(ctx, "cooking").Result())
	}
}
