package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// Shards are copied at different moments, yet a transaction across them must be in the backup whole or not at all.
// So each is told of a cut, and copied as it was before it crossed that. docs/replication.md has the argument.

const (
	// stepsAtOnce is how many shards are asked or told of a cut together.
	stepsAtOnce = 256
	// cutsTried is how many cuts a backup or export may lose before it gives up.
	cutsTried = 3
)

var (
	errNotKept   = errors.New("the replica has not kept the shard as it was when the backup began")
	errCutLost   = errors.New("the shard is no longer to be had as it was when the backup began")
	errUnsettled = errors.New("the shard has a transaction that is not settled yet")
)

// atOneCut runs a backup or an export at a cut, and again at a new one if a shard has lost that.
// It leaves the last cut open if that can be resumed.
func (o *Options) atOneCut(ctx context.Context, from Source, cut *Cut, resumable bool, copyAll func(*reader) error) error {
	for tries := 1; ; tries, cut = tries+1, cut.next() {
		r, err := newReader(from, o)
		if err != nil {
			return err
		}
		r.begin(ctx, cut)
		err = copyAll(r)
		lost := errors.Is(err, errCutLost)
		if err == nil || lost || !resumable || errors.Is(err, errNotRefilled) || errors.Is(err, errFollowing) {
			r.dismiss(ctx)
		}
		if r.close(); !lost {
			return err
		} else if tries == cutsTried {
			return fmt.Errorf("%w. Nodes drop that when they restart, or are short of disk or memory: see `spotkv status`", err)
		}
		if o.Retrying != nil {
			o.Retrying(fmt.Errorf("from the beginning: %w", err))
		}
	}
}

// Cut is the moment of a backup that is not finished.
type Cut struct {
	mu     sync.Mutex
	Number wire.Cut `json:"number"`
	// Unheard means that every shard had said, when the number was drawn, that it had heard of none so high.
	Unheard bool `json:"unheard,omitempty"`
	// Recoveries is nil if the shards could not be asked.
	Recoveries *Recoveries `json:"recoveries,omitempty"`
	// Untold has the shards that were read without having been told, as when parked, each with its
	// lastStepOf. What was read holds only if that is still its last step before the cut.
	Untold map[cluster.ShardID]uint64 `json:"untold,omitempty"`
}

// next returns the one to take the place of a cut that is lost. The backup has still begun before any later recovery.
func (c *Cut) next() *Cut { return &Cut{Recoveries: c.Recoveries} }

// MarshalJSON may be called while shards are being copied.
func (c *Cut) MarshalJSON() ([]byte, error) {
	type plain Cut
	c.mu.Lock()
	defer c.mu.Unlock()
	return json.Marshal((*plain)(c))
}

// precedes reports whether the cut was drawn before a shard knew what it does. A higher number alone may be an earlier backup's.
func (c *Cut) precedes(known txns.Cuts) bool {
	return known.Heard == c.Number || known.OpenBetween(c.Number-1, c.Number) || (c.Unheard && known.Heard > c.Number)
}

// lastStepOf is txns.Cuts.LastStep. It counts a split too, after which the child may take steps of its own.
func lastStepOf(state *replica.State) uint64 {
	last := state.Ledger.Txns.Cuts().LastStep
	for _, split := range state.Splits {
		last = max(last, split.Index)
	}
	return last
}

func (c *Cut) noteUntold(shard cluster.ShardID, lastStep uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.Untold[shard]; known {
		return
	}
	if c.Untold == nil {
		c.Untold = map[cluster.ShardID]uint64{}
	}
	c.Untold[shard] = lastStep
}

// step sends a shard a step that belongs to no transaction, and returns a log position that the reply reflects.
func (r *reader) step(ctx context.Context, shard cluster.HashRange, write bool, s wire.Step) (wire.StepReply, uint64, error) {
	// With the whole cluster gone, each shard in turn would wait out a hold to learn that.
	if r.cutOff != nil {
		if err := r.cutOff(); err != nil {
			return wire.StepReply{}, 0, err
		}
	}
	result := call(ctx, r.cluster, shard, write, s.Append(nil))
	return wire.DecodeStepReply(result.Body), result.Index, result.Err
}

// askCut reads the highest cut that a shard has heard of. The outcome is StepDone if it can be told of one,
// StepDeclined if it is parked, and StepUnsupported if the cluster has no transactions.
func (r *reader) askCut(ctx context.Context, shard cluster.HashRange) (wire.StepReply, uint64, error) {
	return r.step(ctx, shard, false, wire.Step{Kind: wire.Announce})
}

func together[T any](shards []T, do func(T)) {
	var group errgroup.Group
	group.SetLimit(stepsAtOnce)
	for _, shard := range shards {
		group.Go(func() error { do(shard); return nil })
	}
	_ = group.Wait()
}

// everywhere does something for every shard, and passes over those for which it fails.
func (r *reader) everywhere(do func(cluster.Range) error) {
	together(r.cluster.Map().Ranges(), func(whole cluster.Range) {
		_ = cluster.Cover(r.cluster.Map, whole.HashRange, func(shard cluster.Range) error {
			if err := do(shard); errors.Is(err, cluster.ErrSplit) {
				return err
			}
			return nil
		})
	})
}

