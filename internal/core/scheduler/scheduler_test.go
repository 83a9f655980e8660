package scheduler

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	mib      = 1 << 20
	baseTrip = 200 * time.Microsecond
	// Rates are measured for runTime, after as long again for the estimates to settle.
	runTime = 10 * time.Second
)

// machine is what a scheduler runs on. Its zero value has no limit and no delay.
type machine struct {
	link int64
	// requests is the rate of other traffic each way, and pace the planner's.
	requests, pace float64
	// thin is the capacity of the path, which the scheduler is not told.
	thin float64
	// These delays are not the jobs' doing. Each timer is cpuDelay late.
	pathDelay, cpuDelay time.Duration
	// Others' traffic delays the path by burstDelay for the time burst, and then not for the time rest.
	burst, rest, burstDelay time.Duration
	// waits, if set, returns a round's sample of requests, given the rate of the first job in that round.
	waits func(rate float64) []time.Duration
}

// queue drains at a fixed rate, or at once if that is zero.
type queue struct{ empty time.Duration }

func (q *queue) add(now time.Duration, bytes int, rate float64) (wait time.Duration) {
	if wait = max(q.empty-now, 0); rate > 0 {
		q.empty = now + wait + budget.TimeFor(float64(bytes), rate)
	}
	return wait
}

type outcome struct {
	rates []float64
	// pathWait is the mean of what a request would have met.
	pathWait time.Duration
	waited   [Resources]time.Duration
}

// flow is an endless job, and its chunks that are on their way.
type flow struct {
	Job
	asking  bool
	owed    int
	flights []flight
}

type flight struct {
	bytes         int
	sent, arrives time.Duration
}

// step takes in what has arrived, and asks for more if the window allows. It returns when to come back.
func (f *flow) step(s *Scheduler, now time.Duration) time.Duration {
	for ; len(f.flights) > 0 && f.flights[0].arrives <= now; f.flights = f.flights[1:] {
		f.owed -= f.flights[0].bytes
		s.Arrived(now, &f.Job, f.flights[0].arrives-f.flights[0].sent, baseTrip)
	}
	switch {
	case f.asking:
	case f.Work == Compact:
		f.asking = true
		s.Ask(now, &f.Job, MaxChunkBytes)
	case f.Work == Send || f.owed+s.Chunk(&f.Job)/2 <= s.Window(&f.Job):
		f.asking = true
		s.Ask(now, &f.Job, s.Chunk(&f.Job))
	}
	if len(f.flights) == 0 {
		return Never
	}
	return f.flights[0].arrives
}

