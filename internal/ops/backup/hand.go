package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/replica/dedup"
	"github.com/spotkv/spotkv/internal/driver/dispatch"
	"github.com/spotkv/spotkv/internal/driver/server"
	"github.com/spotkv/spotkv/internal/driver/snapshot"
	"github.com/spotkv/spotkv/internal/driver/threads"
)

const (
	// maxTasks bounds those of all commands together on one node.
	maxTasks = 3 * tasksPerNode
	// sessionIdle is how long a node stays a client of its cluster after it has restored a shard.
	sessionIdle = 30 * time.Second
	// paceBytes is how much a task moves or reads in one turn.
	paceBytes = 32 << 10
	// aheadTime is how much of a link S3 may fill ahead of the pace, which requests would queue behind.
	aheadTime = 3 * time.Millisecond
	// That is at least a few jumbo frames, and at most what the pace needs to a bucket nearby.
	leastAheadBytes, mostAheadBytes = 16 << 10, 64 << 10
	// farTrip is the round trip beyond which that much would hold a download below its pace.
	farTrip = 5 * time.Millisecond
)

// Hand does a node's share of backups and restores.
type Hand struct {
	secretFile string
	web        aws.HTTPClient
	makeWeb    sync.Once

	mu      sync.Mutex
	tasks   int
	session *dispatch.Dispatcher
	idle    *time.Timer
}

// NewHand returns a hand that costs nothing until it is given a task.
func NewHand(secretFile string) *Hand { return &Hand{secretFile: secretFile} }

// aheadBytes takes a link's bytes a second, or zero if they are not known.
func aheadBytes(linkRate int64) int {
	if linkRate == 0 {
		return mostAheadBytes
	}
	return int(min(max(float64(linkRate)*aheadTime.Seconds(), leastAheadBytes), mostAheadBytes))
}

// limitReadAhead fixes the receive buffer of connections to a near server. That of the others is left to the kernel,
// which sizes it by the round trip and by the pace at which it is read. A size that is asked for cannot pass net.core.rmem_max.
func limitReadAhead(bytes int) func(*http.Transport) {
	return func(t *http.Transport) {
		dial := t.DialContext
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			tcp := conn.(*net.TCPConn)
			trip, err := roundTrip(tcp)
			if err == nil && trip < farTrip {
				err = tcp.SetReadBuffer(bytes)
			}
			if err != nil {
				return nil, errors.Join(err, conn.Close())
			}
			return conn, nil
		}
	}
}

// Serve does the task that comes on a connection. It is for server.Config.Tasks.
func (h *Hand) Serve(ctx context.Context, conn net.Conn, node server.Host) {
	l := newLine(ctx, conn)
	defer l.close()
	m, err := l.receive()
	if err != nil {
		return
	}
	done, err := h.do(l, node, m.Task)
	if l.send(message{Outcome: &done, Failure: failureOf(err)}) == nil {
		_, _ = l.receive() // to hang up first might destroy that message
	}
}

func (h *Hand) do(l *line, node server.Host, t *task) (done outcome, err error) {
	if t == nil || t.Version != taskVersion {
		return done, errors.New("the node does not know this kind of task: use the release that the nodes run")
	} else if !h.enter() {
		return done, snapshot.ErrBusy
	}
	defer h.leave()
	ctx, pace := l.ctx, node.PaceLink
	if t.Hasty {
		pace = func(ctx context.Context, _ int) error { return ctx.Err() }
	}
	h.makeWeb.Do(func() {
		h.web = awshttp.NewBuildableClient().WithTransportOptions(limitReadAhead(aheadBytes(node.LinkRate())), watchForStalls(quietTime))
	})
	web := pacedClient{h.web, pace}
	if t.Rationed {
		web = pacedClient{web, l.askRation}
	}
	place := t.Place.open(web, l)
	o := &Options{Patience: t.Patience, Incremental: t.Incremental, scratch: node.Scratch()}
	switch {
	case t.Reach != nil && t.Reach.Write:
		err = o.put(ctx, place, t.Reach.Name, strings.NewReader(""))
	case t.Reach != nil:
		err = o.get(ctx, place, t.Reach.Name, func(io.Reader) error { return nil })
	case t.Copy != nil:
		t.Copy.run = func() string { return t.Copy.Run }
		done.File, err = o.store(ctx, place, t.Copy.filing, func(w encoder) (Copied, error) { return copyOwn(l, node, t.Copy.moment, w) })
	case t.Part == nil:
		err = codec.ErrMalformed
	case t.Load == nil:
		err = o.verify(ctx, place, t.Part)
	default:
		to, err := h.dial(ctx, node, t)
		if err != nil {
			return done, err
		}
		o.Refused = func(why error) { _, _ = l.ask(message{Refused: failureOf(why)}) } // if the line has broken, so has ctx
		return t.Load.carryOut(ctx, place, t.Part, to, *o, pace)
	}
	return done, err
}

