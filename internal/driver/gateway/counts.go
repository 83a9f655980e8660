package gateway

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// errorCodes are the only labels for errors, since a script can reply with any code.
var errorCodes = [...]string{"other", "ERR", "WRONGTYPE", "NOTAPPLIED", "UNKNOWN", "NOAUTH", "WRONGPASS", "NOPROTO", "NOSCRIPT", "EXECABORT", "CROSSSLOT", "BUSYKEY"}

// countStripes is how many copies of the counters the connections share, so that processors seldom meet on one.
const countStripes = 16

// commandCounts counts by command.Spec.Number, where zero stands for unknown commands.
type commandCounts struct {
	calls  [countStripes][]atomic.Int64
	errors [][len(errorCodes)]atomic.Int64
}

var (
	callsDesc  = prometheus.NewDesc("spotkv_gateway_command_calls_total", "Commands read from clients, by name.", []string{"command"}, nil)
	errorsDesc = prometheus.NewDesc("spotkv_gateway_error_replies_total", "Error replies, by command and by their first word.", []string{"command", "code"}, nil)
)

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

func (c *commandCounts) Describe(out chan<- *prometheus.Desc) {
	out <- callsDesc
	out <- errorsDesc
}

// Collect leaves out what has never happened, which is most of it.
func (c *commandCounts) Collect(out chan<- prometheus.Metric) {
	emit := func(desc *prometheus.Desc, n int64, labels ...string) {
		if n > 0 {
			out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n), labels...)
		}
	}
	for _, spec := range append(command.All(), &command.Spec{Name: "unknown"}) {
		var calls int64
		for _, stripe := range c.calls {
			calls += stripe[spec.Number].Load()
		}
		emit(callsDesc, calls, spec.Name)
		for i, code := range errorCodes {
			emit(errorsDesc, c.errors[spec.Number][i].Load(), spec.Name, code)
		}
	}
}