// run keeps some endless jobs asking.
func (m machine) run(jobs ...Job) outcome {
	const probeInterval = 25 * time.Millisecond
	s, o := New(m.link), outcome{rates: make([]float64, len(jobs))}
	s.SetPace(0, m.pace)
	var path queue
	roundEnds, roundBytes := RequestRound, 0.0
	if m.waits != nil {
		for range 100 {
			s.TimeRequests(0, m.waits(0))
		}
	}
	flows := make([]flow, len(jobs))
	for i, j := range jobs {
		flows[i].Job = j
		s.Arrived(0, &j, baseTrip, baseTrip)
	}
	for now, probeAt := time.Duration(0), runTime; now < 2*runTime; {
		s.CountRequests(now, int64(m.requests*now.Seconds()), int64(m.requests*now.Seconds()))
		if m.waits != nil && now >= roundEnds {
			s.TimeRequests(now, m.waits(roundBytes/RequestRound.Seconds()))
			roundEnds, roundBytes = roundEnds+RequestRound, 0
		}
		for ; probeAt <= now; probeAt += probeInterval {
			o.pathWait += path.add(probeAt, 0, m.thin) / (runTime / probeInterval)
		}
		// A job asks again at once, but has only a few chunks at one moment.
		wake := now
		for turn := 0; turn < 4 && wake == now; turn++ {
			wake = 2 * runTime
			for i := range flows {
				wake = min(wake, flows[i].step(s, now))
			}
			timer := s.Grant(now, func(j *Job) {
				i := 0
				for j != &flows[i].Job {
					i++
				}
				f := &flows[i]
				f.asking, wake = false, now
				if i == 0 {
					roundBytes += float64(j.bytes)
				}
				if now >= runTime {
					o.rates[i] += float64(j.bytes) / runTime.Seconds()
				}
				if j.Work == Receive {
					trip := baseTrip + m.pathDelay + 2*m.cpuDelay + path.add(now, j.bytes, m.thin)
					if m.burst != 0 && now%(m.burst+m.rest) < m.burst {
						trip += m.burstDelay
					}
					f.owed, f.flights = f.owed+j.bytes, append(f.flights, flight{j.bytes, now, now + trip})
				}
			})
			wake = min(wake, timer)
		}
		now = max(wake, now+time.Millisecond) + m.cpuDelay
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
		"repair with time":       {machine{link: link, pace: mib}, snapshot(Receive, wire.Repair), SpareRate, Pace},
		"repair leaving":         {machine{link: link, pace: 40 * mib}, snapshot(Send, wire.Repair), link * linkShare, LinkOut},
		"routine leaving":        {machine{link: link}, snapshot(Send, wire.RoutineMove), SpareRate, Pace},
		"routine":                {machine{link: link, pace: 40 * mib}, snapshot(Receive, wire.RoutineMove), SpareRate, Pace},
		"backup on a slow link":  {machine{link: 4 * mib}, snapshot(Send, wire.Backup), 4 * mib * linkShare * spareLink, Pace},
		"routine on busy cores":  {machine{cpuDelay: 2 * time.Millisecond}, snapshot(Receive, wire.RoutineMove), SpareRate, Pace},
		"repair on busy cores":   {machine{link: 10 * mib, pace: 6 * mib, cpuDelay: 5 * time.Millisecond}, snapshot(Receive, wire.Repair), 6 * mib, Pace},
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
	near(t, "at rest", machine{}.run(*Compaction(0)).rates[0], SpareRate)
	near(t, "in a wave", machine{pace: 50 * mib}.run(*Compaction(0), repair).rates[0], gentleCompaction)
	near(t, "behind, in a wave", machine{pace: 50 * mib}.run(*Compaction(3), repair).rates[0], compactionStep*compactionStep*compactionStep*gentleCompaction)
	if rate := (machine{}).run(*Compaction(FullUrgency)).rates[0]; rate < 512*mib {
		t.Errorf("near a stall it still waits: %.0f MiB/s", rate/mib)
	}
}

func TestAnUnknownCapacityIsFoundWithoutALongQueue(t *testing.T) {
	for _, m := range []machine{{thin: 200e3}, {thin: 2.5e6}, {thin: 100e6}, {link: 100e6, thin: 5e6}} {
		m.pace = 1 << 30
		o := m.run(Job{Work: Receive, Class: wire.Repair})
		if share := o.rates[0] / m.thin; share < 0.7 || o.pathWait > 8*time.Millisecond {
			t.Errorf("%+v: %.2f of the capacity, with a mean wait of %v", m, share, o.pathWait)
		}
	}
}

func pick[T any](rnd *rand.Rand, from ...T) T { return from[rnd.IntN(len(from))] }

func randomMachine(rnd *rand.Rand) machine {
	delay := func() time.Duration { return pick[time.Duration](rnd, 0, 0, 0, 1, 2, 4, 10, 50) * time.Millisecond }
	m := machine{link: pick[int64](rnd, 0, mib, 10*mib, 100*mib), pace: pick[float64](rnd, 0, mib, 40*mib, 400*mib)}
	m.requests, m.thin = float64(m.link)*pick(rnd, 0, 0.1, 0.9), pick[float64](rnd, 0, 0, 5*mib)
	if m.link == 0 {
		m.thin = cmp.Or(m.thin, 100*mib) // every network has some limit
	}
	m.pathDelay, m.cpuDelay = delay(), min(delay(), 10*time.Millisecond)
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

// randomJobs returns snapshots of any size, the most urgent first.
func randomJobs(rnd *rand.Rand) (jobs []Job) {
	sending := rnd.IntN(2) == 0
	for _, r := range ranks {
		r.Bytes = pick[int64](rnd, 0, mib, 4*mib, 40*mib, 200*mib)
		switch {
		case rnd.IntN(3) == 0:
		case sending:
			jobs = append(jobs, *Sending(&r))
		case r.Class != wire.Backup: // which no node receives
			jobs = append(jobs, *Receiving(&r, "zone"))
		}
	}
	return jobs
}

// less leaves a margin for a chunk more or less, and for where an estimate's sawtooth ends.
func less(rate, than float64) bool { return rate < 0.85*than-MaxChunkBytes/runTime.Seconds() }

// Whatever else runs, and however large or overdue that is, a repair gets what it would alone.
func TestLesserWorkNeverSlowsARepair(t *testing.T) {
	for seed := range uint64(200) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		m, jobs := randomMachine(rnd), randomJobs(rnd)
		if len(jobs) == 0 || jobs[0].Class > wire.Repair || (jobs[0].Work == Send && m.link == 0) { // the last waits for nothing
			continue
		}
		// Without a pace of its own, a repair shares what is spare with work that has one.
		m.pace = max(m.pace, SpareRate)
		jobs = slices.Insert(jobs, 1, *Compaction(pick[float64](rnd, 0, 3, FullUrgency)))
		slices.Reverse(jobs) // so that age favours the less urgent
		last := len(jobs) - 1
		together, alone := m.run(jobs...).rates, m.run(jobs[last]).rates[0]
		if less(together[last], alone) {
			t.Errorf("seed %d, %+v: %.0f alone, and with rising urgency %.0f together", seed, m, alone, together)
		}
	}
}

func TestAMoreUrgentSnapshotNeverGetsLessAlone(t *testing.T) {
	for seed := range uint64(100) {
		rnd := rand.New(rand.NewPCG(seed, 1))
		m := randomMachine(rnd)
		var rates []float64
		for i, j := range randomJobs(rnd) {
			rates = append(rates, m.run(j).rates[0])
			// Beside a delay that is not its own, it yields for as long as it keeps its pace.
			if i > 0 && less(rates[i-1], min(rates[i], m.pace)) {
				t.Errorf("seed %d, %+v: with falling urgency, rates of %.0f", seed, m, rates)
			}
		}
	}
}

// Compaction lasts as long as the writes do, so a busy shard would outrun a standby that made way for it.
func TestCompactionTakesNothingFromARoutineMove(t *testing.T) {
	for _, work := range []Work{Receive, Send} {
		rates := machine{link: 100 * mib}.run(snapshot(work, wire.RoutineMove), *Compaction(3)).rates
		near(t, "the move", rates[0], SpareRate)
		near(t, "compaction", rates[1], compactionStep*compactionStep*compactionStep*gentleCompaction)
	}
}

// Compaction goes on for as long as the writes do. Repairs end.
func TestNoClassStarvesBesideEndlessCompaction(t *testing.T) {
	for seed := range uint64(100) {
		rnd := rand.New(rand.NewPCG(seed, 2))
		m := randomMachine(rnd)
		m.pace = max(m.pace, mib)
		for _, j := range randomJobs(rnd) {
			if rate := m.run(*Compaction(4), j).rates[1]; rate < 25<<10 {
				t.Errorf("seed %d, %+v: class %d starves at %.0f bytes a second", seed, m, j.Class, rate)
			}
		}
	}
}

func TestLateWorkDoesNotYieldToADelayThatIsNotItsOwn(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
		for _, class := range []wire.Class{wire.UrgentRepair, wire.Repair, wire.RoutineMove} {
			if rate := (machine{link: 10 * mib, pace: 4 * mib, pathDelay: delay}).run(snapshot(Receive, class)).rates[0]; rate < mib/2 {
				t.Errorf("with %v of delay, class %d crawls at %.0f bytes a second", delay, class, rate)
			}
		}
	}
}

