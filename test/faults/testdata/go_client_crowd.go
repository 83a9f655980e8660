// The Go client's part of go_client_crowd.py: many goroutines count on some keys, while one reads another key.
//
//	go_client_crowd SEEDS GOROUTINES KEYS
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/client"
)

func main() {
	callers, _ := strconv.Atoi(os.Args[2])
	keys, _ := strconv.Atoi(os.Args[3])
	kv, err := client.Dial(context.Background(), client.Options{Seeds: os.Args[1:2]})
	if err != nil {
		log.Fatal(err)
	}
	var served, failed atomic.Int64
	var all sync.WaitGroup
	end := time.Now().Add(6 * time.Second)
	for i := range callers {
		all.Go(func() {
			for key := "count:" + strconv.Itoa(i%keys); time.Now().Before(end); {
				ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
				if _, err := kv.Do(ctx, "incr", key); err != nil {
					failed.Add(1)
				} else {
					served.Add(1)
				}
				cancel()
			}
		})
	}
	var reads []time.Duration
	for time.Now().Before(end) {
		began := time.Now()
		kv.Get(context.Background(), "other")
		reads = append(reads, time.Since(began))
		time.Sleep(10 * time.Millisecond)
	}
	all.Wait()
	slices.Sort(reads)
	fmt.Printf(`{"served": %d, "failed": %d, "median_read_ms": %d}`+"\n", served.Load()/6, failed.Load(), reads[len(reads)/2].Milliseconds())
}
