// Command ordercheck loads gateways with counters, and checks that one order of all commands explains every reply.
// A connection that breaks goes on through the next gateway. It exits with 1 if a reply is wrong. bench/trains runs it.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/lab/check"
)

type options struct {
	Addr        []string      `default:"127.0.0.1:6379" help:"The gateways."`
	Connections int           `default:"32"`
	Pipeline    int           `default:"16" help:"The deepest pipeline. A quarter of the connections send none."`
	Keys        int           `default:"20" help:"The counters, of which a few are far busier than the rest."`
	Orders      bool          `help:"Send only MULTIs on a user's key and the same two hot ones."`
	Duration    time.Duration `default:"3s"`

	prefix uint32
	began  time.Time
}

// Orders add to the counters 0 and 1, which nothing else does, so those must stay equal.
const pair = 2

func main() {
	o := options{prefix: rand.Uint32(), began: time.Now()}
	kong.Parse(&o).FatalIfErrorf(o.run())
}

func (o *options) run() error {
	var group errgroup.Group
	histories := make([][]*check.Counting, o.Connections)
	for c := range histories {
		group.Go(func() error {
			for gateway := c; time.Since(o.began) < o.Duration; gateway++ {
				if conn, err := net.Dial("tcp", o.Addr[gateway%len(o.Addr)]); err == nil {
					histories[c] = append(histories[c], o.talk(conn, c/len(o.Addr)%4 == 3)...)
					_ = conn.Close()
				}
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
	}
	_ = group.Wait()
	return o.report(slices.Concat(histories...))
}

func (o *options) report(history []*check.Counting) error {
	var took []time.Duration
	var outcomes [3]int
	warm, counted := o.Duration/3, 0
	for _, c := range history {
		if outcomes[c.Outcome]++; c.Outcome != check.Done {
			continue
		} else if c.Counts[0].Key < pair && c.Counts[0].Value != c.Counts[1].Value {
			return fmt.Errorf("an order has applied in part, before %+v", *c)
		}
		if took = append(took, c.End-c.Start); c.End > warm && c.End <= o.Duration {
			counted++
		}
	}
	if slices.Sort(took); len(took) == 0 {
		return errors.New("nothing was served")
	}
	fmt.Printf("%.0f a second, p50 %.2f ms, p99 %.1f ms, %d served, %d refused, %d unknown\n", float64(counted)/(o.Duration-warm).Seconds(),
		took[len(took)/2].Seconds()*1e3, took[len(took)*99/100].Seconds()*1e3, len(took), outcomes[check.Refused], outcomes[check.Unknown])
	return check.Counters(history)
}

func (o *options) draw(lone bool) (batch []*check.Counting) {
	add := func(counts ...check.Count) {
		batch = append(batch, &check.Counting{Counts: counts, Outcome: check.Unknown})
	}
	order := func(user int) {
		add(check.Count{Key: 0, Adds: true}, check.Count{Key: 1, Adds: true}, check.Count{Key: user, Adds: true})
	}
	count := func() check.Count {
		return check.Count{Key: pair + int(math.Pow(float64(o.Keys+1), rand.Float64())), Adds: rand.IntN(10) < 4}
	}
	switch {
	case o.Orders:
		order(pair + rand.IntN(1e6))
	case lone:
		add(count())
	default:
		for range 1 + rand.IntN(o.Pipeline) {
			switch n := rand.IntN(64); {
			case n == 0:
				order(count().Key)
			case n < 8:
				add(count(), count())
			default:
				add(count())
			}
		}
	}
	return batch
}

// talk sends one pipeline after another, until the time is over or the connection breaks.
func (o *options) talk(conn net.Conn, lone bool) (history []*check.Counting) {
	in := replies{Scanner: bufio.NewScanner(conn)}
	for last := (*check.Counting)(nil); time.Since(o.began) < o.Duration && !in.broken; {
		var out []byte
		batch, start := o.draw(lone), time.Since(o.began)
		for _, c := range batch {
			c.Start, c.Follows, last, out = start, last, c, o.encode(out, c)
		}
		_, _ = conn.Write(out) // reading finds out
		for _, c := range batch {
			c.Outcome = in.read(c.Counts)
			c.End = time.Since(o.began)
		}
		history = append(history, batch...)
	}
	return history
}

func (o *options) encode(out []byte, c *check.Counting) []byte {
	if len(c.Counts) > 1 {
		out = append(out, "MULTI\r\n"...)
	}
	for _, count := range c.Counts {
		name := "GET"
		if count.Adds {
			name = "INCR"
		}
		out = fmt.Appendf(out, "%s c%d:%d\r\n", name, o.prefix, count.Key)
	}
	if len(c.Counts) > 1 {
		out = append(out, "EXEC\r\n"...)
	}
	return out
}

type replies struct {
	*bufio.Scanner
	broken bool
}

func (r *replies) line() string {
	if r.broken = r.broken || !r.Scan(); r.broken {
		return "-UNKNOWN"
	}
	return r.Text()
}

// read fills in the values of one request.
func (r *replies) read(counts []check.Count) check.Outcome {
	line := r.line()
	if len(counts) > 1 {
		for range len(counts) + 1 {
			line = r.line()
		}
		if line[0] == '*' {
			line = r.line()
		}
	}
	for i := range counts {
		if i > 0 {
			line = r.line()
		}
		if line[0] == '$' && line != "$-1" {
			line = r.line()
		}
		if strings.HasPrefix(line, "-NOTAPPLIED") {
			return check.Refused
		} else if line[0] == '-' {
			return check.Unknown
		}
		counts[i].Value, _ = strconv.Atoi(strings.TrimPrefix(line, ":")) // a nil is zero
	}
	return check.Done
}
