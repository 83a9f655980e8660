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
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/scheduler"
)

// stuckFetcher records the sources of copies, none of which ends unless it is cancelled.
type stuckFetcher struct{ sources []cluster.NodeID }

func (c *stuckFetcher) Fetch(source cluster.Machine, _ wire.SnapshotRequest, done func(Fetched, error)) (cancel func()) {
	c.sources = append(c.sources, source.ID)
	return func() { done(Fetched{}, errors.New("cancelled")) }
}

func TestOnlyAYoungCopyLeavesASourceThatItsLeaderHasGivenUp(t *testing.T) {
	for age, want := range map[time.Duration][]cluster.NodeID{youngFetch / 4: {2, 3}, 2 * youngFetch: {2}} {
		w, fetcher := &seedWorld{}, &stuckFetcher{}
		env := Env{Network: w, Disk: w, Fetcher: fetcher, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
		n, err := New(Options{Machine: cluster.Machine{Pool: "1"}, Memory: budget.ForNode(32 << 20)}, env, stoppedDisk(), cluster.Now{Mono: time.Second, Wall: epoch})
		if err != nil {
			t.Fatal(err)
		}
		for _, source := range []cluster.NodeID{2, 3} {
			n.onFetch(source, &wire.Fetch{Replica: 9, Sources: []cluster.NodeID{source}})
			n.tickFetches()
			n.now.Mono += age
		}
		if !slices.Equal(fetcher.sources, want) {
			t.Errorf("after %v the sources are %v, want %v", age, fetcher.sources, want)
		}
	}
}

func TestAFastRepairComesFromTheMachineThatIsLeaving(t *testing.T) {
	const neighbour, doomed = 2, 3
	for name, c := range map[string]struct {
		pace   int64
		notice time.Duration
		want   cluster.NodeID
	}{
		"a gentle pace":   {scheduler.MaxSpareWork / 2, time.Minute, neighbour},
		"a fast one":      {2 * scheduler.MaxSpareWork, time.Minute, doomed},
		"at the deadline": {2 * scheduler.MaxSpareWork, time.Second, neighbour},
	} {
		w, fetcher := &seedWorld{}, &stuckFetcher{}
		env := Env{Network: w, Disk: w, Fetcher: fetcher, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
		n, err := New(Options{Machine: cluster.Machine{Pool: "1", Zone: "b"}, Memory: budget.ForNode(32 << 20)}, env, stoppedDisk(), cluster.Now{Mono: time.Second, Wall: epoch})
		if err != nil {
			t.Fatal(err)
		}
		n.roster.Merge([]cluster.Machine{{ID: neighbour, Version: 9, Zone: "b"}, {ID: doomed, Version: 9, Zone: "a", Deadline: n.time.Add(c.notice)}})
		n.onPace(&wire.Pace{Rate: c.pace})
		n.onFetch(neighbour, &wire.Fetch{Replica: 9, Urgency: wire.Urgency{Safe: 4}, Sources: []cluster.NodeID{neighbour, doomed}})
		if n.tickFetches(); !slices.Equal(fetcher.sources, []cluster.NodeID{c.want}) {
			t.Errorf("%s: the sources are %v, want %v", name, fetcher.sources, c.want)
		}
	}
}

func TestAVoterThatFellBehindIsRepairedAsFastAsALostOne(t *testing.T) {
	w, pace := &seedWorld{}, 0.0
	env := Env{Network: w, Disk: w, Fetcher: &stuckFetcher{}, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
		Steer: func(s scheduler.Signals) { pace = s.Pace }}
	n, err := New(Options{Machine: cluster.Machine{Pool: "1"}, Memory: budget.ForNode(32 << 20)}, env, stoppedDisk(), cluster.Now{Mono: time.Second, Wall: epoch})
	if err != nil {
		t.Fatal(err)
	}
	n.fetches.queue = []*fetch{{Fetch: wire.Fetch{Bytes: 100e6, Urgency: wire.Urgency{Safe: 4}}}}
	if n.steer(never); pace != 10e6 {
		t.Errorf("100 MB are paced at %.1f MB/s, want 10", pace/1e6)
	}
}
