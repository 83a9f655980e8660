// Package boat is a sharded store made of Dragonboat and Pebble, with a thin
// Redis front, to measure spotkv against. Its clients send each request straight
// to the host that leads the shard, so it is spared a gateway.
package boat

import "hash/crc32"

// The cluster has the same shape as spotkv's in the comparison. Each shard is on all hosts but one.
const (
	Hosts  = 6
	Shards = 256
)

func shardOf(key []byte) uint64 { return uint64(crc32.ChecksumIEEE(key) % Shards) }

// spare is the host that starts without a replica of a shard.
func spare(shard uint64) int { return int(shard % Hosts) }

// firstLeader deals the leaders evenly.
func firstLeader(shard uint64) int { return int((shard + 1 + shard/Hosts%(Hosts-1)) % Hosts) }

// Dragonboat numbers replicas from one.
func replicaOn(host int) uint64 { return uint64(host) + 1 }
