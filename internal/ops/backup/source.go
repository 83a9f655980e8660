package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
	"github.com/spotkv/spotkv/internal/core/scheduler"
	"github.com/spotkv/spotkv/internal/driver/snapshot"
	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Source is a cluster to back up.
type Source struct {
	Cluster    Cluster
	Seeds      []string
	SecretFile string
	// Zone, if set, is where to prefer replicas.
	Zone cluster.ZoneID
	// CutOff, if set, says why no node answers, or returns nil.
	CutOff func() error
}

// reader copies shards out of a Source.
type reader struct {
	*machines
	cutOff func() error
	copier *snapshot.Service
	// cut is the backup's. Unless that is resumed, it is after began.
	cut   *Cut
	began time.Time
	// By shard, decisions has its commit records before the cut, and awaited the homes that its last copy could not consult.
	decisions, awaited sync.Map
	// mostlyLost has, by shard, when most of its voters first said errNotKept.
	mostlyLost sync.Map
	patience   time.Duration
	// leads, unless they are nil, are those by which every copy has its dates.
	leads *clock.Leads
}

func newReader(from Source, o *Options) (*reader, error) {
	nodes, err := newMachines(from)
	if err != nil {
		return nil, err
	}
	if err := nodes.network.CheckBulk(); err != nil {
		nodes.close()
		return nil, err
	}
	none := func() int64 { return 0 }
	copier := snapshot.New(snapshot.Options{LinkRate: scheduler.LinkRateFor(o.Rate), Received: none, Sent: none, Dial: nodes.network.DialBulk})
	return &reader{machines: nodes, cutOff: from.CutOff, copier: copier, patience: o.Patience, leads: o.tying.leads()}, nil
}

func (r *reader) close() {
	r.copier.Close()
	r.machines.close()
}

func (r *reader) expected() cluster.Map { return r.cluster.Map() }

// encoder writes a shard's entries to a spool.
type encoder interface {
	// begin forgets what was added.
	begin() error
	add(*command.Entry) error
}

var errFollowing = errors.New("the cluster follows another store, so a copy of it may have halves of transactions, or lack keys that are still being loaded")

// Copied says what a copy of a shard holds.
type Copied struct {
	// Index is the position in the shard's log at which it was copied.
	Index uint64 `json:"index"`
	// LastChange is the number of its last change in the feed at that position, or zero if it keeps none or release 0.10 has copied it.
	LastChange uint64 `json:"last_change,omitempty"`
	// Committed has the transactions that were only prepared there, and whose changes the copy has all the same.
	Committed []wire.TxnID `json:"committed,omitempty"`
	// Depth is the shard's at that position.
	Depth cluster.Depth `json:"depth,omitempty"`
	// Recovery is that of its configuration. Release 0.8 leaves it out, so only Unrecovered says that there was none.
	Recovery    cluster.ReplicaID `json:"recovery,omitempty"`
	Unrecovered bool              `json:"unrecovered,omitempty"`
	// Emptied means that a recovery had taken keys from the shard, and that those were neither restored nor given up.
	// Lost has their hashes, in the form of Hashes. Release 0.10 leaves it out.
	Emptied bool   `json:"emptied,omitempty"`
	Lost    string `json:"lost,omitempty"`
	// Following means that it was taking another store's changes, which reach the shards one by one.
	Following bool `json:"following,omitempty"`
	// Events is its notify-keyspace-events.
	Events command.EventKinds `json:"events,omitempty"`
	Contents
	// Undecided means that it leaves out a transaction whose home did not answer, and which may have committed.
	Undecided bool `json:"undecided,omitempty"`
}

// copyShard writes a shard as it was at some moment before it crossed the cut. It tries each replica once.
// A copy that is Undecided is whole, and comes with the error that made it so.
func (r *reader) copyShard(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
	file, err := r.copyBy(ctx, shard, func(m *cluster.Machine, at moment, j judge) (ShardFile, error) {
		c, err := r.receive(ctx, m, at.Request)
		if err != nil {
			return ShardFile{}, err
		}
		defer c.file.Close()
		copied, err := at.encode(c, w, j)
		return ShardFile{Copied: copied}, err
	})
	return file.Copied, err
}

