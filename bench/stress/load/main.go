// Load is a small load generator for any Redis server, whose callers can time out, redial and retry.
// Values follow from their keys, so every read is checked. With -rate it is open-loop:
// a request counts as good only if it is answered within -patience of when it was due.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	addr      = flag.String("addr", "", "the server")
	secure    = flag.Bool("tls", false, "use TLS, and accept any certificate")
	conns     = flag.Int("conns", 16, "connections")
	pipe      = flag.Int("pipe", 1, "commands sent together")
	rates     = flag.String("rate", "", "open loop: RATE:SECONDS,RATE:SECONDS,...")
	reads     = flag.Float64("reads", 0, "share of reads")
	keys      = flag.Int64("keys", 100000, "keys")
	fill      = flag.Bool("fill", false, "visit each key once, then end")
	size      = flag.Int("size", 100, "bytes of a value")
	carts     = flag.Bool("carts", false, "values are JSON carts, which compress, and not noise")
	prefix    = flag.String("prefix", "k:", "start of each key; {x} makes one hot tag")
	extra     = flag.String("extra", "", "words after SET's value, such as 'EX 1'")
	duration  = flag.Duration("for", time.Hour, "how long a closed loop lasts")
	every     = flag.Duration("every", 5*time.Second, "between lines")
	patience  = flag.Duration("patience", time.Second, "how late an answer is of use")
	retries   = flag.Int("storm", 0, "after -patience or an error, redial if need be and retry so many times")
	unordered = flag.Bool("unordered", false, "name the connections unordered")
	rdbFile   = flag.String("rdb", "", "write the keys to this RDB file instead. -extra is then when they expire, in ms")
)

// run is what the callers share.
type run struct {
	began time.Time
	// dues has the times at which an open loop's batches are due.
	dues chan time.Time
	// filled counts the keys that -fill has handed out.
	filled atomic.Int64
	tally  tally
}

func main() {
	flag.Parse()
	if *rdbFile != "" {
		if err := writeRDB(); err != nil {
			log.Fatal(err)
		}
		return
	}
	r := &run{dues: make(chan time.Time, 1<<20)}
	callers := make([]*caller, *conns)
	for i := range callers {
		callers[i] = &caller{tally: &r.tally}
		if err := callers[i].dial(); err != nil {
			log.Fatal(err)
		}
	}
	r.began = time.Now()
	var running sync.WaitGroup
	for _, c := range callers {
		running.Go(func() { r.call(c) })
	}
	go func() {
		for range time.Tick(*every) {
			r.tally.printInterval(time.Since(r.began))
		}
	}()
	if *rates != "" {
		r.offer()
	}
	running.Wait()
	r.tally.printTotal(time.Since(r.began))
}

// offer plays -rate.
func (r *run) offer() {
	due := time.Now()
	for step := range strings.SplitSeq(*rates, ",") {
		var rate, seconds float64
		if _, err := fmt.Sscanf(step, "%f:%f", &rate, &seconds); err != nil {
			log.Fatalf("-rate %s: %v", step, err)
		}
		gap := time.Duration(1e9 * float64(*pipe) / rate)
		for end := due.Add(time.Duration(seconds * 1e9)); due.Before(end); due = due.Add(gap) {
			time.Sleep(time.Until(due))
			r.dues <- due
		}
	}
	close(r.dues)
}

// nextDue returns when a free caller's next batch was due, or false at the end.
func (r *run) nextDue() (time.Time, bool) {
	if *rates == "" {
		return time.Now(), time.Since(r.began) < *duration
	}
	for due := range r.dues {
		if time.Since(due) <= *patience/5 { // as a pool's timeout
			return due, true
		}
		r.tally.count("unsent", *pipe)
	}
	return time.Time{}, false
}

func (r *run) call(c *caller) {
	batch := make([]request, *pipe)
	for due, more := r.nextDue(); more; due, more = r.nextDue() {
		first := r.filled.Add(int64(*pipe)) - int64(*pipe)
		if *fill && first >= *keys {
			return
		}
		for i := range batch {
			batch[i] = request{key: rand.Int64N(*keys), read: rand.Float64() < *reads}
			if *fill {
				batch[i].key = min(first+int64(i), *keys-1)
			}
		}
		served := c.exchange(batch, due)
		for try := 0; !served && (*fill || try < *retries); try++ {
			served = c.exchange(batch, due)
		}
	}
}
