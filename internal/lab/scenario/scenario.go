// Package scenario reads scenario files, and turns one and a seed into a fleet
// and a timetable. That is a pure function, so separate boxes can each work it
// out and carry out their share without talking to each other.
package scenario

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/provider/metadata"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/traffic"
	"github.com/spotkv/spotkv/internal/lab/weather"
)

// Scenario is a file's content. docs/simulator.md explains each field.
type Scenario struct {
	Name string `yaml:"-"`
	// Extends names files, relative to this one, that it is laid over in order.
	Extends     []string         `yaml:"extends"`
	Description string           `yaml:"description"`
	Fleet       Fleet            `yaml:"fleet"`
	Links       Links            `yaml:"links"`
	Data        Data             `yaml:"data"`
	Traffic     traffic.Workload `yaml:"traffic"`
	Weather     weather.Weather  `yaml:"weather"`
	// Duration is how long events happen. Traffic then goes on until every shard
	// is healthy, for at most HealWithin.
	Duration   time.Duration `yaml:"duration"`
	HealWithin time.Duration `yaml:"heal_within"`
	// Aftermath, if set, ends the events that long after the last of them, and
	// moves them all so that the calm before the first is as long as the rest.
	Aftermath time.Duration `yaml:"aftermath"`
	// Speed plays the timetable that many times faster, notices included.
	Speed        float64       `yaml:"speed"`
	Replacements Replacements  `yaml:"replacements"`
	Events       []Event       `yaml:"events"`
	Limits       report.Limits `yaml:"limits"`

	// boxes is how many it is played on.
	boxes int
	// where has "file:line" for each path that was set, such as "events.0.pool".
	where map[string]string
}

// Fleet is the spot machines at the start, and the gateways.
type Fleet struct {
	Pools    []Pool `yaml:"pools"`
	OnDemand int    `yaml:"on_demand"`
	// Gateways is how many each box has. GatewaysInAll, if set, replaces it with a
	// number for all boxes together, so that the fleet's connections grow only as it does.
	Gateways      int `yaml:"gateways"`
	GatewaysInAll int `yaml:"gateways_in_all"`
	// GatewayBoxes, if set, is how many boxes run the gateways and their traffic, and no node.
	GatewayBoxes int `yaml:"gateway_boxes"`
	Cells        int `yaml:"cells"`
	MemoryMB     int `yaml:"memory_mb"`
	CPUs         int `yaml:"cpus"`
	// Cores, if set, is how many of a box's processors all its nodes share.
	Cores int `yaml:"cores"`
	// GatewayCores is the same for its gateways. They get other processors if there are enough.
	GatewayCores int `yaml:"gateway_cores"`
	// NoStandbys founds the cluster with its standbys turned off.
	NoStandbys bool `yaml:"no_standbys"`
	// DiskReadDelay is added to every read that a node's own caches miss.
	DiskReadDelay time.Duration `yaml:"disk_read_delay"`
	// Cloud is whose format the notices have. Empty is AWS.
	Cloud string `yaml:"cloud"`
}

// Pool is some machines of one type in one zone.
type Pool struct {
	Name   string `yaml:"name"`
	Zone   string `yaml:"zone"`
	Family string `yaml:"family"`
	Nodes  int    `yaml:"nodes"`
}

// Nodes counts the spot machines.
func (f Fleet) Nodes() (n int) {
	for _, pool := range f.Pools {
		n += pool.Nodes
	}
	return n
}

// Links are bandwidth limits. Zero is unlimited.
type Links struct {
	// NodeMbit is every node's, each way. OutMbit, if set, replaces it outbound.
	NodeMbit float64 `yaml:"node_mbit"`
	OutMbit  float64 `yaml:"out_mbit"`
	ZoneMbit float64 `yaml:"zone_mbit"`
	// ZoneDelay is added to each packet from one zone to another.
	ZoneDelay time.Duration `yaml:"zone_delay"`
	// OnDemandMbit, if set, replaces the first two for on-demand nodes.
	OnDemandMbit float64 `yaml:"on_demand_mbit"`
}

// Data is what the voters of the average spot node hold at the start. Standbys add a fifth.
type Data struct {
	ReplicasPerNode int     `yaml:"replicas_per_node"`
	MBPerNode       float64 `yaml:"mb_per_node"`
	// DiskFull is the share of a node's capacity that this takes. Zero is unlimited capacity.
	DiskFull float64 `yaml:"disk_full"`
}

// Replacements says when a new machine follows a reclaimed one.
type Replacements struct {
	// Each comes between After and UpTo after the loss. With no After, none comes.
	After time.Duration `yaml:"after"`
	UpTo  time.Duration `yaml:"up_to"`
	// Pool, if set, is where they come, in place of the pool that lost a machine.
	Pool string `yaml:"pool"`
}

