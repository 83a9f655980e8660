package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	mib      = 1 << 20
	baseTrip = 200 * time.Microsecond
	runTime  = 10 * time.Second
)

// machine is what a scheduler runs on. Its zero value has no limit and no delay.
type machine struct {
	link int64
	// requests is the rate of other traffic each way, and pace the planner's.
	requests, pace float64
	// thin is the capacity of the path, and disk that of the disk. The scheduler is told neither.
	thin, disk float64
	// These delays are not the jobs' doing.
	pathDelay, diskDelay, cpuDelay time.Duration
}

// queue drains at a fixed rate, or at once if that is zero.
type queue struct{ empty time.Duration }

func (q *queue) add(now time.Duration, bytes int, rate float64) (wait time.Duration) {
	if wait = max(q.empty-now, 0); rate > 0 {
		q.empty = now + wait + timeFor(float64(bytes), rate)
	}
	return wait
}

type outcome struct {
	rates []float64
	// pathWait and diskWait are the means of what a request would have met.
	pathWait, diskWait time.Duration
	waited             [Resources]time.Duration
}

// run keeps some endless jobs asking.
func (m machine) run(jobs ...Job) outcome { return m.runFor(runTime, jobs...) }

func (m machine) runFor(runTime time.Duration, jobs ...Job) outcome {
	s, o := New(m.link), outcome{rates: make([]float64, len(jobs))}
	var path, disk queue
	ask := func(now time.Duration, j *Job) {
		bytes := 256 << 10
		if j.Work != Compact {
			bytes = s.Chunk(j)
		}
		s.Ask(now, j, bytes)
	}
	place := map[*Job]int{}
	for i, j := range jobs {
		place[&j] = i
		if j.Work == Receive {
			s.Arrived(0, &j, baseTrip, baseTrip)
		}
		ask(0, &j)
	}
	s.Steer(0, Signals{Pace: m.pace, DiskWait: baseTrip, CPUWait: baseTrip})
	steerAt := SteerInterval
	for now := time.Duration(0); now < runTime; {
		s.CountRequests(now, int64(m.requests*now.Seconds()), int64(m.requests*now.Seconds()))
		if now >= steerAt {
			steerAt += SteerInterval
			diskWait := disk.add(now, 0, m.disk)
			o.pathWait += path.add(now, 0, m.thin) / (runTime / SteerInterval)
			o.diskWait += diskWait / (runTime / SteerInterval)
			s.Steer(now, Signals{Pace: m.pace, DiskWait: baseTrip + m.diskDelay + diskWait, CPUWait: baseTrip + m.cpuDelay})
		}
		var granted []*Job
		wake := s.Grant(now, func(j *Job) { granted = append(granted, j) })
		for _, j := range granted {
			o.rates[place[j]] += float64(j.bytes) / runTime.Seconds()
			if disk.add(now, j.bytes, m.disk); j.Work == Receive {
				s.Arrived(now, j, baseTrip+m.pathDelay+2*m.cpuDelay+path.add(now, j.bytes, m.thin), baseTrip)
			}
			ask(now, j)
			wake = now
		}
		now = max(min(wake, steerAt), now+100*time.Microsecond)
	}
	o.waited = s.Waited()
	return o
}

func snapshot(work Work, class wire.Class) Job { return Job{Work: work, Class: class, Size: 40 * mib} }

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if got < want*0.85 || got > want*1.05 {
		t.Errorf("%s: %.2f MiB/s, want %.2f", what, got/mib, want/mib)
	}
}

