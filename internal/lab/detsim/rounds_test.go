package detsim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/check"
	hostweather "github.com/spotkv/spotkv/internal/lab/weather"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

var pipelineTable = flag.Bool("pipeline-table", false, "print the tail of pipelines of several lengths, on quiet and on uneven hosts")

// mainJob is open-loop pipelines of counters with Zipf keys, in a cell like that of scenarios/uneven-calm.yaml.
type mainJob struct {
	// longest is the most requests in a pipeline. Every length is equally common.
	longest int
	// transactions is the share of writes that are a MULTI on two tags.
	transactions float64
	uneven       bool
	length       time.Duration
}

// tail is what a mainJob's clients saw. Latencies are sorted, and are those of each request's whole pipeline.
type tail struct {
	latencies []time.Duration
	failed    int
	txn.Counts
}

func (t *tail) at(share float64) time.Duration {
	return t.latencies[int(share*float64(len(t.latencies)-1))].Round(100 * time.Microsecond)
}

func (t *tail) String() string {
	return fmt.Sprintf("median %v, p99 %v, longest %v, %d of %d failed, %+v", t.at(0.5), t.at(0.99), t.at(1), t.failed, len(t.latencies), t.Counts)
}

func (job mainJob) play(t *testing.T, seed uint64) *tail {
	size := CellSize{Pools: []int{5, 2, 2, 2, 2, 2, 2, 2}, Shards: 256, Gateways: 12, Boxes: 1, Cores: 16, Rate: 1500}
	cell := newBusyCell(newWorld(seed, Options{}), size)
	cell.pass(2 * time.Second)
	coordinators := make([]*txn.Coordinator, len(cell.gateways))
	for i, g := range cell.gateways {
		backend := coordinated{g.router, g.process}
		coordinators[i] = txn.New(backend, txn.Options{Session: uint64(1 + i), Now: g.process.clocks, After: backend.after, WriteHold: gatewayWriteHold})
	}
	if job.uneven {
		cell.beginWeather(hostweather.Uneven, job.length)
	}
	counters, seen := &counting{world: cell.world, prefix: "job", keys: 20_000}, &tail{}
	apart := float64(time.Second) * float64(1+job.longest) / 2 / float64(size.Rate)
	for end := cell.now + job.length; cell.now < end; cell.pass(time.Duration(cell.rand.ExpFloat64() * apart)) {
		through, batch, due := cell.rand.IntN(len(coordinators)), job.drawPipeline(counters), cell.now
		cell.gateways[through].process.post(func() {
			counters.run(coordinators[through].NewStream(), batch, func() {
				seen.latencies = append(seen.latencies, slices.Repeat([]time.Duration{cell.now - due}, len(batch))...)
			})
		})
	}
	if !cell.await(time.Minute, func() bool { return len(seen.latencies) == len(counters.history) }) {
		t.Fatal("a pipeline was never answered")
	}
	if err := check.Counters(counters.history); err != nil {
		t.Errorf("%s: %v", miscounted, err)
	}
	for _, request := range counters.history {
		if request.Outcome != check.Done {
			seen.failed++
		}
	}
	slices.Sort(seen.latencies)
	seen.Counts = coordinators[0].Counts()
	return seen
}

func (job mainJob) drawPipeline(c *counting) (batch []*check.Counting) {
	zipf := func() int { return int(math.Pow(float64(c.keys), c.rand.Float64())) }
	var last *check.Counting
	for range 1 + c.rand.IntN(job.longest) {
		last = &check.Counting{Outcome: check.Unknown, Start: c.now, Follows: last, Counts: []check.Count{{Key: zipf(), Adds: c.chance(writeShare)}}}
		if last.Counts[0].Adds && c.chance(job.transactions) {
			last.Counts = append(last.Counts, check.Count{Key: zipf(), Adds: true})
		}
		batch = append(batch, last)
	}
	c.history = append(c.history, batch...)
	return batch
}

// As trains, these had a p99 of about 4 s, and a tenth failed.
func TestShortPipelinesDoNotCollapseOnUnevenHosts(t *testing.T) {
	t.Parallel()
	seen := mainJob{longest: 4, uneven: true, length: 10 * time.Second}.play(t, 1)
	if seen.failed > 0 || seen.at(0.99) > 400*time.Millisecond {
		t.Errorf("pipelines have collapsed: %v", seen)
	}
}

func TestTheTailOfPipelines(t *testing.T) {
	if !*pipelineTable {
		t.Skip("needs -pipeline-table")
	}
	for _, uneven := range []bool{false, true} {
		for _, job := range []mainJob{{longest: 1}, {longest: 4}, {longest: 4, transactions: 0.05}, {longest: 8}, {longest: 16}, {longest: 64}} {
			job.uneven, job.length = uneven, 10*time.Second
			t.Run(fmt.Sprintf("uneven=%v,longest=%d,transactions=%v", uneven, job.longest, job.transactions), func(t *testing.T) {
				t.Parallel()
				t.Log(job.play(t, 1))
			})
		}
	}
}
