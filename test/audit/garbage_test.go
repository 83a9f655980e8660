package audit

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func noise(n int) []byte {
	b := make([]byte, n)
	source := rand.NewPCG(random.Uint64(), 0)
	for i := range b {
		b[i] = byte(source.Uint64())
	}
	return b
}

// overhear returns what a command sends to a node, as a sample of that protocol.
func overhear(t *testing.T, node string, args ...string) []byte {
	l, err := net.Listen("tcp", nextAddr())
	must(t, err)
	defer l.Close()
	var heard bytes.Buffer
	var wg sync.WaitGroup
	wg.Go(func() {
		from, err := l.Accept()
		if err != nil {
			return
		}
		defer from.Close()
		to, err := net.Dial("tcp", node)
		if err != nil {
			return
		}
		defer to.Close()
		go func() { _, _ = io.Copy(from, to) }()
		_, _ = io.Copy(io.MultiWriter(to, &heard), from)
	})
	out, _ := run(binary, append(args, "--seed", l.Addr().String())...)
	l.Close()
	if wg.Wait(); heard.Len() == 0 {
		t.Fatalf("%v sent nothing: %s", args, out)
	}
	return heard.Bytes()
}

// mangle spoils a real message at a random place.
func mangle(sample []byte) []byte {
	b, at := slices.Clone(sample), random.IntN(len(sample))
	switch random.IntN(5) {
	case 0:
		b[at] ^= 1 << random.IntN(8)
	case 1:
		copy(b[at:], bytes.Repeat([]byte{0xff}, 1+random.IntN(9)))
	case 2:
		copy(b[at:], noise(1+random.IntN(4)))
	case 3:
		b = b[:at]
	default:
		b = append(b[:at], noise(random.IntN(4096))...)
	}
	return b
}

// throw sends bytes and reports whether the other side then hung up.
func throw(addr string, b []byte) bool {
	c, err := dial(addr)
	if err != nil {
		return false
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(replyTimeout))
	_, _ = c.Write(b)
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	_, err = io.Copy(io.Discard, c)
	return !os.IsTimeout(err)
}

// openCluster is started by hand and has no secret, so that garbage gets past any handshake.
// Its traffic goes through two gateways.
type openCluster struct {
	*traffic
	gateway      string
	nodes, pages []string
	pids         map[string]int
	operate      func(args ...string)
	restart      func(name string, by os.Signal)
	judge        func()
}

func startOpenCluster(t *testing.T) openCluster {
	return startOpenClusterWith(t, func(_ string, args []string) *exec.Cmd { return exec.Command(binary, args...) })
}

// startOpenClusterWith starts each node by the command that node makes from its directory and arguments.
func startOpenClusterWith(t *testing.T, node func(dir string, args []string) *exec.Cmd) openCluster {
	needAudit(t)
	dir, pids := workDir(t), map[string]int{}
	var nodes, pages []string
	restarts := map[string]func(os.Signal){}
	start := func(name string, args ...string) string {
		addr, page := nextAddr(), nextAddr()
		end := func(os.Signal) {}
		restarts[name] = func(by os.Signal) {
			end(by)
			log := filepath.Join(dir, fmt.Sprintf("%s-%d.log", name, time.Now().UnixNano()))
			if all := slices.Concat(args, cmd("--listen", addr, "--http", page)); args[0] == "node" {
				pids[name], end = spawnCommand(t, log, node(filepath.Join(dir, "cluster", "disks", name), all))
			} else {
				pids[name], end = spawn(t, log, all...)
			}
		}
		restarts[name](nil)
		t.Cleanup(func() { end(os.Kill) })
		pages = append(pages, page)
		return addr
	}
	for i := range 6 {
		name := fmt.Sprint("node", i)
		args := cmd("node", "--dir", filepath.Join(dir, "cluster", "disks", name), "--name", name, "--pool", name,
			"--zone", fmt.Sprint("zone", i%3), "--memory-mb", fmt.Sprint(nodeMB))
		if i > 0 {
			args = append(args, "--seed", nodes[0])
		}
		nodes = append(nodes, start(name, args...))
	}
	operate := func(args ...string) {
		if out, err := run(binary, append(args, "--seed", nodes[0])...); err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
	}
	operate("init", "--shards", fmt.Sprint(shards), "--machines", "6")
	gateway := start("gateway", "gateway", "--seed", strings.Join(nodes, ","))
	second := start("gateway2", "gateway", "--seed", strings.Join(nodes, ","))
	await(t, "the gateways", time.Minute, func() bool { return once(gateway, "SET", "kept", "yes").ok() && once(second, "GET", "kept").ok() })
	tr := startTraffic(t, dir, gateway, second)
	restart := func(name string, by os.Signal) { restarts[name](by) }
	return openCluster{tr, gateway, nodes, pages, pids, operate, restart, func() {
		operate("wait", "--timeout", "80s")
		tr.finish(nil)
		peaks := map[string]int{}
		for name, pid := range pids {
			budget := nodeMB
			if strings.HasPrefix(name, "gateway") {
				budget = gatewayMB
			}
			peaks[name] = checkMemory(t, name, pid, budget)
		}
		t.Logf("peak MiB: %v", peaks)
	}}
}

