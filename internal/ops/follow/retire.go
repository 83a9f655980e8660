package follow

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// A cluster that is cut over to another store is retired: all its shards are shut, under one job. The home shard keeps a record
// of that job, which changes only by compare-and-swap. So a shipper's sealing of the end and an operator's calling off
// are in one order, and the later of the two sees the earlier. docs/replication.md has the argument.

// shutsAtOnce is high, since a shard that is down keeps its place for a whole hold.
const shutsAtOnce = 4096

// ErrRetired refuses Abandon, since only CallOff makes sure that the other store stays shut.
var ErrRetired = errors.New("the cluster has been cut over to another store")

// Shut tries once to stop the writes of each shard, whichever others are down. It returns the first failure.
// Only Retire makes that a retirement.
func (t *Target) Shut(ctx context.Context) (failure error) {
	var mu sync.Mutex
	once := &Target{Cluster: t.Cluster, Parallel: shutsAtOnce, Tell: t.Tell}
	err := once.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		pact, err := once.pactAt(ctx, shard)
		if err == nil && pact.Stage == ingest.Open {
			_, err = once.ask(ctx, shard, true, retiredPact(pact.Job+1).Enter())
		}
		if errors.Is(err, cluster.ErrSplit) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		failure = cmp.Or(failure, err)
		return nil
	})
	return cmp.Or(err, failure)
}

func retiredPact(job uint64) *ingest.Pact {
	return &ingest.Pact{Job: job, Runner: job, Stage: ingest.Retired}
}

// Retire stops the writes of a cluster that is being cut over to another. It changes nothing unless every shard answers.
// It is safe to repeat, and CallOff undoes it.
func (t *Target) Retire(ctx context.Context) error {
	pacts, err := t.pacts(ctx)
	if err != nil {
		return err
	}
	job := latestJob(pacts)
	held, err := t.holdRecord(ctx, job)
	if err != nil {
		return err
	}
	ended := held.CalledOff
	for _, pact := range pacts {
		switch {
		case pact.Job < job || pact.Stage == ingest.Retired:
		case pact.Stage == ingest.Open || job == 0: // with no job, only a recovery has shut the shard
			ended = true
		default:
			return errors.New("the cluster itself follows another source, and takes no writes")
		}
	}
	if ended {
		job++
	}
	return t.enterHomeLast(ctx, *retiredPact(job))
}

// Forgetful reports whether every shard has been recovered, and the cluster knows of no cut-over or follow that has come to an end.
func (t *Target) Forgetful(ctx context.Context) (bool, error) {
	var remembers atomic.Bool
	err := t.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		if remembers.Load() {
			return nil
		}
		pact, err := t.pactAt(ctx, shard)
		if err != nil {
			return err
		}
		recovery, err := t.ask(ctx, shard, false, ingest.RecoveryArgs())
		if err == nil && (recovery.Int == 0 || (pact.Job != 0 && pact.Stage != ingest.Retired)) {
			remembers.Store(true)
		}
		return err
	})
	if remembers.Load() {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	_, sealed, err := t.Retirement(ctx)
	return err == nil && sealed == nil, err
}

func latestJob(pacts []ingest.Pact) uint64 {
	return slices.MaxFunc(pacts, func(a, b ingest.Pact) int { return cmp.Compare(a.Job, b.Job) }).Job
}

// holdRecord reads the home's record of a job.
func (t *Target) holdRecord(ctx context.Context, job uint64) (*turn, error) {
	held := &turn{to: t, job: job}
	return held, held.read(ctx)
}

// replaceRecord reports false if another process has written the record since it was read. It then holds that one's.
func (t *turn) replaceRecord(ctx context.Context, next record) (bool, error) {
	next.Job = t.job
	encoded := codec.Marshal(next)
	err := t.swap(ctx, ingest.SwapCutOver(t.stored, encoded, nil))
	return bytes.Equal(t.stored, encoded), err
}

// Retirement returns the job under which the home is retired, or zero if it is not, or if that has been called off.
// End is nil until a shipper has sealed it.
func (t *Target) Retirement(ctx context.Context) (job uint64, end *feed.Ending, err error) {
	pact, err := t.pactAt(ctx, home)
	if err != nil || pact.Stage != ingest.Retired {
		return 0, nil, err
	}
	held, err := t.holdRecord(ctx, pact.Job)
	if err != nil || held.CalledOff {
		return 0, nil, err
	}
	return pact.Job, held.End, nil
}

// Seal records the end that a shipper is about to write for a retirement. It fails with feed.ErrCalledOff if that is over.
func (t *Target) Seal(ctx context.Context, job uint64, end feed.Ending) error {
	held, err := t.holdRecord(ctx, job)
	for sealed := false; err == nil && !sealed; {
		if held.CalledOff {
			return feed.ErrCalledOff
		}
		if held.End != nil && held.End.Feed == end.Feed && (held.End.Forced || (held.End.Segment > end.Segment && !end.Forced)) {
			return nil // this shipper is late, and will find its segment taken
		}
		// A retired cluster may be given another feed. The store that has taken over from an earlier one still bars a call-off.
		others := slices.DeleteFunc(held.ends(), func(other feed.Ending) bool { return other.Feed == end.Feed })
		sealed, err = held.replaceRecord(ctx, record{End: &end, Earlier: others})
	}
	if errors.Is(err, errOvertaken) {
		return feed.ErrCalledOff
	}
	return err
}

// ends returns all that have been sealed, the earliest first.
func (r *record) ends() []feed.Ending {
	if r.End == nil {
		return nil
	}
	return append(slices.Clone(r.Earlier), *r.End)
}

// CallOff lets a retired cluster take writes again. For each end that a shipper has sealed it first calls recall,
// which must keep the other store shut, or fail. It returns the last such end, or nil if the feed goes on.
func (t *Target) CallOff(ctx context.Context, recall func(*feed.Ending) error) (*feed.Ending, error) {
	pacts, err := t.pacts(ctx)
	if err != nil {
		return nil, err
	}
	held, err := t.holdRecord(ctx, latestJob(pacts))
	for err == nil && !held.CalledOff {
		for _, end := range held.ends() {
			if err := recall(&end); err != nil {
				return nil, err
			}
		}
		_, err = held.replaceRecord(ctx, record{End: held.End, CalledOff: true})
	}
	if err != nil {
		return nil, err
	}
	return held.End, t.open(ctx, ingest.Pact{Job: held.job})
}
