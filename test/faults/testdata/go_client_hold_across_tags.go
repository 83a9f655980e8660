// The Go client's part of go_client_hold_across_tags.py.
//
//	go_client_hold_across_tags SEEDS get|mget|mset KEY LOST-KEY OTHER-KEY HOLD
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/client"
)

func main() {
	key, lost, other := os.Args[3], os.Args[4], os.Args[5]
	hold, _ := time.ParseDuration(os.Args[6])
	kv, err := client.Dial(context.Background(), client.Options{Seeds: os.Args[1:2], Hold: hold})
	if err != nil {
		log.Fatal(err)
	}
	words := map[string][]string{"get": {"get", lost}, "mget": {"mget", lost, other}, "mset": {"mset", lost, "x", other, "x"}}[os.Args[2]]
	fmt.Println("ready")
	bufio.NewReader(os.Stdin).ReadString('\n') // the lost key's shard is now lost
	var calls atomic.Int64
	var callers sync.WaitGroup
	for range 40 {
		callers.Go(func() {
			for calls.Add(1) <= 80_000 {
				ctx, cancel := context.WithTimeout(context.Background(), 20*time.Millisecond)
				kv.Do(ctx, words...)
				<-ctx.Done()
				cancel()
			}
		})
	}
	callers.Wait()
	time.Sleep(10 * time.Second)
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	if err := kv.Set(ctx, key, "tea", 0); err != nil {
		fmt.Println("Set:", err)
	} else if _, err := kv.Get(ctx, key); err != nil {
		fmt.Println("Get:", err)
	} else if _, err := kv.Do(ctx, "mget", key, other); err != nil {
		fmt.Println("MGET:", err)
	} else {
		fmt.Println("ok")
	}
}