// While a machine is doomed, large writes leave the link free for half of the time.
func TestALateRepairUsesTheRestsBetweenBursts(t *testing.T) {
	const pace = 4 * mib
	for _, delay := range []time.Duration{10, 25, 60, 150} {
		for _, burst := range []time.Duration{700, 1300, 2500} {
			for _, class := range []wire.Class{wire.UrgentRepair, wire.Repair} {
				m := machine{thin: 10 * mib, pace: pace, burst: burst * time.Millisecond, rest: burst * time.Millisecond, burstDelay: delay * time.Millisecond}
				if rate := m.run(snapshot(Receive, class)).rates[0]; rate < pace*3/4 {
					t.Errorf("with %v of delay for %v at a time, class %d gets %.2f MiB/s", m.burstDelay, m.burst, class, rate/mib)
				}
			}
		}
	}
}

func TestALateRescueDoesNotCrawlThroughJitter(t *testing.T) {
	const pace, ms = 4 * mib, time.Millisecond
	for _, delay := range []time.Duration{10 * ms, 25 * ms, 60 * ms, 150 * ms} {
		for _, rest := range []time.Duration{20 * ms, 50 * ms, 200 * ms} {
			for _, burst := range []time.Duration{rest, 3 * rest, 9 * rest} {
				m := machine{thin: 10 * mib, pace: pace, burst: burst, rest: rest, burstDelay: delay}
				if rate := m.run(snapshot(Receive, wire.UrgentRepair)).rates[0]; rate < mib/2 {
					t.Errorf("with %v of delay for %v in every %v, it gets %.2f MiB/s", delay, burst, burst+rest, rate/mib)
				}
			}
		}
	}
}

func TestALateRescueTakesItsOwnQueueForNoJitter(t *testing.T) {
	for _, thin := range []float64{200e3, 2.5e6, 100e6} {
		if o := (machine{thin: thin, pace: 1 << 30}).run(snapshot(Receive, wire.UrgentRepair)); o.pathWait > 2*tolerances[wire.Requests] {
			t.Errorf("at %.0f bytes a second, requests wait %v", thin, o.pathWait)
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
