package cluster

import "fmt"

// Format numbers the kinds of log entry, row and rule that replicas share. A
// release that adds one raises BuildFormats.Newest, and writes it only once the
// node's Format has reached that number. Zero, in older records, means one.
type Format uint16

// Format7 is that of release 0.9 (0165adb7), and the floor. Nodes write nothing older, and work with no machine that does
// not read it. What an earlier release stored still opens, and counts as this format from then on.
const Format7 Format = 7

// Format8 is the first format that release 0.9 (0165adb7) does not read. Whatever that release would
// refuse, skip or misread, on a disk or on the wire, waits behind this one gate:
//
//   - dated hidden tokens, which may also carry a read, the row of a shard's horizon, and gateways' reports of settled tokens
//   - relics whose totals a bad block has spoilt, and recoveries from the readable rows of a damaged replica
//   - a listener's look back at an exchange, and the Turns of scripts, transactions and ONCE
//   - a follower's command _stamp, and wipes that spare later stamps
//   - an undo's writes, which delete keys
//   - the follow of a feed: its changes of records, tokens and scripts, its wipe of those, and the stage of a retired shard
//   - the seal of a replica that a twin is told of
//   - the replaced machines in a node's identity, and stop records that need every witness
//   - the feed of changes: its rows, its part of the ledger, its items in entries, and the edits that a transaction stages
//   - a gateway's roll calls and urges, by which a waiting call replaces its leader
//   - compressed tables (table.Compressed), on disks and in snapshots
//   - the questions that gateways ask each other through the planner, and the heaviest keys in reports and the status
const Format8 Format = 8

// Format9 is the first format that release 0.10 (15192338) does not read. Format8 is that release's. These wait behind it:
//
//   - a planner's retirement of a machine
//   - the lead in a change of the feed, the reads of a shard's clock and last revival, and a segment's leads, serial and marks
//   - the flag of a change that a follower has made
//   - the row with the hashes that a recovered shard has lost, and the command _regained
//   - the marks between the requests of a share, and the whole values that a transaction then stages for the feed
//   - a gateway's token on a request that names no key, and the dropping of the reply in a token's record
//   - the item of an image that names the format
//   - a body's flag for stale reads, and the refusal of other reads by a shard that follows
//   - the feed's edits of long strings, and a follower's edits that no limit on a key refuses
//   - the traces of writes to Sidekiq's queues, and the command _late
//   - the era that a replica refutes in its messages, the shards that a report refuses, and the admissions that twins compare
//   - the era that a replica refutes in its messages
//   - the command _told, by which a script across shards takes its TIME in each
//   - the entry that a message names in its exchange, and the arrivals that a follower tells a new leader
const Format9 Format = 9

// Formats is the range that a release can work in.
type Formats struct {
	Oldest Format `json:"oldest"`
	Newest Format `json:"newest"`
}

// BuildFormats is this release's range.
var BuildFormats = Formats{Oldest: Format7, Newest: Format9}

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
		if f := max(of(&a[i]), 1); !a[i].Vacant && (lowest == 0 || f < lowest) {
			lowest = f
		}
	}
	return max(lowest, 1)
}

// Check says why a release with this range cannot be in a cluster.
func (f Formats) Check(a Atlas) error {
	if required := a.RequiredFormat(); f.Newest < required {
		return fmt.Errorf("the cluster has moved to format %d, and this release reads only up to %d: run a newer release", required, f.Newest)
	}
	return nil
}

// wayThrough is how a cluster that is below the floor reaches this release.
const wayThrough = "first upgrade every node to release 0.9 and wait until spotkv_node_format is 7, " +
	"or stop all the nodes and start them all with this release"

// CheckPeer says why a release with this range cannot run beside a machine, in a cluster that requires some format.
// The first release names no formats, and is refused when it connects.
func (f Formats) CheckPeer(m *Machine, required Format) error {
	switch {
	case m.Formats.Newest == 0:
	case m.Formats.Newest < f.Oldest:
		return fmt.Errorf("%s at %s reads only up to format %d, and this release needs %d: %s", m.Name, m.Addr, m.Formats.Newest, f.Oldest, wayThrough)
	case max(m.Formats.Oldest, required) < f.Oldest: // it would let in a machine that misreads what this release writes
		return fmt.Errorf("%s at %s still works in format %d, and this release needs %d: %s", m.Name, m.Addr, max(m.Formats.Oldest, required), f.Oldest, wayThrough)
	}
	return nil
}

// KeepsWayBack reports whether a machine holds up the move to a format though it is silent, unless it is shut out already.
// No cloud takes an on-demand machine, so one that was not drained is expected back. One that has said that
// it leaves may only be rebooting, and counts until its cell forgets it. No other is forgotten meanwhile.
func (m *Machine) KeepsWayBack(format Format) bool {
	return max(m.Formats.Newest, 1) < format && m.OnDemand && !m.Draining && !m.Fenced
}
