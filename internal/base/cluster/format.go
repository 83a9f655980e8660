package cluster

import "fmt"

// Format numbers the kinds of log entry, row and rule that replicas share. A
// release that adds one raises BuildFormats.Newest, and writes it only once the
// node's Format has reached that number. Zero, in older records, means one.
type Format uint16

// Format5 is that of release ce999f9, and the floor. Nodes write nothing older, and work with no machine that does
// not read it. What an earlier release stored still opens, and counts as this format from then on.
const Format5 Format = 5

// Format6 is that of release 92107043. It adds:
//   - the command ONCE, and the rows that record its tokens
//   - salvaged copies: their id, their orders and offers, the tail of the log in their state, and the message Carried
//   - the commands that block, and their watches; pub/sub, and the rows of its exchanges
//   - keyspace events: their item in entries, their errands, and the rows of alarms
//   - a date that differs from the running time, and the anchor of a node's clock in its identity
//   - keys that hold streams
//   - scripts that carry their user's rights
//   - the atlas's word on growth, and cells that are added
//   - packed reports
//   - shards that are shut while they follow another server
//   - splits: the depth in configurations, requests and routes, and tables that several shards share
//   - commands across shards that run beside their data, and scripts that use undeclared tags
//   - commits and acknowledgements that go by way of a relay
//   - trains: the steps from Try on, those that ride on others, the command _peek, and rows that name staged values
//   - polls that one voter carries to two others
const Format6 Format = 6

// Format7 is the first format that release 92107043 does not read. Whatever that release would
// refuse, skip or misread, on a disk or on the wire, waits behind this one gate.
//
//   - the allowance of the command _page
//   - an exchange's place within one entry's keyspace events
//   - the count of writes and the mark of death in a listener's bell, an exchange's row for dropped events, and the command _unsent
//   - the turn of a published message, in its command and in its exchange's log
//   - the messages Sequel and Pledge, and the orders that ask for a pledge
//   - a configuration's absent nodes and owed write
//   - transactions that carry each script's source once, and those that pin streams
//   - the command _recovery, the atlas's nameplates and unmet machines, restores of some hashes by the nodes, and the refusal of older programs' backups and restores
//   - restores' leases, and tokens whose replies are withheld: the commands _lease, _runner, _doubt and _vouch. The command _refilled, and its row
//   - the record of a cut-over, and the command _cutover
//   - hollow replicas that keep their rows as relics
//   - a configuration's revivals, a message's era and history, and the atlas's verdicts on them and its word that none has gone unlisted
//   - appends to a spare copy, and orders of salvages that are repeated seldom
//   - cells that say that they are in need, the ties between their clocks and the item for those in entries, and shards that move between founded cells
const Format7 Format = 7

// Format8 is the first format that release 0.9 (0165adb7) does not read. Whatever that release would
// refuse, skip or misread, on a disk or on the wire, waits behind this one gate.
const Format8 Format = 8

// Formats is the range that a release can work in.
type Formats struct {
	Oldest Format `json:"oldest"`
	Newest Format `json:"newest"`
}

// BuildFormats is this release's range.
var BuildFormats = Formats{Oldest: Format7, Newest: Format8}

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

// CheckPeer says why a release with this range cannot run beside a machine. The first release names
// no formats, and is refused when it connects.
func (f Formats) CheckPeer(m *Machine) error {
	if newest := m.Formats.Newest; newest != 0 && newest < f.Oldest {
		return fmt.Errorf("%s at %s reads only up to format %d, and this release needs %d: first upgrade every node to a release "+
			"that has both, or stop all the old nodes before starting this release", m.Name, m.Addr, newest, f.Oldest)
	}
	return nil
}

// KeepsWayBack reports whether a machine holds up the move to a format though it is silent, unless it is shut out already.
// No cloud takes an on-demand machine, so one that was not drained is expected back. One that has said that
// it leaves may only be rebooting, and counts until its cell forgets it. No other is forgotten meanwhile.
func (m *Machine) KeepsWayBack(format Format) bool {
	return max(m.Formats.Newest, 1) < format && m.OnDemand && !m.Draining && !m.Fenced
}
