// Command crowd stands in for many gateways: each is a session with connections of
// its own, which reads, or writes, at a low rate. Run it through bench/gateways.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/client"
)

type options struct {
	Seed       string
	SecretFile string
	Gateways   int           `default:"1000"`
	Gap        time.Duration `default:"2s" help:"The time between one gateway's requests."`
	WriteBytes int           `help:"Write values of this size instead of reading."`
	Duration   time.Duration `default:"30s"`
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run())
}

func (o *options) run() error {
	var (
		crowd        errgroup.Group
		sent, failed atomic.Int64
	)
	ctx, cancel := context.WithTimeout(context.Background(), o.Duration)
	defer cancel()
	for range o.Gateways {
		crowd.Go(func() error {
			time.Sleep(rand.N(o.Gap))
			c, err := client.Dial(ctx, client.Options{Seeds: []string{o.Seed}, SecretFile: o.SecretFile})
			if err != nil {
				return err
			}
			defer c.Close()
			for ; ctx.Err() == nil; time.Sleep(o.Gap) {
				sent.Add(1)
				words := []string{"EXISTS", strconv.Itoa(rand.IntN(10_000))}
				if o.WriteBytes > 0 {
					words = []string{"SET", words[1], strings.Repeat("x", o.WriteBytes)}
				}
				if _, err := c.Do(context.Background(), words...); err != nil {
					failed.Add(1)
				}
			}
			return nil
		})
	}
	err := crowd.Wait()
	fmt.Printf("%d requests, of which %d failed\n", sent.Load(), failed.Load())
	return err
}
