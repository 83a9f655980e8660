package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/scheduler"
)

// stuckFetcher records the sources of copies, none of which ends unless it is cancelled.
type stuckFetcher struct {
	sources []cluster.NodeID
	last    *stuckTransfer
}

type stuckTransfer struct {
	class     wire.Class
	done      func(Fetched, error)
	resumable bool
	arrived   int64
	state     []byte
}

func (t *stuckTransfer) Least() (whole, skipped int64) { return 10_000_000, 0 }
func (t *stuckTransfer) Arrived() int64                { return t.arrived }
func (t *stuckTransfer) State() []byte                 { return t.state }

func (t *stuckTransfer) Cancel()                                { t.done(Fetched{}, errors.New("cancelled")) }
func (t *stuckTransfer) Hurry(class wire.Class, _ wire.Urgency) { t.class = class }

func (c *stuckFetcher) Fetch(source cluster.Machine, request wire.SnapshotRequest, done func(Fetched, error)) Transfer {
	c.sources, c.last = append(c.sources, source.ID), &stuckTransfer{class: request.Class, done: done, resumable: request.Resumable}
	return c.last
}

// fetchingNode returns a node in zone b that holds an old replica of shard 0.
func fetchingNode(t *testing.T, fetcher Fetcher) *Node {
	t.Helper()
	w := &seedWorld{}
	env := Env{Network: w, Disk: w, Fetcher: fetcher, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
	n, err := New(Options{Machine: cluster.Machine{Pool: "1", Zone: "b"}, Memory: budget.ForNode(32 << 20)}, env, stoppedDisk(), cluster.Now{Mono: time.Second, Wall: epoch})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func (*seedWorld) Drop(cluster.ShardID, rows.Span, func()) {}

// reshard gives such a node more shards, and no replica, since that has all the hashes.
func reshard(n *Node, shards uint32) {
	n.host.Drop(wire.Stray{Replica: n.host.Replica(0).ID()})
	n.host.Spec.Shards = shards
}

func TestOnlyAYoungCopyLeavesASourceThatItsLeaderHasGivenUp(t *testing.T) {
	for age, want := range map[time.Duration][]cluster.NodeID{youngFetch / 4: {2, 3}, 2 * youngFetch: {2}} {
		fetcher := &stuckFetcher{}
		n := fetchingNode(t, fetcher)
		for _, source := range []cluster.NodeID{2, 3} {
			n.fetches.onFetch(source, &wire.Fetch{Replica: 9, Sources: []cluster.NodeID{source}})
			n.fetches.tick()
			n.now.Mono += age
		}
		if !slices.Equal(fetcher.sources, want) {
			t.Errorf("after %v the sources are %v, want %v", age, fetcher.sources, want)
		}
	}
}

func TestAStandbyThatBecomesARepairKeepsWhatHasArrived(t *testing.T) {
	fetcher := &stuckFetcher{}
	n := fetchingNode(t, fetcher)
	for safe, want := range []wire.Class{wire.RoutineMove, wire.Repair, wire.UrgentRepair} {
		n.fetches.onFetch(2, &wire.Fetch{Replica: 9, Urgency: wire.Urgency{Safe: cluster.ReplicationFactor - safe}, Sources: []cluster.NodeID{2}})
		if n.fetches.tick(); len(fetcher.sources) != 1 || fetcher.last.class != want {
			t.Errorf("it has started %d times and has class %d, want once and %d", len(fetcher.sources), fetcher.last.class, want)
		}
	}
}

func TestARoutineSnapshotCanBeResumedOnceItIsARescue(t *testing.T) {
	fetcher := &stuckFetcher{}
	n := fetchingNode(t, fetcher)
	n.fetches.onFetch(2, &wire.Fetch{Replica: 9, Bytes: 1 << 20, Urgency: wire.Urgency{Safe: cluster.ReplicationFactor}, Sources: []cluster.NodeID{2}})
	if n.fetches.tick(); fetcher.last.class != wire.RoutineMove || !fetcher.last.resumable {
		t.Errorf("it was asked for as %+v", fetcher.last)
	}
}

func TestAFirstCopyLeavesASourceThatWouldGoBeforeItEnds(t *testing.T) {
	const near, far, megabyte = 2, 3, 1_000_000
	for name, c := range map[string]struct {
		nearLasts, farLasts time.Duration
		rate                int64
		leaves              bool
	}{
		"in time":                    {15 * time.Second, 30 * time.Second, megabyte, false},
		"another lasts long enough":  {8 * time.Second, 18 * time.Second, megabyte, true},
		"a near miss from any":       {8 * time.Second, 8 * time.Second, megabyte, false},
		"far too slow":               {25 * time.Second, 25 * time.Second, megabyte / 10, true},
		"slow, with nowhere to turn": {25 * time.Second, time.Second, megabyte / 10, false},
	} {
		fetcher := &stuckFetcher{}
		n := fetchingNode(t, fetcher)
		n.roster.Merge([]cluster.Machine{{ID: near, Version: 9, Zone: "b", Deadline: n.time.Add(c.nearLasts)}, {ID: far, Version: 9, Zone: "a", Deadline: n.time.Add(c.farLasts)}})
		for range 6 {
			n.fetches.onFetch(near, &wire.Fetch{Replica: 9, Bytes: 100 * megabyte, Sources: []cluster.NodeID{near, far}})
			n.fetches.tick()
			n.now.Mono, n.time = n.now.Mono+time.Second/2, n.time.Add(time.Second/2)
			fetcher.last.arrived += c.rate / 2
		}
		if fetcher.sources[0] != near || slices.Contains(fetcher.sources, far) != c.leaves {
			t.Errorf("%s: the sources are %v", name, fetcher.sources)
		}
	}
}

// The copy waits for 10 s, and then has a third of itself when its rate falls.
func TestACopyThatHasMuchToLoseLeavesOnlyIfItCanBeginAgain(t *testing.T) {
	const near, far = 2, 3
	for rate, leaves := range map[int64]bool{700_000: false, 3_500_000: true} {
		fetcher := &stuckFetcher{}
		n := fetchingNode(t, fetcher)
		deadline := n.time.Add(28 * time.Second)
		n.roster.Merge([]cluster.Machine{{ID: near, Version: 9, Zone: "b", Deadline: deadline}, {ID: far, Version: 9, Zone: "a", Deadline: deadline}})
		for second := range 20 {
			n.fetches.onFetch(near, &wire.Fetch{Replica: 9, Sources: []cluster.NodeID{near, far}})
			n.fetches.next = 0
			n.fetches.tick()
			n.now.Mono, n.time = n.now.Mono+time.Second, n.time.Add(time.Second)
			switch {
			case second < 10:
			case fetcher.last.arrived < 3_500_000:
				fetcher.last.arrived += rate
			default:
				fetcher.last.arrived += 1000
			}
		}
		if slices.Contains(fetcher.sources, far) != leaves {
			t.Errorf("after %d bytes a second the sources are %v", rate, fetcher.sources)
		}
	}
}

func TestFirstCopiesThatRunTogetherHaveDifferentSources(t *testing.T) {
	fetcher := &stuckFetcher{}
	n := fetchingNode(t, fetcher)
	reshard(n, 4)
	n.roster.Merge([]cluster.Machine{{ID: 2, Version: 9, Zone: "b"}, {ID: 3, Version: 9, Zone: "a"}})
	for shard := range cluster.ShardID(2) {
		n.fetches.queue = append(n.fetches.queue, &fetch{Fetch: wire.Fetch{Shard: shard, Replica: 9, Sources: []cluster.NodeID{2, 3}}})
		n.fetches.startFetch(n.fetches.queue[shard])
	}
	if !slices.Equal(fetcher.sources, []cluster.NodeID{2, 3}) {
		t.Errorf("the sources are %v", fetcher.sources)
	}
}

func TestAFastRepairComesFromTheMachineThatIsLeaving(t *testing.T) {
	const neighbour, doomed = 2, 3
	for name, c := range map[string]struct {
		pace   int64
		notice time.Duration
		want   cluster.NodeID
	}{
		"a gentle pace":   {scheduler.SpareRate / 2, time.Minute, neighbour},
		"a fast one":      {2 * scheduler.SpareRate, time.Minute, doomed},
		"at the deadline": {2 * scheduler.SpareRate, time.Second, neighbour},
	} {
		fetcher := &stuckFetcher{}
		n := fetchingNode(t, fetcher)
		n.roster.Merge([]cluster.Machine{{ID: neighbour, Version: 9, Zone: "b"}, {ID: doomed, Version: 9, Zone: "a", Deadline: n.time.Add(c.notice)}})
		n.fetches.onPace(&wire.Pace{Rate: c.pace})
		n.fetches.onFetch(neighbour, &wire.Fetch{Replica: 9, Urgency: wire.Urgency{Safe: 4}, Sources: []cluster.NodeID{neighbour, doomed}})
		if n.fetches.tick(); !slices.Equal(fetcher.sources, []cluster.NodeID{c.want}) {
			t.Errorf("%s: the sources are %v, want %v", name, fetcher.sources, c.want)
		}
	}
}

func TestAVoterThatFellBehindIsRepairedAsFastAsALostOne(t *testing.T) {
	n, pace := fetchingNode(t, nil), 0.0
	n.env.Steer = func(rate float64) { pace = rate }
	for i, step := range []struct {
		queued int
		want   float64
	}{{5, 5e6}, {10, 10e6}, {1, 10e6}, {0, 0}, {2, 2e6}} {
		n.fetches.queue = slices.Repeat([]*fetch{{Fetch: wire.Fetch{Bytes: 10e6, Urgency: wire.Urgency{Safe: 4}}}}, step.queued)
		if n.fetches.steer(); pace != step.want {
			t.Errorf("step %d: %d0 MB are paced at %.1f MB/s, want %.1f", i, step.queued, pace/1e6, step.want/1e6)
		}
	}
}

func TestThePlannersPaceCoversOnlyNewReplicas(t *testing.T) {
	n, pace := fetchingNode(t, nil), 0.0
	n.env.Steer = func(rate float64) { pace = rate }
	n.fetches.onPace(&wire.Pace{Rate: 1e6})
	for shard := range cluster.ShardID(2) { // it holds the first
		n.fetches.queue = append(n.fetches.queue, &fetch{Fetch: wire.Fetch{Shard: shard, Bytes: 100e6, Urgency: wire.Urgency{Safe: 4}}})
	}
	if n.fetches.steer(); pace != 11e6 {
		t.Errorf("the pace is %.1f MB/s, want the planner's 1 and 10 for the voter that lags", pace/1e6)
	}
}

// slowSources fails each fetch with the error that is set for its source, a step later. Others never end.
type slowSources struct {
	answers map[cluster.NodeID]error
	asked   map[cluster.NodeID]int
	pending []func()
}

func (s *slowSources) Fetch(source cluster.Machine, _ wire.SnapshotRequest, done func(Fetched, error)) Transfer {
	s.asked[source.ID]++
	if err := s.answers[source.ID]; err != nil {
		s.pending = append(s.pending, func() { done(Fetched{}, err) })
	}
	return &stuckTransfer{done: done}
}

func TestRoutineSnapshotsLeaveTheirZoneOnlyIfItFailsThem(t *testing.T) {
	const neighbour, far, shards, seconds = 2, 3, 300, 20
	for _, answer := range []error{ErrBusy, errors.New("timeout")} {
		sources := &slowSources{answers: map[cluster.NodeID]error{neighbour: answer}, asked: map[cluster.NodeID]int{}}
		n := fetchingNode(t, sources)
		reshard(n, shards)
		n.roster.Merge([]cluster.Machine{{ID: neighbour, Version: 9, Zone: "b"}, {ID: far, Version: 9, Zone: "a"}})
		for step := range seconds * 1000 {
			n.fetches.onFetch(far, &wire.Fetch{Shard: cluster.ShardID(step % shards), Replica: 9,
				Urgency: wire.Urgency{Safe: cluster.ReplicationFactor}, Sources: []cluster.NodeID{neighbour, far}})
			for _, answer := range sources.pending {
				answer()
			}
			sources.pending = nil
			n.fetches.tick()
			n.now.Mono += time.Millisecond
		}
		switch busy, pauses := errors.Is(answer, ErrBusy), int(seconds*time.Second/busyPause); {
		case busy != (sources.asked[far] == 0):
			t.Errorf("when its own zone says %q, it asked another %d times", answer, sources.asked[far])
		case busy && (sources.asked[neighbour] > maxFetches*pauses || sources.asked[neighbour] < pauses/2):
			t.Errorf("a busy source was asked %d times in %d s", sources.asked[neighbour], seconds)
		}
	}
}

func TestASourceThatWasBusyIsAskedAgainOnceItHasRoom(t *testing.T) {
	const source = 2
	sources := &slowSources{asked: map[cluster.NodeID]int{}}
	n := fetchingNode(t, sources)
	reshard(n, 2)
	for shard := range cluster.ShardID(2) {
		n.fetches.onFetch(source, &wire.Fetch{Shard: shard, Replica: 9, Urgency: wire.Urgency{Safe: cluster.ReplicationFactor}, Sources: []cluster.NodeID{source}})
	}
	n.fetches.tick()
	first, second := n.fetches.queue[0], n.fetches.queue[1]
	n.fetches.endFetch(second, &cluster.Machine{ID: source}, ErrBusy)
	n.fetches.tick()
	waited := second.transfer == nil
	n.fetches.endFetch(first, &cluster.Machine{ID: source}, nil)
	n.fetches.tick()
	if !waited || second.transfer == nil {
		t.Errorf("the refused snapshot waited: %t; and started when the other ended: %t", waited, second.transfer != nil)
	}
}
