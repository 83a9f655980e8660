// cross_load sends commands, transactions, scripts and pipelines across hash tags, and records them as JSON lines.
// cross_history.py builds and runs it, and cross_check.py judges its record. Its input takes "flood on", "flood off" and "stop".
//
// A log is a key that only gets unique ids appended, so its last value shows the order of its writes. Its name's first letter
// is its form: s is a string, l a list of padded items, and m a string that RENAME moves between two names on different shards.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	gateways          []string
	password          = flag.String("password", "", "")
	scale             = flag.Float64("scale", 1, "how fast clients go")
	flooders          = flag.Int("flooders", 48, "a twentieth of the clients that overload the cluster")
	patient           = flag.Bool("patient", false, "no client gives up early")
	only              = flag.String("only", "", "kinds of client")
	stopped, flooding atomic.Bool
	ids, conns        atomic.Int64
	began             = time.Now()
	mu                sync.Mutex
	out               *json.Encoder
	logs              sync.Map
	slots             [4096]atomic.Int64
	pad               = strings.Repeat(".", 300)
)

const idLen, groups, tokens = 8, 6, 40

type words = []string
type failure string

func now() int64    { return began.UnixMicro() + time.Since(began).Microseconds() }
func newID() string { return fmt.Sprintf("%08d", ids.Add(1)) }

// step is an append that left N ids in a log, or a read of N ids.
type step struct {
	K   string `json:"k"`
	W   bool   `json:"w,omitempty"`
	N   int    `json:"n"`
	Sum uint32 `json:"sum,omitempty"`
}

type op struct {
	F     string  `json:"f"`
	ID    string  `json:"id"`
	Steps []*step `json:"steps,omitempty"`
	St    string  `json:"st"` // ok, nil, err, notapplied, unknown or lost
	Why   string  `json:"why,omitempty"`
	Bad   string  `json:"bad,omitempty"` // what is wrong with the reply by itself
	K     string  `json:"k,omitempty"`
	V     string  `json:"v,omitempty"`
	T0    int64   `json:"t0"`
	T1    int64   `json:"t1"`
	G     string  `json:"g"`
	Conn  int64   `json:"conn"`
	Depth int     `json:"depth"`
	Order bool    `json:"order"`
	cmds  []words
	take  func(any)
}

func record(ops ...*op) {
	mu.Lock()
	defer mu.Unlock()
	for _, o := range ops {
		out.Encode(o)
	}
}

type client struct {
	g         int
	timeout   time.Duration
	abandon   float64
	unordered bool
	c         net.Conn
	r         *bufio.Reader
	conn      int64
	process   string
}

func newClient(i int) *client {
	c := &client{g: i % len(gateways), timeout: 40 * time.Second}
	if !*patient {
		switch rand.IntN(7) {
		case 0:
			c.timeout = time.Second
		case 1:
			c.timeout = 200 * time.Millisecond
		case 2:
			c.abandon = 0.05
		}
	}
	return c
}

func encode(b []byte, cmd words) []byte {
	b = fmt.Appendf(b, "*%d\r\n", len(cmd))
	for _, w := range cmd {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(w), w)
	}
	return b
}

func (c *client) read() (any, error) {
	line, err := c.r.ReadString('\n')
	if err != nil {
		return nil, err
	}
	text := line[1 : len(line)-2]
	n, _ := strconv.Atoi(text)
	switch {
	case line[0] == '+':
		return text, nil
	case line[0] == '-':
		return failure(text), nil
	case line[0] == ':':
		return n, nil
	case n < 0:
		return nil, nil
	case line[0] == '$':
		b := make([]byte, n+2)
		_, err := io.ReadFull(c.r, b)
		return string(b[:n]), err
	}
	items := make([]any, n)
	for i := range items {
		if items[i], err = c.read(); err != nil {
			return nil, err
		}
	}
	return items, nil
}

func (c *client) close() {
	if c.c != nil {
		c.c.Close()
		c.c = nil
	}
}

