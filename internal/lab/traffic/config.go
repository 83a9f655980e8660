// Package traffic is the workload that plays the application: it fills a cluster, sends it open-loop
// traffic over the Redis protocol, reads everything back and checks every answer.
//
// Call New, Preload, Run and Finish, in that order.
package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// Workload is a scenario's traffic. Rates and key counts are totals, which the
// generators share evenly. Every field but Rate has a default.
type Workload struct {
	// Rate is operations a second, probes aside.
	Rate int `yaml:"rate" json:"rate"`
	// ReadShare is the part of them that read: 0.7.
	ReadShare *float64 `yaml:"read_share" json:"read_share"`
	// Pipeline is the most requests that fall due together. They are sent in one round trip and apply in order,
	// as on a connection that many callers share. Every size up to it is equally common. The default is 1.
	Pipeline int `yaml:"pipeline" json:"pipeline,omitempty"`
	// Transactions is the share of the writes that go in a MULTI of two, on different tags.
	Transactions float64 `yaml:"transactions" json:"transactions,omitempty"`
	// Keys is how many keys the traffic touches: 100,000, or fewer if they would
	// take over half of the data.
	Keys int `yaml:"keys" json:"keys"`
	// ValueBytes is the size of a cart, a session or an order: 1,024.
	ValueBytes int `yaml:"value_bytes" json:"value_bytes"`
	// Uniform chooses all keys equally often, instead of by Zipf.
	Uniform bool `yaml:"uniform" json:"uniform,omitempty"`
	// HotReads is the share of reads that go to one key of each generator, from
	// HotFrom on. That key's requests are counted apart for the whole run.
	HotReads float64       `yaml:"hot_reads" json:"hot_reads,omitempty"`
	HotFrom  time.Duration `yaml:"-" json:"hot_from_ns,omitempty"`
	// JSONValues makes values like a cart's JSON, which compresses, instead of noise.
	JSONValues bool `yaml:"json_values" json:"json_values,omitempty"`
	// ArchiveBytes is the size of the cold values that make up the rest of the data: 8,192.
	ArchiveBytes int `yaml:"archive_bytes" json:"archive_bytes"`
	// SessionTTL is the mean life of a session: 20 s.
	SessionTTL time.Duration `yaml:"session_ttl" json:"session_ttl_ns"`
	// ClockTolerance is how early or late a session may expire: 1 s.
	ClockTolerance time.Duration `yaml:"clock_tolerance" json:"clock_tolerance_ns"`
	// ProbeRate is probes a second, dealt round the shards: a tenth of Rate.
	ProbeRate int `yaml:"probe_rate" json:"probe_rate"`
	// Connections bounds each generator's round trips in flight: two seconds of its
	// highest rate, from 2,048 to 16,000, and at most 2,048 for each gateway.
	Connections int `yaml:"connections" json:"connections"`
	// Timeout is how long a request waits for its reply: 10 s.
	Timeout time.Duration `yaml:"timeout" json:"timeout_ns"`
}

const (
	minValueBytes = 64
	maxValueBytes = 1 << 20
	maxPipeline   = 1024
	maxKeys       = 1 << 26
	maxRate       = 10_000_000
	// The default for Connections keeps within common limits on a process's open files.
	leastConnections, mostConnections = 2048, 16_000
)

