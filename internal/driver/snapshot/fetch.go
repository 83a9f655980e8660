package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
	"github.com/spotkv/spotkv/internal/core/scheduler"
	"github.com/spotkv/spotkv/internal/driver/table"
)

var _ node.Fetcher = (*Service)(nil)

// transfer implements node.Transfer. It outlasts a connection that was stale.
type transfer struct {
	service *Service
	job     *scheduler.Job
	// wake tells the goroutine which grants chunks that one has arrived, or that the class has changed.
	wake   chan struct{}
	cancel func()
	// arrived counts the bytes of data.
	arrived atomic.Int64
	// staged is nil until the snapshot has a place on the disk.
	staged atomic.Pointer[Staged]
}

func (s *Service) newTransfer(source *cluster.Machine, request *wire.SnapshotRequest) *transfer {
	return &transfer{service: s, job: scheduler.Receiving(request, source.Zone), wake: make(chan struct{}, 1)}
}

func (t *transfer) Cancel() { t.cancel() }

func (t *transfer) Arrived() int64 { return t.arrived.Load() }

func (t *transfer) State() []byte { return t.start().State }

func (t *transfer) Least() (whole, skipped int64) {
	start := t.start()
	return start.Least, start.Skipped
}

func (t *transfer) start() table.Start {
	if staged := t.staged.Load(); staged != nil {
		return (*staged).Start()
	}
	return table.Start{}
}

func (t *transfer) Hurry(class wire.Class, urgency wire.Urgency) {
	t.service.schedule(func(time.Duration) { t.service.scheduler.Hurry(t.job, class, urgency) })
	signal(t.wake)
}

// Fetch implements node.Fetcher.
func (s *Service) Fetch(source cluster.Machine, request wire.SnapshotRequest, done func(node.Fetched, error)) node.Transfer {
	ctx, cancel := context.WithCancel(s.ctx)
	t := s.newTransfer(&source, &request)
	if t.cancel = cancel; !s.enter() {
		return t // the node has stopped, and runs no callbacks
	}
	go func() {
		defer s.running.Done()
		defer cancel()
		staged := s.options.Stage(&request)
		t.staged.Store(&staged)
		state, err := t.receive(ctx, source, request, staged)
		result := node.Fetched{State: state, Rows: staged}
		if err != nil {
			staged.Discard()
			if ctx.Err() != nil {
				err = ctx.Err()
			}
			result, err = node.Fetched{}, fmt.Errorf("fetch shard %d from %s: %w", request.Shard, source.Addr, err)
		}
		s.options.Post(func() { done(result, err) })
	}()
	return t
}

// Receive takes a shard's rows and returns its state. Unlike Fetch it waits, and
// needs no node. The rows are whole only if there is no error.
func (s *Service) Receive(ctx context.Context, source cluster.Machine, request wire.SnapshotRequest, sink Sink) ([]byte, error) {
	return s.newTransfer(&source, &request).receive(ctx, source, request, sink)
}

func (t *transfer) receive(ctx context.Context, source cluster.Machine, request wire.SnapshotRequest, sink Sink) ([]byte, error) {
	for s := t.service; ; {
		c := s.pool.take(func(i idleConn) bool { return i.addr == source.Addr })
		reused := c != nil
		if !reused {
			dialing, cancel := context.WithTimeout(ctx, senderSilence)
			raw, err := s.options.Dial(dialing, source.Addr)
			cancel()
			if err != nil {
				return nil, err
			}
			c = newConn(raw)
		}
		in := &inflow{transfer: t, conn: c}
		disarm := context.AfterFunc(ctx, func() { _ = c.Close() })
		state, err := in.run(ctx, request, sink)
		if disarm() && in.ended {
			s.pool.put(source.Addr, c)
			return state, err
		}
		_ = c.Close()
		// A connection may have been closed while idle, as by a restart.
		if stale := reused && !in.answered && !errors.Is(err, os.ErrDeadlineExceeded) && ctx.Err() == nil; !stale {
			return state, err
		}
	}
}