func (h *Hand) enter() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tasks == maxTasks {
		return false
	}
	h.tasks++
	return true
}

func (h *Hand) leave() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tasks--; h.session != nil {
		h.idle.Reset(sessionIdle)
	}
}

// dial returns the session that the node's tasks share.
func (h *Hand) dial(ctx context.Context, node server.Host, t *task) (_ Cluster, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.session == nil {
		if h.session, err = dispatch.Dial(ctx, dispatch.Options{Seeds: []string{node.Addr()}, SecretFile: h.secretFile, SeedTimeout: longestSilence}); err != nil {
			return nil, err
		}
		h.idle = time.AfterFunc(sessionIdle, h.endSession)
	}
	if h.session.Spec().ID != t.Cluster {
		return nil, errors.New("the node is in another cluster")
	}
	return h.session, nil
}

func (h *Hand) endSession() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tasks == 0 && h.session != nil {
		_ = h.session.Close()
		h.session = nil
	}
}

// copyOwn writes out one of the node's replicas, straight from its tables.
func copyOwn(l *line, node server.Host, at moment, w encoder) (Copied, error) {
	content, release, err := node.Open(at.Request)
	if err != nil {
		return Copied{}, fmt.Errorf("%w: %w", snapshot.ErrRefused, err)
	}
	defer release()
	c := &received{tables: content.Tables, newer: content.Newer, rest: func(bytes int) error {
		node.PaceDisk(l.ctx, bytes)
		giveWay()
		return context.Cause(l.ctx)
	}}
	if c.state, err = replica.DecodeState(content.State); err != nil {
		return Copied{}, err
	}
	return at.encode(c, w, func(state replica.State) ([]wire.TxnID, error) {
		state.Ledger.Table = dedup.Table{}
		answer, err := l.ask(message{State: codec.Marshal(&state)})
		if err != nil {
			return nil, err
		}
		return answer.Committed, nil
	})
}

// pacedClient has the bodies of requests and answers wait for their turns.
type pacedClient struct {
	aws.HTTPClient
	pace paceFunc
}

func (c pacedClient) Do(r *http.Request) (*http.Response, error) {
	if r.Body != nil && r.Body != http.NoBody {
		r.Body = pacedBody{r.Body, r.Context(), c.pace}
	}
	answer, err := c.HTTPClient.Do(r)
	if err == nil {
		answer.Body = pacedBody{answer.Body, r.Context(), c.pace}
	}
	return answer, err
}

type pacedBody struct {
	io.ReadCloser
	ctx  context.Context
	pace paceFunc
}

func (p pacedBody) Read(b []byte) (int, error) {
	n, err := p.ReadCloser.Read(b[:min(len(b), paceBytes)])
	if giveWay(); n > 0 {
		if ended := p.pace(p.ctx, n); ended != nil {
			return 0, ended
		}
	}
	return n, err
}

// giveWay keeps long work off the processor that serves a node's requests.
func giveWay() {
	threads.Need()
	threads.Yield()
}
