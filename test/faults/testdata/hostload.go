//go:build ignore

// Hostload has the helpers of hosts.py.
//
//	hostload load  FLAGS    an open loop of short pipelines through several gateways; prints one JSON object
//	hostload steal FLAGS    stops and continues processes, until its input is closed
//	hostload tunnel COUNT   carries packets between hosts, and holds them while a host's tunnel does not run
package main

import (
	"bufio"
	"container/heap"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

func main() {
	mode := os.Args[1]
	os.Args = slices.Delete(os.Args, 1, 2)
	map[string]func(){"load": load, "steal": steal, "tunnel": tunnel}[mode]()
}

type host struct {
	pids                 []int
	usual, share         float64
	moodEnds, due, since float64
	stopped              bool
	stolen, longest      float64
}

// steal gives each host slices of an exponential length and pauses of a Pareto length, with a share that drifts.
func steal() {
	spec := flag.String("hosts", "", "SHARE:PID,PID ...")
	slice := flag.Float64("slice", 0.005, "the mean length of a slice")
	inPauses := flag.Float64("in-pauses", 0.3, "the part of the stolen time that comes in pauses")
	longest := flag.Float64("longest", 3, "the longest pause")
	drift := flag.Float64("drift", 0.6, "how far a share drifts either way")
	seed := flag.Uint64("seed", 1, "")
	flag.Parse()
	runtime.LockOSThread()
	priority := int32(10)
	syscall.RawSyscall(syscall.SYS_SCHED_SETSCHEDULER, 0, 1, uintptr(unsafe.Pointer(&priority)))
	rng, start, done := rand.New(rand.NewPCG(*seed, 1)), time.Now(), make(chan bool)
	go func() { io.Copy(io.Discard, os.Stdin); close(done) }()
	var hosts []*host
	for _, word := range strings.Fields(*spec) {
		share, pids, _ := strings.Cut(word, ":")
		h := &host{stopped: true}
		h.usual, _ = strconv.ParseFloat(share, 64)
		for _, pid := range strings.Split(pids, ",") {
			n, _ := strconv.Atoi(pid)
			h.pids = append(h.pids, n)
		}
		hosts = append(hosts, h)
	}
	signal := func(h *host, s syscall.Signal) {
		for _, pid := range h.pids {
			syscall.Kill(pid, s)
		}
	}
	pauses := *inPauses / 0.055
	all := pauses + (1-*inPauses) / *slice
	for {
		select {
		case <-done:
			worst := 0.0
			for _, h := range hosts {
				signal(h, syscall.SIGCONT)
				worst = max(worst, h.longest)
			}
			fmt.Println(worst)
			return
		default:
		}
		h := slices.MinFunc(hosts, func(a, b *host) int { return int(math.Copysign(1, a.due-b.due)) })
		now := time.Since(start).Seconds()
		if wait := h.due - now; wait > 0 {
			nap := syscall.NsecToTimespec(int64(min(wait, 0.05) * 1e9))
			syscall.Nanosleep(&nap, nil)
			continue
		}
		if h.stopped = !h.stopped; h.stopped {
			signal(h, syscall.SIGSTOP)
			length := rng.ExpFloat64() * *slice
			if rng.Float64() < pauses/all {
				length = 0.02 * math.Pow(1-rng.Float64()*(1-math.Pow(0.02 / *longest, 1.5)), -1/1.5)
			}
			h.since, h.due = now, now+min(length, *longest)
			continue
		}
		signal(h, syscall.SIGCONT)
		h.longest = max(h.longest, now-h.since)
		if now >= h.moodEnds {
			h.share, h.moodEnds = min(h.usual*(1-*drift+2**drift*rng.Float64()), 0.85), now+4+8*rng.Float64()
		}
		h.due = now + rng.ExpFloat64()*(1-h.share)/(h.share*all)
	}
}

type second struct {
	Served, Refused, Failed int
	P50, P99, Longest       float64
	took                    []float64
}

type result struct {
	mu       sync.Mutex
	Seconds  []second
	Gateways []second
	All      second
	Errors   map[string]int
	// Failures has the first failed requests, with their times.
	Failures []string
}

var numbers = regexp.MustCompile(`\d+(\.\d+)?`)

func (r *result) note(gateway int, due time.Duration, took float64, what, failure string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	refused := strings.Contains(failure, "the cluster is overloaded")
	for _, s := range []*second{&r.Seconds[int(due/time.Second)], &r.Gateways[gateway], &r.All} {
		switch {
		case failure == "":
			s.Served++
			s.took = append(s.took, took)
		case refused:
			s.Refused++
		default:
			s.Failed++
		}
		s.Longest = max(s.Longest, took)
	}
	if failure != "" {
		r.Errors[numbers.ReplaceAllString(failure, "N")]++
	}
	if (failure != "" && !refused || took > 2000) && len(r.Failures) < 3000 {
		r.Failures = append(r.Failures, fmt.Sprintf("%.3f g%d %.0fms %s %s", due.Seconds(), gateway, took, what, failure))
	}
}

func (s *second) sum() {
	if slices.Sort(s.took); len(s.took) > 0 {
		s.P50, s.P99 = s.took[len(s.took)/2], s.took[len(s.took)*99/100]
	}
}

type conn struct {
	net.Conn
	in *bufio.Reader
}

// reply returns the first error in a reply, or "".
func (c *conn) reply() (failure string, err error) {
	line, err := c.in.ReadString('\n')
	if err != nil {
		return "", err
	}
	n, _ := strconv.Atoi(strings.TrimSpace(line[1:]))
	switch {
	case line[0] == '-':
		return strings.TrimSpace(line[1:]), nil
	case line[0] == '$' && n >= 0:
		_, err = c.in.Discard(n + 2)
	case line[0] == '*':
		for ; n > 0 && err == nil; n-- {
			var f string
			if f, err = c.reply(); failure == "" {
				failure = f
			}
		}
	}
	return failure, err
}

func appendCommand(out []byte, words ...string) []byte {
	out = fmt.Appendf(out, "*%d\r\n", len(words))
	for _, w := range words {
		out = append(append(fmt.Appendf(out, "$%d\r\n", len(w)), w...), "\r\n"...)
	}
	return out
}

func load() {
	addrs := flag.String("addr", "", "gateways, with commas")
	rate := flag.Float64("rate", 146, "operations a second through each")
	seconds := flag.Int("seconds", 20, "")
	depth := flag.Int("pipeline", 4, "the most requests in a round trip")
	reads := flag.Float64("reads", 0.7, "")
	multi := flag.Float64("transactions", 0.05, "the share of writes that go in a MULTI of two")
	keys := flag.Int("keys", 6000, "for each gateway")
	size := flag.Int("bytes", 1024, "")
	uniform := flag.Bool("uniform", false, "and not by Zipf")
	shared := flag.Bool("shared", false, "all gateways have the same keys")
	most := flag.Int("connections", 1024, "for each gateway")
	closed := flag.Bool("closed", false, "each connection sends a whole pipeline when it has its replies, and there is no rate")
	name := flag.String("name", "", "of the connections")
	seed := flag.Uint64("seed", 1, "")
	timeout := flag.Duration("timeout", 10*time.Second, "how long a client waits for the replies to a pipeline")
	flag.Parse()
	gateways := strings.Split(*addrs, ",")
	r := &result{Seconds: make([]second, *seconds), Gateways: make([]second, len(gateways)), Errors: map[string]int{}}
	noise := make([]byte, *size+1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	values, start := string(noise), time.Now()
	var running sync.WaitGroup
	for g, addr := range gateways {
		running.Go(func() {
			rng, places := rand.New(rand.NewPCG(*seed, uint64(g))), make(chan bool, *most)
			var mu sync.Mutex
			var idle []*conn
			key := func() string {
				n, owner := int(math.Exp(rng.Float64()*math.Log(float64(*keys+1))))-1, g
				if *uniform {
					n = rng.IntN(*keys)
				}
				if *shared {
					owner = 0
				}
				return fmt.Sprintf("k%d:%d", owner, n)
			}
			value := func() string { at := rng.IntN(1 << 20); return values[at : at+*size] }
			multis := *rate * *multi * (1 - *reads) / 2
			trips := multis + (*rate-2*multis)/(float64(1+*depth)/2)
			for due := time.Duration(0); ; {
				if due += time.Duration(rng.ExpFloat64() / trips * 1e9); *closed {
					places <- true
					due = time.Since(start)
				}
				if due >= time.Duration(*seconds)*time.Second {
					return
				}
				var out []byte
				var what []string // "" for a reply that does not count
				if rng.Float64() < multis/trips {
					a, b := key(), key()
					out = appendCommand(appendCommand(appendCommand(appendCommand(nil, "MULTI"), "SET", a, value()), "SET", b, value()), "EXEC")
					what = []string{"", "", "", "EXEC " + a + " " + b}
				} else {
					count := 1 + rng.IntN(*depth)
					if *closed {
						count = *depth
					}
					for i := range count {
						k, place := key(), fmt.Sprintf(" %d/%d", i+1, count)
						if rng.Float64() < *reads {
							out, what = appendCommand(out, "GET", k), append(what, "GET "+k+place)
						} else {
							out, what = appendCommand(out, "SET", k, value()), append(what, "SET "+k+place)
						}
					}
				}
				time.Sleep(time.Until(start.Add(due)))
				at := due
				running.Go(func() {
					if !*closed {
						places <- true
					}
					defer func() { <-places }()
					var c *conn
					var err error
					if mu.Lock(); len(idle) > 0 {
						c, idle = idle[len(idle)-1], idle[:len(idle)-1]
					}
					if mu.Unlock(); c == nil {
						c = &conn{}
						if c.Conn, err = net.DialTimeout("tcp", addr, 10*time.Second); err == nil {
							if c.in = bufio.NewReader(c.Conn); *name != "" {
								out, what = append(appendCommand(nil, "CLIENT", "SETNAME", *name), out...), append([]string{""}, what...)
							}
						}
					}
					if err == nil {
						c.SetDeadline(time.Now().Add(*timeout))
						_, err = c.Write(out)
					}
					for _, w := range what {
						failure := ""
						if err == nil {
							failure, err = c.reply()
						}
						if err != nil {
							failure = "LOST " + err.Error()
						}
						if w != "" {
							r.note(g, at, float64((time.Since(start)-at).Microseconds())/1000, w, failure)
						}
					}
					if err == nil {
						mu.Lock()
						idle = append(idle, c)
						mu.Unlock()
					} else if c.Conn != nil {
						c.Close()
					}
				})
			}
		})
	}
	running.Wait()
	for _, list := range [][]second{r.Seconds, r.Gateways} {
		for i := range list {
			list[i].sum()
		}
	}
	r.All.sum()
	json.NewEncoder(os.Stdout).Encode(r)
}

type packet struct {
	due   time.Duration
	order int
	to    int
	bytes []byte
	// arrived means that due includes the receiver's queue.
	arrived bool
}

type packets []packet

func (p packets) Len() int      { return len(p) }
func (p packets) Swap(i, j int) { p[i], p[j] = p[j], p[i] }
func (p *packets) Push(x any)   { *p = append(*p, x.(packet)) }
func (p packets) Less(i, j int) bool {
	return p[i].due < p[j].due || (p[i].due == p[j].due && p[i].order < p[j].order)
}

func (p *packets) Pop() any {
	last := (*p)[len(*p)-1]
	*p = (*p)[:len(*p)-1]
	return last
}

// timetable has the stops of a host's tunnel, as pairs of from and until, and a delay for all that it sends.
type timetable struct {
	stops [][2]time.Duration
	delay time.Duration
	// perByte is its link's speed. It is busy with what it has to send and to receive until out and in.
	perByte, out, in time.Duration
}

// queue returns when a packet has crossed a link, or zero if it is dropped behind 100 ms of others.
func (t *timetable) queue(busy *time.Duration, at time.Duration, bytes int) time.Duration {
	if t.perByte == 0 {
		return at
	} else if at == 0 || *busy-at > 100*time.Millisecond {
		return 0
	}
	*busy = max(*busy, at) + time.Duration(bytes)*t.perByte
	return *busy
}

func (t *timetable) passes(at time.Duration) time.Duration {
	i, _ := slices.BinarySearchFunc(t.stops, at, func(s [2]time.Duration, at time.Duration) int { return int(s[1] - at) })
	if i < len(t.stops) && t.stops[i][0] <= at {
		return t.stops[i][1]
	}
	return at
}

// tunnel has host I, which is 10.7.0.I+1, at descriptor I+3. Each line of its input is "HOST SHARE SLICE DELAY MBIT", with times in seconds.
func tunnel() {
	count, _ := strconv.Atoi(os.Args[1])
	start, tables := time.Now(), make([]atomic.Pointer[timetable], count)
	poll, _ := syscall.EpollCreate1(0)
	for i := range count {
		tables[i].Store(&timetable{})
		syscall.SetNonblock(i+3, true)
		syscall.EpollCtl(poll, syscall.EPOLL_CTL_ADD, i+3, &syscall.EpollEvent{Events: syscall.EPOLLIN, Fd: int32(i)})
	}
	go func() {
		for in := bufio.NewScanner(os.Stdin); in.Scan(); {
			var i int
			var share, slice, delay, mbit float64
			fmt.Sscan(in.Text(), &i, &share, &slice, &delay, &mbit)
			t := &timetable{delay: time.Duration(delay * 1e9)}
			if mbit > 0 {
				t.perByte = time.Duration(8000 / mbit)
			}
			for at, end := time.Since(start), time.Since(start)+5*time.Minute; share > 0 && at < end; {
				from := at + time.Duration(rand.ExpFloat64()*slice*(1-share)/share*1e9)
				at = from + time.Duration(rand.ExpFloat64()*slice*1e9)
				t.stops = append(t.stops, [2]time.Duration{from, at})
			}
			tables[i].Store(t)
		}
		os.Exit(0)
	}()
	runtime.LockOSThread()
	syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), -15)
	var held packets
	events, buffer, order := make([]syscall.EpollEvent, count), make([]byte, 1<<16), 0
	for {
		wait := -1
		if len(held) > 0 {
			wait = int(max(held[0].due-time.Since(start), 0)/time.Millisecond) + 1
		}
		ready, _ := syscall.EpollWait(poll, events, wait)
		for _, e := range events[:max(ready, 0)] {
			for range 64 {
				n, err := syscall.Read(int(e.Fd)+3, buffer)
				if err != nil {
					break
				}
				if to := int(buffer[19]) - 1; buffer[0]>>4 == 4 && to >= 0 && to < count {
					from := tables[e.Fd].Load()
					if left := from.queue(&from.out, time.Since(start), n); left != 0 {
						order++
						heap.Push(&held, packet{from.passes(left) + from.delay, order, to, slices.Clone(buffer[:n]), false})
					}
				}
			}
		}
		for now := time.Since(start); len(held) > 0 && held[0].due <= now; {
			p := heap.Pop(&held).(packet)
			if to := tables[p.to].Load(); p.arrived {
				syscall.Write(p.to+3, p.bytes)
			} else if at := to.queue(&to.in, p.due, len(p.bytes)); at != 0 {
				p.due, p.arrived = to.passes(at), true
				heap.Push(&held, p)
			}
		}
	}
}
