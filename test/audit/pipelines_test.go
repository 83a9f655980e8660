package audit

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// abandon sends a long pipeline of appends to some new lists, and closes the connection. It then appends
// to each list through the same gateway. Those later appends must stay the last. It returns their lists.
func (tr *traffic) abandon(c *conn) (judged []string) {
	leaver, err := dial(c.RemoteAddr().String())
	if err != nil {
		return nil
	}
	defer leaver.Close()
	name := tr.unique()
	var lists []string
	for i := range []int{1, 4, 40}[random.IntN(3)] {
		lists = append(lists, fmt.Sprint("left:", name, i))
	}
	var commands [][]string
	for i := range []int{10, 500, 3000, 20_000}[random.IntN(4)] {
		commands = append(commands, cmd("APPEND", lists[i%len(lists)], fmt.Sprint(i, ";")))
	}
	hidden := random.IntN(3) == 0
	if hidden {
		commands = commands[:10]
		padding := strings.Repeat(";", 1000)
		for i := range []int{3000, 3000, 16_000}[random.IntN(3)] {
			commands = append(commands, cmd("SET", lists[i%len(lists)], padding))
		}
	}
	if !leaver.do("PING").ok() {
		return nil
	}
	request := encode(commands...)
	if hidden {
		// This fills the sockets, or even what a gateway reads ahead, so the close may stay behind bytes that have not been sent.
		_ = leaver.SetDeadline(time.Now().Add(300 * time.Millisecond))
		_, _ = leaver.Write(request)
		_ = leaver.Conn.(*net.TCPConn).CloseWrite()
		leaver.Close()
		time.Sleep(100 * time.Millisecond)
	} else {
		_, err := leaver.Write(request)
		time.Sleep(below([]time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond}[random.IntN(3)]))
		if err != nil || !hangUp(leaver.Conn.(*net.TCPConn)) {
			return nil
		}
	}
	for _, name := range lists[:min(len(lists), 4)] {
		if c.do("APPEND", name, "later;").ok() {
			judged = append(judged, name)
		}
	}
	return judged
}

// hangUp ends a connection by a close or a reset, and reports whether the other side's kernel knows that.
func hangUp(socket *net.TCPConn) (known bool) {
	if socket.CloseWrite() != nil {
		return false
	}
	raw, _ := socket.SyscallConn()
	for end := time.Now().Add(5 * time.Second); !known && time.Now().Before(end); time.Sleep(100 * time.Microsecond) {
		_ = raw.Control(func(fd uintptr) {
			unsent, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			known = err == nil && unsent <= 1 // the close itself counts until it is acknowledged
		})
	}
	if random.IntN(2) == 0 {
		_ = socket.SetLinger(0)
	}
	return socket.Close() == nil && known
}

// climb pipelines 300 increments round ten counters of different tags, while another gateway reads one
// counter and then an earlier one. If every increment succeeds, the earlier can never have been behind.
func (tr *traffic) climb(c *conn, other string) (looks int) {
	const counters, rounds = 10, 30
	observer, err := dial(other)
	if err != nil {
		return 0
	}
	defer observer.Close()
	name := "climb:" + tr.unique()
	var commands [][]string
	for i := range counters * rounds {
		commands = append(commands, cmd("INCR", fmt.Sprint(name, i%counters)))
	}
	answered := make(chan []reply, 1)
	go func() { answered <- c.pipeline(commands...) }()
	var wrong string
	for ; len(answered) == 0 && !observer.broken; looks++ {
		i := 1 + random.IntN(counters-1)
		later, earlier := observer.do("GET", fmt.Sprint(name, i)), observer.do("GET", fmt.Sprint(name, random.IntN(i)))
		if later.ok() && earlier.ok() && !later.null && (earlier.null || earlier.number() < later.number()) {
			wrong = fmt.Sprintf("%s%d was %s, and then an earlier counter was %s", name, i, later.value(), earlier.value())
		}
	}
	replies := <-answered
	if slices.ContainsFunc(replies, func(r reply) bool { return !r.ok() }) {
		return 0
	}
	for i, r := range replies {
		if r.number() != i/counters+1 {
			wrong = fmt.Sprintf("increment %d of %s gave %s", i, name, r.text)
		}
	}
	if wrong != "" {
		tr.t.Error("a pipeline is out of order: " + wrong)
	}
	return looks
}

// Long pipelines across tags are watched, or left by their clients, while shards are slow or lose their leaders.
func TestLongPipelines(t *testing.T) {
	c := startSmallSpread(t)
	var addrs []string
	for _, g := range c.gateways {
		addrs = append(addrs, g.addr)
	}
	var looks atomic.Int64
	left := make(chan string, 1<<20)
	stop := keepActing(t, addrs, func(conn *conn) {
		if random.IntN(2) == 0 {
			looks.Add(int64(c.climb(conn, addrs[random.IntN(len(addrs))])))
			return
		}
		for _, name := range c.abandon(conn) {
			left <- name
		}
	})
	for range 2 {
		for _, fault := range [][2]string{{"pause", "resume"}, {"cut-out", "heal"}, {"crash", "restart"}} {
			leader, followers := c.voters()
			c.sim("slow", "--machine", followers[0], "--delay", "100ms")
			c.do(fault[0], leader)
			briefly()
			c.do(fault[1], leader)
			c.do("slow", followers[0])
			time.Sleep(2 * time.Second)
			// With no majority no reply is sent, which is when a client's close draws no reset.
			c.do("pause", followers[:3]...)
			time.Sleep(1200 * time.Millisecond)
			c.do("resume", followers[:3]...)
			time.Sleep(time.Second)
		}
	}
	stop()
	c.judge()
	lists := len(left)
	each(lists, func(int) {
		name := <-left
		r := patiently(c.addr, "GET", name)
		before, ok := strings.CutSuffix(r.text, "later;")
		if !ok {
			t.Errorf("a closed connection's write landed late: %s has %d bytes, and ends in %q", name, len(r.text), r.text[max(len(r.text)-60, 0):])
			return
		}
		previous := -1
		for item := range strings.FieldsFuncSeq(before, func(r rune) bool { return r == ';' }) {
			n, _ := strconv.Atoi(item)
			if n <= previous {
				t.Errorf("%s has append %d after %d", name, n, previous)
				return
			}
			previous = n
		}
	})
	if t.Logf("%d lists were written after a pipeline was left, and %d looks taken at others", lists, looks.Load()); lists < 100 || looks.Load() < 100 {
		t.Error("unfinished: too few to judge")
	}
}
