// Package report judges a simulated run against its limits, and presents it as
// JSON, as text and as one HTML page.
//
// Fill in a Report down to Traffic, call Judge, then Save and Text.
package report

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

// Version is the version of the JSON format.
const Version = 1

// Report is the record of one run. Its times count from Start.
type Report struct {
	Version     int    `json:"version"`
	Scenario    string `json:"scenario"`
	Description string `json:"description,omitempty"`
	Seed        uint64 `json:"seed"`
	// Start is when the traffic began.
	Start time.Time `json:"start"`
	// Shaped says whether bandwidth limits were enforced.
	Shaped bool `json:"shaped"`
	// Outside says that the cluster was not simulated, so only the traffic is known.
	Outside bool `json:"outside,omitempty"`
	// Setup lists the fleet, data and links, and how each was scaled.
	Setup []Fact `json:"setup"`
	// Cores is how many processors the nodes were kept to, or zero.
	Cores   int     `json:"cores,omitempty"`
	Stolen  Stolen  `json:"stolen,omitempty"`
	Stopped Stopped `json:"stopped,omitempty"`
	// Notes are warnings for the reader.
	Notes   []string `json:"notes,omitempty"`
	Events  []Event  `json:"events"`
	Samples []Sample `json:"samples"`
	// Sent has what nodes and gateways counted in each second. It is empty for a build that counts nothing.
	Sent []Sent `json:"sent,omitempty"`
	// Timesheets and Boxes are empty unless the run was asked to keep them.
	Timesheets []Timesheet `json:"timesheets,omitempty"`
	Boxes      []BoxSheet  `json:"boxes,omitempty"`
	// Crashes are the processes that ended with no cause. One fails any run.
	Crashes []string `json:"crashes,omitempty"`
	// CopyBound is the least time in which the links, at full rate, could
	// restore five copies after the first fault. Zero is unknown.
	CopyBound time.Duration `json:"copy_bound_ns,omitempty"`
	// Notice is the time from the first fault to the first loss.
	Notice time.Duration `json:"notice_ns,omitempty"`
	// LostReplicas and LostBytes are what the reclaimed machines held before that.
	LostReplicas int   `json:"lost_replicas,omitempty"`
	LostBytes    int64 `json:"lost_bytes,omitempty"`
	// Moved is the snapshots that nodes installed from the first fault on.
	Moved wire.Received `json:"moved"`
	// Machines are the nodes that are up at the end.
	Machines []Machine       `json:"machines"`
	Traffic  *traffic.Result `json:"traffic"`

	// Judge fills in the rest.
	Latency  []LatencyPoint `json:"latency"`
	Headline Headline       `json:"headline"`
	Cost     *Cost          `json:"cost,omitempty"`
	Verdicts []Verdict      `json:"limits"`
	Passed   bool           `json:"passed"`
}

// Fact is one figure of the set-up, such as {"Data a node", "50 MB", "20 GB", 0.0025}.
type Fact struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	// FullSize is the figure in a real fleet, and Scale is Value over it. Both
	// are empty for a figure that is not scaled.
	FullSize string  `json:"full_size,omitempty"`
	Scale    float64 `json:"scale,omitempty"`
}

// EventKind groups events on the charts.
type EventKind string

// Every kind but Arrival and Remark is a fault. The calm ends at the first fault.
const (
	Notice  EventKind = "notice"  // a machine was told that it will be reclaimed
	Loss    EventKind = "loss"    // a machine was taken, with or without notice
	Fault   EventKind = "fault"   // a crash, pause, cut or the like
	Work    EventKind = "work"    // the cluster got more to do: new machines to fill, a backup, a hot key
	Arrival EventKind = "arrival" // a replacement came, or a machine came back
	Remark  EventKind = "remark"
)

// Event is something that the provider did.
type Event struct {
	At   time.Duration `json:"at_ns"`
	Kind EventKind     `json:"kind"`
	Text string        `json:"text"`
}

// Sample is the state of the fleet at one time. Take one or two a second.
// The first one's links are those of the idle fleet.
type Sample struct {
	At time.Duration `json:"at_ns"`
	// Machines counts nodes by state: up, doomed, paused, cut, down or gone.
	Machines map[string]int `json:"machines"`
	// Shards is nil if the cluster gave no status.
	Shards *Shards `json:"shards"`
	// Answered is when the status came or was given up on, and Staying counts its
	// nodes that are neither doomed nor silent.
	Answered time.Duration `json:"answered_ns,omitempty"`
	Staying  int           `json:"staying,omitempty"`
	Links    Links         `json:"links"`
	Use      Use           `json:"use"`
	// Fullest is the greatest share of its capacity that any node uses.
	Fullest float64 `json:"fullest,omitempty"`
}

// Shards counts the shards in two ways.
type Shards struct {
	Healthy     int `json:"healthy"`
	Degraded    int `json:"degraded"`
	Parked      int `json:"parked"`
	Unavailable int `json:"unavailable"`
	// Late and Unreported are parts of Degraded and Unavailable, as in wire.ShardCounts.
	Late       int `json:"late"`
	Unreported int `json:"unreported"`
	// BySafeCopies[n] have n full copies on machines neither doomed nor dead.
	BySafeCopies [6]int `json:"by_safe_copies"`
	// Standbys counts those with a caught-up standby.
	Standbys int `json:"standbys"`
	// MajorityLost counts those with half or more of their voters gone for good, or those that never served again if they are more.
	MajorityLost int `json:"majority_lost"`
	// Presumed is by how many they are more. No map of the voters bears those out.
	Presumed int `json:"majority_presumed_lost,omitempty"`
}

// Links is the use of the network since the sample before, in bytes a second.
type Links struct {
	// Limit is a node's bandwidth each way. Zero is unlimited.
	Limit float64 `json:"limit,omitempty"`
	// Nodes counts the spot nodes.
	Nodes int `json:"nodes,omitempty"`
	// Mean is what the average node received; the others are the busiest nodes'.
	Mean   float64 `json:"mean"`
	MaxIn  float64 `json:"max_in"`
	MaxOut float64 `json:"max_out"`
	// BetweenZones is the sum of all that crossed from one zone to another.
	BetweenZones float64 `json:"between_zones"`
}

// Use is what all nodes and gateways used since the sample before, a second.
type Use struct {
	// Packets are those that they sent to each other.
	Packets      float64 `json:"packets"`
	NodeCores    float64 `json:"node_cores"`
	GatewayCores float64 `json:"gateway_cores"`
	// Written is bytes to disk.
	Written float64 `json:"written"`
}

func (u *Use) add(other Use, weight float64) {
	u.Packets += other.Packets * weight
	u.NodeCores += other.NodeCores * weight
	u.GatewayCores += other.GatewayCores * weight
	u.Written += other.Written * weight
}

// Machine is what one node holds.
type Machine struct {
	Name     string `json:"name"`
	Pool     string `json:"pool"`
	OnDemand bool   `json:"on_demand,omitempty"`
	Replicas int    `json:"replicas"`
	Leaders  int    `json:"leaders"`
	Bytes    int64  `json:"bytes"`
	// Load is its requests a second.
	Load float64 `json:"load"`
}
