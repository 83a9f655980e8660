// Command waiters measures blocking commands and pub/sub on any Redis server, and checks that every job and message
// comes once. Run it through bench/queues.
package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spotkv/spotkv/internal/lab/latency"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

type options struct {
	Case     string        `arg:"" enum:"wake,flow,idle,publish"`
	Addr     []string      `help:"The gateways, over which the clients are spread."`
	Clients  int           `default:"100" help:"Consumers or subscribers."`
	Pop      string        `default:"BRPOP @ 0" help:"What a consumer sends, with @ for the queue and # for its own number."`
	Duration time.Duration `default:"5s"`

	name string
}

func main() {
	o := options{name: fmt.Sprint("q", rand.Uint32())}
	kong.Parse(&o)
	map[string]func(){"wake": o.wake, "flow": o.flow, "idle": o.idle, "publish": o.publish}[o.Case]()
}

// consume starts the consumers, which hand each job's number on.
func (o *options) consume(take func(job int)) {
	for i := range o.Clients {
		c, pop := o.dial(i), strings.Fields(strings.NewReplacer("@", o.name, "#", strconv.Itoa(i)).Replace(o.Pop))
		go func() {
			for {
				if reply := c.do(pop...); reply.Kind != resp.Nil {
					take(lastNumber(reply))
				}
			}
		}()
	}
}

// wake times jobs from before their push until a consumer has them, in turn with plain writes to the same shard.
func (o *options) wake() {
	taken := make(chan int)
	o.consume(func(job int) { taken <- job })
	time.Sleep(time.Second)
	var writes, wakes latency.Histogram
	c := o.dial(0)
	for job, end := 0, time.Now().Add(o.Duration); time.Now().Before(end); job++ {
		time.Sleep(rand.N(time.Millisecond))
		began := time.Now()
		c.do("SET", "{"+o.name+"}plain", strconv.Itoa(job))
		writes.Add(time.Since(began))
		time.Sleep(rand.N(time.Millisecond))
		began = time.Now()
		if c.send("LPUSH", o.name, strconv.Itoa(job)); <-taken != job {
			log.Fatalf("job %d did not come in its turn", job)
		}
		wakes.Add(time.Since(began))
		c.read()
	}
	fmt.Printf("write p50 %v p99 %v; push to job p50 %v p99 %v\n", writes.Quantile(0.5), writes.Quantile(0.99), wakes.Quantile(0.5), wakes.Quantile(0.99))
}

// flow pushes jobs one by one, as fast as they are taken.
func (o *options) flow() {
	const producers, pipeline, backlog = 8, 32, 2048
	var (
		pushed  atomic.Int64
		open    sync.Map
		pushing sync.WaitGroup
	)
	room := make(chan struct{}, backlog)
	o.consume(func(job int) {
		if _, was := open.LoadAndDelete(job); !was {
			log.Fatalf("job %d came twice", job)
		}
		<-room
	})
	began := time.Now()
	for i := range producers {
		pushing.Go(func() {
			for c := o.dial(i); time.Since(began) < o.Duration; {
				c.pipeline(pipeline, func() []string {
					room <- struct{}{}
					job := int(pushed.Add(1))
					open.Store(job, true)
					return []string{"LPUSH", o.name, fmt.Sprintf("%0100d", job)}
				})
			}
		})
	}
	pushing.Wait()
	await(func() bool { return len(room) == 0 })
	fmt.Printf("%.0f jobs a second\n", float64(pushed.Load())/time.Since(began).Seconds())
}

func (o *options) idle() {
	o.consume(func(job int) { log.Fatalf("job %d was never pushed", job) })
	fmt.Println("waiting")
	time.Sleep(o.Duration)
}

// publish has one connection send numbered messages to all subscribers, as fast as they read them.
func (o *options) publish() {
	const pipeline, backlog = 128, 2048
	var heard atomic.Int64
	for i := range o.Clients {
		c := o.dial(i)
		c.do("SUBSCRIBE", o.name)
		go func() {
			for next := 0; lastNumber(c.read()) == next; next++ {
				heard.Add(1)
			}
			log.Fatal("a message did not come in its turn")
		}()
	}
	sent, began := 0, time.Now()
	for c := o.dial(0); time.Since(began) < o.Duration; {
		c.pipeline(pipeline, func() []string {
			sent++
			return []string{"PUBLISH", o.name, fmt.Sprintf("%0100d", sent-1)}
		})
		await(func() bool { return int(heard.Load()) >= (sent-backlog)*o.Clients })
	}
	await(func() bool { return int(heard.Load()) == sent*o.Clients })
	fmt.Printf("%.0f messages a second to each of %d subscribers\n", float64(sent)/time.Since(began).Seconds(), o.Clients)
}

func await(done func() bool) {
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			log.Fatal("a job or a message never came")
		}
	}
}

func lastNumber(v resp.Value) int {
	for len(v.Items) > 0 {
		v = v.Items[len(v.Items)-1]
	}
	n, err := strconv.Atoi(string(v.Text))
	check(err)
	return n
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// conn is a client that ends the program at any error.
type conn struct {
	net.Conn
	unread []byte
}

func (o *options) dial(i int) *conn {
	c, err := net.Dial("tcp", o.Addr[i%len(o.Addr)])
	check(err)
	return &conn{Conn: c}
}

func (c *conn) send(words ...string) {
	_, err := c.Write(resp.AppendCommand(nil, words...))
	check(err)
}

func (c *conn) read() resp.Value {
	for {
		v, rest, err := resp.Parse(c.unread)
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			check(errors.Join(err, v.Err()))
			c.unread = rest
			return v
		}
		c.unread = slices.Grow(c.unread, max(len(c.unread), 8<<10))
		n, err := c.Read(c.unread[len(c.unread):cap(c.unread)])
		check(err)
		c.unread = c.unread[:len(c.unread)+n]
	}
}

func (c *conn) do(words ...string) resp.Value {
	c.send(words...)
	return c.read()
}

func (c *conn) pipeline(n int, next func() []string) {
	var packet []byte
	for range n {
		packet = resp.AppendCommand(packet, next()...)
	}
	_, err := c.Write(packet)
	check(err)
	for range n {
		c.read()
	}
}
