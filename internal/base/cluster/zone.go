package cluster

import "cmp"

// CompareInZone orders the voters that a shard has in one zone. Unless the leader is
// there too, the first is the zone's primary: it gets each entry at once, and serves the
// zone's reads. Leaders and gateways both work that out from what gossip tells them.
//
// One that is slow or ailing comes last. A doomed machine stays primary,
// since its cache is warm until it is replaced.
func CompareInZone(shard ShardID, a, b *Machine) int {
	if a.Prompt() != b.Prompt() {
		if a.Prompt() {
			return -1
		}
		return 1
	}
	luck := func(m *Machine) uint64 {
		const odd = 0x9e3779b97f4a7c15
		mixed := (uint64(m.ID) ^ uint64(shard)*odd) * odd
		return (mixed ^ mixed>>32) * odd
	}
	return cmp.Compare(luck(a), luck(b))
}
