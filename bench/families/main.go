// Command families times each family of commands through a gateway and through
// the Go client. Run it through bench/wide, which starts a cluster for it.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/alecthomas/kong"
	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/client"
	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

type options struct {
	Gateway    string        `required:"" placeholder:"HOST:PORT" help:"A gateway."`
	Seed       string        `required:"" placeholder:"HOST:PORT" help:"A node, for the Go client."`
	SecretFile string        `placeholder:"FILE" help:"The secret of the cluster."`
	Callers    int           `default:"16" help:"Callers, each with one request in flight on keys of its own."`
	Sample     time.Duration `default:"500ms" help:"How long each cell of the table is measured."`
	Members    []int         `default:"5,5000,500000" help:"The sizes of sets, sorted sets, lists and hashes with expiring fields. At least 5."`
	Only       bool          `name:"only-collections" help:"Time nothing else."`
	Expiring   int           `default:"1000000" help:"How many keys expire together."`
	Lead       time.Duration `default:"20s" help:"The time allowed for writing those keys."`
}

// A route runs one command, or several as a transaction.
type route func(ctx context.Context, commands ...[]string) (any, error)

func main() {
	var o options
	kong.Parse(&o, kong.Name("bench/wide")).FatalIfErrorf(o.run(context.Background()))
}

func (o *options) run(ctx context.Context) error {
	gateway := redis.NewClient(&redis.Options{Addr: o.Gateway, PoolSize: o.Callers + 1, MaxRetries: -1, ReadTimeout: 30 * time.Second})
	defer gateway.Close()
	dialing, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	direct, err := client.Dial(dialing, client.Options{Seeds: []string{o.Seed}, SecretFile: o.SecretFile})
	if err != nil {
		return err
	}
	defer direct.Close()

	if o.Only {
		return o.collections(ctx, viaGateway(gateway))
	}
	fmt.Println("| Command | Gateway: a second | p50, ms | p99, ms | Go client: a second | p50, ms | p99, ms |\n|---|--:|--:|--:|--:|--:|--:|")
	for _, w := range works() {
		fmt.Printf("| %s |", w.name)
		for _, send := range []route{viaGateway(gateway), viaClient(direct)} {
			took, perSecond, err := o.measure(ctx, send, w, o.Sample)
			if err != nil {
				return fmt.Errorf("%s: %w", w.name, err)
			}
			fmt.Printf(" %.0f | %.2f | %.2f |", perSecond, took.P50, took.P99)
		}
		fmt.Println()
	}
	if err := o.collections(ctx, viaGateway(gateway)); err != nil {
		return err
	}
	return o.expire(ctx, gateway)
}

func viaGateway(gateway *redis.Client) route {
	return func(ctx context.Context, commands ...[]string) (any, error) {
		if len(commands) == 1 {
			return gateway.Do(ctx, args(commands[0])...).Result()
		}
		transaction := gateway.TxPipeline()
		for _, command := range commands {
			transaction.Do(ctx, args(command)...)
		}
		done, err := transaction.Exec(ctx)
		replies := make([]any, len(done))
		for i, command := range done {
			replies[i] = command.(*redis.Cmd).Val()
		}
		return replies, err
	}
}

func args(command []string) []any {
	all := make([]any, len(command))
	for i, word := range command {
		all[i] = word
	}
	return all
}

func viaClient(direct *client.Client) route {
	return func(ctx context.Context, commands ...[]string) (any, error) {
		if len(commands) == 1 {
			return direct.Do(ctx, commands[0]...)
		}
		return direct.Transaction(ctx, commands...)
	}
}

// measure repeats a work from every caller. An error or a wrong reply ends it.
func (o *options) measure(ctx context.Context, send route, w work, length time.Duration) (latency.Summary, float64, error) {
	return o.measureOn(ctx, send, w, length, newTag)
}

// measureOn is measure with a choice of each caller's hash tag.
func (o *options) measureOn(ctx context.Context, send route, w work, length time.Duration, nextTag func() string) (_ latency.Summary, perSecond float64, _ error) {
	commands := make([][][]string, o.Callers)
	for caller := range commands {
		tag := nextTag()
		if w.setup != nil {
			if _, err := send(ctx, bind(w.setup, tag)); err != nil {
				return latency.Summary{}, 0, err
			}
		}
		for _, command := range w.commands {
			commands[caller] = append(commands[caller], bind(command, tag))
		}
	}
	load := loadgen.Load[time.Time]{Draw: func(_ *rand.Rand, due time.Time) time.Time { return due }}
	each := make([]latency.Histogram, o.Callers)
	for caller := range commands {
		var words []string
		load.Callers = append(load.Callers, func(sent []time.Time) error {
			reply, err := send(ctx, commands[caller]...)
			if err != nil {
				return err
			}
			each[caller].Add(time.Since(sent[0]))
			if words = appendWords(words[:0], reply); !w.right(int(each[caller].Total), words) {
				return fmt.Errorf("a wrong reply: %.200q", fmt.Sprint(words))
			}
			return nil
		})
	}
	start := time.Now()
	running, stop := context.WithTimeout(ctx, length)
	defer stop()
	err := load.Run(running, start, loadgen.NewRand())
	var all latency.Histogram
	for i := range each {
		all.Merge(&each[i])
	}
	return all.Summary(), float64(all.Total) / time.Since(start).Seconds(), err
}
