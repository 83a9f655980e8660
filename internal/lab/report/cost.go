package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

// The estimate is for this fleet, at AWS's list prices in us-east-1, in dollars.
const (
	costSpotNodes, costOnDemandNodes = 2000, 60
	costRate                         = 300_000 // operations a second, on average
	costBytesPerNode                 = 20e9    // of voters
	costChurn                        = 0.03    // of the spot nodes, an hour
	hoursPerMonth                    = 730

	spotPrice, onDemandPrice = 0.033, 0.0904 // an hour of m6gd.large
	crossingPrice            = 0.02 / 1e9    // a byte between zones, both ends
)

var costBasis = fmt.Sprintf("Projected to %d spot and %d on-demand nodes with %g GB of voters, %s operations a second and %g%% of spot nodes lost an hour, "+
	"at $%g and $%g a node-hour and $%g a GB between zones. Gateways' machines and their clients' traffic are left out.",
	costSpotNodes, costOnDemandNodes, costBytesPerNode/1e9, number(costRate), 100*costChurn, spotPrice, onDemandPrice, crossingPrice*1e9)

// Cost is what operations and moves took. Bytes are those that crossed between
// zones, headers included, unless a name says written.
type Cost struct {
	// IdlePerNode is a second's, between the loading and the traffic.
	IdlePerNode float64 `json:"idle_bytes_per_node_second"`
	// PerOperation is what the calm added to that. It includes the probes' bytes.
	PerOperation float64 `json:"bytes_per_operation"`
	// PerMove is what the rest of the run added to the calm, for each replica on a
	// reclaimed machine, and PerByteMoved for each of their bytes. They are nil if none was
	// reclaimed, or if the run ended with fewer standbys than it began with, and so before all the moves.
	PerMove      *float64 `json:"bytes_per_move"`
	PerByteMoved *float64 `json:"bytes_per_byte_moved"`
	// These are the excess of CPU and of bytes to disk over the median of the calm.
	CPUMillisPerMove    *float64 `json:"cpu_ms_per_move"`
	CPUMillisPerMBMoved *float64 `json:"cpu_ms_per_mb_moved"`
	WrittenPerMove      *float64 `json:"written_per_move"`
	WrittenPerByteMoved *float64 `json:"written_per_byte_moved"`
	// These are all that nodes and gateways used in the calm, idle upkeep and probes included.
	PacketsPerOperation   float64 `json:"packets_per_operation"`
	CPUMicrosPerOperation float64 `json:"cpu_us_per_operation"`
	WrittenPerOperation   float64 `json:"written_per_operation"`
	CalmNodeCores         float64 `json:"calm_node_cores"`

	Monthly Bill   `json:"monthly_dollars"`
	Basis   string `json:"basis"`
}

// Bill is a month of the full-size fleet. Moves is zero if the run had none.
type Bill struct {
	Machines   float64 `json:"machines"`
	Idle       float64 `json:"idle"`
	Operations float64 `json:"operations"`
	Moves      float64 `json:"moves"`
	Total      float64 `json:"total"`
}