// Validate says what is wrong with a workload.
func (w Workload) Validate() error {
	sized := func(n int) bool { return n == 0 || (n >= minValueBytes && n <= maxValueBytes) }
	switch {
	case w.Rate < 1 || w.Rate > maxRate:
		return fmt.Errorf("rate must be 1 to %d operations a second, not %d", maxRate, w.Rate)
	case w.ProbeRate < 0 || w.ProbeRate > maxRate:
		return fmt.Errorf("probe_rate must be 0 to %d, not %d", maxRate, w.ProbeRate)
	case w.ReadShare != nil && !(*w.ReadShare >= 0 && *w.ReadShare <= 1):
		return fmt.Errorf("read_share must be 0 to 1, not %v", *w.ReadShare)
	case w.Pipeline < 0 || w.Pipeline > maxPipeline:
		return fmt.Errorf("pipeline must be 1 to %d requests, not %d", maxPipeline, w.Pipeline)
	case !(w.Transactions >= 0 && w.Transactions <= 1):
		return fmt.Errorf("transactions is a share of the writes, from 0 to 1, not %v", w.Transactions)
	case !(w.HotReads >= 0 && w.HotReads <= 1):
		return fmt.Errorf("hot_reads must be 0 to 1, not %v", w.HotReads)
	case w.JSONValues && w.ValueBytes != 0 && w.ValueBytes < len(cartLines)*loadgen.MinCartBytes:
		return fmt.Errorf("json_values needs value_bytes of at least %d", len(cartLines)*loadgen.MinCartBytes)
	case w.Keys < 0 || w.Keys > maxKeys:
		return fmt.Errorf("keys must be 0 to %d, not %d", maxKeys, w.Keys)
	case !sized(w.ValueBytes) || !sized(w.ArchiveBytes):
		return fmt.Errorf("value_bytes and archive_bytes must be %d to %d", minValueBytes, maxValueBytes)
	case w.SessionTTL != 0 && (w.SessionTTL < 10*time.Millisecond || w.SessionTTL > 24*time.Hour):
		return fmt.Errorf("session_ttl must be 10ms to 24h, not %v", w.SessionTTL)
	case w.ClockTolerance < 0 || w.Timeout < 0 || w.Connections < 0:
		return errors.New("clock_tolerance, timeout and connections cannot be negative")
	}
	return nil
}

// Probes returns ProbeRate, or its default.
func (w Workload) Probes() int { return cmp.Or(w.ProbeRate, max(w.Rate/10, 1)) }

// Config is what one generator needs.
type Config struct {
	Workload
	// RateChanges multiply Rate and ProbeRate.
	RateChanges []loadgen.RateChange
	// Gateways are host:port addresses. Requests are dealt round them.
	Gateways []string
	Password string
	// Dial, if set, opens connections in place of a net.Dialer.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// Spec gives the number of shards.
	Spec cluster.Spec
	// DataBytes is the size of all generators' preloaded values, counted once.
	DataBytes int64
	// Seed decides the keys' names, the values and the order of operations.
	Seed uint64
	// Index of Count generators. Each has keys of its own. A zero Count is one.
	Index, Count int
}

func (c Config) withDefaults() (Config, error) {
	c.Count = cmp.Or(c.Count, 1)
	switch {
	case len(c.Gateways) == 0:
		return c, errors.New("no gateway address")
	case c.Spec.Shards < 1 || c.Spec.Shards > cluster.MaxShards:
		return c, fmt.Errorf("cannot probe %d shards", c.Spec.Shards)
	case c.Index < 0 || c.Index >= c.Count:
		return c, fmt.Errorf("there is no generator %d of %d", c.Index, c.Count)
	case c.DataBytes < 0:
		return c, errors.New("the size of the data cannot be negative")
	}
	if err := c.Validate(); err != nil {
		return c, err
	}
	c.ReadShare = cmp.Or(c.ReadShare, new(0.7))
	c.Pipeline = cmp.Or(c.Pipeline, 1)
	c.ValueBytes = cmp.Or(c.ValueBytes, 1024)
	c.ArchiveBytes = cmp.Or(c.ArchiveBytes, 8192)
	c.Keys = cmp.Or(c.Keys, int(min(max(c.DataBytes/2/int64(c.ValueBytes), 1000), 100_000)))
	c.SessionTTL = cmp.Or(c.SessionTTL, 20*time.Second)
	c.ClockTolerance = cmp.Or(c.ClockTolerance, time.Second)
	c.ProbeRate = c.Probes()
	c.Connections = cmp.Or(c.Connections, c.enoughConnections())
	c.Timeout = cmp.Or(c.Timeout, 10*time.Second)
	if c.Dial == nil {
		c.Dial = new(net.Dialer).DialContext
	}
	return c, nil
}

// enoughConnections returns so many that an overloaded cluster, and not the generator, is where requests wait.
func (c Config) enoughConnections() int {
	highest := 1.0
	for _, change := range c.RateChanges {
		highest = max(highest, change.Times)
	}
	inTwoSeconds := int(2 * highest * float64(c.Rate) / float64(c.Count))
	return min(max(inTwoSeconds, leastConnections), leastConnections*len(c.Gateways), mostConnections)
}
