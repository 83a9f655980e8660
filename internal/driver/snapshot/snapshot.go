// Package snapshot copies shards between nodes, on connections of their own and
// paced so that requests on the same links hardly notice.
//
// The receiver grants a sender one small chunk at a time, so any number of senders
// stay within its link. Both ends ask their node's scheduler for each chunk.
package snapshot

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
	"github.com/spotkv/spotkv/internal/core/scheduler"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// ErrBusy means that a source has enough snapshots to send. Try another.
var ErrBusy = node.ErrBusy

// ErrRefused means that a source answered, but has no such snapshot to give.
var ErrRefused = errors.New("the source refused")

// Source is a snapshot that is leaving. To this package it is only bytes.
type Source interface {
	// Send writes the snapshot for a Sink of some Format, and returns only the writer's errors.
	Send(io.Writer, table.Format) error
	// Close releases the snapshot. An error means that part of it may have been left out.
	Close() error
}

// Sink takes a snapshot as it arrives.
type Sink interface {
	// Format returns the newest that it takes.
	Format() table.Format
	// Receive reads to io.EOF, which comes only after a whole snapshot, and returns the shard's state.
	Receive(io.Reader) (state []byte, err error)
}

// Staged is a Sink that a node can install.
type Staged interface {
	disk.Staged
	Sink
	// Start returns what has come before the rows, or zero until it has. It is called while Receive runs.
	Start() table.Start
}

// Options connects a Service to its node.
type Options struct {
	// LinkRate is the machine's bandwidth each way, in bytes a second, or zero.
	LinkRate int64
	// Received and Sent count the bytes of all other traffic on the link.
	Received, Sent func() int64
	Dial           func(ctx context.Context, addr string) (net.Conn, error)
	// Post runs a function on the node's thread.
	Post func(func())
	// Stage makes a place for a snapshot that is arriving. It may block, and adds to the request what that place has already.
	Stage func(*wire.SnapshotRequest) Staged
	// Open returns a shard for a snapshot that is leaving. It may block.
	Open func(wire.SnapshotRequest) (Source, error)
}

// Service fetches and serves a node's snapshots. It implements node.Fetcher.
type Service struct {
	options Options
	epoch   time.Time
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	pool    pool

	mu        sync.Mutex
	scheduler *scheduler.Scheduler
	// turns has a channel for each job that waits, to close when it may go on.
	turns map[*scheduler.Job]chan struct{}
	timer *time.Timer
	// sending has the snapshots that were admitted and have not ended.
	sending []*outflow
}

// New returns a service. It uses no goroutine until there is a snapshot to make.
func New(options Options) *Service {
	s := &Service{options: options, epoch: time.Now(), scheduler: scheduler.New(options.LinkRate), turns: map[*scheduler.Job]chan struct{}{}}
	s.timer = time.AfterFunc(scheduler.Never, func() { s.schedule(func(time.Duration) {}) })
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Close ends all snapshots, and waits until they have let go of the disk.
func (s *Service) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.running.Wait()
	s.pool.close()
}

// enter counts a task for Close to wait for, unless it is too late.
func (s *Service) enter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.running.Add(1)
	return true
}

// Run does other work that uses the disk. Close ends its context, and waits for it.
func (s *Service) Run(work func(context.Context)) {
	if s.enter() {
		defer s.running.Done()
		work(s.ctx)
	}
}

func (s *Service) now() time.Duration { return time.Since(s.epoch) }

// waiter waits for events, and meanwhile tells the peer that this end is alive.
type waiter struct {
	ctx  context.Context
	conn *conn
	// beat is nil while there is no peer yet.
	beat <-chan time.Time
}

func newWaiter(ctx context.Context, c *conn) waiter { return waiter{ctx, c, time.Tick(heartbeat)} }

// pulse is await for one that is busy, and does not block.
func (w waiter) pulse() error {
	select {
	case <-w.beat:
		return w.conn.send(message{kind: kindWaiting})
	default:
		return context.Cause(w.ctx)
	}
}

func (w waiter) await(event <-chan struct{}) error {
	for {
		select {
		case <-event:
			return nil
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		case <-w.beat:
			if err := w.conn.send(message{kind: kindWaiting}); err != nil {
				return err
			}
		}
	}
}
