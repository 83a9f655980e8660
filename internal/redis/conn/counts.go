package conn

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// errorCodes are the only labels for errors, since a script can reply with any code.
var errorCodes = [...]string{"other", "ERR", "WRONGTYPE", "NOTAPPLIED", "UNKNOWN", "NOAUTH", "NOPERM", "WRONGPASS", "NOPROTO", "NOSCRIPT", "EXECABORT", "CROSSSLOT", "BUSYKEY"}

// countStripes is how many copies of the counters the connections share, so that processors seldom meet on one.
const countStripes = 16

// commandCounts counts by command.Spec.Number, where zero stands for unknown commands.
type commandCounts struct {
	tallies [countStripes][]tally
	errors  [][len(errorCodes)]atomic.Int64

	mu sync.Mutex
	// absent counts the unknown commands that other servers have, by name.
	absent map[string]int64
}

// maxAbsent bounds those names.
const maxAbsent = 100

// tally is one stripe's count of a command. Only reads hit or miss.
type tally struct{ calls, micros, hits, misses atomic.Int64 }

func (c *commandCounts) of(connection int64, number uint16) *tally {
	return &c.tallies[connection%countStripes][number]
}

// countAnswer takes a command that went to the shards. A read misses if its reply is nil, empty or zero.
func (t *tally) countAnswer(write bool, reply []byte, took time.Duration) {
	t.micros.Add(took.Microseconds())
	if write || len(reply) < 2 || resp.Kind(reply[0]) == resp.Failure {
		return
	}
	kind := resp.Kind(reply[0])
	isNil := kind == resp.Nil || (reply[1] == '-' && (kind == resp.Bulk || kind == resp.Array))
	isEmpty := reply[1] == '0' && slices.Contains([]resp.Kind{resp.Integer, resp.Array, resp.Map, resp.Set}, kind)
	if isNil || isEmpty {
		t.misses.Add(1)
	} else {
		t.hits.Add(1)
	}
}

// totals sums a command's tallies.
type totals struct{ calls, micros, hits, misses int64 }

func (c *commandCounts) sum(number uint16) (sum totals) {
	for _, stripe := range c.tallies {
		t := &stripe[number]
		sum.calls += t.calls.Load()
		sum.micros += t.micros.Load()
		sum.hits += t.hits.Load()
		sum.misses += t.misses.Load()
	}
	return sum
}

func (c *commandCounts) countUnknown(word []byte) {
	name := command.AbsentName(word)
	c.mu.Lock()
	defer c.mu.Unlock()
	if name != "" && (len(c.absent) < maxAbsent || c.absent[name] > 0) {
		c.absent[name]++
	}
}

// AbsentCommands returns how often clients have sent each command that only other servers have.
func (s *Shared) AbsentCommands() map[string]int64 {
	s.counts.mu.Lock()
	defer s.counts.mu.Unlock()
	return maps.Clone(s.counts.absent)
}

func newCommandCounts() *commandCounts {
	n := 1 + len(command.All())
	c := &commandCounts{errors: make([][len(errorCodes)]atomic.Int64, n), absent: map[string]int64{}}
	for i := range c.tallies {
		c.tallies[i] = make([]tally, n)
	}
	return c
}

func (c *commandCounts) countError(number uint16, reply []byte) {
	code := reply[1:bytes.IndexAny(reply, " \r")]
	i := slices.IndexFunc(errorCodes[:], func(known string) bool { return known == string(code) })
	c.errors[number][max(i, 0)].Add(1)
}

// EachCount visits how often each command has come, with an empty code, and how often it has got each error.
// It leaves out what has never happened, which is most of it.
func (s *Shared) EachCount(visit func(command, code string, n int64)) {
	for _, spec := range append(command.All(), &command.Spec{Name: "unknown"}) {
		calls := s.counts.sum(spec.Number).calls
		if calls > 0 {
			visit(spec.Name, "", calls)
		}
		for i, code := range errorCodes {
			if n := s.counts.errors[spec.Number][i].Load(); n > 0 {
				visit(spec.Name, code, n)
			}
		}
	}
}
