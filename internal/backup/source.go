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

	"github.com/spotkv/spotkv/internal/admin"
	"github.com/spotkv/spotkv/internal/bulk"
	"github.com/spotkv/spotkv/internal/cluster"
	"github.com/spotkv/spotkv/internal/command"
	"github.com/spotkv/spotkv/internal/replica"
	"github.com/spotkv/spotkv/internal/transport"
	"github.com/spotkv/spotkv/internal/wire"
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
	cluster Cluster
	zone    cluster.ZoneID
	admin   *admin.Client
	network *transport.Transport
	copier  *bulk.Service
	cells   []cellMap

	mu     sync.Mutex
	failed map[cluster.NodeID]time.Time
}

type cellMap struct {
	mu       sync.Mutex
	holdings map[cluster.ShardID]admin.Holding
	asked    time.Time
	stale    bool
}

// NewSource prepares to copy a cluster's shards, from replicas in a zone where it can.
func NewSource(c Cluster, seeds []string, secretFile string, zone cluster.ZoneID) (*Source, error) {
	s := &Source{cluster: c, zone: zone, cells: make([]cellMap, c.Spec().Cells), failed: map[cluster.NodeID]time.Time{}}
	var err error
	if s.admin, err = admin.Connect(seeds, secretFile); err != nil {
		return nil, err
	}
	if s.network, err = transport.New(transport.Options{SecretFile: secretFile}, func(*wire.Frame) {}); err != nil {
		return nil, err
	}
	none := func() int64 { return 0 }
	s.copier = bulk.New(bulk.Options{Received: none, Sent: none, Dial: s.network.DialBulk})
	return s, nil
}

// Close closes the connections that copies used.
func (s *Source) Close() error {
	s.copier.Close()
	return s.network.Close()
}

// copyShard writes a shard, as of some moment after the call, with the first replica that will serve it.
func (s *Source) copyShard(ctx context.Context, shard cluster.ShardID, w *shardWriter, pace pacer) (index uint64, err error) {
	// A linearizable read reflects every acknowledged write, and so does any
	// replica that has applied as much.
	_, least, err := ask(ctx, s.cluster, shard, false, command.Words("_count"))
	if err != nil {
		return 0, err
	}
	cell := &s.cells[s.cluster.Spec().CellOf(shard)]
	holding, err := s.locate(ctx, cell, shard)
	err = cmp.Or(err, errors.New("the planner knows of no replica"))
	for _, m := range s.rank(holding) {
		if index, err = s.copyFrom(ctx, m, shard, least, w, pace); err == nil || ctx.Err() != nil || isLocal(err) {
			return index, err
		}
		if !errors.Is(err, bulk.ErrBusy) && !errors.Is(err, bulk.ErrRefused) {
			s.mu.Lock()
			s.failed[m.ID] = time.Now()
			s.mu.Unlock()
		}
		err = fmt.Errorf("from %s, the last replica tried: %w", admin.Label(m), err)
	}
	cell.mu.Lock()
	defer cell.mu.Unlock()
	cell.stale = true
	return 0, err
}

// locate falls back on the last map, with an error, while a cell has no planner.
func (s *Source) locate(ctx context.Context, cell *cellMap, shard cluster.ShardID) (holding admin.Holding, err error) {
	cell.mu.Lock()
	defer cell.mu.Unlock()
	if age := time.Since(cell.asked); age > mapLife || (cell.stale && age > staleMapLife) {
		var holdings map[cluster.ShardID]admin.Holding
		if holdings, err = s.admin.Holdings(ctx, s.cluster.Spec().CellOf(shard)); err == nil {
			cell.holdings = holdings
		}
		cell.asked, cell.stale = time.Now(), false
	}
	return cell.holdings[shard], err
}

// rank puts the voters in the order in which to try them.
func (s *Source) rank(holding admin.Holding) []*cluster.Machine {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	cost := func(m *cluster.Machine) int {
		cost := 0
		// The worst drawback comes first.
		for _, drawback := range []bool{m.Gone || now.Sub(s.failed[m.ID]) < shunFor, m.Leaving() || m.Ailing, m.Zone != s.zone, m.ID == holding.Leader} {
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

func local(err error) error {
	if err == nil {
		return nil
	}
	return localError{fmt.Errorf("write a temporary file (TMPDIR says where): %w", err)}
}

func (s *Source) copyFrom(ctx context.Context, m *cluster.Machine, shard cluster.ShardID, least uint64, w *shardWriter, pace pacer) (index uint64, err error) {
	if err := w.begin(); err != nil {
		return 0, local(err)
	}
	spec := s.cluster.Spec()
	rows := &pacedRows{ctx: ctx, pace: pace, Exporter: command.Exporter{Emit: func(e *command.Entry) error { return local(w.add(e)) }}}
	request := wire.CopyRequest{Cluster: spec.ID, Source: m.ID, Shard: shard, MinIndex: least, Urgency: wire.Urgency{Safe: cluster.Copies}}
	encoded, err := s.copier.Copy(ctx, *m, request, spec.Span(shard), rows)
	if err == nil {
		err = rows.Finish()
	}
	if err != nil {
		return 0, err
	}
	state, err := replica.DecodeState(encoded)
	if err != nil {
		return 0, err
	}
	if state.Applied < least || state.Ledger.Keys != w.contents.Keys {
		return 0, fmt.Errorf("the copy has %d keys as of entry %d, and should have %d as of entry %d or later", w.contents.Keys, state.Applied, state.Ledger.Keys, least)
	}
	return state.Applied, nil
}

// pacedRows slows a copy by taking its rows slowly.
type pacedRows struct {
	command.Exporter
	ctx    context.Context
	pace   pacer
	unpaid int
}

func (p *pacedRows) Add(key, value []byte) error {
	if p.unpaid += len(key) + len(value); p.unpaid >= burstBytes/16 {
		if err := p.pace.wait(p.ctx, p.unpaid); err != nil {
			return err
		}
		p.unpaid = 0
	}
	return p.Exporter.Add(key, value)
}

func (p *pacedRows) Finish() error {
	return errors.Join(p.pace.wait(p.ctx, p.unpaid), p.Exporter.Finish())
}