func TestGarbageOnEveryPort(t *testing.T) {
	t.Parallel()
	c := startOpenCluster(t)
	samples := map[string][][]byte{c.gateway: {
		encode(cmd("HSET", "junk", "f", "v"), cmd("HSCAN", "junk", "0", "MATCH", "*", "COUNT", "10"), cmd("HRANDFIELD", "junk", "-5")),
		encode(cmd("MULTI"), cmd("SETRANGE", "junk2", "1000", "v"), cmd("GETRANGE", "junk2", "-10", "99"), cmd("EXEC")),
		encode(cmd("HELLO", "3"), cmd("EVAL", "return cjson.encode({string.rep(ARGV[1], 100), KEYS[1]})", "1", "junk3", "v")),
	}}
	talk := [][]byte{overhear(t, c.nodes[0], "status"), overhear(t, c.nodes[0], "locate", "--key", "k")}
	for _, addr := range c.nodes {
		samples[addr] = talk
	}
	for _, addr := range c.pages {
		samples[addr] = [][]byte{[]byte("GET /metrics HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")}
	}
	fixed := [][]byte{
		noise(8 << 20), make([]byte, 8<<20), bytes.Repeat([]byte{0xff}, 8<<20), bytes.Repeat([]byte("a"), 8<<20),
		bytes.Repeat([]byte("*1\r\n"), 1<<20), []byte("*2147483647\r\n"), []byte("*1\r\n$9223372036854775807\r\n"),
		[]byte("*1\r\n$-5\r\n"), []byte("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99999999999\r\n\r\n"),
	}
	var thrown atomic.Int64
	for addr, real := range samples {
		each(len(fixed)+600, func(i int) {
			b := mangle(real[i%len(real)])
			if i < len(fixed) {
				b = fixed[i]
			}
			if thrown.Add(1); !throw(addr, b) {
				t.Errorf("%s did not take and close %.200q", addr, b)
			}
		})
	}
	t.Logf("%d bad inputs on %d ports", thrown.Load(), len(samples))
	checkLimits(t, c.gateway)
	time.Sleep(8 * time.Second)
	c.judge()
}

func TestLargeFramesOnANodePort(t *testing.T) {
	t.Parallel()
	c := startOpenCluster(t)
	announceLargeFrames(c.nodes[1], overhear(t, c.nodes[0], "status"))
	time.Sleep(8 * time.Second)
	c.judge()
}

// announceLargeFrames puts a length of 8 MiB at each early offset of a real message, in
// both byte orders, on many connections. Each sends most of those bytes and then stalls.
func announceLargeFrames(addr string, sample []byte) {
	body := make([]byte, 7<<20)
	for at := range min(len(sample), 64) {
		for _, length := range [][]byte{{0, 0x80, 0, 0}, {0, 0, 0x80, 0}} {
			send := func() (*conn, bool) {
				c, err := dial(addr)
				if err != nil {
					return nil, false
				}
				_ = c.SetDeadline(time.Now().Add(2 * time.Second))
				_, _ = c.Write(slices.Concat(sample[:at], length))
				_, err = c.Write(body)
				return c, err == nil
			}
			var held []*conn
			for taken := true; taken && len(held) < 100; {
				var c *conn
				if c, taken = send(); c != nil {
					held = append(held, c)
				}
			}
			for _, c := range held {
				c.Close()
			}
		}
	}
}

// checkLimits expects an error past each documented limit, on a connection that stays open.
func checkLimits(t *testing.T, addr string) {
	c, err := dial(addr)
	must(t, err)
	defer c.Close()
	large := strings.Repeat("v", 4<<20)
	for name, words := range map[string][]string{
		"key":         {"SET", strings.Repeat("k", 16<<10+1), "v"},
		"value":       {"SET", "kept", large + "v"},
		"append":      {"APPEND", "kept", large},
		"offset":      {"SETRANGE", "kept", "9223372036854775806", "v"},
		"bytes":       {"MSET", "kept", large, "b", large, "c", large, "d", large},
		"words":       append(cmd("DEL"), slices.Repeat(cmd("kept"), 65536)...),
		"pattern":     {"SCAN", "0", "MATCH", strings.Repeat("*a", 200)},
		"source":      {"EVAL", "return 1" + strings.Repeat(" ", 64<<10), "0"},
		"steps":       {"EVAL", "redis.call('DEL', KEYS[1]) while true do end", "1", "kept"},
		"memory":      {"EVAL", "local s = 'v' while true do s = s .. s end", "1", "kept"},
		"recursion":   {"EVAL", "local function f() return 1 + f() end return f()", "1", "kept"},
		"nested code": {"EVAL", "return " + strings.Repeat("{", 30000) + strings.Repeat("}", 30000), "1", "kept"},
		"nested JSON": {"EVAL", "return cjson.decode(ARGV[1])", "1", "kept", strings.Repeat("[", 4<<20)},
		"cycle":       {"EVAL", "local t = {} t[1] = t t[2] = t return t", "1", "kept"},
	} {
		if r := c.do(words...); r.kind != '-' || r.is("UNKNOWN") {
			t.Errorf("past the limit on %s: %c %.200s", name, r.kind, r.text)
		}
		if r := c.do("GET", "kept"); r.text != "yes" {
			t.Errorf("after the limit on %s: %c %.200s", name, r.kind, r.text)
		}
	}
}