func TestWorkTakesWhatItsDeadlineNeedsOrWhatIsSpare(t *testing.T) {
	const link = 100 * mib
	for name, c := range map[string]struct {
		machine
		job     Job
		want    float64
		limited Resource
	}{
		"urgent":                 {machine{link: link}, snapshot(Receive, wire.UrgentRepair), link * linkShare, LinkIn},
		"urgent, after requests": {machine{link: link, requests: link / 2}, snapshot(Send, wire.UrgentRepair), link * (linkShare - 0.5), LinkOut},
		"repair":                 {machine{link: link, pace: 40 * mib}, snapshot(Receive, wire.Repair), 40 * mib, Pace},
		"repair, link not told":  {machine{pace: 40 * mib}, snapshot(Receive, wire.Repair), 40 * mib, Pace},
		"repair, overdue":        {machine{link: link, pace: 10 * link}, snapshot(Receive, wire.Repair), link * linkShare, LinkIn},
		"repair with time":       {machine{link: link, pace: mib}, snapshot(Receive, wire.Repair), MaxSpareWork, Pace},
		"repair from a receiver": {machine{link: link, pace: 40 * mib}, snapshot(Send, wire.Repair), sendShare * 40 * mib, Pace},
		"repair from the doomed": {machine{link: link}, snapshot(Send, wire.Repair), link * linkShare, LinkOut},
		"routine":                {machine{link: link, pace: 40 * mib}, snapshot(Receive, wire.RoutineMove), MaxSpareWork, Pace},
		"backup on a slow link":  {machine{link: 4 * mib}, snapshot(Send, wire.Backup), 4 * mib * linkShare * spareLink, Pace},
		"backup on busy cores":   {machine{cpuDelay: 20 * time.Millisecond}, snapshot(Send, wire.Backup), 4.2 * mib, Pace},
		"repair on busy cores":   {machine{link: 10 * mib, pace: 6 * mib, cpuDelay: 20 * time.Millisecond}, snapshot(Receive, wire.Repair), 6 * mib, Pace},
		"urgent on a busy disk":  {machine{link: 40 * mib, diskDelay: time.Second / 20}, Job{Work: Send, Class: wire.UrgentRepair}, 18 * mib, Disk},
	} {
		o := c.run(c.job)
		near(t, name, o.rates[0], c.want)
		if limited := Resource(slices.Index(o.waited[:], slices.Max(o.waited[:]))); limited != c.limited {
			t.Errorf("%s: limited by %v, want %v", name, limited, c.limited)
		}
	}
}

func TestCompactionHurriesWithItsBacklog(t *testing.T) {
	repair := snapshot(Receive, wire.Repair)
	near(t, "at rest", machine{}.run(*Compaction(0)).rates[0], MaxSpareWork)
	near(t, "in a wave", machine{pace: 50 * mib}.runFor(5*runTime, *Compaction(0), repair).rates[0], gentleCompaction)
	near(t, "behind, in a wave", machine{pace: 50 * mib}.run(*Compaction(3), repair).rates[0], compactionStep*compactionStep*compactionStep*gentleCompaction)
	if rate := (machine{diskDelay: time.Second}).run(*Compaction(FullUrgency)).rates[0]; rate < 1<<30 {
		t.Errorf("near a stall it still waits: %.0f MiB/s", rate/mib)
	}
}

func TestAnUnknownCapacityIsFoundWithoutALongQueue(t *testing.T) {
	for _, m := range []machine{{thin: 200e3}, {thin: 2.5e6}, {thin: 100e6}, {link: 100e6, thin: 5e6}, {link: 200e6, disk: 60e6}} {
		m.pace = 1 << 30
		o := m.run(Job{Work: Receive, Class: wire.Repair})
		if share := o.rates[0] / (m.thin + m.disk); share < 0.7 || o.pathWait > 8*time.Millisecond || o.diskWait > 15*time.Millisecond {
			t.Errorf("%+v: %.2f of the capacity, with mean waits of %v and %v", m, share, o.pathWait, o.diskWait)
		}
	}
}

func pick[T any](rnd *rand.Rand, from ...T) T { return from[rnd.IntN(len(from))] }

func randomMachine(rnd *rand.Rand) machine {
	delay := func() time.Duration { return pick[time.Duration](rnd, 0, 0, 0, 1, 2, 4, 10, 50) * time.Millisecond }
	m := machine{link: pick[int64](rnd, 0, mib, 10*mib, 100*mib), pace: pick[float64](rnd, 0, mib, 40*mib, 400*mib)}
	m.requests, m.thin = float64(m.link)*pick(rnd, 0, 0.1, 0.9), pick[float64](rnd, 0, 0, 5*mib)
	m.pathDelay, m.diskDelay, m.cpuDelay = delay(), delay(), delay()
	return m
}

