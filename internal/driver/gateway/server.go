// Package gateway makes a cluster look like one standalone Redis. It keeps no
// durable state: it reads commands, sends each to its shard, and copies the replies.
// What a connection does is decided in package conn. This one has the sockets, the clocks and the goroutines.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/redis/conn"
)

// Defaults for Options.
const (
	DefaultMaxClients  = 10_000
	DefaultMemory      = 1 << 30
	DefaultSlowlogOver = 20 * time.Millisecond
)

// DefaultWriteHold is how long a gateway should have a write tried. It outlasts the 2 s for which a shard may be
// unavailable, and ends before the 3 s after which go-redis would send the write again as a new one.
const DefaultWriteHold = 2500 * time.Millisecond

// maxFirstID keeps the ids of different gateways' connections apart, and each exact as a double.
const maxFirstID = 1 << 52

// Backend carries calls to shards. A *dispatch.Dispatcher is one.
type Backend interface {
	conn.Backend
	// Started is the zero of the clock on which calls have their deadlines. It must be past, since a connection takes zero for no time.
	Started() time.Time
}

// Options configure a gateway.
type Options struct {
	// Users has who may do what. It may be nil only on loopback.
	Users *credentials.Users
	// TLS, if set, encrypts clients' connections.
	TLS *tls.Config
	// AllowPlaintext lets TLS be nil off loopback.
	AllowPlaintext bool
	// AllowFlush turns on FLUSHALL, FLUSHDB and KEYS.
	AllowFlush bool
	// Unordered lets a connection's commands on different hash tags take effect in any order.
	Unordered bool
	// Hold and WriteHold are the backend's, as in router.Options. A Hold that is given also bounds the wait of a lone read.
	Hold, WriteHold time.Duration
	// PatientKeys and GuardedKeys are as in conn.Options.
	PatientKeys, GuardedKeys []string
	// Successor is the address that movable clients are sent to when this gateway stops.
	Successor string
	// ClusterPort, if set, is where clients in cluster mode connect. They are told to reach it
	// at ClusterAddress, or without one at the address on which their connection came in.
	ClusterPort    net.Listener
	ClusterAddress string
	MaxClients     int
	// SlowlogOver is how long a command must take to enter SLOWLOG.
	SlowlogOver time.Duration
	// Memory bounds the connections, and what is held for them. It may lower MaxClients.
	Memory budget.Gateway
	Log    *slog.Logger
	// Hotspots asks the cluster for the reply to HOTSPOTS, and gives up by itself. It may be nil.
	Hotspots func() (string, error)
	// TellPlanner and FromPlanner carry the reports of usage, and the talk with other gateways. A gateway on its own has neither.
	TellPlanner func(wire.Control)
	FromPlanner <-chan wire.Control
	// Waits, if set, counts the calls that have had to wait for a window.
	Waits func() uint64
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

func (o *Options) users() *credentials.Users { return cmp.Or(o.Users, credentials.UsersOf(nil)) }

// Check says why the options do not suit a listening address.
func (o *Options) Check(addr net.Addr) error {
	if tcp, ok := addr.(*net.TCPAddr); ok && !tcp.IP.IsLoopback() {
		if err := o.users().Expose(); err != nil {
			return fmt.Errorf("%s is not a loopback address, so %w", addr, err)
		}
		if o.TLS == nil && !o.AllowPlaintext {
			return fmt.Errorf("%s is not a loopback address, so passwords would cross the network in the clear: give --tls-cert and --tls-key, or --allow-plaintext", addr)
		}
	}
	if o.Successor != "" {
		if _, _, err := net.SplitHostPort(o.Successor); err != nil {
			return fmt.Errorf("successor: %w", err)
		}
	}
	if o.ClusterAddress != "" {
		host, port, _ := net.SplitHostPort(o.ClusterAddress)
		if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 || host == "" || o.ClusterPort == nil {
			return fmt.Errorf("--cluster-advertise is %q: it must be HOST:PORT, and needs --cluster-listen", o.ClusterAddress)
		}
	}
	return nil
}

// server is a gateway's conn.Process.
type server struct {
	Options
	shared *conn.Shared
	// started is the backend's.
	started  time.Time
	hangups  *hangups
	lookout  lookout
	crew     crew
	others   others
	ports    []*port
	shortage chan struct{} // see Shortage
	surveys  chan struct{} // has an item for each under way
	// lastHeard is the connection that was last accepted or read from.
	lastHeard atomic.Int64

	// running counts the clients that have not ended.
	running sync.WaitGroup

	dropped       atomic.Int64 // clients, for hoarding
	abandoned     atomic.Int64 // connections, by clients that were kept waiting
	reads, writes prometheus.Observer
	handshakes    *credentials.HandshakeLog

	mu      sync.Mutex
	clients map[int64]*client
	lastID  int64
	// strangers has the ids of connections that may never have given a password, oldest first.
	strangers deque.Deque[int64]
}

// Serve answers clients until the context ends. It then finishes the commands
// that it has read, and returns once their replies are out, or after conn.DrainLimit.
func Serve(ctx context.Context, listener net.Listener, backend Backend, o Options) error {
	ports := []*port{{Listener: listener}}
	if o.ClusterPort != nil {
		ports = append(ports, &port{Listener: o.ClusterPort, clustered: true})
	}
	closePorts := func() {
		for _, p := range ports {
			p.close()
		}
	}
	defer closePorts()
	for _, p := range ports {
		if err := o.Check(p.Addr()); err != nil {
			return err
		}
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
	if o.Waits == nil {
		o.Waits = func() uint64 { return 0 }
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	if most := conn.MostClients(o.Memory, o.TLS != nil); most < o.MaxClients {
		o.MaxClients = most
		o.Log.Info("memory limits the number of clients", "max_clients", most)
	}
	watch, err := newHangups(ports)
	if err != nil {
		return fmt.Errorf("watch for closed connections: %w", err)
	}
	o.Users = o.users()
	s := &server{
		Options: o, started: backend.Started(), hangups: watch, ports: ports, clients: map[int64]*client{},
		shortage: make(chan struct{}, 1), surveys: make(chan struct{}, maxSurveys),
	}
	s.others = others{tell: o.TellPlanner, format: backend.Format, turn: make(chan struct{}, 1)}
	if o.TellPlanner != nil {
		s.lastID = rand.Int64N(maxFirstID)
	}
	defer s.closeLookout()
	s.crew.serve = s.serveRound
	defer s.crew.dismiss()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	s.shared = conn.New(s, conn.Options{
		Backend: backend, Session: rand.Uint64(), Users: o.Users.Directory, AllowFlush: o.AllowFlush, Unordered: o.Unordered,
		Hold: o.Hold, WriteHold: o.WriteHold, SlowlogOver: o.SlowlogOver, Successor: o.Successor, Memory: o.Memory,
		Waits: o.Waits, AskOthers: s.others.ask, PatientKeys: o.PatientKeys, GuardedKeys: o.GuardedKeys,
		MaxClients: o.MaxClients, PID: os.Getpid(), Port: port, ClusterAddress: o.ClusterAddress,
	})
	s.handshakes = credentials.NewHandshakeLog(o.Log, "clients")
	s.registerMetrics()
	defer context.AfterFunc(ctx, closePorts)()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	beating, stopBeating := context.WithCancel(context.WithoutCancel(ctx)) // which outlasts the drain
	defer stopBeating()
	go s.beat(beating)
	go s.dropHoarders(serving)
	go s.reportUsage(serving)
	go s.others.listen(serving, o.FromPlanner, s.shared.AnswerOther)
	go s.followUsers(serving)
	var accepting sync.WaitGroup
	for _, p := range ports {
		accepting.Go(func() { s.acceptAll(p) })
	}
	accepting.Wait()
	s.drain()
	return nil
}

// beat lets the connections tell a pause of the process, until the context ends.
func (s *server) beat(ctx context.Context) {
	ticks := time.Tick(conn.BeatEvery)
	for {
		s.shared.Beat()
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// drain returns once every connection has ended, or at the limit.
func (s *server) drain() {
	s.shared.Stop()
	limit := time.After(conn.DrainLimit)
	for _, c := range s.allClients() {
		c.Post(c.conn.Stop)
	}
	ended := make(chan struct{})
	go func() {
		s.running.Wait()
		for until := time.Now().Add(linger); s.shared.Listening() && time.Now().Before(until); { // or its subscribers would count for a while
			time.Sleep(time.Millisecond)
		}
		close(ended)
	}()
	select {
	case <-ended:
	case <-limit:
		for _, c := range s.allClients() {
			c.socket.Close()
		}
	}
}

// admit returns no client for a connection that is turned away.
func (s *server) admit(socket net.Conn, clustered bool) *client {
	s.mu.Lock()
	defer s.mu.Unlock()
	if stranger := s.oldestStranger(); len(s.clients) >= s.MaxClients && stranger != nil {
		delete(s.clients, stranger.id) // so that those without a password cannot keep others out
		stranger.socket.Close()
	} else if len(s.clients) >= s.MaxClients {
		// A new socket has room for this much.
		_, _ = io.WriteString(socket, "-ERR max number of clients reached\r\n")
		socket.Close()
		return nil
	}
	s.lastID++
	s.lastHeard.Store(s.lastID)
	if err := s.hangups.watch(socket, s.lastID); err != nil {
		s.Log.Warn("cannot watch a client's connection", "error", err)
		socket.Close()
		return nil
	}
	c := newClient(s, s.lastID, socket)
	s.running.Add(1)
	if clustered {
		c.conn.ServeAsCluster()
	}
	if s.clients[c.id] = c; !c.conn.Known() {
		s.strangers.PushBack(c.id)
	}
	return c
}

// room returns how many more clients there may be.
func (s *server) room() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.MaxClients - len(s.clients)
}

// oldestStranger returns the oldest connection that has never given a password, or nil. The lock must be held.
func (s *server) oldestStranger() *client {
	for ; s.strangers.Len() > 0; s.strangers.PopFront() {
		if c := s.clients[s.strangers.Front()]; c != nil && !c.conn.Known() {
			return c
		}
	}
	return nil
}

func (s *server) forget(c *client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.clients, c.id)
	c.conn.Close()
	s.running.Done()
}

func (s *server) allClients() []*client {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.clients))
}
