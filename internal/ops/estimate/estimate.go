// Package estimate works out the machines that some data and traffic need, and their monthly bill.
// It follows the rules under "Sizing" in docs/deploying.md.
package estimate

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

const (
	hoursAMonth = 730
	gb          = 1e9

	// A shard has five voters and a standby. One voter, its anchor, is on an on-demand machine.
	spotCopies = 5
	// A node's disk is this many times what it holds: survivors take on a lost pool, and compaction needs room.
	spotDiskFactor, onDemandDiskFactor = 3, 2
	// An on-demand node takes anchors up to this many times what a spot node holds.
	anchorFactor = 8
	// mostNodeBytes is the most that a spot node is meant to hold.
	mostNodeBytes = 200 * gb
	// Processors stay under busiest, also once a wave has left only survivors of the spot nodes.
	busiest, survivors = 0.6, 0.75
	// A wave moves up to movesPerLoss times the bytes that it takes.
	movesPerLoss = 2

	leastPools, bestPools          = 6, 9
	leastOnDemand, onDemandPerCell = 5, 2
	cellMachines                   = 144
	leastGateways                  = 3
	mostData, mostShrinkage        = 1e15, 100
)

// Need is what a cluster must hold and serve.
type Need struct {
	// Data is the bytes of keys and values, counted once. On disk they take that divided by Compression.
	Data, Compression float64
	// PeakOps sizes the machines, and MeanOps the traffic's bill. Both are for a second.
	PeakOps, MeanOps float64
}

// Group is the machines of one role.
type Group struct {
	Type    string  `json:"type"`
	Count   int     `json:"count"`
	Dollars float64 `json:"dollars"`
}

// Plan is a fleet, with dollars for a month.
type Plan struct {
	Pools    int   `json:"pools"`
	Spot     Group `json:"spot"`
	OnDemand Group `json:"on_demand"`
	Gateways Group `json:"gateways"`
	// StoredBytes is one copy of the data on disk.
	StoredBytes float64 `json:"stored_bytes"`
	// Requests and Moves are the bills for their traffic between zones.
	Requests float64 `json:"requests_dollars"`
	Moves    float64 `json:"moves_dollars"`
	Total    float64 `json:"total_dollars"`
}

// Make returns a fleet with the cheapest type of machine for each role.
func Make(need Need, costs Costs) (Plan, error) {
	err := need.check()
	if err != nil {
		return Plan{}, err
	}
	p := Plan{StoredBytes: need.Data / need.Compression}
	cores := func(micros float64) float64 { return need.PeakOps * micros / 1e6 / busiest }

	p.Spot = cheapest(costs.Machines, func(m Machine) (count, price float64) {
		forData := spotCopies * p.StoredBytes / min(m.DiskGB*gb/spotDiskFactor, mostNodeBytes)
		forOps := cores(costs.Operation.SpotMicros) / survivors / m.Cores
		count = max(forData, forOps, leastPools)
		pools := poolsFor(count)
		return math.Ceil(count/pools) * pools, m.Spot
	})
	spotNodes := float64(p.Spot.Count)
	p.Pools = int(poolsFor(spotNodes))
	p.OnDemand = cheapest(costs.Machines, func(m Machine) (count, price float64) {
		forData := max(p.StoredBytes/(m.DiskGB*gb/onDemandDiskFactor), spotNodes/spotCopies/anchorFactor)
		forOps := cores(costs.Operation.OnDemandMicros) / m.Cores
		forCells := onDemandPerCell * math.Ceil(spotNodes/cellMachines)
		return max(forData, forOps, forCells, leastOnDemand), m.OnDemand
	})
	p.Gateways = cheapest(costs.Machines, func(m Machine) (count, price float64) {
		return max(cores(costs.Operation.GatewayMicros)/m.Cores, leastGateways), m.OnDemand
	})

	p.Requests = need.MeanOps * hoursAMonth * 3600 * costs.Operation.ZoneBytes / gb * costs.ZoneGB
	p.Moves = spotCopies * p.StoredBytes * costs.LostAMonth * movesPerLoss / gb * costs.ZoneGB
	p.Total = p.Spot.Dollars + p.OnDemand.Dollars + p.Gateways.Dollars + p.Requests + p.Moves
	return p, nil
}

func (n Need) check() error {
	switch {
	case n.Data <= 0 || n.Data > mostData:
		return errors.New("the data must be over 0 and at most 1 PB")
	case !within(0, n.PeakOps, n.MeanOps) || n.MeanOps > n.PeakOps:
		return errors.New("the operations must be from 0 to a billion, and their mean no more than their peak")
	case !within(1, n.Compression) || n.Compression > mostShrinkage:
		return errors.New("the compression must be from 1 to 100")
	}
	return nil
}

// poolsFor prefers more pools once each gets over two nodes.
func poolsFor(nodes float64) float64 {
	if nodes > 2*bestPools {
		return bestPools
	}
	return leastPools
}

// cheapest takes a function that says how many machines of a type are needed, and what one costs for an hour.
func cheapest(types []Machine, size func(Machine) (count, price float64)) Group {
	var groups []Group
	for _, m := range types {
		count, price := size(m)
		count = math.Ceil(count)
		groups = append(groups, Group{Type: m.Name, Count: int(count), Dollars: count * price * hoursAMonth})
	}
	return slices.MinFunc(groups, func(a, b Group) int { return cmp.Compare(a.Dollars, b.Dollars) })
}
