package report

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/lab/latency"
)

// Timesheet is what one process did during a run.
type Timesheet struct {
	Machine string `json:"machine"`
	// Role is spot, on-demand or gateway.
	Role string `json:"role"`
	Box  int    `json:"box"`
	// LinkLimit is the machine's bandwidth each way, in bytes a second. Zero is unlimited.
	LinkLimit float64   `json:"link_limit,omitempty"`
	Readings  []Reading `json:"readings"`
}

// Reading is a process's figures at one moment. Times are in seconds, and like bytes count from its start.
type Reading struct {
	At time.Duration `json:"at_ns"`
	// Computing is its threads' time on a processor, and Runnable their time in the queue for one.
	Computing float64 `json:"computing,omitempty"`
	Runnable  float64 `json:"runnable,omitempty"`
	// Syncing is the time that LogWrites took.
	Syncing   float64 `json:"syncing,omitempty"`
	LogWrites float64 `json:"log_writes,omitempty"`
	BytesIn   float64 `json:"bytes_in,omitempty"`
	BytesOut  float64 `json:"bytes_out,omitempty"`
	// Paced is the time that its most urgent copy was held back to leave room for requests,
	// and Throttled the time that it waited for a link.
	Paced     float64 `json:"paced,omitempty"`
	Throttled float64 `json:"throttled,omitempty"`
	// Copied is the bytes of snapshots that it has installed.
	Copied   float64 `json:"copied,omitempty"`
	Doomed   bool    `json:"doomed,omitempty"`
	Leaders  float64 `json:"leaders,omitempty"`
	Replicas float64 `json:"replicas,omitempty"`
}

// BoxSheet is how one box and its clients fared.
type BoxSheet struct {
	// Stolen is the share of its processors' time that its host kept from it, and Idle the share with nothing to run.
	Stolen float64 `json:"stolen"`
	Idle   float64 `json:"idle"`
	// Requests has the reads and writes that its gateways served.
	Requests latency.Histogram `json:"requests"`
}

// at returns the last reading up to a time, or else the first.
func (t *Timesheet) at(when time.Duration) Reading {
	later := slices.IndexFunc(t.Readings, func(r Reading) bool { return r.At > when })
	if later < 0 {
		later = len(t.Readings)
	}
	return t.Readings[max(later-1, 0)]
}

func (t *Timesheet) last() Reading { return t.Readings[len(t.Readings)-1] }

// shares is how some processes spent their time, as sums of seconds. The activities can overlap.
type shares struct {
	elapsed                               float64
	computing, runnable, syncing, sending float64
	paced, throttled, logWrites           float64
}

// sharesOf adds up some processes between two times. Sending is the time that
// the busier direction of a link needed for its bytes.
func sharesOf(sheets []*Timesheet, from, to time.Duration) (s shares) {
	for _, sheet := range sheets {
		first, last := sheet.at(from), sheet.at(to)
		s.elapsed += (last.At - first.At).Seconds()
		s.computing += last.Computing - first.Computing
		s.runnable += last.Runnable - first.Runnable
		s.syncing += last.Syncing - first.Syncing
		s.logWrites += last.LogWrites - first.LogWrites
		s.paced += last.Paced - first.Paced
		s.throttled += last.Throttled - first.Throttled
		if sheet.LinkLimit > 0 {
			s.sending += max(last.BytesIn-first.BytesIn, last.BytesOut-first.BytesOut) / sheet.LinkLimit
		}
	}
	return s
}
