package cluster

import "fmt"

// Format numbers the kinds of log entry, row and rule that replicas share. A
// release that adds one raises BuildFormats.Newest, and writes it only once the
// node's Format has reached that number. Zero, in older records, means one.
type Format uint16

// Format2 is the first format that the second release (16adb7a) does not read. What is
// new in it may be written, stored or sent only once the cluster has reached it.
const Format2 Format = 2

// Format3 is the first format that the third release (19472a2) does not read. It adds transactions across shards,
// and ranges that are detached from a list or sorted set.
const Format3 Format = 3

// Format4 is the first format that the fourth release (805eb72) does not read. It adds:
//   - the claim of a restore on an empty cluster, its seal on each shard, and the receipts of its writes
//   - rows of counts for the large and the long lane
//   - the reading of a leader's eval.Clock, and the sweep's place in a large tag, in entries and in a replica's state
//   - a seed's referral of a new machine to the node that chooses its cell
//   - the ids that a recovery skipped, in a configuration
const Format4 Format = 4

// Format5 is the first format that the fifth release (54dfc73) does not read. It adds:
//   - a stop record that hands on an open claim
//   - a machine's word that it has just restarted, which ranks it lower as a planner
const Format5 Format = 5

// Format6 is the first format that release ce999f9 does not read. Every new kind of entry, row, status and
// request field waits behind this one gate.
const Format6 Format = 6

// Formats is the range that a release can work in.
type Formats struct {
	Oldest Format `json:"oldest"`
	Newest Format `json:"newest"`
}

// BuildFormats is this release's range.
var BuildFormats = Formats{Oldest: 1, Newest: Format6}

// A cluster moves to a format in two steps. When every cell can read it, each
// cell requires it, which turns older machines away. When every cell requires it,
// it may be written. A silent machine or cell holds up both steps.

// RequiredFormat returns the format that a machine must read to be in the cluster.
func (a Atlas) RequiredFormat() Format {
	required := Format(1)
	for i := range a {
		required = max(required, a[i].Required)
	}
	return required
}

// ReadableFormat returns the newest format that every machine of every cell reads.
func (a Atlas) ReadableFormat() Format {
	return a.lowest(func(row *CellSummary) Format { return row.Readable })
}

// ActiveFormat returns the newest format that every cell requires.
func (a Atlas) ActiveFormat() Format {
	return a.lowest(func(row *CellSummary) Format { return row.Required })
}

func (a Atlas) lowest(of func(*CellSummary) Format) (lowest Format) {
	for i := range a {
		if f := of(&a[i]); i == 0 || f < lowest {
			lowest = f
		}
	}
	return max(lowest, 1)
}

// Check says why a release with this range cannot be in a cluster.
func (f Formats) Check(a Atlas) error {
	switch required := a.RequiredFormat(); {
	case f.Newest < required:
		return fmt.Errorf("the cluster has moved to format %d, and this release reads only up to %d: run a newer release", required, f.Newest)
	case f.Oldest > required:
		return fmt.Errorf("the cluster is at format %d, and this release needs at least %d: first upgrade every machine to a release that has both", required, f.Oldest)
	}
	return nil
}

// KeepsWayBack reports whether a machine holds up the move to a format though it is silent, unless it is shut out already.
// No cloud takes an on-demand machine, so one that was not drained is expected back. One that has said that
// it leaves may only be rebooting, and counts until its cell forgets it. No other is forgotten meanwhile.
func (m *Machine) KeepsWayBack(format Format) bool {
	return max(m.Formats.Newest, 1) < format && m.OnDemand && !m.Draining && !m.Fenced
}
