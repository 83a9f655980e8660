package traffic

import (
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/latency"
)

// ErrorKind is a way for a request to fail.
type ErrorKind string

// The first four are a definite no. After the others a write may have happened.
const (
	// Overloaded is a gateway's refusal of a request that it never sent. It is counted apart from errors.
	Overloaded  ErrorKind = "overloaded"
	NotApplied  ErrorKind = "not_applied"
	Unreachable ErrorKind = "unreachable" // no gateway took a connection
	Dropped     ErrorKind = "dropped"     // the generator's own queue was full
	Unknown     ErrorKind = "unknown"
	Timeout     ErrorKind = "timeout"
	Broken      ErrorKind = "broken_connection"
	Unexpected  ErrorKind = "unexpected_reply"
)

// Refusal is in the text of an Overloaded reply, and of no other.
const Refusal = "the cluster is overloaded"

// Second holds the requests that fell due in one second of a run. Latency runs
// from then to the reply or failure. Probes count only from Errors on.
// A refusal for overload is in Refused alone.
type Second struct {
	Reads  latency.Histogram `json:"reads"`
	Writes latency.Histogram `json:"writes"`
	// Hot has the hot key's requests, which are then in neither of those.
	Hot latency.Histogram `json:"hot,omitzero"`
	// Served has the requests that succeeded, and InFlight the same timed from when they were sent.
	Served   latency.Histogram `json:"served,omitzero"`
	InFlight latency.Histogram `json:"in_flight,omitzero"`
	// Completed counts the requests that succeeded in this second, whenever they fell due.
	Completed int `json:"completed,omitempty"`
	Errors    int `json:"errors,omitempty"`
	// Unknown counts those of the errors after which a write may have happened.
	Unknown int               `json:"unknown,omitempty"`
	Refused latency.Histogram `json:"refused,omitzero"`
	// Disconnected counts the requests that failed because their gateway was restarted on purpose.
	Disconnected int `json:"disconnected,omitempty"`
	// Lag is the longest that the generator took to send a request.
	Lag   time.Duration `json:"lag_ns,omitempty"`
	Stall time.Duration `json:"stall_ns,omitempty"`
	// WriteWait is the longest of any write, and ReadWait of any read that no write to its key overlapped.
	ReadWait  time.Duration `json:"read_wait_ns,omitempty"`
	WriteWait time.Duration `json:"write_wait_ns,omitempty"`
}

func (s *Second) merge(other *Second) {
	s.Reads.Merge(&other.Reads)
	s.Writes.Merge(&other.Writes)
	s.Hot.Merge(&other.Hot)
	s.ReadWait, s.WriteWait = max(s.ReadWait, other.ReadWait), max(s.WriteWait, other.WriteWait)
	s.Served.Merge(&other.Served)
	s.InFlight.Merge(&other.InFlight)
	s.Refused.Merge(&other.Refused)
	s.Completed += other.Completed
	s.Errors += other.Errors
	s.Unknown += other.Unknown
	s.Disconnected += other.Disconnected
	s.Lag = max(s.Lag, other.Lag)
	s.Stall = max(s.Stall, other.Stall)
}

// Operations counts the requests, probes and refusals aside.
func (s *Second) Operations() uint64 { return s.Reads.Total + s.Writes.Total + s.Hot.Total }

// Sum merges some seconds into one.
func Sum(seconds []Second) Second {
	var sum Second
	for i := range seconds {
		sum.merge(&seconds[i])
	}
	return sum
}

// Series returns the reads and the writes of some seconds.
func Series(seconds []Second) (reads, writes latency.Series) {
	for i := range seconds {
		reads, writes = append(reads, seconds[i].Reads), append(writes, seconds[i].Writes)
	}
	return reads, writes
}

