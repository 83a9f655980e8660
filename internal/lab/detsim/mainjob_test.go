package detsim

import (
	"cmp"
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

var pipelineTable = flag.Uint64("pipeline-table", 0, "with this seed, print the tail of pipelines of several lengths, on quiet and on uneven hosts")

// mainJob is open-loop pipelines of counters with Zipf keys, in a cell like that of scenarios/uneven-calm.yaml.
type mainJob struct {
	// longest is the most requests in a pipeline. Every length is equally common.
	longest int
	// transactions is the share of writes that are a MULTI on two tags.
	transactions float64
	// rate is the requests a second, of all the gateways.
	rate, gateways int
	uneven         bool
	// syncTime, unless it is zero, replaces that of the disks.
	syncTime, length time.Duration
}

// tail is what some of a mainJob's requests met. Latencies are sorted, and are those of each request's whole pipeline.
type tail struct {
	latencies []time.Duration
	failed    int
}

func (t *tail) add(batch []*check.Counting, took time.Duration) {
	for _, request := range batch {
		t.latencies = append(t.latencies, took)
		if request.Outcome != check.Done {
			t.failed++
		}
	}
}

func (t *tail) at(share float64) time.Duration {
	return t.latencies[int(share*float64(len(t.latencies)-1))].Round(100 * time.Microsecond)
}

func (t *tail) String() string {
	if len(t.latencies) == 0 {
		return "none"
	}
	return fmt.Sprintf("median %v, p99 %v, %d of %d failed", t.at(0.5), t.at(0.99), t.failed, len(t.latencies))
}

// play returns the tails of the pipelines without and with a transaction.
func (job mainJob) play(t *testing.T, seed uint64) (plain, atomic *tail) {
	size := CellSize{Pools: []int{5, 2, 2, 2, 2, 2, 2, 2}, Shards: 256, Gateways: cmp.Or(job.gateways, 12), Boxes: 1, Cores: 32, Rate: cmp.Or(job.rate, 1500)}
	cell := newBusyCell(newWorld(seed, Options{}), size)
	cell.pass(2 * time.Second)
	coordinators := make([]*txn.Coordinator, len(cell.gateways))
	for i, g := range cell.gateways {
		backend := coordinated{g.router, g.process}
		coordinators[i] = txn.New(backend, txn.Options{Session: uint64(1 + i), Now: g.process.clocks, After: backend.after, WriteHold: gatewayWriteHold})
	}
	cell.setup.syncTime = cmp.Or(job.syncTime, cell.setup.syncTime)
	if job.uneven {
		cell.beginWeather(hostweather.Uneven, job.length)
	}
	counters := &counting{world: cell.world, prefix: "job", keys: 20_000}
	plain, atomic = &tail{}, &tail{}
	apart := float64(time.Second) * float64(1+job.longest) / 2 / float64(size.Rate)
	for end := cell.now + job.length; cell.now < end; cell.pass(time.Duration(cell.rand.ExpFloat64() * apart)) {
		through, batch, due := cell.rand.IntN(len(coordinators)), job.drawPipeline(counters), cell.now
		seen := plain
		if slices.ContainsFunc(batch, func(request *check.Counting) bool { return len(request.Counts) > 1 }) {
			seen = atomic
		}
		cell.gateways[through].process.post(func() {
			counters.run(coordinators[through].NewStream(), batch, func() { seen.add(batch, cell.now-due) })
		})
	}
	if !cell.await(time.Minute, func() bool { return len(plain.latencies)+len(atomic.latencies) == len(counters.history) }) {
		t.Fatal("a pipeline was never answered")
	}
	if err := check.Counters(counters.history); err != nil {
		t.Errorf("%s: %v", miscounted, err)
	}
	slices.Sort(plain.latencies)
	slices.Sort(atomic.latencies)
	return plain, atomic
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

// These have a p99 of under 0.1 s. As trains they had 2 s, and some failed.
func TestShortPipelinesDoNotCollapseOnUnevenHosts(t *testing.T) {
	t.Parallel()
	seen, _ := mainJob{longest: 4, rate: 3000, gateways: 64, uneven: true, length: 5 * time.Second}.play(t, 1)
	if seen.failed > 0 || seen.at(0.99) > 400*time.Millisecond {
		t.Errorf("pipelines have collapsed: %v", seen)
	}
}

// Short pipelines keep the same limit on the same hosts.
func TestOpenBugLongPipelinesOnSharedKeysAreSlowOnUnevenHosts(t *testing.T) {
	t.Parallel()
	for seed := uint64(3); seed <= 10; seed++ {
		seen, _ := mainJob{longest: 64, gateways: 64, uneven: true, length: 5 * time.Second}.play(t, seed)
		if seen.failed > 0 || seen.at(0.99) > 400*time.Millisecond {
			t.Skipf("expected to fail (journal/the-dip.md): seed %d: %v", seed, seen)
		}
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}

func TestTheTailOfPipelines(t *testing.T) {
	if *pipelineTable == 0 {
		t.Skip("needs -pipeline-table")
	}
	for _, uneven := range []bool{false, true} {
		for _, job := range []mainJob{{longest: 1}, {longest: 4}, {longest: 4, transactions: 0.05}, {longest: 8}, {longest: 16}, {longest: 64},
			{longest: 4, transactions: 0.1, rate: 6000, gateways: 64}, {longest: 4, rate: 6000, gateways: 64}, {longest: 4, transactions: 0.2, rate: 6000, gateways: 64}, {longest: 4, transactions: 0.4, rate: 6000, gateways: 64},
		} {
			job.uneven, job.length = uneven, 10*time.Second
			t.Run(fmt.Sprintf("uneven=%v,rate=%d,longest=%d,transactions=%v", uneven, job.rate, job.longest, job.transactions), func(t *testing.T) {
				t.Parallel()
				plain, atomic := job.play(t, *pipelineTable)
				t.Logf("%v. With transactions: %v", plain, atomic)
			})
		}
	}
}

// These have a p99 of about 0.1 s. With a lock on the hottest key they had 2 s, and some failed.
func TestTransactionsOnAHotKeyDoNotCollapseOnSlowDisks(t *testing.T) {
	t.Parallel()
	_, seen := mainJob{longest: 1, transactions: 1, rate: 3000, gateways: 64, syncTime: 10 * time.Millisecond, length: 4 * time.Second}.play(t, 1)
	if seen.failed > 0 || seen.at(0.99) > 400*time.Millisecond {
		t.Errorf("transactions have collapsed: %v", seen)
	}
}

func TestTransactionsOnAHotKeyDoNotCollapseOnUnevenHosts(t *testing.T) {
	costly(t)
	t.Parallel()
	_, seen := mainJob{longest: 1, transactions: 1, rate: 3000, gateways: 64, uneven: true, length: 5 * time.Second}.play(t, 1)
	if seen.failed > 0 || seen.at(0.99) > time.Second {
		t.Errorf("transactions have collapsed: %v", seen)
	}
}