// storeShard is copyShard into a file of a backup. With a crew, the replica's own node does that.
func (r *reader) storeShard(ctx context.Context, to Storage, f filing, o *Options) (ShardFile, error) {
	if o.crew == nil {
		return o.store(ctx, to, f, func(w encoder) (Copied, error) { return r.copyShard(ctx, f.Shard, w) })
	}
	return r.copyBy(ctx, f.Shard, func(m *cluster.Machine, at moment, j judge) (ShardFile, error) {
		return o.crew.copyOn(ctx, m, at, f, j)
	})
}

func (r *reader) copyBy(ctx context.Context, shard cluster.ShardID, copyFrom func(*cluster.Machine, moment, judge) (ShardFile, error)) (file ShardFile, err error) {
	if homes, ok := r.awaited.Load(shard); ok { // another copy is of no use before they answer
		err = r.consult(ctx, homes.([]cluster.ShardID))
	}
	var undecided error
	var config cluster.Config
	if err == nil {
		err = r.tryReplicas(ctx, shard, false, func(m *cluster.Machine, at moment) (err error) {
			file, err = copyFrom(m, at, func(state replica.State) (committed []wire.TxnID, err error) {
				if err := r.accept(at, &state); err != nil {
					return nil, err
				}
				config = state.Config
				if undecided = r.consult(ctx, homesOf(&state)); undecided != nil {
					r.awaited.Store(shard, homesOf(&state))
				}
				for _, txn := range state.Ledger.Txns.All() {
					if r.decided(txn) {
						committed = append(committed, txn.ID)
					}
				}
				return committed, nil
			})
			return err
		})
	}
	file.Recovery = config.Recovery()
	file.Undecided = err == nil && undecided != nil
	if err = cmp.Or(err, undecided); err != nil {
		err = fmt.Errorf("copy shard %d: %w", shard, err)
	}
	return file, err
}

// tryReplicas uses the first replica that will serve the shard, with its rows or without.
func (r *reader) tryReplicas(ctx context.Context, shard cluster.ShardID, stateOnly bool, use func(*cluster.Machine, moment) error) error {
	position, err := r.position(ctx, shard)
	lead, fixed := r.leads.Of(shard)
	if err == nil && !stateOnly && !fixed {
		var present resp.Value
		present, err = ask(ctx, r.cluster, r.start(shard), false, command.LeadArgs())
		lead = cluster.Millis(present.Int)
	}
	if err != nil {
		return err
	}
	at := moment{
		Request: wire.SnapshotRequest{Cluster: r.cluster.Spec().ID, Shard: shard, MinIndex: position.least, Class: wire.Backup, Cut: r.cut.Number, StateOnly: stateOnly},
		Spec:    r.cluster.Spec(), Lead: lead, told: position.told,
	}
	at.Request.Reads = cluster.BuildFormats.Newest // also where a node makes the copy, since this program judges it
	return r.tryVoters(ctx, at, use)
}

// tryVoters asks each of a shard's voters in turn, until one serves or it is clear that none can.
func (r *reader) tryVoters(ctx context.Context, at moment, use func(*cluster.Machine, moment) error) error {
	shard := at.Request.Shard
	cell := r.cellOf(shard)
	holding, err := r.locate(ctx, cell, shard)
	err = cmp.Or(err, errNoReplica)
	notKept := 0
	var busy error
	for _, m := range r.rank(holding, false) {
		at.Request.Source = m.ID
		if err = use(m, at); err == nil || ctx.Err() != nil || isLocal(err) || errors.Is(err, errRebuilt) {
			return err
		}
		switch {
		case errors.Is(err, errNotKept):
			if notKept++; notKept == len(holding.Voters) {
				return r.whyNotKept(ctx, shard)
			}
		case isPassing(err): // the others would most likely fare no better, so this counts against the patience now
			r.shun(m)
			return fmt.Errorf("from %s: %w", admin.Label(m), err)
		case errors.Is(err, snapshot.ErrBusy):
			busy = fmt.Errorf("from %s: %w", admin.Label(m), err)
		case !errors.Is(err, snapshot.ErrRefused):
			r.shun(m)
		}
		err = fmt.Errorf("from %s, the last replica tried: %w", admin.Label(m), err)
	}
	if cell.doubt(); busy == nil && 2*notKept > len(holding.Voters) {
		// The others may never return. Half the patience leaves time to say so before the shard is given up.
		if since, _ := r.mostlyLost.LoadOrStore(shard, time.Now()); time.Since(since.(time.Time)) >= r.patience/2 {
			return r.whyNotKept(ctx, shard)
		}
	}
	return cmp.Or(busy, err)
}

