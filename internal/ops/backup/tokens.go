package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// At no moment of a restore or import may a token vouch for a change that could be missing: see command.ErrTokenInDoubt.
// So it writes only under a command.Lease, and only after it has put the cluster's tokens in doubt. A backup's tokens
// come before its keys, and in doubt too. They get their replies last, and only if every key is the backup's.

const (
	leaseEvery = command.LeaseTerm / 4
	// leasesTried is how many may lapse under one write.
	leasesTried = 3
)

// errLapsed stands for command.ErrNoLease, which is no refusal of a key.
var errLapsed = errors.New("some shard did not answer in time to let the writing go on")

// tenancy is a run's leases, one after another.
type tenancy struct {
	mu sync.Mutex
	// id is the latest, or zero. It is ready once keys may be written under it.
	id    uint64
	ready bool
	// stop ends its renewals, and waits for that.
	stop func()
}

// leased runs a write that is safe to repeat. If the shard wants a lease that the run lacks, it takes one.
func (r *restore) leased(ctx context.Context, write func(lease uint64) error) error {
	r.lease.mu.Lock()
	id := r.lease.id
	if !r.lease.ready {
		id = r.run // which no shard knows
	}
	r.lease.mu.Unlock()
	for tries := 0; ; tries++ {
		err := asLapsed(write(id))
		if !errors.Is(err, errLapsed) || r.delegated || tries == leasesTried {
			return err
		}
		if next, err := r.takeLease(ctx, id); err == nil {
			id = next
		} else if !errors.Is(err, errLapsed) {
			return err
		}
	}
}

func asLapsed(err error) error {
	if errors.Is(err, command.ErrNoLease) {
		return errLapsed
	}
	return err
}

// takeLease returns one that is ready, other than one which has lapsed.
func (r *restore) takeLease(ctx context.Context, lapsed uint64) (uint64, error) {
	t := &r.lease
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ready && t.id != lapsed {
		return t.id, nil
	}
	alone := t.id == 0 && r.allTokens && r.foundEmpty
	if t.id != 0 {
		t.stop()
	}
	t.id, t.ready, t.stop = rand.Uint64()|1, false, func() {}
	_, err := r.stepLease(ctx, t.id, command.Take)
	if err == nil { // only a second round bounds how far apart the shards' terms are
		_, err = r.stepLease(ctx, t.id, command.Renew)
	}
	if err == nil {
		err = r.checkLatest(ctx)
	}
	if err == nil && alone { // a run that takes over from now on ends this lease, and so refuses a late step
		_, err = r.stepLease(ctx, t.id, command.RenewAlone)
	}
	if err == nil {
		t.stop = r.keepLease(context.WithoutCancel(ctx), t.id)
		err = r.eachToken(ctx, command.Keyspace.DoubtTokens)
	}
	if t.ready = err == nil; err != nil && !errors.Is(err, errLapsed) && !errors.Is(err, errTakenOver) {
		err = leaseError{err}
	}
	return t.id, err
}

// leaseError hides a shard's reply, so that it is not taken for the refusal of a key.
type leaseError struct{ cause error }

func (e leaseError) Error() string { return "put the request tokens in doubt: " + e.cause.Error() }

func (e leaseError) Is(target error) bool { return errors.Is(e.cause, target) }

// keepLease renews one until a round fails. The writes then find that it lapses.
func (r *restore) keepLease(ctx context.Context, id uint64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for err := error(nil); err == nil; {
			select {
			case <-time.After(leaseEvery):
				_, err = r.stepLease(ctx, id, command.Renew)
			case <-ctx.Done():
				return
			}
		}
	})
	return func() {
		cancel()
		renewing.Wait()
	}
}

// endLease lets new tokens keep their replies at once, and not only after command.DoubtTerm.
// If the whole source has been written, it also gives its tokens their replies, or says that it cannot.
func (r *restore) endLease(ctx context.Context, whole bool) error {
	id := r.lease.id
	if id == 0 {
		return nil
	}
	r.lease.stop()
	if !whole { // the job has failed already, perhaps for a shard that is down
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), signOffTime)
		defer cancel()
	}
	alone, err := r.stepLease(ctx, id, command.End)
	switch {
	case err != nil || !whole || !r.allTokens:
	case alone:
		err = r.eachToken(ctx, command.Keyspace.VouchForTokens)
	default:
		r.tell("Not every key is sure to be the backup's, so a repeat of one of its ONCE requests gets TOKENUSED.")
	}
	if err == nil {
		_, err = r.stepLease(ctx, id, command.Lift)
	}
	if err != nil && whole {
		return fmt.Errorf("settle the request tokens: %w", err)
	}
	return nil
}

// stepLease makes one round, and reports whether the job is alone in every shard.
func (r *restore) stepLease(ctx context.Context, id uint64, step command.LeaseStep) (bool, error) {
	var joined atomic.Bool
	err := r.inEveryShard(ctx, stepsAtOnce, func(k command.Keyspace, shard cluster.Range) error {
		alone, err := k.StepLease(shard.HashRange, command.Lease{ID: id, Job: r.note.marks, Kin: r.kin()}, step)
		if err == nil && !alone {
			joined.Store(true)
		}
		return err
	})
	return !joined.Load(), asLapsed(err)
}

// eachToken takes some steps through all the cluster's rows.
func (r *restore) eachToken(ctx context.Context, step func(command.Keyspace, cluster.HashRange, rows.Span, uint64) ([]byte, error)) error {
	return r.inEveryShard(ctx, r.Parallel, func(k command.Keyspace, shard cluster.Range) (err error) {
		for left := shard.Span(); len(left.Lo) > 0 && err == nil; {
			left.Lo, err = step(k, shard.HashRange, left, r.note.marks)
		}
		return err
	})
}

// inEveryShard gives visit a keyspace that repeats each request until it gets an answer.
func (r *restore) inEveryShard(ctx context.Context, atOnce int, visit func(command.Keyspace, cluster.Range) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(atOnce, 1))
	patient := command.Keyspace{Map: r.to.Map, Ask: func(shard cluster.HashRange, write bool, args command.Args) (v resp.Value, err error) {
		err = r.retry(ctx, unanswered, func() (err error) {
			v, err = ask(ctx, r.to, shard, write, args)
			return err
		})
		return v, err
	}}
	for _, whole := range r.to.Map().Ranges() {
		group.Go(func() error {
			return cluster.Cover(r.to.Map, whole.HashRange, func(shard cluster.Range) error {
				if err := visit(patient, shard); err != nil {
					return fmt.Errorf("shard %d: %w", shard.Shard, err)
				}
				return nil
			})
		})
	}
	return group.Wait()
}
