package autoscale

import "github.com/spotkv/spotkv/internal/base/cluster"

// setTargets decides how many machines should stay in each pool.
//
// A spot pool should have what the status asks. What a dry one lacks goes to the other spot pools, and what those
// cannot take to on-demand ones. On-demand pools also stand in at once for spot pools that are missing from five,
// since a shard parks within a notice, and an order is known to be unfilled only after minutes. And they stand in for lost seeds.
func setTargets(pools []*pool, liveSpotPools, lostSeeds int) {
	var spot, onDemand []*pool
	for _, p := range pools {
		if p.OnDemand {
			p.target = p.Min
			onDemand = append(onDemand, p)
		} else {
			p.target = min(max(p.wanted, p.Min), p.Max)
			spot = append(spot, p)
		}
	}
	lacking := 0
	for _, p := range spot {
		lacking += p.shortage()
	}
	lacking = spread(lacking, spot)
	missingPools := cluster.ReplicationFactor - liveSpotPools
	for _, p := range onDemand {
		if missingPools > 0 {
			p.target = min(p.Min+p.wanted, p.Max)
		}
		if !p.dry && p.target > p.Min {
			missingPools--
		}
	}
	spread(lacking+lostSeeds, onDemand)
}

// shortage is how many machines other pools must have for this one. The status already does without a pool in which nobody stays.
func (p *pool) shortage() int {
	switch {
	case len(p.staying) == 0:
		return 0
	case p.dry:
		return max(p.wanted-len(p.staying), 0)
	}
	return max(p.wanted-p.Max, 0)
}

// spread deals machines to the pools that can get them, and returns how many are left.
func spread(machines int, pools []*pool) int {
	for dealt := true; dealt; {
		dealt = false
		for _, p := range pools {
			if machines > 0 && !p.dry && p.target < p.Max {
				p.target++
				machines--
				dealt = true
			}
		}
	}
	return machines
}

// sizes returns what to order of each pool, and how many machines the limit leaves out. A leaving machine counts
// until it is given back, so its replacement is ordered at once. Under the limit, the pool with the fewest comes first.
func sizes(pools []*pool, limit int) (ordered map[*pool]int, withheld int) {
	ordered = map[*pool]int{}
	total := 0
	for _, p := range pools {
		ordered[p] = p.Size
		total += p.Size
	}
	for {
		var neediest *pool
		for _, p := range pools {
			needs := ordered[p] < min(p.target+p.unusable(), p.Max)
			if needs && (neediest == nil || ordered[p]-p.unusable() < ordered[neediest]-neediest.unusable()) {
				neediest = p
			}
		}
		if neediest == nil || (limit > 0 && total >= limit) {
			break
		}
		ordered[neediest]++
		total++
	}
	for _, p := range pools {
		withheld += max(min(p.target+p.unusable(), p.Max)-ordered[p], 0)
	}
	return ordered, withheld
}
