// Package provider is a small cloud on one box, or its share of one on several.
// It starts node and gateway processes, gives them notices, limits and cuts their
// links, damages their disks and takes them away.
//
// The provider is a process of its own, so that it can live in namespaces of
// its own. Launch starts it, Serve is its body, and a Client commands it.
package provider

import (
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Role is what a machine is for.
type Role string

// The roles.
const (
	Spot     Role = "spot"
	OnDemand Role = "on-demand"
	Gateway  Role = "gateway"
)

// State is what has been done to a machine.
type State string

// A machine in several states at once shows the last of them.
const (
	Up     State = "up"
	Doomed State = "doomed"
	Cut    State = "cut"
	Paused State = "paused"
	Down   State = "down"
	Gone   State = "gone"
)

// Zones are the availability zones.
var Zones = []string{"zone-a", "zone-b", "zone-c"}

const (
	// OnDemandMachines is how many the directory needs.
	OnDemandMachines = cluster.ReplicationFactor
	// firstPort is machine 0's. Each machine has a port as well as an address of
	// its own, below 16384, so machines can also share a box's address.
	firstPort = 8000
	// MaxMachines bounds those ever started in one directory.
	MaxMachines = 16384 - firstPort
)

// Spec is a machine as ordered.
type Spec struct {
	ID     string `json:"id"`
	Role   Role   `json:"role"`
	Pool   string `json:"pool"`
	Zone   string `json:"zone"`
	Family string `json:"family,omitempty"`
	// InMbit and OutMbit limit its link. Zero is unlimited.
	InMbit  float64 `json:"in_mbit,omitempty"`
	OutMbit float64 `json:"out_mbit,omitempty"`
	// CapacityMB is how much the node is told it may hold. Zero is unlimited.
	CapacityMB int `json:"capacity_mb,omitempty"`
	// Box is the box that runs it.
	Box int `json:"box,omitempty"`
}

// LinkMbit returns the figure that an operator would give the node.
func (s Spec) LinkMbit() float64 {
	if s.InMbit == 0 || s.OutMbit == 0 {
		return max(s.InMbit, s.OutMbit)
	}
	return min(s.InMbit, s.OutMbit)
}

// BytesPerSecond converts from Mbit/s.
func BytesPerSecond(mbit float64) float64 { return mbit * 1e6 / 8 }

// MachineID returns the id of the nth machine in a role, from 1.
func MachineID(role Role, n int) string { return fmt.Sprintf("%s-%d", role, n) }

// EvenPool returns the name and zone of pool i, from 0, when pools are dealt round the zones.
func EvenPool(i int) (name, zone string) {
	return fmt.Sprint("pool-", i+1), Zones[i%len(Zones)]
}

// SteadyMachines returns those that are never reclaimed: the on-demand nodes,
// in a pool for each zone, and the gateways.
func SteadyMachines(onDemand, gateways int) []Spec {
	var specs []Spec
	for i := range onDemand {
		zone := Zones[i%len(Zones)]
		specs = append(specs, Spec{ID: MachineID(OnDemand, i+1), Role: OnDemand, Pool: zone + "-on-demand", Zone: zone})
	}
	for i := range gateways {
		specs = append(specs, Spec{ID: MachineID(Gateway, i+1), Role: Gateway, Zone: Zones[i%len(Zones)]})
	}
	return specs
}

// Machine is a machine as it is now.
type Machine struct {
	Spec
	State State `json:"state"`
	// PID is zero when no process runs.
	PID  int    `json:"pid"`
	Data string `json:"data"`
	Log  string `json:"log"`
	Addr string `json:"addr"`
	// HTTP is where the host reaches the process's status page, metrics and profiles. It changes at each start.
	HTTP string `json:"http,omitempty"`
	// Slow is nil at full speed.
	Slow *Slowness `json:"slow,omitempty"`
}

// Options say what to start.
type Options struct {
	Dir string
	// Binary is the spotkv program.
	Binary string
	// Servers, if set, is another build of it, which the nodes and gateways run.
	Servers string
	// Machines, Shards and Cells are ignored when Dir holds a cluster to resume,
	// except that its spot machines take the link limits of the last one here.
	Machines []Spec
	Shards   uint32
	Cells    uint16
	// NoStandbys founds the cluster with its standbys turned off.
	NoStandbys bool
	// Growth is what the cluster is founded with.
	Growth cluster.Growth
	// With several Boxes, Machines are only this box's.
	Boxes Boxes
	// Scratch marks a cluster that is never resumed.
	Scratch bool
	// ClusterPort, if set, is like Port, for clients in cluster mode.
	ClusterPort *uint16 `json:",omitempty"`
	// Port is the first gateway's, on the host's loopback. Zero picks a free one.
	Port       int
	AllowFlush bool
	// Cloud is whose format the metadata services have. Empty is AWS.
	Cloud string
	// MemoryMB and CPUs are each node's. Zero suits a small machine.
	MemoryMB, CPUs int
	// Cores, if not zero, is how many of the box's processors all the nodes share.
	Cores int
	// GatewayCores is the same for the gateways, which get processors from the other end of the list.
	GatewayCores int
	// DiskReadDelay is added to every read that a node's own caches miss.
	DiskReadDelay time.Duration
	// SlowDisks are the machines that a Slowness of the disk may meet.
	SlowDisks []string
	// ZoneMbit and ZoneDelay are for each direction between each pair of zones.
	ZoneMbit  float64
	ZoneDelay time.Duration
	// ShapeLater leaves links unlimited until Client.Shape.
	ShapeLater bool
	// ReplaceAfter is how long after Client.Reclaim takes a machine another comes. Nil is never.
	ReplaceAfter *time.Duration
	// Supervise restarts a process that ends by itself, as systemd would.
	Supervise bool
	// NoNamespaces runs on loopback even where namespaces are allowed.
	NoNamespaces bool
}
