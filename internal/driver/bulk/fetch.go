package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
)

var _ node.Copier = (*Service)(nil)

// Fetch implements node.Copier.
func (s *Service) Fetch(source cluster.Machine, request wire.CopyRequest, done func(node.Copy, error)) (cancel func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	if !s.enter() {
		return cancel // the node has stopped, and runs no callbacks
	}
	go func() {
		defer s.running.Done()
		defer cancel()
		staged := s.options.Stage()
		state, err := s.Copy(ctx, source, request, staged)
		result := node.Copy{State: state, Rows: staged}
		if err != nil {
			staged.Discard()
			if ctx.Err() != nil {
				err = ctx.Err()
			}
			result, err = node.Copy{}, fmt.Errorf("copy shard %d from %s: %w", request.Shard, source.Addr, err)
		}
		s.options.Post(func() { done(result, err) })
	}()
	return cancel
}

// Copy receives a shard's rows and returns its state. Unlike Fetch it waits, and
// needs no node. The rows are whole only if there is no error.
func (s *Service) Copy(ctx context.Context, source cluster.Machine, request wire.CopyRequest, sink Sink) ([]byte, error) {
	// A copy that must wait for the limit does so before it takes a sender's place.
	a := &allowance{service: s, turn: newTurn(request.Urgency)}
	defer a.refund()
	if err := a.cover(1, waiter{ctx: ctx}.await); err != nil {
		return nil, err
	}
	for {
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
		in := &inflow{service: s, conn: c, zone: s.zone(source.Zone), turn: a.turn, allowance: a, arrived: make(chan struct{}, 1)}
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

func (s *Service) zone(id cluster.ZoneID) *zone {
	s.mu.Lock()
	defer s.mu.Unlock()
	z := s.zones[id]
	if z == nil {
		z = &zone{}
		s.zones[id] = z
	}
	z.path.resume(s.now())
	return z
}

// inflow is one copy that is arriving. It reads as the copy's stream.
type inflow struct {
	service   *Service
	conn      *conn
	zone      *zone
	turn      *turn
	allowance *allowance
	// owed is the bytes granted that have not arrived.
	owed    atomic.Int64
	arrived chan struct{}

	unread []byte
	err    error
	// answered means that the sender said anything, and ended that it said its last.
	answered, ended bool
	// bytes counts the stream so far.
	bytes int64
}

func (in *inflow) run(ctx context.Context, request wire.CopyRequest, sink Sink) ([]byte, error) {
	if err := in.conn.send(message{kind: kindRequest, body: codec.Marshal(request)}); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	granting := make(chan struct{})
	go func() {
		defer close(granting)
		_ = in.grant(ctx) // a broken connection fails the read too
	}()
	state, err := sink.Receive(in)
	stop()
	<-granting
	in.allowance.left += int(in.owed.Load())
	linkRate, pathRate, _ := in.rates()
	in.service.inGate.refund(in.turn.timeFor(int(in.owed.Load()), linkRate))
	in.zone.gate.refund(in.turn.timeFor(int(in.owed.Load()), pathRate))
	return state, err
}

func (in *inflow) rates() (link, path float64, window int) {
	s := in.service
	s.mu.Lock()
	defer s.mu.Unlock()
	link, path = s.in.rate(s.now(), s.options.Received()), in.zone.path.rate
	return link, path, in.zone.path.window(min(link, path))
}

// grant allows the sender chunk after chunk, until the context ends.
func (in *inflow) grant(ctx context.Context) error {
	w := newWaiter(ctx, in.conn)
	for {
		linkRate, pathRate, window := in.rates()
		chunk := chunkFor(min(linkRate, pathRate))
		// Half a chunk of leeway, since the chunk's size drifts with the rate.
		if int(in.owed.Load())+chunk/2 > window {
			if err := w.await(in.arrived); err != nil {
				return err
			}
			continue
		}
		if err := in.allowance.cover(chunk, w.await); err != nil {
			return err
		}
		if err := in.zone.gate.pass(in.turn, chunk, pathRate, w.await); err != nil {
			return err
		}
		if err := in.service.inGate.pass(in.turn, chunk, linkRate, w.await); err != nil {
			in.zone.gate.refund(in.turn.timeFor(chunk, pathRate))
			return err
		}
		in.owed.Add(int64(chunk))
		in.allowance.left -= chunk
		if err := in.conn.send(message{kind: kindGrant, count: int64(chunk), stamp: in.service.now()}); err != nil {
			return err
		}
	}
}

// Read returns io.EOF only when the sender has said that the copy is whole.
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
	s := in.service
	s.mu.Lock()
	now := s.now()
	s.arrived += int64(costOf(len(m.body), in.turn.urgency))
	// The ceiling is above the link's budget so that only one gate holds chunks back.
	trip := now - m.stamp
	in.conn.shortest = min(cmp.Or(in.conn.shortest, trip), trip)
	in.zone.path.observe(now, trip, in.conn.shortest, len(m.body), in.turn.urgency, 1.25*s.in.rate(now, s.options.Received()))
	s.mu.Unlock()
	signal(in.arrived)
	return nil
}