// localError is a failure on this machine, which no other replica would cure.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

func isLocal(err error) bool { return errors.As(err, new(localError)) }

// isFinal reports whether it is of no use to try again at this cut.
func isFinal(err error) bool {
	return isLocal(err) || errors.Is(err, errCutLost) || errors.Is(err, errBornLate)
}

func local(err error) error {
	if err == nil {
		return nil
	}
	return localError{fmt.Errorf("write a temporary file (TMPDIR says where): %w", err)}
}

// receive fetches a replica into a spool, which the caller must close.
func (r *reader) receive(ctx context.Context, m *cluster.Machine, request wire.SnapshotRequest) (*received, error) {
	file, err := newSpool()
	if err != nil {
		return nil, err
	}
	c := &received{file: file, rest: func(int) error { return ctx.Err() }}
	encoded, err := r.copier.Receive(ctx, *m, request, c)
	if err == nil {
		c.state, err = replica.DecodeState(encoded)
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return c, nil
}

// accept fails unless a replica's state is of the moment that was asked for.
func (r *reader) accept(at moment, state *replica.State) error {
	cuts, request := state.Ledger.Txns.Cuts(), &at.Request
	switch {
	case r.cut.Recoveries.lack(at.Spec, request.Shard, &state.Config):
		return errRebuilt
	case cuts.Crossed >= request.Cut:
		return errNotKept
	case state.Applied >= request.MinIndex || r.cut.precedes(cuts):
	case cuts.Heard > request.Cut: // it may have been kept for an earlier backup
		return errNotKept
	default:
		return fmt.Errorf("the copy is as of entry %d, and should be as of entry %d or later", state.Applied, request.MinIndex)
	}
	if !at.told {
		r.cut.noteUntold(request.Shard, lastStepOf(state))
	}
	r.noteDecisions(request.Shard, state)
	return nil
}

// moment says which copy of a shard is wanted.
type moment struct {
	Request wire.SnapshotRequest
	Spec    cluster.Spec
	// Lead turns its expiries into dates.
	Lead cluster.Millis
	// told is position.told.
	told bool
}

// judge says whether a replica's state will do, and which of its prepared transactions are in the backup.
type judge func(replica.State) (committed []wire.TxnID, err error)

// encode writes a copy's keys.
func (at moment) encode(from *received, w encoder, j judge) (c Copied, err error) {
	committed, err := j(from.state)
	if err != nil {
		return c, err
	}
	if err := w.begin(); err != nil {
		return c, local(err)
	}
	c.Committed = committed
	if f := from.state.Ledger.Feed; f != nil && f.ID != 0 {
		c.LastChange = f.Offset + f.Last
	}
	c.Depth, c.Recovery = from.state.Config.Depth, from.state.Config.Recovery()
	c.Events = command.EventKinds(from.state.Ledger.EventKinds())
	span := SpanOf(at.Spec, at.Request.Shard, &from.state)
	settled, keys, err := Settle(span, &from.state, from.rows(), func(txn *txns.Txn) bool { return slices.Contains(committed, txn.ID) })
	if err != nil {
		return c, err
	}
	if from.state.Config.Recreated() {
		c.noteAwaited(settled, at.Spec.Hashes(at.Request.Shard, c.Depth))
	}
	c.Following = command.FollowStageIn(settled, span) == command.Following
	exporter := &command.Exporter{Rows: settled, Lead: at.Lead, Emit: func(e *command.Entry) error {
		c.add(contentsOf(e))
		return local(w.add(e))
	}}
	unpaced := 0
	settled.Scan(span, func(key, value []byte) bool {
		if unpaced += len(key) + len(value); unpaced >= paceBytes {
			err, unpaced = from.rest(unpaced), 0
		}
		err = cmp.Or(err, exporter.Add(key, value))
		return err == nil
	})
	if err = cmp.Or(local(from.err), err, exporter.Finish()); err != nil {
		return c, err
	}
	if c.Index = from.state.Applied; keys != c.Keys {
		return c, fmt.Errorf("the copy has %d keys as of entry %d, and should have %d", c.Keys, c.Index, keys)
	}
	return c, nil
}
