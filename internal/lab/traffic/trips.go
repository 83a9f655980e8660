package traffic

import (
	"math/rand/v2"
	"time"

	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// transactionWrites is how many keys a transaction writes. No two keys share a tag.
const transactionWrites = 2

// job is a request that has fallen due.
type job struct {
	key  keyID
	kind check.Kind
	due  time.Duration
}

// trip is the jobs that fall due at one moment, and are sent in one round trip.
type trip struct {
	jobs []job
	// atomic means that they go in a MULTI. Otherwise they are a pipeline.
	atomic bool
}

// dealer draws a generator's trips: probes, transactions and pipelines. Their rates are such that
// the operations a second, and the share of reads, are the workload's whatever the trips' sizes.
type dealer struct {
	g       *Generator
	popular func(*rand.Rand) int
	// These are trips a second, of all generators together. The rest of allTrips are pipelines.
	allTrips, probeTrips, transactionTrips float64
	// pipelineReads is the share of reads in pipelines, which makes up for the transactions' having none.
	pipelineReads float64
	trips, probes int
}

func newDealer(g *Generator) *dealer {
	cfg := &g.cfg
	d := &dealer{g: g, popular: loadgen.Popularity(int(g.keys.active), cfg.Uniform)}
	if g.keys.recorded > g.keys.active {
		d.probeTrips = float64(cfg.ProbeRate)
	}
	inTransactions := cfg.Transactions * (1 - *cfg.ReadShare)
	meanPipeline := float64(1+cfg.Pipeline) / 2
	d.transactionTrips = float64(cfg.Rate) * inTransactions / transactionWrites
	d.allTrips = d.probeTrips + d.transactionTrips + float64(cfg.Rate)*(1-inTransactions)/meanPipeline
	d.pipelineReads = *cfg.ReadShare / (1 - inTransactions)
	return d
}

// draw makes the trip that falls due at a time on the generator's clock.
func (d *dealer) draw(rng *rand.Rand, due time.Duration) trip {
	d.trips++
	switch {
	case float64(d.probes)*d.allTrips < float64(d.trips)*d.probeTrips:
		return trip{jobs: []job{d.probe(due)}}
	case d.transactionTrips > 0 && rng.Float64()*(d.allTrips-d.probeTrips) < d.transactionTrips:
		return d.transaction(rng, due)
	}
	size := 1
	if most := d.g.cfg.Pipeline; most > 1 {
		size += rng.IntN(most)
	}
	jobs := make([]job, size)
	for i := range jobs {
		jobs[i] = d.request(rng, due)
	}
	return trip{jobs: jobs}
}

// probe visits the next shard. Each round reads half of the shards and writes the others, in turn.
// A probe goes alone, so that its wait is that of its own shard.
func (d *dealer) probe(due time.Duration) job {
	keys := d.g.keys
	shards := int(keys.recorded - keys.active)
	round, shard := d.probes/shards, d.probes%shards
	d.probes++
	j := job{key: keys.active + keyID(shard), kind: check.Read, due: due}
	if (round+shard)%2 == 0 {
		j.kind = check.Write
	}
	return j
}

func (d *dealer) transaction(rng *rand.Rand, due time.Duration) trip {
	first := keyID(d.popular(rng))
	second := first
	for second == first {
		second = keyID(d.popular(rng))
	}
	return trip{jobs: []job{d.write(first, due), d.write(second, due)}, atomic: true}
}

func (d *dealer) request(rng *rand.Rand, due time.Duration) job {
	cfg := &d.g.cfg
	key := keyID(d.popular(rng))
	if rng.Float64() >= d.pipelineReads {
		return d.write(key, due)
	}
	if cfg.HotReads > 0 && due-d.g.start >= cfg.HotFrom && rng.Float64() < cfg.HotReads {
		key = hotKey
	}
	return job{key: key, kind: check.Read, due: due}
}

// writeKinds has the way in which each family of the traffic's keys is written.
var writeKinds = [...]check.Kind{cart: check.Write, session: check.Write, order: check.Swap, counter: check.Add}

func (d *dealer) write(key keyID, due time.Duration) job {
	return job{key: key, kind: writeKinds[d.g.keys.family(key)], due: due}
}