// inflow is one snapshot that is arriving. It reads as the snapshot's stream.
type inflow struct {
	*transfer
	conn *conn
	// owed is the bytes granted that have not arrived.
	owed atomic.Int64

	unread []byte
	err    error
	// answered means that the sender said anything, and ended that it said its last.
	answered, ended bool
	// bytes counts the stream so far.
	bytes int64
}

func (in *inflow) run(ctx context.Context, request wire.SnapshotRequest, sink Sink) ([]byte, error) {
	if err := in.conn.sendRequest(request, sink.Format()); err != nil {
		return nil, err
	}
	buffer := chunkBuffers.Get().(*chunkBuffer)
	in.conn.in = buffer[:0]
	defer func() {
		in.conn.in, in.unread = nil, nil
		chunkBuffers.Put(buffer)
	}()
	ctx, stop := context.WithCancel(ctx)
	granting := make(chan struct{})
	go func() {
		defer close(granting)
		_ = in.grant(ctx, request.Class) // a broken connection fails the read too
	}()
	state, err := sink.Receive(in)
	stop()
	<-granting
	in.service.schedule(func(time.Duration) { in.service.scheduler.Refund(in.job, int(in.owed.Load())) })
	return state, err
}

// grant allows the sender chunk after chunk, until the context ends. Told is the class that the sender knows of.
func (in *inflow) grant(ctx context.Context, told wire.Class) error {
	s, w := in.service, newWaiter(ctx, in.conn)
	for {
		s.mu.Lock()
		chunk, window := s.scheduler.Chunk(in.job), s.scheduler.Window(in.job)
		current := hurry{in.job.Class, in.job.Urgency}
		s.mu.Unlock()
		if current.Class != told {
			told = current.Class
			if err := in.conn.send(message{kind: kindHurry, body: codec.Marshal(current)}); err != nil {
				return err
			}
		}
		// Half a chunk of leeway, since the chunk's size drifts with the rate.
		if int(in.owed.Load())+chunk/2 > window {
			if err := w.await(in.wake); err != nil {
				return err
			}
			continue
		}
		if err := s.takeTurn(in.job, chunk, w); err != nil {
			return err
		}
		in.owed.Add(int64(chunk))
		if err := in.conn.send(message{kind: kindGrant, count: int64(chunk), stamp: s.now()}); err != nil {
			return err
		}
	}
}

// Read returns io.EOF only when the sender has said that the snapshot is whole.
func (in *inflow) Read(b []byte) (int, error) {
	for len(in.unread) == 0 {
		if in.err != nil {
			return 0, in.err
		}
		in.err = in.next()
	}
	n := copy(b, in.unread)
	in.unread = in.unread[n:]
	return n, nil
}

func (in *inflow) next() error {
	m, err := in.conn.receive(senderSilence)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	in.answered = true
	switch m.kind {
	case kindWaiting:
		return nil
	case kindData:
		return in.accept(m)
	case kindEnd:
		if in.ended = true; m.count != in.bytes {
			return fmt.Errorf("%d bytes arrived of %d", in.bytes, m.count)
		}
		return io.EOF
	case kindBusy:
		in.ended = true
		return ErrBusy
	case kindRefusal:
		in.ended = true
		return fmt.Errorf("%w: %.200q", ErrRefused, m.body)
	default:
		return fmt.Errorf("an unexpected message of kind %d", m.kind)
	}
}

func (in *inflow) accept(m message) error {
	if in.owed.Add(-int64(len(m.body))) < 0 {
		return errors.New("the source sent more than it was granted")
	}
	in.unread, in.bytes = m.body, in.bytes+int64(len(m.body))
	in.arrived.Add(int64(len(m.body)))
	s := in.service
	s.mu.Lock()
	now := s.now()
	trip := now - m.stamp
	in.conn.shortest = min(cmp.Or(in.conn.shortest, trip), trip)
	s.scheduler.Arrived(now, in.job, trip, in.conn.shortest)
	s.mu.Unlock()
	signal(in.wake)
	return nil
}
