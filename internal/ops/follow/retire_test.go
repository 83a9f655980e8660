package follow

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

func (b *bench) retire() (job uint64) {
	b.t.Helper()
	must(b.t, b.Retire(b.t.Context()))
	job, _, err := b.Retirement(b.t.Context())
	if err != nil || job == 0 {
		b.t.Fatalf("the retirement is %d: %v", job, err)
	}
	return job
}

func TestEachShardIsShutThoughAnotherIsDown(t *testing.T) {
	for down := range cluster.ShardID(3) {
		b := newBench(t, 3)
		var back atomic.Bool
		b.shards.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if b.shards.ShardOf(call) == down && !back.Load() {
				return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Reason: "it is down"}}
			}
			return apply()
		}
		wantError(t, b.Shut(t.Context()), "it is down")
		back.Store(true)
		for _, r := range b.Map().Ranges() {
			pact, err := b.pactAt(t.Context(), r.HashRange)
			if err != nil || (pact.Stage == ingest.Retired) == (r.Shard == down) {
				t.Errorf("while shard %d is down, shard %d comes to stage %d: %v", down, r.Shard, pact.Stage, err)
			}
		}
		b.retire()
	}
}

func TestAnEndIsSealedOnlyBeforeItsRetirementIsCalledOff(t *testing.T) {
	b, ctx := newBench(t, 2), t.Context()
	end := feed.Ending{Feed: 1, Segment: 7}
	first := b.retire()
	if err := Abandon(ctx, b.Target); !errors.Is(err, ErrRetired) {
		t.Fatalf("Abandon gives %v", err)
	}
	_, err := b.CallOff(ctx, func(*feed.Ending) error { return errors.New("there is no end to recall") })
	must(t, err)
	b.want("incr n", ":1")
	wantError(t, b.Seal(ctx, first, end), "called off")

	second := b.retire()
	wantError(t, b.Seal(ctx, first, end), "called off")
	must(t, b.Seal(ctx, second, end))
	_, err = b.CallOff(ctx, func(*feed.Ending) error { return feed.ErrTakenOver })
	wantError(t, err, "taken over")
	b.want("incr n", "-READONLY")

	// A later shipper seals a later segment while the first is being recalled.
	var recalled []uint64
	_, err = b.CallOff(ctx, func(e *feed.Ending) error {
		recalled = append(recalled, e.Segment)
		return b.Seal(ctx, second, feed.Ending{Feed: 1, Segment: 8})
	})
	if err != nil || len(recalled) != 2 || recalled[1] != 8 {
		t.Errorf("it has recalled %v: %v", recalled, err)
	}
	b.want("incr n", ":2")
}

func TestALaterFeedDoesNotHideAnEndThatWasTakenOver(t *testing.T) {
	b, ctx := newBench(t, 2), t.Context()
	job := b.retire()
	must(t, b.Seal(ctx, job, feed.Ending{Feed: 1, Segment: 7}))
	must(t, b.Seal(ctx, job, feed.Ending{Feed: 2, Segment: 3}))
	_, err := b.CallOff(ctx, func(end *feed.Ending) error {
		if end.Feed == 1 {
			return feed.ErrTakenOver
		}
		return nil
	})
	wantError(t, err, "taken over")
	b.want("incr n", "-READONLY")
}

func TestARetiredClusterFollowsOnlyOnceItsChangesAreShipped(t *testing.T) {
	b := newBench(t, 1)
	b.shards.Shard(0).Fed = func([]byte) {}
	job := b.retire()
	_, _, err := b.shut(t.Context(), *retiredPact(job), []Part{{}})
	if !errors.Is(err, ingest.ErrKeepsChanges) {
		t.Errorf("got %v", err)
	}
}