func (c *client) connect() bool {
	conn, err := net.DialTimeout("tcp", gateways[c.g], time.Second)
	if err == nil {
		c.c, c.r, c.conn = conn, bufio.NewReader(conn), conns.Add(1)
		conn.SetDeadline(time.Now().Add(3 * time.Second))
		name := map[bool]string{true: "impatient:unordered", false: "load:impatient"}[c.unordered]
		conn.Write(encode(encode(encode(nil, words{"AUTH", *password}), words{"CLIENT", "SETNAME", name}), words{"INFO"}))
		c.read()
		c.read()
		reply, _ := c.read()
		if info, _ := reply.(string); regexp.MustCompile(`cluster_format:[3-9]`).MatchString(info) {
			_, pid, _ := strings.Cut(info, "process_id:")
			pid, _, _ = strings.Cut(pid, "\r")
			c.process = fmt.Sprint(c.g, "/", pid)
			return true
		}
		c.close()
	}
	time.Sleep(100 * time.Millisecond)
	return false
}

// send runs ops as one pipeline, and reports false if it could not connect. It never sends one twice.
func (c *client) send(ops ...*op) bool {
	if c.c == nil && !c.connect() {
		return false
	}
	var b []byte
	for _, o := range ops {
		for _, cmd := range o.cmds {
			b = encode(b, cmd)
		}
	}
	wait := c.timeout
	if rand.Float64() < c.abandon {
		wait = time.Duration(200+rand.IntN(8000)) * time.Microsecond
	}
	t0, conn := now(), c.c
	conn.SetDeadline(time.Now().Add(wait))
	go conn.Write(b)
	var err error
	for _, o := range ops {
		o.T0, o.G, o.Conn, o.Depth, o.Order = t0, c.process, c.conn, len(ops), !c.unordered
		var reply any
		for i := 0; i < len(o.cmds) && err == nil; i++ {
			reply, err = c.read()
		}
		text, failed := reply.(failure)
		switch o.Why = string(text); {
		case err != nil:
			c.close()
			o.St, o.Why = "lost", fmt.Sprint(wait, " ", os.IsTimeout(err))
		case strings.HasPrefix(o.Why, "NOTAPPLIED"):
			o.St = "notapplied"
		case strings.HasPrefix(o.Why, "UNKNOWN"):
			o.St = "unknown"
		case failed:
			o.St = "err"
		case reply == nil && o.F == "watch":
			o.St = "nil"
		default:
			o.St = "ok"
			func() {
				defer func() {
					if cause := recover(); cause != nil {
						o.Bad = fmt.Sprintf("%v in %.600v", cause, fmt.Sprint(reply))
					}
				}()
				if o.take != nil {
					o.take(reply)
				}
			}()
		}
		o.T1 = now()
	}
	return true
}

