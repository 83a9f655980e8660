// Package gateway makes a cluster look like one standalone Redis. It keeps no
// durable state: it reads commands, sends each to its shard, and copies the replies.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// Defaults for Options.
const (
	DefaultMaxClients = 10_000
	DefaultMemory     = 1 << 30
)

// DefaultWriteHold is how long a gateway should have a write tried. It outlasts the 2 s for which a shard may be
// unavailable, and ends before the 3 s after which go-redis would send the write again as a new one.
const DefaultWriteHold = 2500 * time.Millisecond

const acceptPause = 50 * time.Millisecond

// Backend carries calls to shards. A *dispatch.Dispatcher is one.
type Backend interface {
	Map() cluster.Map
	// Submit neither blocks nor calls Done itself.
	Submit(calls ...router.Call)
	// GiveUp is router.Router.GiveUp, in order with Submit. It does not block.
	GiveUp(*router.Ticket)
	// LapseWritesIn keeps leaders from taking any write after some time, which must be over router.AttemptLife.
	LapseWritesIn(time.Duration)
	// Format is the highest that a node has reported.
	Format() cluster.Format
}

// Options configure a gateway.
type Options struct {
	// Passwords has what clients must give. It may be nil only on loopback.
	Passwords *credentials.Passwords
	// TLS, if set, encrypts clients' connections.
	TLS *tls.Config
	// AllowFlush turns on FLUSHALL, FLUSHDB and KEYS.
	AllowFlush bool
	// Unordered lets a connection's commands on different hash tags take effect in any order.
	Unordered bool
	// Hold and WriteHold are the backend's, as in router.Options. A Hold that is given also bounds the wait of a lone read.
	Hold, WriteHold time.Duration
	// Successor is the address that clients who ask are sent to when this gateway stops.
	Successor  string
	MaxClients int
	// SlowlogOver is how long a call must take to enter SLOWLOG.
	SlowlogOver time.Duration
	// Memory bounds the connections, and what is held for them. It may lower MaxClients.
	Memory budget.Gateway
	Log    *slog.Logger
	// Hotspots asks the cluster for the reply to HOTSPOTS, and gives up by itself. It may be nil.
	Hotspots func() (string, error)
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Check says why the options do not suit a listening address.
func (o *Options) Check(addr net.Addr) error {
	if tcp, ok := addr.(*net.TCPAddr); ok && !tcp.IP.IsLoopback() {
		if err := o.Passwords.Expose(); err != nil {
			return fmt.Errorf("%s is not a loopback address, so %w: give --password-file or set SPOTKV_PASSWORD", addr, err)
		}
	}
	if o.Successor != "" {
		if _, _, err := net.SplitHostPort(o.Successor); err != nil {
			return fmt.Errorf("successor: %w", err)
		}
	}
	return nil
}

type server struct {
	Options
	backend     Backend
	owners      cluster.Map
	addr        net.Addr
	started     time.Time
	scripts     *scriptCache
	hangups     *hangups
	lookout     lookout
	arrivals    arrivals
	fences      fences
	uses        uses
	reserve     *reserve
	room        waitingRoom
	longestWait time.Duration // of a lone read
	coordinator *txn.Coordinator
	shortage    chan struct{} // see pressed
	surveys     chan struct{} // has an item for each under way
	// lastHeard is the connection that was last accepted or read from.
	lastHeard atomic.Int64
	// failsAt is when a stopping gateway gives up all calls, since it started, or zero.
	failsAt atomic.Int64

	calls      atomic.Int64 // in flight
	pipelining atomic.Int64 // connections whose queue has had commands on several tags since it was empty
	held       atomic.Int64 // bytes, as the pipelines last reported them
	gathering  atomic.Int64 // commands in gather
	commands   atomic.Int64
	dropped    atomic.Int64    // clients, for hoarding
	failures   [2]atomic.Int64 // NOTAPPLIED and UNKNOWN
	callTimes  callTimes
	counts     *commandCounts
	slow       slowlog
	lastCount  lastCount
	handshakes *credentials.HandshakeLog

	listing  sync.Mutex // see listClients
	mu       sync.Mutex
	sessions map[int64]*session
	lastID   int64
	// strangers has the ids of connections that may never have given a password, oldest first.
	strangers deque.Deque[int64]
	// roomyLeft is how many more connections need not be lean.
	roomyLeft int
}

// Serve answers clients until the context ends. It then finishes the commands
// that it has read, and returns once their replies are out, or after drainLimit.
func Serve(ctx context.Context, listener net.Listener, backend Backend, o Options) error {
	defer listener.Close()
	if err := o.Check(listener.Addr()); err != nil {
		return err
	}
	if o.MaxClients <= 0 {
		o.MaxClients = DefaultMaxClients
	}
	if o.SlowlogOver <= 0 {
		o.SlowlogOver = DefaultSlowlogOver
	}
	if o.Memory.Heap == 0 {
		o.Memory = budget.ForGateway(DefaultMemory)
	}
	longestWait := cmp.Or(o.Hold, math.MaxInt64)
	o.Hold = cmp.Or(o.Hold, router.DefaultHold)
	o.WriteHold = cmp.Or(o.WriteHold, o.Hold)
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	most, roomy := connectionLimits(&o)
	if most < o.MaxClients {
		o.MaxClients = most
		o.Log.Info("memory limits the number of clients", "max_clients", most)
	}
	watch, err := newHangups(listener)
	if err != nil {
		return fmt.Errorf("watch for closed connections: %w", err)
	}
	s := &server{
		Options: o, roomyLeft: roomy, backend: backend, owners: backend.Map(), counts: newCommandCounts(), hangups: watch,
		addr: listener.Addr(), started: time.Now(), scripts: newScriptCache(), sessions: map[int64]*session{}, shortage: make(chan struct{}, 1),
		surveys: make(chan struct{}, maxSurveys), reserve: newReserve(&o), longestWait: longestWait, room: waitingRoom{lines: map[cluster.ShardID]*line{}},
	}
	defer s.look(nil, watch.close) // a connection may have a last look to come
	s.coordinator = txn.New(backend, txn.Options{Session: rand.Uint64(), Now: s.now, Hold: o.Hold, WriteHold: o.WriteHold, ImageBytes: int(o.Memory.Commands / 2)})
	s.handshakes = credentials.NewHandshakeLog(o.Log, "clients")
	s.registerMetrics()
	defer context.AfterFunc(ctx, func() { listener.Close(); watch.stopListening() })()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	go s.dropHoarders(serving)
	var running sync.WaitGroup
	for {
		c, err := s.accept(listener)
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err != nil { // out of descriptors, most likely
			s.Log.Warn("cannot accept a client", "error", err)
			time.Sleep(acceptPause)
		} else if c != nil {
			running.Go(c.serve)
		}
	}
	s.drain(&running)
	return nil
}

func (s *server) now() cluster.Now {
	return cluster.Now{Mono: time.Since(s.started), Wall: cluster.Millis(time.Now().UnixMilli())}
}

// accept waits for a connection. It returns no session for one that was turned away.
func (s *server) accept(listener net.Listener) (c *session, err error) {
	s.hangups.awaitArrival(&s.arrivals)
	overtakenAt := s.arrivals.admit(func() {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			c = s.admit(conn)
		}
	})
	if overtakenAt != 0 {
		s.lastHeard.Store(0) // so its own close counts: see noticeHangups
		if c != nil {
			c.pipe.mu.Lock()
			defer c.pipe.mu.Unlock()
			c.pipe.sight.unseenSince = overtakenAt
		}
	}
	return c, err
}

func (s *server) admit(conn net.Conn) *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sessions) >= s.MaxClients && !s.dropStranger() {
		// A new socket has room for this much.
		_, _ = io.WriteString(conn, "-ERR max number of clients reached\r\n")
		conn.Close()
		return nil
	}
	s.lastID++
	s.lastHeard.Store(s.lastID)
	if err := s.hangups.watch(conn, s.lastID); err != nil {
		s.Log.Warn("cannot watch a client's connection", "error", err)
		conn.Close()
		return nil
	}
	c := newSession(s, s.lastID, conn)
	if c.pipe.lean = s.roomyLeft == 0; !c.pipe.lean {
		s.roomyLeft--
	}
	s.sessions[c.id] = c
	s.noteStranger(c)
	return c
}

func (s *server) forget(c *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, c.id)
	if !c.pipe.lean {
		s.roomyLeft++
	}
}

func (s *server) eachSession(visit func(*session)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.sessions {
		visit(c)
	}
}