// Stall is the wait of one request, or a run of failed reads or of failed
// writes on one shard, from when the first fell due until the last ended.
type Stall struct {
	Shard  cluster.ShardID `json:"shard"`
	At     time.Duration   `json:"at_ns"`
	Length time.Duration   `json:"length_ns"`
	// Failures counts the failed requests, and LastFailure says how the last one failed.
	Failures    int    `json:"failures,omitempty"`
	LastFailure string `json:"last_failure,omitempty"`
}

// Finding is a key whose history did not pass.
type Finding struct {
	Key    string          `json:"key"`
	Shard  cluster.ShardID `json:"shard"`
	Detail string          `json:"detail"`
}

func (f Finding) String() string {
	if f.Key == "" {
		return f.Detail
	}
	return fmt.Sprintf("key %s on shard %d: %s", f.Key, f.Shard, f.Detail)
}

// maxFindings bounds the findings that a result spells out. All are counted.
const maxFindings = 20

// Result is all that a run showed. Times count from the start given to Run.
type Result struct {
	// Workload has its defaults filled in.
	Workload Workload          `json:"workload"`
	Seconds  []Second          `json:"seconds"`
	Errors   map[ErrorKind]int `json:"errors"`
	// ErrorSamples has the text of the first error of each kind.
	ErrorSamples map[ErrorKind]string `json:"error_samples,omitempty"`
	Stall        Stall                `json:"longest_stall"`
	// UnbrokenStall joins only failures that lie at most a second apart. Stall may be two with a served minute between them.
	UnbrokenStall Stall `json:"longest_unbroken_stall"`
	// Lag is how late requests were sent. It is part of their latency.
	Lag    latency.Histogram `json:"lag"`
	Probes int               `json:"probes"`

	// Checked counts the operations whose answers were checked.
	Checked int `json:"operations_checked"`
	// The rest count keys. Lost is those violations that the writes and the
	// final read show by themselves; Unread keys never answered that read.
	ReadBack     int       `json:"keys_read_back"`
	Unread       int       `json:"keys_unread"`
	Violations   int       `json:"keys_violated"`
	Lost         int       `json:"keys_lost"`
	Inconclusive int       `json:"keys_inconclusive"`
	Findings     []Finding `json:"findings,omitempty"`
}

// ErrorCount returns the number of failed requests, probes included.
func (r *Result) ErrorCount() int {
	total := 0
	for _, n := range r.Errors {
		total += n
	}
	return total
}

// Merge adds the result of another generator that had the same start.
func (r *Result) Merge(other *Result) {
	r.Workload = other.Workload
	for i := range other.Seconds {
		r.Second(i).merge(&other.Seconds[i])
	}
	for kind, n := range other.Errors {
		r.countErrors(kind, n, other.ErrorSamples[kind])
	}
	r.Stall = longer(r.Stall, other.Stall)
	r.UnbrokenStall = longer(r.UnbrokenStall, other.UnbrokenStall)
	r.Lag.Merge(&other.Lag)
	r.Probes += other.Probes
	r.Checked += other.Checked
	r.ReadBack += other.ReadBack
	r.Unread += other.Unread
	r.Violations += other.Violations
	r.Lost += other.Lost
	r.Inconclusive += other.Inconclusive
	r.addFindings(other.Findings...)
}

// Second returns the figures of one second, to be added to.
func (r *Result) Second(i int) *Second {
	for len(r.Seconds) <= i {
		r.Seconds = append(r.Seconds, Second{})
	}
	return &r.Seconds[i]
}

func (r *Result) countErrors(kind ErrorKind, n int, sample string) {
	if r.Errors == nil {
		r.Errors = map[ErrorKind]int{}
	}
	if r.ErrorSamples == nil {
		r.ErrorSamples = map[ErrorKind]string{}
	}
	if r.Errors[kind] == 0 {
		r.ErrorSamples[kind] = sample
	}
	r.Errors[kind] += n
}

func (r *Result) addFindings(findings ...Finding) {
	r.Findings = append(r.Findings, findings[:min(len(findings), max(maxFindings-len(r.Findings), 0))]...)
}
