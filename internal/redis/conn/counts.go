package conn

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// errorCodes are the only labels for errors, since a script can reply with any code.
var errorCodes = [...]string{"other", "ERR", "WRONGTYPE", "NOTAPPLIED", "UNKNOWN", "NOAUTH", "NOPERM", "WRONGPASS", "NOPROTO", "NOSCRIPT", "EXECABORT", "CROSSSLOT", "BUSYKEY"}

// countStripes is how many copies of the counters the connections share, so that processors seldom meet on one.
const countStripes = 16

// commandCounts counts by command.Spec.Number, where zero stands for unknown commands.
type commandCounts struct {
	calls  [countStripes][]atomic.Int64
	errors [][len(errorCodes)]atomic.Int64
}

func newCommandCounts() *commandCounts {
	n := 1 + len(command.All())
	c := &commandCounts{errors: make([][len(errorCodes)]atomic.Int64, n)}
	for i := range c.calls {
		c.calls[i] = make([]atomic.Int64, n)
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
		var calls int64
		for _, stripe := range s.counts.calls {
			calls += stripe[spec.Number].Load()
		}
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