// Event is something that happens to some machines.
type Event struct {
	At time.Duration `yaml:"at"`
	Do string        `yaml:"do"`

	// These narrow down the machines, which are all the spot ones unless Role says otherwise.
	Role      string   `yaml:"role"`
	Pool      string   `yaml:"pool"`
	Pools     []string `yaml:"pools"`
	NotInPool string   `yaml:"not_in_pool"`
	Family    string   `yaml:"family"`
	Zone      string   `yaml:"zone"`
	Machine   string   `yaml:"machine"`
	// Same takes the machines of the event before.
	Same bool `yaml:"same"`
	// Count or Share picks some of them at random.
	Count int     `yaml:"count"`
	Share float64 `yaml:"share"`
	// WholeBox then takes every machine on the same box as one of those.
	WholeBox bool `yaml:"whole_box"`

	// Over spreads the event over its machines. For is how long it lasts for each.
	Over time.Duration `yaml:"over"`
	For  time.Duration `yaml:"for"`

	Notice    time.Duration  `yaml:"notice"`
	KillAfter time.Duration  `yaml:"kill_after"`
	Sigterm   bool           `yaml:"sigterm"`
	Disk      string         `yaml:"disk"`
	OneWay    bool           `yaml:"one_way"`
	Mbit      float64        `yaml:"mbit"`
	Fault     metadata.Fault `yaml:"fault"`
	// Times multiplies the traffic's rate.
	Times float64 `yaml:"times"`
	// These are a provider.Slowness.
	Delay     time.Duration `yaml:"delay"`
	Loss      float64       `yaml:"loss"`
	CPU       float64       `yaml:"cpu"`
	Stall     time.Duration `yaml:"stall"`
	DiskDelay time.Duration `yaml:"disk_delay"`
	DiskIOPS  int           `yaml:"disk_iops"`
	DiskPause time.Duration `yaml:"disk_pause"`
	// Every is the mean time between random faults, or the period of a disk's pauses.
	Every time.Duration `yaml:"every"`
	// Trace is a file to replay, From some time into it, Speed times faster.
	Trace string        `yaml:"trace"`
	From  time.Duration `yaml:"from"`
	Speed float64       `yaml:"speed"`

	changes []change // the trace's content
}

func (e *Event) slowness() provider.Slowness {
	return provider.Slowness{
		Delay: e.Delay, Loss: e.Loss, CPU: e.CPU, Stall: e.Stall,
		Disk: provider.DiskSlowness{Delay: e.DiskDelay, IOPS: e.DiskIOPS, Pause: e.DiskPause, Every: e.Every},
	}
}

// Values of Event.Role, besides the provider's.
const (
	rolePlanner = "planner"
	roleNew     = "new" // spot machines that came as replacements
	roleAll     = "all"
)

// Shards returns the number of shards that gives each node its replicas.
func (s *Scenario) Shards() int {
	return max(1, s.Fleet.Nodes()*s.Data.ReplicasPerNode/cluster.ReplicationFactor)
}

// Standbys reports whether the fleet starts with standbys.
func (s *Scenario) Standbys() bool {
	return !s.Fleet.NoStandbys && len(s.Fleet.Pools) > cluster.ReplicationFactor
}

func (s *Scenario) gatewayCount() int {
	return cmp.Or(s.Fleet.GatewaysInAll, s.Fleet.Gateways*s.gatewayBoxes())
}

// gatewayBoxes is how many boxes may have a gateway.
func (s *Scenario) gatewayBoxes() int { return cmp.Or(s.Fleet.GatewayBoxes, s.boxes) }

// DataBytes returns the size of the data, counted once.
func (s *Scenario) DataBytes() int64 {
	return int64(s.Data.MBPerNode * 1e6 * float64(s.Fleet.Nodes()) / cluster.ReplicationFactor)
}

// equip gives a node its link and disk.
func (s *Scenario) equip(spec provider.Spec) provider.Spec {
	if spec.Role == provider.Gateway {
		return spec
	}
	spec.InMbit, spec.OutMbit = s.Links.NodeMbit, s.Links.NodeMbit
	if s.Links.OutMbit > 0 {
		spec.OutMbit = s.Links.OutMbit
	}
	if spec.Role == provider.OnDemand && s.Links.OnDemandMbit > 0 {
		spec.InMbit, spec.OutMbit = s.Links.OnDemandMbit, s.Links.OnDemandMbit
	}
	if s.Data.DiskFull > 0 {
		spec.CapacityMB = max(1, int(s.Data.MBPerNode*1e6/s.Data.DiskFull)>>20)
	}
	return spec
}