// ranks has snapshots from the most urgent to the least.
var ranks = []wire.SnapshotRequest{
	{Class: wire.UrgentRepair, Urgency: wire.Urgency{Safe: 1, Deadline: 9}},
	{Class: wire.UrgentRepair, Urgency: wire.Urgency{Safe: 3}},
	{Class: wire.Repair, Urgency: wire.Urgency{Safe: 3, Deadline: 9}},
	{Class: wire.Repair, Urgency: wire.Urgency{Safe: 4, Deadline: 5}},
	{Class: wire.Repair, Urgency: wire.Urgency{Safe: 4}},
	{Class: wire.RoutineMove, Urgency: wire.Urgency{Safe: cluster.ReplicationFactor}},
	{Class: wire.Backup},
}

// Snapshots that differ only in urgency run side by side, and each alone on the same machine.
func TestAMoreUrgentJobNeverGetsLessAndNoneStarves(t *testing.T) {
	for seed := range uint64(150) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		m, sending, size := randomMachine(rnd), rnd.IntN(2) == 0, pick[int64](rnd, 0, mib, 40*mib)
		var jobs []Job
		for _, r := range ranks {
			if r.Bytes = size; rnd.IntN(3) == 0 {
				continue
			} else if sending {
				jobs = append(jobs, *Sending(&r))
			} else if r.Class != wire.Backup { // which no node receives
				jobs = append(jobs, *Receiving(&r, "zone"))
			}
		}
		slices.Reverse(jobs) // so that age favours the less urgent
		together, alone := m.run(jobs...).rates, []float64{}
		// The slowest job gets a chunk every few seconds, so its rate shows only in a longer run.
		lasting := m.runFor(2*runTime, jobs...).rates
		for i, j := range jobs {
			if alone = append(alone, m.run(j).rates[0]); together[i] < 25<<10 || lasting[i] < 30<<10 {
				t.Errorf("seed %d, %+v: class %d starves at %.0f bytes a second, then %.0f", seed, m, j.Class, together[i], lasting[i])
			}
			// The margin is for a chunk more or less, and for where an estimate's sawtooth ends.
			less := func(rates []float64) bool { return rates[i] < 0.97*rates[i-1]-MaxChunkBytes/runTime.Seconds() }
			if i > 0 && (less(together) || less(alone)) {
				t.Errorf("seed %d, %+v: with rising urgency, rates of %.0f together and %.0f alone", seed, m, together, alone)
			}
		}
	}
}

func TestAChunkThatIsWithdrawnOrRefundedCostsNothing(t *testing.T) {
	s := New(mib)
	granted := func(now time.Duration, j *Job) (ok bool) {
		s.Ask(now, j, MaxChunkBytes)
		s.Grant(now, func(other *Job) { ok = ok || other == j })
		return ok
	}
	first, second, third := snapshot(Send, wire.UrgentRepair), snapshot(Send, wire.UrgentRepair), snapshot(Send, wire.UrgentRepair)
	if !granted(0, &first) || granted(0, &second) {
		t.Fatal("the link should take one chunk, and not two")
	}
	s.Withdraw(&second)
	if s.Refund(&first, MaxChunkBytes); !granted(time.Millisecond, &third) {
		t.Error("a chunk waited for two that never went")
	}
}

func TestASenderRefusesWhatWouldWaitLongBehindALargeSnapshot(t *testing.T) {
	s := New(5 * mib)
	first, second, urgent := snapshot(Send, wire.Repair), snapshot(Send, wire.Repair), snapshot(Send, wire.UrgentRepair)
	if got := []bool{s.Admit(&first), s.Admit(&second), s.Admit(&urgent)}; !slices.Equal(got, []bool{true, false, true}) {
		t.Errorf("of two repairs and an urgent one, admitted %v; want all but the second", got)
	}
	s.Dismiss(&first)
	if s.Dismiss(&urgent); !s.Admit(&second) {
		t.Error("an idle sender refused")
	}
}
