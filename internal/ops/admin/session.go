package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

const (
	// Questions are repeated quickly, and what makes a node work slowly.
	quickResend = 100 * time.Millisecond
	slowResend  = time.Second
	// commandTimeouts multiplies the timeout where a node must write to disk.
	commandTimeouts = 5
	// createTimeouts does so where the seed must first welcome every founder.
	createTimeouts = 40
	forever        = time.Duration(math.MaxInt64)
)

var errNoAnswer = errors.New("no answer")

// session is one conversation. Replies do not say what they answer, so each
// step that must not see an earlier step's replies has a session of its own.
type session struct {
	id      cluster.NodeID
	cluster cluster.ID // zero accepts any
	network *transport.Transport
	frames  chan *wire.Frame
	closed  chan struct{}
	// forbidden is set once it was to send what its secret does not allow.
	forbidden error
}

func (c *Client) open(id cluster.ID) (s *session, err error) {
	s = &session{cluster: id, frames: make(chan *wire.Frame), closed: make(chan struct{})}
	s.network, err = transport.New(transport.Options{SecretFile: c.secretFile}, func(f *wire.Frame) {
		select {
		case s.frames <- f:
		case <-s.closed:
		}
	})
	if err == nil {
		s.id = s.network.VisitorID()
	}
	return s, err
}

func (s *session) close() {
	close(s.closed)
	s.network.Close()
}

func (s *session) send(to cluster.Contact, message wire.Control) {
	header := wire.Header{Cluster: s.cluster, From: s.id, To: to.ID, Wall: cluster.Millis(time.Now().UnixMilli())}
	f := &wire.Frame{Header: header, Control: []wire.Control{message}}
	if err := s.network.CheckAllowed(f); err != nil {
		s.forbidden = err
		return
	}
	s.network.Send(to, f)
}

// sendThrough has one of some machines, at random, pass a question on to a planner whose address may be wrong.
func (s *session) sendThrough(others []cluster.Contact, planner cluster.NodeID, question wire.Control) {
	if relay := (&wire.Relay{From: s.id, To: planner}); len(others) > 0 && planner != 0 && relay.Wrap(question) {
		s.send(others[rand.IntN(len(others))], relay)
	}
}

// converse calls ask at intervals, and gives each reply to take until that reports true.
func (s *session) converse(ctx context.Context, timeout, interval time.Duration, ask func(), take func(cluster.NodeID, wire.Control) bool) error {
	again, expired := time.NewTicker(interval), time.NewTimer(timeout)
	defer again.Stop()
	ask()
	for s.forbidden == nil {
		select {
		case f := <-s.frames:
			for _, reply := range f.Control {
				from := f.From
				if relay, ok := reply.(*wire.Relay); ok {
					from, reply = relay.From, relay.Unwrap()
				}
				if (s.cluster == 0 || f.Cluster == s.cluster) && take(from, reply) {
					return nil
				}
			}
		case <-again.C:
			// Waiting for a node to start makes sense, but not for a secret to change.
			trouble := s.network.Trouble()
			if timeout == forever && (errors.Is(trouble, transport.ErrNeedsSecret) || errors.Is(trouble, transport.ErrMismatch)) {
				return trouble
			}
			if s.network.Resolving() {
				expired.Reset(timeout) // which is the nodes' time, not the name servers'
			}
			ask()
		case <-expired.C:
			return s.explain(errNoAnswer)
		case <-ctx.Done():
			return s.explain(ctx.Err())
		}
	}
	return s.forbidden
}

// listen is converse without a question, for which no answer is no error.
func (s *session) listen(ctx context.Context, timeout time.Duration, take func(cluster.NodeID, wire.Control) bool) error {
	if err := s.converse(ctx, timeout, forever, func() {}, take); !errors.Is(err, errNoAnswer) {
		return err
	}
	return nil
}

func (s *session) explain(err error) error {
	if trouble := s.network.Trouble(); trouble != nil {
		return fmt.Errorf("%w: %w", err, trouble)
	}
	return err
}

// askAll puts a question to each node, and returns the answers that came in time.
func askAll[Answer any](ctx context.Context, c *Client, id cluster.ID, nodes []cluster.Contact, timeout time.Duration, question wire.Control) (map[cluster.NodeID]*Answer, error) {
	answers := map[cluster.NodeID]*Answer{}
	if len(nodes) == 0 {
		return answers, nil
	}
	s, err := c.open(id)
	if err != nil {
		return nil, err
	}
	defer s.close()
	pending := map[cluster.NodeID]cluster.Contact{}
	for _, node := range nodes {
		pending[node.ID] = node
	}
	err = s.converse(ctx, timeout, min(slowResend, timeout/10), func() {
		for _, node := range pending {
			s.send(node, question)
		}
	}, func(from cluster.NodeID, reply wire.Control) bool {
		if _, seed := pending[0]; seed {
			from = 0
		}
		answer, ok := reply.(*Answer)
		if _, asked := pending[from]; ok && asked {
			answers[from] = answer
			delete(pending, from)
		}
		return len(pending) == 0
	})
	if errors.Is(err, errNoAnswer) {
		err = nil
	}
	return answers, err
}

// command has one node carry out a command.
func (c *Client) command(ctx context.Context, id cluster.ID, node cluster.Contact, timeout time.Duration, command wire.Control) error {
	answers, err := askAll[wire.Done](ctx, c, id, []cluster.Contact{node}, timeout, command)
	if err != nil {
		return err
	}
	return refusal(answers[node.ID])
}

func refusal(done *wire.Done) error {
	switch {
	case done == nil:
		return errNoAnswer
	case done.Error != "":
		return errors.New(Printable(done.Error))
	}
	return nil
}
