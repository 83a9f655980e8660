package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/scheduler"
	"github.com/spotkv/spotkv/internal/driver/snapshot"
	"github.com/spotkv/spotkv/internal/driver/transport"
	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// A cell's map is asked for again once it is mapLife old, or staleMapLife
	// after a shard could not be copied with it.
	mapLife      = 30 * time.Second
	staleMapLife = 500 * time.Millisecond
	// shunFor is how long a machine that failed is tried last. A dead one costs seconds a try.
	shunFor = 30 * time.Second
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
	cluster Cluster
	cutOff  func() error
	zone    cluster.ZoneID
	admin   *admin.Client
	network *transport.Transport
	copier  *snapshot.Service
	cells   []cellMap
	// cut is the backup's. Unless that is resumed, it is after began.
	cut   *Cut
	began time.Time
	// By shard, decisions has its commit records before the cut, and awaited the homes that its last copy could not consult.
	decisions, awaited sync.Map

	mu     sync.Mutex
	failed map[cluster.NodeID]time.Time
}

type cellMap struct {
	mu       sync.Mutex
	holdings map[cluster.ShardID]admin.Holding
	err      error // why the last question failed
	asked    time.Time
	stale    bool
}

func newReader(from Source, rate float64) (*reader, error) {
	r := &reader{cluster: from.Cluster, cutOff: from.CutOff, zone: from.Zone, cells: make([]cellMap, from.Cluster.Spec().Cells), failed: map[cluster.NodeID]time.Time{}}
	var err error
	if r.admin, err = admin.Connect(from.Seeds, from.SecretFile); err != nil {
		return nil, err
	}
	if r.network, err = transport.New(transport.Options{SecretFile: from.SecretFile}, func(*wire.Frame) {}); err != nil {
		return nil, err
	}
	none := func() int64 { return 0 }
	r.copier = snapshot.New(snapshot.Options{LinkRate: scheduler.LinkRateFor(rate), Received: none, Sent: none, Dial: r.network.DialBulk})
	return r, nil
}

func (r *reader) close() {
	r.copier.Close()
	r.network.Close()
}

// encoder writes a shard's entries to a spool.
type encoder interface {
	// begin forgets what was added.
	begin() error
	add(*command.Entry) error
}

// Copied says what a copy of a shard holds.
type Copied struct {
	// Index is the position in the shard's log at which it was copied.
	Index uint64 `json:"index"`
	Contents
	// Undecided means that it leaves out a transaction whose home did not answer, and which may have committed.
	Undecided bool `json:"undecided,omitempty"`
}

// copyShard writes a shard as it was at some moment before it crossed the cut. It tries each replica once.
// A copy that is Undecided is whole, and comes with the error that made it so.
func (r *reader) copyShard(ctx context.Context, shard cluster.ShardID, w encoder) (copied Copied, err error) {
	if homes, ok := r.awaited.Load(shard); ok { // another copy is of no use before they answer
		err = r.consult(ctx, homes.([]cluster.ShardID))
	}
	var undecided error
	if err == nil {
		err = r.tryReplicas(ctx, shard, false, func(c *received) (err error) {
			if undecided = r.consult(ctx, homesOf(&c.state)); undecided != nil {
				r.awaited.Store(shard, homesOf(&c.state))
			}
			copied, err = r.encode(shard, c, w)
			return err
		})
	}
	copied.Undecided = err == nil && undecided != nil
	if err = cmp.Or(err, undecided); err != nil {
		err = fmt.Errorf("copy shard %d: %w", shard, err)
	}
	return copied, err
}