func (c *client) do(ops ...*op) {
	if c.send(ops...) {
		record(ops...)
		if ops[0].St != "ok" {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// pick names a log of one of some slots. A slot moves on to a new log after about 100 appends.
func pick(from, n int, forms string, write bool) string {
	for {
		slot := from + rand.IntN(n)
		form := "sssslm"[slot%6 : slot%6+1]
		if !strings.Contains(forms, form) {
			continue
		}
		count := slots[slot].Load()
		if write {
			count = slots[slot].Add(1)
		}
		name := fmt.Sprint(form, slot, ".", count/100)
		if slot%12 < 3 {
			name = fmt.Sprint(form, "{t", slot/12, "}", name) // some share a tag
		}
		logs.Store(name, true)
		return name
	}
}

func text(reply any) (s string) {
	if items, ok := reply.([]any); ok {
		var b strings.Builder
		for _, item := range items {
			b.WriteString(item.(string)[:idLen])
		}
		return b.String()
	} else if reply != nil {
		s = reply.(string)
	}
	return s
}

func (s *step) saw(value string) { s.N, s.Sum = len(value)/idLen, crc32.ChecksumIEEE([]byte(value)) }

func either(a, b any) string {
	if a != nil && b != nil {
		panic("a renamed key is under both names")
	}
	return text(a) + text(b)
}

const appendMoving = `local k = KEYS[1] if redis.call('EXISTS', KEYS[2]) == 1 then k = KEYS[2] end return redis.call('APPEND', k, ARGV[1])`

// command returns the command for a step, and what takes its reply.
func (s *step) command(id string) (words, func(any)) {
	length := func(r any) { s.N = r.(int) / idLen }
	value := func(r any) { s.saw(text(r)) }
	switch k := s.K; {
	case k[0] == 's' && s.W:
		return words{"APPEND", k, id}, length
	case k[0] == 's':
		return words{"GET", k}, value
	case k[0] == 'l' && s.W:
		return words{"RPUSH", k, id + pad}, func(r any) { s.N = r.(int) }
	case k[0] == 'l':
		return words{"LRANGE", k, "0", "-1"}, value
	case s.W:
		return words{"EVAL", appendMoving, "2", k + "a", k + "b", id}, length
	default:
		return words{"MGET", k + "a", k + "b"}, func(r any) { s.saw(either(r.([]any)[0], r.([]any)[1])) }
	}
}

func steps(from, span, n int, forms string, writes float64) (all []*step) {
	seen := map[string]bool{}
	for range n {
		s := &step{W: rand.Float64() < writes}
		if s.K = pick(from, span, forms, s.W); !seen[s.K] {
			seen[s.K], all = true, append(all, s)
		}
	}
	return all
}

func single(from, span int, forms string, writes float64) *op {
	o := &op{F: "single", ID: newID(), Steps: steps(from, span, 1, forms, writes)}
	cmd, take := o.Steps[0].command(o.ID)
	o.cmds, o.take = []words{cmd}, take
	return o
}

func multi(all []*step) *op {
	o := &op{F: "multi", ID: newID(), Steps: all, cmds: []words{{"MULTI"}}}
	var takes []func(any)
	for _, s := range all {
		cmd, take := s.command(o.ID)
		o.cmds, takes = append(o.cmds, cmd), append(takes, take)
	}
	o.cmds = append(o.cmds, words{"EXEC"})
	o.take = func(r any) {
		for i, take := range takes {
			take(r.([]any)[i])
		}
	}
	return o
}

const anySteps = `local r = {} for i, k in ipairs(KEYS) do
local w, list = ARGV[i + 2] == 'w', k:sub(1, 1) == 'l'
if w and list then r[i] = redis.call('RPUSH', k, ARGV[1] .. ARGV[2]) elseif w then r[i] = redis.call('APPEND', k, ARGV[1])
elseif list then r[i] = redis.call('LRANGE', k, 0, -1) else r[i] = redis.call('GET', k) end end return r`

func script(all []*step) *op {
	o := &op{F: "script", ID: newID(), Steps: all}
	cmd, args := words{"EVAL_RO", anySteps, strconv.Itoa(len(all))}, words{o.ID, pad}
	for _, s := range all {
		if cmd, args = append(cmd, s.K), append(args, map[bool]string{true: "w", false: "r"}[s.W]); s.W {
			cmd[0] = "EVAL"
		}
	}
	o.cmds = []words{append(cmd, args...)}
	o.take = func(r any) {
		for i, s := range all {
			_, take := s.command(o.ID)
			take(r.([]any)[i])
		}
	}
	return o
}

func mget(all []*step) *op {
	cmd := words{"MGET"}
	for _, s := range all {
		cmd = append(cmd, s.K)
	}
	return &op{F: "mget", ID: newID(), Steps: all, cmds: []words{cmd}, take: func(r any) {
		for i, s := range all {
			s.saw(text(r.([]any)[i]))
		}
	}}
}

func rename(from, span int) *op {
	k, ends := pick(from, span, "m", false), []string{"ab", "ba"}[rand.IntN(2)]
	return &op{F: "rename", ID: newID(), cmds: []words{{"RENAME", k + ends[:1], k + ends[1:]}}}
}

// group works on four keys that are only ever set or deleted together.
func group() *op {
	o := &op{ID: newID(), K: fmt.Sprint("g", rand.IntN(groups))}
	cmd := words{[]string{"MSET", "MSET", "MSET", "MGET", "MGET", "MGET", "MGET", "DEL", "EXISTS", "MSETNX"}[rand.IntN(10)]}
	for _, i := range rand.Perm(4) {
		if cmd = append(cmd, fmt.Sprint(o.K, ".", i)); strings.HasPrefix(cmd[0], "MSET") {
			cmd = append(cmd, o.ID)
		}
	}
	o.F, o.cmds = cmd[0], []words{cmd}
	o.take = func(r any) {
		switch o.F {
		case "MGET":
			for _, v := range r.([]any) {
				if o.V = text(v); v != r.([]any)[0] {
					panic("half an MSET or DEL")
				}
			}
		case "DEL", "EXISTS":
			if r.(int)%4 != 0 {
				panic("half an MSET or DEL")
			}
		case "MSETNX":
			if r.(int) == 0 {
				o.St = "nil"
			}
		}
	}
	return o
}

// move passes tokens among three lists or three sets, or counts them.
func move() *op {
	p, kind := rand.Perm(3), []string{"ring", "bag"}[rand.IntN(2)]
	a, b, c := fmt.Sprint(kind, p[0]), fmt.Sprint(kind, p[1]), fmt.Sprint(kind, p[2])
	o := &op{F: "move", ID: newID()}
	switch count := rand.IntN(3) == 0; {
	case count && kind == "ring":
		o.cmds = []words{{"MULTI"}, {"LRANGE", a, "0", "-1"}, {"LRANGE", b, "0", "-1"}, {"LRANGE", c, "0", "-1"}, {"EXEC"}}
	case count:
		o.cmds = []words{{"MULTI"}, {"SUNION", a, b}, {"SMEMBERS", c}, {"SINTER", a, b}, {"EXEC"}}
	case kind == "ring":
		o.cmds = []words{{"LMOVE", a, b, "LEFT", "RIGHT"}}
		return o
	default:
		o.cmds = []words{{"SMOVE", a, b, token(rand.IntN(tokens))}}
		return o
	}
	o.F, o.take = "count", func(r any) {
		seen, n := map[any]bool{}, 0
		for _, part := range r.([]any) {
			for _, t := range part.([]any) {
				seen[t], n = true, n+1
			}
		}
		if n != tokens || len(seen) != tokens {
			panic(fmt.Sprint(n, " tokens, of which ", len(seen), " differ"))
		}
	}
	return o
}

func token(i int) string { return fmt.Sprint(i, pad[:100]) }

func anyOp(from, span int) *op {
	n := 2 + rand.IntN(3)
	switch rand.IntN(14) {
	case 0, 1:
		return multi(steps(from, span, n, "sl", 0.6))
	case 2:
		return multi(steps(from, span, n, "slm", []float64{0, 0.5}[rand.IntN(2)]))
	case 3:
		return script(steps(from, span, n, "sl", []float64{0, 0.6, 0.6}[rand.IntN(3)]))
	case 4, 5:
		return mget(steps(from, span, n+2, "s", 0))
	case 6:
		return rename(from, span)
	case 7, 8:
		return group()
	case 9:
		return move()
	}
	return single(from, span, "slm", 0.5)
}

func (c *client) watch(from, span int) {
	read := mget(steps(from, span, 2, "s", 0))
	first := &op{cmds: []words{append(words{"WATCH"}, read.cmds[0][1:]...)}}
	if !c.send(first, read) {
		return
	}
	if record(read); first.St != "ok" || read.St != "ok" {
		c.close()
		time.Sleep(20 * time.Millisecond)
		return
	}
	o := multi(steps(from, span, 2, []string{"s", "slm"}[rand.IntN(2)], 0.8))
	o.F, o.Steps = "watch", append(append([]*step{}, read.Steps...), o.Steps...) // what it read must still hold at EXEC
	c.do(o)
}

func main() {
	list, path := flag.String("gateways", "", ""), flag.String("out", "", "")
	flag.Parse()
	gateways = strings.Split(*list, ",")
	file, _ := os.Create(*path)
	buffer := bufio.NewWriter(file)
	out = json.NewEncoder(buffer)
	boss := &client{timeout: 20 * time.Second}
	insist := func(o func() *op) *op {
		for range 40 {
			if o := o(); boss.send(o) && o.St == "ok" {
				return o
			}
			time.Sleep(250 * time.Millisecond)
		}
		return nil
	}
	fill := []words{{"MULTI"}, {"DEL", "ring0"}}
	for i := range tokens {
		fill = append(fill, words{"RPUSH", "ring0", token(i)}, words{"SADD", "bag0", token(i)})
	}
	if insist(func() *op { return &op{cmds: append(fill, words{"EXEC"})} }) == nil {
		os.Exit(2)
	}
	var all sync.WaitGroup
	run := func(kind string, n int, pause time.Duration, work func(c *client, i int)) {
		for i := 0; i < n && (*only == "" || strings.Contains(*only, kind)); i++ {
			all.Add(1)
			go func() {
				defer all.Done()
				c := newClient(i)
				for !stopped.Load() {
					work(c, i)
					time.Sleep(time.Duration(rand.Float64() * 2 * float64(pause) / *scale))
				}
				c.close()
			}()
		}
	}
	const ms = time.Millisecond
	run("lone", 24, 50*ms, func(c *client, i int) { c.do(anyOp(0, 48+i%2*96)) })
	run("reader", 6, 8*ms, func(c *client, i int) { c.do(single(0, 48, "s", 0)) })
	run("watch", 6, 60*ms, func(c *client, i int) { c.watch(0, 144) })
	run("pipe", 9, 200*ms, func(c *client, i int) {
		var ops []*op
		mixed, writes := rand.IntN(3) == 0, []float64{0, 0.5, 0.5, 1}[rand.IntN(4)]
		for range 2 + rand.IntN([]int{4, 20, 60}[rand.IntN(3)]) {
			if mixed {
				ops = append(ops, anyOp(0, 144))
			} else {
				ops = append(ops, single(0, 48+i%2*96, "s", writes))
			}
		}
		c.unordered = i == 8
		c.do(ops...)
	})
	run("flood", 20**flooders, 0, func(c *client, i int) {
		if !flooding.Load() {
			c.close()
			time.Sleep(200 * ms)
		} else if c.timeout, c.abandon = 40*time.Second, 0; i%50 == 0 {
			var ops []*op
			for range 200 {
				ops = append(ops, single(144, 3900, "s", 0.7))
			}
			c.do(ops...)
		} else if i%10 == 1 {
			c.do(multi(steps(144, 3900, 3, "s", 0.7)))
		} else {
			c.do(single(144, 3900, "s", 0.7))
		}
	})
	for in := bufio.NewScanner(os.Stdin); in.Scan() && in.Text() != "stop"; {
		flooding.Store(in.Text() == "flood on")
	}
	stopped.Store(true)
	all.Wait()
	time.Sleep(4 * time.Second)
	boss.close()
	unread := 0
	logs.Range(func(k, _ any) bool {
		o := insist(func() *op {
			o := &op{F: "final", K: k.(string)}
			cmd, _ := (&step{K: o.K}).command("")
			o.cmds, o.take = []words{cmd}, func(r any) {
				if o.K[0] == 'm' {
					o.V = either(r.([]any)[0], r.([]any)[1])
				} else {
					o.V = text(r)
				}
			}
			return o
		})
		if o == nil {
			o, unread = &op{F: "final", K: k.(string), St: "unread", Bad: "it cannot be read at the end"}, unread+1
		}
		record(o)
		return unread < 3
	})
	buffer.Flush()
}
