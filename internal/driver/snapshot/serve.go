package snapshot

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/scheduler"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// Serve answers the requests on a connection until it fails, then closes it.
func (s *Service) Serve(raw net.Conn) {
	defer raw.Close()
	if !s.enter() {
		return
	}
	defer s.running.Done()
	ctx, cancel := context.WithCancel(s.ctx)
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	var sending sync.WaitGroup
	defer sending.Wait()
	defer cancel()

	c := newConn(raw)
	var out *outflow
	for {
		timeout := servingIdle
		if out != nil && !out.isOver() {
			timeout = receiverSilence
		}
		m, err := c.receive(timeout)
		if err != nil {
			return
		}
		switch {
		case m.kind == kindRequest && (out == nil || out.isOver()):
			var request request
			if codec.Unmarshal(m.body, &request) != nil {
				return
			}
			sending.Wait() // for the last word on the previous snapshot to be written
			out = &outflow{service: s, conn: c, job: scheduler.Sending(&request.SnapshotRequest), granted: make(chan struct{}, 1), hangUp: cancel}
			current := out
			sending.Go(func() {
				if current.run(ctx, request) != nil {
					cancel()
				}
			})
		case m.kind == kindGrant && out != nil && m.count > 0 && m.count <= scheduler.MaxChunkBytes:
			out.grant(m)
		case m.kind == kindHurry && out != nil:
			var h hurry
			if codec.Unmarshal(m.body, &h) != nil {
				return
			}
			s.schedule(func(time.Duration) { s.scheduler.Hurry(out.job, h.Class, h.Urgency) })
		case m.kind != kindWaiting:
			return
		}
	}
}

func (s *Service) admit(o *outflow) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	admitted := s.scheduler.Admit(o.job)
	if admitted {
		s.sending = append(s.sending, o)
	}
	return admitted
}

func (s *Service) dismiss(o *outflow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scheduler.Dismiss(o.job)
	s.sending = slices.DeleteFunc(s.sending, func(other *outflow) bool { return other == o })
}

// EndRoutineSends is for node.Env.
func (s *Service) EndRoutineSends() (ended bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.sending {
		if o.job.Class == wire.RoutineMove {
			o.hangUp()
			ended = true
		}
	}
	return ended
}

// outflow is one snapshot that is leaving. The snapshot's stream is written to it.
type outflow struct {
	service *Service
	conn    *conn
	job     *scheduler.Job
	waiter  waiter
	granted chan struct{}
	// hangUp closes the connection, and does not wait.
	hangUp func()
	// chunk is the message being filled: room for its header, and then up to room bytes.
	chunk []byte
	room  int
	// bytes counts the stream so far.
	bytes int64

	mu     sync.Mutex
	credit int64
	// lag is the last grant's stamp less our clock when it came.
	lag  time.Duration
	over bool
}

func (o *outflow) grant(m message) {
	o.mu.Lock()
	o.credit += m.count
	o.lag = m.stamp - o.service.now()
	o.mu.Unlock()
	signal(o.granted)
}

func (o *outflow) isOver() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.over
}

// run returns an error if the connection is of no more use.
func (o *outflow) run(ctx context.Context, request request) error {
	o.waiter = newWaiter(ctx, o.conn)
	last, err := o.copy(request)
	if err != nil {
		return err
	}
	o.mu.Lock()
	o.over = true
	o.mu.Unlock()
	if err := o.conn.SetReadDeadline(time.Now().Add(servingIdle)); err != nil {
		return err
	}
	return o.conn.send(last)
}

// copy sends the stream, and returns the message that ends it.
func (o *outflow) copy(request request) (message, error) {
	if err := o.conn.agree(request.Versions); err != nil {
		return refusal(err), nil
	}
	if !o.service.admit(o) {
		return message{kind: kindBusy}, nil
	}
	defer o.service.dismiss(o)
	source, err := o.service.options.Open(request.SnapshotRequest)
	if err != nil {
		return refusal(err), nil
	}
	buffer := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(buffer)
	o.chunk = buffer[:headerBytes]
	err = source.Send(o, request.Format)
	if closing := source.Close(); err == nil && closing != nil {
		return refusal(closing), nil
	}
	if err != nil {
		return message{}, err
	}
	return message{kind: kindEnd, count: o.bytes}, o.flush()
}

func refusal(reason error) message {
	if errors.Is(reason, ErrBusy) {
		return message{kind: kindBusy}
	}
	return message{kind: kindRefusal, body: fmt.Appendf(nil, "%.200v", reason)}
}

// Write takes an empty piece for a sign that the source is still at work.
// A routine snapshot that fails is not worth the space that its source would keep for it.
func (o *outflow) Write(b []byte) (int, error) {
	n, err := o.write(b)
	if err != nil && o.isRoutine() {
		err = errors.Join(err, table.ErrNotResumed)
	}
	return n, err
}

func (o *outflow) isRoutine() bool {
	o.service.mu.Lock()
	defer o.service.mu.Unlock()
	return o.job.Class == wire.RoutineMove
}

func (o *outflow) write(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, o.waiter.pulse()
	}
	for rest := b; len(rest) > 0; {
		if o.room == 0 {
			if err := o.takeCredit(); err != nil {
				return 0, err
			}
		}
		n := min(len(rest), headerBytes+o.room-len(o.chunk))
		o.chunk, rest = append(o.chunk, rest[:n]...), rest[n:]
		if len(o.chunk) == headerBytes+o.room {
			if err := o.flush(); err != nil {
				return 0, err
			}
		}
	}
	o.bytes += int64(len(b))
	return len(b), nil
}

func (o *outflow) takeCredit() error {
	for {
		// Up to a quarter more, so that a grant a little larger than our own chunk
		// leaves no sliver.
		o.service.mu.Lock()
		limit := min(o.service.scheduler.Chunk(o.job)*5/4, scheduler.MaxChunkBytes)
		o.service.mu.Unlock()
		o.mu.Lock()
		o.room = int(min(o.credit, int64(limit)))
		o.credit -= int64(o.room)
		o.mu.Unlock()
		if o.room > 0 {
			return nil
		}
		if err := o.waiter.await(o.granted); err != nil {
			return err
		}
	}
}

func (o *outflow) flush() error {
	chunk := o.chunk
	o.chunk, o.room = o.chunk[:headerBytes], 0
	if len(chunk) == headerBytes {
		return nil
	}
	if err := o.service.takeTurn(o.job, len(chunk)-headerBytes, o.waiter); err != nil {
		return err
	}
	o.mu.Lock()
	stamp := o.service.now() + o.lag
	o.mu.Unlock()
	return o.conn.sendInPlace(message{kind: kindData, stamp: stamp}, chunk)
}