// cost returns nil if links were not counted, or the run had no calm.
func (r *Report) cost() *Cost {
	if !r.Shaped || len(r.Samples) == 0 {
		return nil
	}
	fault, faulted := r.firstFault()
	var calm, rest struct {
		bytes, seconds float64
		Use
	}
	for i, s := range r.Samples[1:] {
		period, elapsed := &calm, (s.At - r.Samples[i].At).Seconds()
		if faulted && s.At > fault {
			period = &rest
		}
		period.bytes, period.seconds = period.bytes+s.Links.BetweenZones*elapsed, period.seconds+elapsed
		period.add(s.Use, elapsed)
	}
	whole := min(int(calm.seconds), len(r.Traffic.Seconds))
	served, nodes := traffic.Sum(r.Traffic.Seconds[:whole]), 0
	for _, n := range r.Samples[0].Machines {
		nodes += n
	}
	operations := float64(served.Operations())
	if operations == 0 || nodes == 0 {
		return nil
	}
	idle, calmRate := r.Samples[0].Links.BetweenZones, calm.bytes/calm.seconds
	c := &Cost{IdlePerNode: idle / float64(nodes), PerOperation: max(calmRate-idle, 0) * float64(whole) / operations, Basis: costBasis}
	lostReplicas, lostBytes := float64(r.LostReplicas), float64(r.LostBytes)
	before, after := r.standbysAround(fault)
	if after < before {
		lostReplicas, lostBytes = 0, 0
	}
	copied := max(rest.bytes-calmRate*rest.seconds, 0)
	c.PerMove, c.PerByteMoved = ratio(&copied, lostReplicas), ratio(&copied, lostBytes)

	calmOperations := operations / float64(whole) * calm.seconds
	c.PacketsPerOperation, c.WrittenPerOperation = calm.Packets/calmOperations, calm.Written/calmOperations
	c.CPUMicrosPerOperation, c.CalmNodeCores = 1e6*(calm.NodeCores+calm.GatewayCores)/calmOperations, calm.NodeCores/calm.seconds
	excess := rest.Use
	excess.add(usualUse(r.Samples[1:], fault), -rest.seconds)
	millis, written := 1000*max(excess.NodeCores+excess.GatewayCores, 0), max(excess.Written, 0)
	c.CPUMillisPerMove, c.CPUMillisPerMBMoved = ratio(&millis, lostReplicas), ratio(&millis, lostBytes/1e6)
	c.WrittenPerMove, c.WrittenPerByteMoved = ratio(&written, lostReplicas), ratio(&written, lostBytes)

	b, month := &c.Monthly, (hoursPerMonth * time.Hour).Seconds()
	b.Machines = hoursPerMonth * (costSpotNodes*spotPrice + costOnDemandNodes*onDemandPrice)
	b.Idle = c.IdlePerNode * (costSpotNodes + costOnDemandNodes) * month * crossingPrice
	b.Operations = c.PerOperation * costRate * month * crossingPrice
	if c.PerByteMoved != nil {
		held := costBytesPerNode * (1 + before/cluster.ReplicationFactor)
		b.Moves = *c.PerByteMoved * costChurn * costSpotNodes * held * hoursPerMonth * crossingPrice
	}
	b.Total = b.Machines + b.Idle + b.Operations + b.Moves
	return c
}

// standbysAround returns the share of the shards that had a standby just before a fault, and at the end.
func (r *Report) standbysAround(fault time.Duration) (before, after float64) {
	for _, s := range r.Samples {
		if s.Shards != nil && s.Shards.total() > 0 {
			after = float64(s.Shards.Standbys) / float64(s.Shards.total())
			if s.At < fault {
				before = after
			}
		}
	}
	return before, after
}

// usualUse returns the medians of the calm. Its means would include the last work
// on the loaded data, and so make moves look cheaper than they are.
func usualUse(samples []Sample, fault time.Duration) Use {
	median := func(of func(Use) float64) float64 {
		var values []float64
		for _, s := range samples {
			if s.At <= fault {
				values = append(values, of(s.Use))
			}
		}
		if slices.Sort(values); len(values) == 0 {
			return 0
		}
		return values[len(values)/2]
	}
	return Use{
		NodeCores:    median(func(u Use) float64 { return u.NodeCores }),
		GatewayCores: median(func(u Use) float64 { return u.GatewayCores }),
		Written:      median(func(u Use) float64 { return u.Written }),
	}
}

// Lines returns the cost in words.
func (c *Cost) Lines() []string {
	b := c.Monthly
	perMove, moves := "", "moves not measured"
	if c.PerMove != nil && c.PerByteMoved != nil {
		perMove, moves = fmt.Sprintf(", %s a move (%s a byte moved)", number(*c.PerMove), number(*c.PerByteMoved)), "moves $"+number(b.Moves)
	}
	lines := []string{fmt.Sprintf("an operation in the calm: %s packets, %s µs of CPU, %s bytes to disk; the nodes used %s cores",
		number(c.PacketsPerOperation), number(c.CPUMicrosPerOperation), number(c.WrittenPerOperation), number(c.CalmNodeCores))}
	if c.CPUMillisPerMove != nil && c.CPUMillisPerMBMoved != nil {
		lines = append(lines, fmt.Sprintf("a move: %s ms of CPU (%s a MB), %s bytes to disk (%s a byte moved)",
			number(*c.CPUMillisPerMove), number(*c.CPUMillisPerMBMoved), number(*c.WrittenPerMove), number(*c.WrittenPerByteMoved)))
	}
	return append(lines,
		fmt.Sprintf("bytes between zones: %s an operation%s, %s a second for an idle node", number(c.PerOperation), perMove, number(c.IdlePerNode)),
		fmt.Sprintf("AWS's monthly bill for a fleet of %s nodes with such traffic: $%s (machines $%s; between zones, operations $%s, %s, idle $%s)",
			number(costSpotNodes+costOnDemandNodes), number(b.Total), number(b.Machines), number(b.Operations), moves, number(b.Idle)),
	)
}