// tryReplicas uses the first replica that will serve the shard, with its rows or without.
func (r *reader) tryReplicas(ctx context.Context, shard cluster.ShardID, stateOnly bool, use func(*received) error) error {
	at, err := r.position(ctx, shard)
	var lead resp.Value
	if err == nil && !stateOnly && r.cluster.Format() >= cluster.Format6 {
		lead, err = ask(ctx, r.cluster, shard, false, command.LeadArgs())
	}
	if err != nil {
		return err
	}
	file, err := newSpool()
	if err != nil {
		return localError{err}
	}
	defer file.Close()
	request := wire.SnapshotRequest{Cluster: r.cluster.Spec().ID, Shard: shard, MinIndex: at.least, Class: wire.Backup, Cut: r.cut.Number, StateOnly: stateOnly}
	cell := &r.cells[r.cluster.Map().CellOf(shard)]
	holding, err := r.locate(ctx, cell, shard)
	err = cmp.Or(err, errors.New("the planner knows of no replica"))
	notKept := 0
	var busy error
	for _, m := range r.rank(holding) {
		c := &received{file: file, lead: cluster.Millis(lead.Int)}
		if err = r.receive(ctx, m, request, at, c); err == nil {
			err = use(c)
		}
		if err == nil || ctx.Err() != nil || isLocal(err) {
			return err
		}
		switch {
		case errors.Is(err, errNotKept):
			if notKept++; notKept == len(holding.Voters) {
				return errCutLost
			}
		case errors.Is(err, snapshot.ErrBusy):
			busy = fmt.Errorf("from %s: %w", admin.Label(m), err)
		case !errors.Is(err, snapshot.ErrRefused):
			r.mu.Lock()
			r.failed[m.ID] = time.Now()
			r.mu.Unlock()
		}
		err = fmt.Errorf("from %s, the last replica tried: %w", admin.Label(m), err)
	}
	cell.mu.Lock()
	defer cell.mu.Unlock()
	cell.stale = true
	return cmp.Or(busy, err)
}

// locate falls back on the last map, with an error, while a cell has no planner.
func (r *reader) locate(ctx context.Context, cell *cellMap, shard cluster.ShardID) (admin.Holding, error) {
	cell.mu.Lock()
	defer cell.mu.Unlock()
	if age := time.Since(cell.asked); age > mapLife || (cell.stale && age > staleMapLife) {
		var holdings map[cluster.ShardID]admin.Holding
		if holdings, cell.err = r.admin.Holdings(ctx, r.cluster.Map().CellOf(shard)); cell.err == nil {
			cell.holdings = holdings
		}
		cell.asked, cell.stale = time.Now(), false
	}
	return cell.holdings[shard], cell.err
}

// rank puts the voters in the order in which to try them.
func (r *reader) rank(holding admin.Holding) []*cluster.Machine {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	cost := func(m *cluster.Machine) int {
		cost := 0
		// The worst drawback comes first.
		for _, drawback := range []bool{m.Gone || now.Sub(r.failed[m.ID]) < shunFor, m.Leaving() || m.Ailing, m.Zone != r.zone, m.ID == holding.Leader} {
			if cost *= 2; drawback {
				cost++
			}
		}
		return cost
	}
	voters := slices.Clone(holding.Voters)
	rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	slices.SortStableFunc(voters, func(a, b *cluster.Machine) int { return cost(a) - cost(b) })
	return voters
}

// localError is a failure on this machine, which no other replica would cure.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

func isLocal(err error) bool { return errors.As(err, new(localError)) }

// isFinal reports whether it is of no use to try again at this cut.
func isFinal(err error) bool { return isLocal(err) || errors.Is(err, errCutLost) }

func local(err error) error {
	if err == nil {
		return nil
	}
	return localError{fmt.Errorf("write a temporary file (TMPDIR says where): %w", err)}
}

func (r *reader) receive(ctx context.Context, m *cluster.Machine, request wire.SnapshotRequest, at position, into *received) error {
	request.Source = m.ID
	encoded, err := r.copier.Receive(ctx, *m, request, into)
	if err == nil {
		into.state, err = replica.DecodeState(encoded)
	}
	if err != nil {
		return err
	}
	cuts := into.state.Ledger.Txns.Cuts()
	if cuts.Crossed >= request.Cut {
		return errNotKept
	} else if into.state.Applied < at.least && cuts.Heard < request.Cut {
		return fmt.Errorf("the copy is as of entry %d, and should be as of entry %d or later", into.state.Applied, at.least)
	}
	if !at.told {
		r.cut.noteUntold(request.Shard, cuts.LastStep)
	}
	r.noteDecisions(request.Shard, &into.state)
	return nil
}

// encode writes a copy's keys.
func (r *reader) encode(shard cluster.ShardID, from *received, w encoder) (c Copied, err error) {
	if err := w.begin(); err != nil {
		return c, local(err)
	}
	span := r.cluster.Map().Span(shard)
	settled, keys, err := Settle(span, &from.state, from, r.decided)
	if err != nil {
		return c, err
	}
	exporter := &command.Exporter{Rows: settled, Lead: from.lead, Emit: func(e *command.Entry) error {
		c.add(contentsOf(e))
		return local(w.add(e))
	}}
	settled.Scan(span, func(key, value []byte) bool {
		err = exporter.Add(key, value)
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
