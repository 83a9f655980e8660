// Package rdbtest has real servers write and load RDB files for tests.
package rdbtest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// Valkey is the server that every test can count on in CI.
const Valkey = "valkey-server"

// Programs returns Valkey, and the redis-server programs that SPOTKV_REDIS_SERVERS lists.
func Programs() []string {
	return append([]string{Valkey}, strings.Fields(os.Getenv("SPOTKV_REDIS_SERVERS"))...)
}

// Server is a run of Redis or Valkey on a Unix socket.
type Server struct {
	// File is where it saves.
	File string
	// Version is as Redis counts: 7.02 for 7.2. Valkey 9 has all that Redis 7.4 has.
	Version float64

	t    *testing.T
	conn *redis.Conn
}

// Start runs a server, which first loads a file if one is named. It skips the test without the program.
func Start(t *testing.T, program, file string) *Server {
	if _, err := exec.LookPath(program); err != nil && program == Valkey {
		t.Skip("this needs valkey-server 9 on PATH")
	}
	dir, err := os.MkdirTemp("", "rdb") // t.TempDir can be too long for a socket
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	s := &Server{t: t, File: filepath.Join(dir, "dump.rdb"), Version: 7.04}
	if file != "" {
		must(t, os.Symlink(file, s.File))
	}
	socket := filepath.Join(dir, "s")
	args := []string{"--port", "0", "--unixsocket", socket, "--save", "", "--dir", dir, "--databases", "20", "--loglevel", "warning"}
	version, err := exec.CommandContext(t.Context(), program, "--version").Output()
	must(t, err)
	var major, minor float64
	if _, err := fmt.Sscanf(strings.ReplaceAll(string(version), ".", " "), "Redis server v=%f %f", &major, &minor); err == nil {
		s.Version = (100*major + minor) / 100
	}
	if s.Version >= 7 {
		args = append(args, "--enable-debug-command", "yes")
	}
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	must(t, cmd.Start())
	ended := make(chan struct{})
	go func() { _ = cmd.Wait(); close(ended) }()
	t.Cleanup(func() { <-ended })
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: socket, Protocol: 2, ReadTimeout: time.Minute})
	t.Cleanup(func() { _ = client.Close() })
	for {
		select {
		case <-ended:
			t.Fatalf("%s ended", program)
		case <-time.After(20 * time.Millisecond):
		}
		if _, err := os.Stat(socket); err == nil && client.DBSize(t.Context()).Err() == nil {
			s.conn = client.Conn()
			return s
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Try runs a command.
func (s *Server) Try(args ...any) (any, error) { return s.conn.Do(s.t.Context(), args...).Result() }

// Do runs a command that must succeed.
func (s *Server) Do(args ...any) any {
	s.t.Helper()
	reply, err := s.Try(args...)
	if err != nil {
		s.t.Fatalf("%.40v: %v", args[:min(len(args), 2)], err)
	}
	return reply
}

// Save writes File, and returns its name.
func (s *Server) Save() string {
	s.Do("save")
	return s.File
}

// Keys counts those of all databases.
func (s *Server) Keys() (sum int) {
	for line := range strings.Lines(fmt.Sprint(s.Do("info", "keyspace"))) {
		var db, keys int
		_, _ = fmt.Sscanf(line, "db%d:keys=%d", &db, &keys) // the heading has none
		sum += keys
	}
	return sum
}

// Digest sums up all the data. DEBUG DIGEST leaves out when things expire, so that is added.
func (s *Server) Digest() string {
	digest := fmt.Sprint(s.Do("debug", "digest"))
	for _, db := range Databases {
		s.Do("select", db)
		for _, key := range []string{"string:expiring", "list:5", "set:large"} {
			if s.Version >= 7 {
				digest += fmt.Sprint(" ", s.Do("pexpiretime", key))
			} else { // to the nearest hour, which expiry is on
				digest += fmt.Sprint(" ", time.Now().Add(time.Duration(s.Do("pttl", key).(int64))*time.Millisecond).Round(time.Hour).UnixMilli())
			}
		}
		for _, key := range []string{"timed:5", "timed:large"} {
			if s.Version >= 7.04 {
				digest += fmt.Sprint(" ", s.Do("hpexpiretime", key, "fields", 4, "m0", "m1", "m2", "m3"))
			}
		}
	}
	s.Do("select", 0)
	for _, key := range streams {
		digest += " " + s.DescribeStream(key)
	}
	return digest
}

// Databases are those that Fill uses.
var Databases = []int{0, 1, 15}

// expiry is in the year 2096.
const expiry = 3_996_000_000_001

// Fill adds every type that spotkv has, in each of its encodings.
func (s *Server) Fill() {
	// An item of each width of integer and of length, and ones that only look like integers.
	items := []any{"", "\x00\xff\r\n", "007", "-0", "1.5", strings.Repeat("z", 63), 0, 12, 13, 127, 128, -1, int64(math.MinInt64), int64(math.MaxInt64)}
	for _, bits := range []int{7, 12, 15, 23, 31} {
		items = append(items, 1<<bits+1, -1<<bits, -1<<bits-1)
	}
	random := rand.NewChaCha8([32]byte{})
	var long []any
	// The packed sizes of the last few lie around the step from two bytes to three.
	for _, n := range []int{64, 300, 4095, 4096, 16377, 16378, 16379} {
		noise := make([]byte, n)
		_, _ = random.Read(noise)
		long = append(long, noise, strings.Repeat("ab", n)[:n])
	}
	for _, db := range Databases {
		s.Do("select", db)
		for i, item := range slices.Concat(items, long) {
			s.Do("set", fmt.Sprint("string:", i), item)
			s.Do("set", item, db)
		}
		s.Do("set", "string:expiring", "soon")
		s.Do("set", "string:long", strings.Repeat("long ", 100_000))
		s.Do("pfadd", "hyperloglog", "a", "b")
		s.add("items", items)
		s.add("long", long)
		s.add("5", numbered("m", 5))
		s.add("large", numbered("m", 3000+db))
		s.add("integers", numbered("", 100))
		s.Do("sadd", "set:32 bits", 1<<20, -1)
		s.Do("sadd", "set:64 bits", 1<<40, -1)
		s.Do("zadd", "zset:scores", "inf", "a", "-inf", "b", 1e300, "c", -0.1, "d", 1<<53, "e", 5e-324, "f")
		for _, key := range []string{"string:expiring", "list:5", "set:large"} {
			s.Do("pexpireat", key, expiry+db)
		}
	}
	s.Do("select", 0)
	s.addStreams(slices.Concat(items, long))
	s.Do("config", "set", "list-compress-depth", 1)
	s.add("compressed", numbered("compressed in memory ", 3000))
	s.Do("config", "set", "list-max-ziplist-size", 100)
	s.Do("config", "set", "hash-max-ziplist-value", 1<<20)
	s.add("packed though long", long)
	if s.Version >= 7 {
		s.Do("debug", "quicklist-packed-threshold", 100)
		s.Do("config", "set", "list-max-ziplist-size", -1)
		s.Do("rpush", "list:plain nodes", "a", strings.Repeat("b", 20_000), "c")
	}
	for key, want := range map[string]string{
		"hash:5": "listpack ziplist", "hash:large": "hashtable", "set:integers": "intset", "set:large": "hashtable",
		"zset:5": "listpack ziplist", "zset:large": "skiplist", "list:large": "quicklist",
	} {
		if got := s.Do("object", "encoding", key).(string); !strings.Contains(want, got) {
			s.t.Fatalf("%s is a %s, so the encoding %s is not tested", key, got, want)
		}
	}
}

func numbered(prefix string, n int) (items []any) {
	for i := range n {
		items = append(items, prefix+strconv.Itoa(i))
	}
	return items
}

// add makes one collection of each type.
func (s *Server) add(name string, items []any) {
	var fields, scored []any
	for i, item := range items {
		fields, scored = append(fields, item, items[len(items)-1-i]), append(scored, float64(i-3)/4, item)
	}
	s.Do(append([]any{"rpush", "list:" + name}, items...)...)
	s.Do(append([]any{"sadd", "set:" + name}, items...)...)
	s.Do(append([]any{"zadd", "zset:" + name}, scored...)...)
	s.Do(append([]any{"hset", "hash:" + name}, fields...)...)
	if s.Version >= 7.04 {
		s.Do(append([]any{"hset", "timed:" + name}, fields...)...)
		for i, item := range items[:3] {
			s.Do("hpexpireat", "timed:"+name, expiry-i*1e9, "fields", 1, item)
		}
	}
}

// AddUnsupported adds what spotkv cannot hold, and returns how many things that is.
func (s *Server) AddUnsupported() int {
	s.Do("setrange", "too long", 5<<20, "x")
	s.Do("sadd", "long member", "fine", strings.Repeat("m", 20_000))
	s.Do("set", strings.Repeat("k", 20_000), "long name")
	s.Do("select", 17)
	s.Do("set", "far", "away")
	s.Do("select", 0)
	if s.Version < 7 {
		return 4
	}
	s.Do("function", "load", "#!lua name=shop\nredis.register_function('one', function() return 1 end)")
	if s.Version < 8 {
		return 5
	}
	s.Do("vadd", "vectors", "values", 2, 1, 2, "e") // of a module that is built in
	return 6
}
