package traffic

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// family is a kind of key, with its own commands.
type family uint8

const (
	cart    family = iota // HSET of every line, HGETALL
	session               // SET PX, GET
	order                 // SET IFEQ GET, GET
	counter               // INCR, GET
	probe                 // SET, GET
	archive               // written once, read back once
)

var familyNames = [...]string{"cart", "session", "order", "counter", "probe", "archive"}

// mix deals the families over the ranks, so that each has some of the hottest keys.
var mix = [...]family{cart, session, order, counter, cart, session, order, cart, session, cart}

// keyID numbers a generator's keys: those of the traffic by popularity, then
// one for each shard that it probes, then the archive.
type keyID uint32

// hotKey takes Workload.HotReads.
const hotKey keyID = 0

type keyspace struct {
	cfg    *Config
	owners cluster.Map
	prefix string
	// The traffic's keys end at active, the probes' at recorded and the archive's at all.
	active, recorded, all keyID
	names                 []string // of the keys below recorded
}

func newKeyspace(cfg *Config) (*keyspace, error) {
	k := &keyspace{cfg: cfg, owners: cfg.Spec.FoundingMap(), prefix: fmt.Sprintf(":%x:%d:", cfg.Seed, cfg.Index)}
	k.active = keyID(max(cfg.Keys/cfg.Count, len(mix)))
	spare := cfg.DataBytes / int64(cfg.Count)
	for key := range k.active {
		k.names = append(k.names, k.spell(k.family(key), int(key)))
		if k.family(key) != counter {
			spare -= int64(k.size(key))
		}
	}
	k.names = append(k.names, k.probeNames()...)
	k.recorded = keyID(len(k.names))
	cold := max(spare, 0) / int64(cfg.ArchiveBytes)
	if cold > maxKeys {
		return nil, fmt.Errorf("the data needs %d keys from each generator, over the limit of %d", cold, maxKeys)
	}
	k.all = k.recorded + keyID(cold)
	return k, nil
}

// probeNames finds a key on each shard that falls to this generator.
func (k *keyspace) probeNames() []string {
	index, count := k.cfg.Index, k.cfg.Count
	names := make([]string, (int(k.cfg.Spec.Shards)+count-1-index)/count)
	for n, missing := 0, len(names); missing > 0; n++ {
		name := k.spell(probe, n)
		if shard := int(k.shardOf(name)); shard%count == index && names[shard/count] == "" {
			names[shard/count] = name
			missing--
		}
	}
	return names
}

func (k *keyspace) spell(f family, n int) string { return familyNames[f] + k.prefix + strconv.Itoa(n) }

func (k *keyspace) shardOf(name string) cluster.ShardID {
	return k.owners.ShardOf(cluster.Hash([]byte(name)))
}

func (k *keyspace) name(key keyID) string {
	if key < k.recorded {
		return k.names[key]
	}
	return k.spell(archive, int(key))
}

func (k *keyspace) family(key keyID) family {
	switch {
	case key < k.active:
		return mix[int(key)%len(mix)]
	case key < k.recorded:
		return probe
	}
	return archive
}

func (k *keyspace) size(key keyID) int {
	switch k.family(key) {
	case probe:
		return loadgen.MinValueBytes
	case archive:
		return k.cfg.ArchiveBytes
	}
	return k.cfg.ValueBytes
}

func (k *keyspace) format(key keyID) loadgen.Format {
	if k.cfg.JSONValues && k.family(key) != probe {
		return loadgen.Cart
	}
	return loadgen.Noise
}

// salt makes a value valid for one key only, and for one line of a cart.
func (k *keyspace) salt(key keyID, line int) uint64 {
	return loadgen.Mix(k.cfg.Seed) + uint64(k.cfg.Index)<<40 + uint64(key)<<8 + uint64(line)
}

// ttl returns how long a value lives. Sessions vary from half to one and a half
// times the mean, so that those preloaded do not all expire together.
func (k *keyspace) ttl(key keyID, id valueID) time.Duration {
	if k.family(key) != session {
		return 0
	}
	mean := k.cfg.SessionTTL
	return (mean/2 + time.Duration(loadgen.Mix(uint64(id))%uint64(mean))).Truncate(time.Millisecond)
}
