package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/spotkv/spotkv/client"
)

// connect stands for client.Dial, so that the examples run without a cluster.
func connect() (context.Context, *client.Client) { return context.Background(), client.InMemory() }

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func ExampleDial() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	kv, err := client.Dial(ctx, client.Options{Seeds: []string{"127.0.0.1:7000"}})
	check(err)
	defer kv.Close()
	check(kv.Set(ctx, "greeting", "hello", 0))
}

func Example_cart() {
	ctx, kv := connect()
	check(kv.HSet(ctx, "cart:7", map[string]string{"noodles": "1", "tea": "1"}))
	_, err := kv.HIncrBy(ctx, "cart:7", "noodles", 2)
	check(err)
	_, err = kv.HDel(ctx, "cart:7", "tea")
	check(err)
	fmt.Println(kv.Expire(ctx, "cart:7", 24*time.Hour))
	fmt.Println(kv.HGetAll(ctx, "cart:7"))
	fmt.Println(kv.HGet(ctx, "cart:7", "tea"))
	// Output:
	// true <nil>
	// map[noodles:3] <nil>
	//  not found
}

func ExampleClient_CompareAndSet() {
	ctx, kv := connect()
	check(kv.Set(ctx, "order:42", "placed", 0))
	for range 2 {
		switch paid, err := kv.CompareAndSet(ctx, "order:42", "placed", "paid", 0); {
		case errors.Is(err, client.ErrNotApplied):
			fmt.Println("nothing happened: try again")
		case errors.Is(err, client.ErrUnknown):
			fmt.Println("it may have happened: repeating it is harmless")
		default:
			fmt.Println(paid, err)
		}
	}
	// Output:
	// true <nil>
	// false <nil>
}

func ExampleClient_SetIfAbsent() {
	ctx, kv := connect()
	fmt.Println(kv.SetIfAbsent(ctx, "lock:42", "first", time.Minute))
	fmt.Println(kv.SetIfAbsent(ctx, "lock:42", "second", time.Minute))
	fmt.Println(kv.CompareAndDelete(ctx, "lock:42", "first"))
	// Output:
	// true <nil>
	// false <nil>
	// true <nil>
}

func ExampleClient_Watch() {
	ctx, kv := connect()
	for attempt := 1; ; attempt++ {
		watch, err := kv.Watch(ctx, "{u7}:credit")
		check(err)
		if attempt == 1 { // someone else gets in between
			_, err = kv.IncrBy(ctx, "{u7}:credit", 5)
			check(err)
		}
		credit, err := kv.Get(ctx, "{u7}:credit")
		check(err)
		replies, err := watch.Commit(ctx, []string{"DEL", "{u7}:credit"}, []string{"INCRBY", "{u7}:spent", credit})
		if fmt.Println(replies, err); !errors.Is(err, client.ErrConflict) {
			break
		}
	}
	// Output:
	// [] a watched key changed
	// [1 5] <nil>
}

func ExampleClient_Eval() {
	ctx, kv := connect()
	const limit = `
		local calls = redis.call('INCR', KEYS[1])
		if calls == 1 then redis.call('EXPIRE', KEYS[1], 60) end
		return calls <= tonumber(ARGV[1]) and 'allowed' or 'refused'`
	fmt.Println(kv.Eval(ctx, limit, []string{"calls:u7"}, "1"))
	fmt.Println(kv.Eval(ctx, limit, []string{"calls:u7"}, "1"))
	// Output:
	// allowed <nil>
	// refused <nil>
}

func ExampleClient_Scan() {
	ctx, kv := connect()
	for _, key := range []string{"cart:1", "cart:2", "order:1"} {
		check(kv.Set(ctx, key, "x", 0))
	}
	var carts []string
	for key, err := range kv.Scan(ctx, "cart:*") {
		check(err)
		carts = append(carts, key)
	}
	slices.Sort(carts)
	fmt.Println(carts)
	// Output: [cart:1 cart:2]
}
