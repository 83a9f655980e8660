// plain_load floods gateways with plain reads and writes of values that name their key and version, until its standard input ends.
//
// Each key has one writer, on one gateway, so its versions only rise. A read must give a whole value of its own key,
// no older than any that was confirmed or read before it was sent. It prints what spot_load does.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	list              = flag.String("gateways", "", "their addresses")
	password          = flag.String("password", "", "their password")
	count             = flag.Int("keys", 9600, "a multiple of the writers")
	readers           = flag.Int("readers", 192, "connections that read")
	pause             = flag.Duration("pause", 30*time.Millisecond, "between a connection's calls, except in bursts")
	keys              []struct{ sent, floor atomic.Int64 }
	ok, failed, wrong atomic.Int64
	stopped           atomic.Bool
)

const writers = 48

func value(key int, version int64) string {
	sizes := []int{0, 0, 40, 40, 100, 100, 300, 300, 1000, 1000, 1000, 4000, 4200, 9000, 17000, 70000}
	name := fmt.Sprintf("%d:%d:", key, version)
	return strings.Repeat(name, 1+sizes[rand.NewPCG(uint64(key), uint64(version)).Uint64()%16]/len(name))
}

func raise(key int, version int64) {
	for floor := &keys[key].floor; ; {
		if old := floor.Load(); old >= version || floor.CompareAndSwap(old, version) {
			return
		}
	}
}

type client struct {
	address string
	conn    net.Conn
	in      *bufio.Reader
}

// call returns the reply, which is empty for a nil, and whether the command succeeded.
func (c *client) call(words ...string) (string, bool) {
	if c.conn == nil {
		conn, err := net.DialTimeout("tcp", c.address, time.Second)
		if err != nil {
			return fail()
		}
		c.conn, c.in = conn, bufio.NewReader(conn)
		if _, done := c.call("AUTH", *password); !done {
			conn.Close()
			c.conn = nil
			return fail()
		}
	}
	out := fmt.Appendf(nil, "*%d\r\n", len(words))
	for _, w := range words {
		out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(w), w)
	}
	c.conn.SetDeadline(time.Now().Add(40 * time.Second))
	c.conn.Write(out)
	line, err := c.in.ReadString('\n')
	var data []byte
	if err == nil && line[0] == '$' {
		if n, _ := strconv.Atoi(strings.TrimSpace(line[1:])); n >= 0 {
			data = make([]byte, n+2)
			_, err = io.ReadFull(c.in, data)
			data = data[:n]
		}
	}
	if err != nil {
		c.conn.Close()
		c.conn = nil
		time.Sleep(4 * time.Second) // until a write through a lost gateway can no longer land
	}
	if err != nil || line[0] == '-' {
		return fail()
	}
	ok.Add(1)
	return string(data), true
}

func fail() (string, bool) {
	failed.Add(1)
	time.Sleep(50 * time.Millisecond)
	return "", false
}

func (c *client) write(key int) bool {
	version := keys[key].sent.Add(1)
	_, done := c.call("SET", fmt.Sprint("k", key), value(key, version))
	if done {
		raise(key, version)
	}
	return done
}

func (c *client) read(key int) bool {
	floor := keys[key].floor.Load()
	got, done := c.call("GET", fmt.Sprint("k", key))
	if !done {
		return false
	}
	var version int64
	fmt.Sscanf(got, "%d:%d:", new(int), &version)
	if got == value(key, version) && version >= floor && version <= keys[key].sent.Load() {
		raise(key, version)
	} else if wrong.Add(1) < 20 {
		fmt.Printf("BROKEN at %d: k%d had reached version %d, and reads as %d bytes of %.30q\n", time.Now().Unix(), key, floor, len(got), got)
	}
	return true
}

func each(n int, do func(i int, c *client)) {
	gateways := strings.Split(*list, ",")
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { do(i, &client{address: gateways[i%len(gateways)]}) })
	}
	all.Wait()
}

func everyKey(do func(*client, int) bool) {
	each(writers, func(i int, c *client) {
		for key := i; key < len(keys); key += writers {
			for began := time.Now(); !do(c, key); {
				if time.Since(began) > 45*time.Second {
					fmt.Printf("BROKEN: k%d is not served\n", key)
					os.Exit(1)
				}
			}
		}
	})
}

func main() {
	flag.Parse()
	keys = make([]struct{ sent, floor atomic.Int64 }, *count)
	everyKey((*client).write)
	fmt.Println("ready")
	go func() {
		io.Copy(io.Discard, os.Stdin)
		stopped.Store(true)
	}()
	each(writers+*readers, func(i int, c *client) {
		for !stopped.Load() {
			row := rand.N(2) * rand.N(len(keys)/writers) * writers // half go to the hot first row
			if i < writers {
				c.write(row + i)
			} else {
				c.read(row + rand.N(writers))
			}
			if time.Now().Unix()%10 > 3 {
				time.Sleep(*pause)
			}
		}
	})
	everyKey((*client).read)
	fmt.Printf("totals: %d answered, %d failed, %d wrong\n", ok.Load(), failed.Load(), wrong.Load())
	os.Exit(int(min(wrong.Load(), 1)))
}
