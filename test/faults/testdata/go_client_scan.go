// The Go client's part of go_scan_passes_a_write.py.
//
//	go_scan_passes_a_write SEEDS scan|get
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spotkv/spotkv/client"
)

func main() {
	background := context.Background()
	kv, err := client.Dial(background, client.Options{Seeds: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	absent := func(key string) bool {
		if os.Args[2] == "get" {
			_, err := kv.Get(background, key)
			return errors.Is(err, client.ErrNotFound)
		}
		for range kv.Scan(background, key) {
			return false // the key, or an error
		}
		return true
	}
	givenUp, late := 0, 0
	for i := range 1000 {
		key := fmt.Sprint("order:", i)
		ctx, cancel := context.WithTimeout(background, 100*time.Microsecond+rand.N(time.Millisecond))
		err := kv.Set(ctx, key, "placed", 0)
		cancel()
		if errors.Is(err, client.ErrUnknown) {
			givenUp++
			if absent(key) {
				time.Sleep(10 * time.Millisecond)
				if _, err := kv.Get(background, key); err == nil {
					late++
				}
			}
		}
		_, _ = kv.Delete(background, key)
	}
	fmt.Println(givenUp, late)
}