// begin tells the shards of a cut. Unless that has a number, it draws one above all that they have heard of, so that none
// has crossed it yet. A shard that does not answer is told later. The clock only makes it likely that the number suits that one too.
func (r *reader) begin(ctx context.Context, cut *Cut) {
	r.cut, r.began = cut, time.Now().UTC()
	highest, writable := wire.Cut(r.began.UnixMicro()), []cluster.ShardID{}
	allAnswered, asksRecoveries := true, cut.Number == 0 && cut.Recoveries == nil
	if asksRecoveries {
		cut.Recoveries = &Recoveries{}
	}
	r.everywhere(func(shard cluster.Range) error {
		var recovery cluster.ReplicaID
		reply, _, err := r.askCut(ctx, shard.HashRange)
		if asksRecoveries && err == nil {
			recovery, err = askRecovery(ctx, r.cluster, shard.HashRange)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if asksRecoveries {
			cut.Recoveries.note(shard.HashRange, recovery, err)
		}
		allAnswered = allAnswered && (err == nil || errors.Is(err, cluster.ErrSplit))
		if highest = max(highest, reply.Cut); err == nil && reply.Outcome == wire.StepDone {
			writable = append(writable, shard.Shard)
		}
		return err
	})
	if cut.Number == 0 {
		if cut.Number, cut.Unheard = highest+1, allAnswered; !allAnswered {
			cut.Number += wire.Cut(rand.Uint32()) // or it might be that of an earlier backup which told only the silent shards
		}
	}
	together(writable, func(shard cluster.ShardID) { r.tell(ctx, shard) })
}

// tell reports whether a shard has saved the cut.
func (r *reader) tell(ctx context.Context, shard cluster.ShardID) bool {
	reply, _, err := r.step(ctx, r.start(shard), true, wire.Step{Kind: wire.Announce, Cut: r.cut.Number})
	return err == nil && reply.Outcome == wire.StepDone
}

// position is what a shard's leader has said of it.
type position struct {
	// least is a log position with every acknowledged write.
	least uint64
	// told says that all the shard's steps from now on carry the cut.
	told bool
}

func (r *reader) position(ctx context.Context, shard cluster.ShardID) (position, error) {
	reply, least, err := r.askCut(ctx, r.start(shard))
	if err != nil {
		return position{}, err
	}
	p := position{least: least, told: reply.Cut >= r.cut.Number}
	if p.told || reply.Outcome != wire.StepDone || !r.tell(ctx, shard) {
		return p, nil
	}
	// Steps from before it was told are in the backup, so a replica must have those too.
	_, p.least, err = r.askCut(ctx, r.start(shard))
	p.told = true
	return p, err
}

// stateBefore returns a shard's transactions as they were before the cut.
func (r *reader) stateBefore(ctx context.Context, shard cluster.ShardID) (state replica.State, err error) {
	err = r.tryReplicas(ctx, shard, true, func(m *cluster.Machine, at moment) error {
		c, err := r.receive(ctx, m, at.Request)
		if err != nil {
			return err
		}
		state = c.state
		return errors.Join(r.accept(at, &state), c.file.Close())
	})
	return state, err
}

// confirm checks what was read of shards that had not been told.
func (r *reader) confirm(ctx context.Context, o *Options) error {
	untold := maps.Clone(r.cut.Untold)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(o.Parallel, 1))
	for _, shard := range slices.Sorted(maps.Keys(untold)) {
		group.Go(func() error {
			err := o.retry(ctx, func(err error) bool { return !isFinal(err) }, func() error {
				var state replica.State
				reply, _, err := r.askCut(ctx, r.start(shard))
				if err == nil && reply.Outcome != wire.StepUnsupported {
					state, err = r.stateBefore(ctx, shard)
				}
				if err != nil {
					return err
				}
				return r.confirmState(ctx, &state, untold[shard])
			})
			if err != nil {
				return fmt.Errorf("confirm the copy of shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// confirmState checks one such shard's state against its last step when it was read. Only hearing of the cut would have
// frozen its tries. So a train that the backup has for its tries alone could still be recalled, until the shards have settled it.
func (r *reader) confirmState(ctx context.Context, state *replica.State, lastStep uint64) error {
	if lastStepOf(state) != lastStep {
		return errCutLost
	}
	for _, txn := range state.Ledger.Txns.All() {
		if !txn.Is(wire.Try) || txn.Frozen {
			continue
		}
		if err := r.consult(ctx, []cluster.ShardID{txn.Home}); err != nil {
			return err
		}
		if r.decided(txn) && !r.decisionsOf(txn.Home)[txn.ID].Decided() {
			return errUnsettled
		}
	}
	return nil
}

// dismiss lets the replicas drop what they have kept. One that does not hear of it does so within a day.
func (r *reader) dismiss(ctx context.Context) {
	r.everywhere(func(shard cluster.Range) error {
		reply, _, err := r.askCut(ctx, shard.HashRange)
		if err == nil && reply.Outcome == wire.StepDone && reply.Cut >= r.cut.Number {
			_, _, err = r.step(ctx, shard.HashRange, true, wire.Step{Kind: wire.Dismiss, Cut: r.cut.Number})
		}
		return err
	})
}
