// Package transport carries frames and bulk copies over TCP, with mutual TLS
// when there is a secret. A connection serves both directions, and is known by
// the sender of the frames that arrive on it.
package transport

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// maxInbound bounds the connections that others have opened.
	maxInbound = 8192
	// sweepInterval is how often unused and revoked connections are closed.
	sweepInterval = 5 * time.Second
	// crossedDials is the age up to which two connections between the same
	// processes are taken to have been opened at the same moment.
	crossedDials = time.Second
)

// Options configures a transport.
type Options struct {
	// SecretFile turns on TLS. Without it only loopback addresses are allowed.
	SecretFile string
	// Log may be nil.
	Log *slog.Logger
}

// Transport implements wire.Network. It is safe for concurrent use.
type Transport struct {
	log      *slog.Logger
	keys     *keyring // nil without a secret
	onFrame  func(*wire.Frame)
	listener net.Listener
	ctx      context.Context
	stop     context.CancelFunc
	// unfinished counts the bytes of the large frames that are arriving.
	unfinished atomic.Int64

	mu      sync.RWMutex
	routes  map[cluster.Contact]*conn // by routeKey
	conns   map[*conn]struct{}
	trouble error
	warned  time.Time
}

// New returns a transport that only dials. onFrame is called from a goroutine
// for each connection and owns the frame. It may block, which holds up that
// connection alone, and may still be running when Close returns.
func New(options Options, onFrame func(*wire.Frame)) (*Transport, error) {
	t := &Transport{log: options.Log, onFrame: onFrame, routes: map[cluster.Contact]*conn{}, conns: map[*conn]struct{}{}}
	if t.log == nil {
		t.log = slog.New(slog.DiscardHandler)
	}
	if options.SecretFile != "" {
		t.keys = &keyring{path: options.SecretFile}
		if err := t.keys.reload(); err != nil {
			return nil, err
		}
	}
	t.ctx, t.stop = context.WithCancel(context.Background())
	go t.sweepUntilClosed()
	return t, nil
}

// Listen returns a transport that also accepts connections. onBulk runs on a
// goroutine of its own, and the connection is closed when it returns.
func Listen(addr string, options Options, onFrame func(*wire.Frame), onBulk func(net.Conn)) (*Transport, error) {
	t, err := New(options, onFrame)
	if err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: t.checkExposure}
	config.SetMultipathTCP(false) // its sockets have no user timeout
	if t.listener, err = config.Listen(t.ctx, "tcp", addr); err != nil {
		t.stop()
		return nil, fmt.Errorf("open the cluster port: %w", err)
	}
	go t.acceptUntilClosed(onBulk)
	return t, nil
}

// Addr returns the address that Listen bound.
func (t *Transport) Addr() net.Addr { return t.listener.Addr() }

// Send queues a frame and never blocks. It drops the frame if the peer's queue
// is full, or if there is neither a connection nor an address.
func (t *Transport) Send(to cluster.Contact, f *wire.Frame) {
	t.mu.RLock()
	c := t.routes[routeKey(to)]
	t.mu.RUnlock()
	if (c == nil && to.Addr != "") || (c != nil && c.misses(to)) {
		c = t.open(to)
	}
	if c == nil {
		return
	}
	if err := c.send(f); err != nil {
		t.warn(fmt.Errorf("send to %v: %w", to, err))
	}
}

// DialBulk opens a connection that the peer hands to its onBulk.
func (t *Transport) DialBulk(ctx context.Context, addr string) (net.Conn, error) {
	tcp, err := t.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	stream, _, err := t.greet(ctx, newSocket(tcp), forBulk)
	return stream, err
}

// Trouble returns the latest reason why a connection failed, or nil. It tells
// an operator why nobody answers.
func (t *Transport) Trouble() error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.trouble
}

// Close closes the listener and every connection but those from DialBulk.
func (t *Transport) Close() error {
	t.stop()
	if t.listener == nil {
		return nil
	}
	return t.listener.Close()
}

// routeKey names a peer by its id, or a seed by its address.
func routeKey(to cluster.Contact) cluster.Contact {
	if to.ID != 0 {
		to.Addr = ""
	}
	return to
}

// open returns a connection that queues frames while it is being dialled.
func (t *Transport) open(to cluster.Contact) *conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := routeKey(to)
	if old := t.routes[key]; (old == nil || old.misses(to)) && t.ctx.Err() == nil {
		c := &conn{dialled: key, addr: to.Addr, opened: time.Now()}
		t.routes[key] = c
		go t.dialAndServe(c)
	}
	return t.routes[key]
}

// adopt makes c the way to the sender of a frame, unless there is a better one.
func (t *Transport) adopt(c *conn, h wire.Header) {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := cluster.Contact{ID: h.From}
	if key != c.peer {
		t.unroute(c.peer, c)
		c.peer = key
	}
	old := t.routes[key]
	if old != nil && old != c {
		if !c.supersedes(old, h) {
			return
		}
		old.adopted.Store(false)
	}
	t.routes[key] = c
	c.adopted.Store(true)
}

func (t *Transport) unroute(key cluster.Contact, c *conn) {
	if t.routes[key] == c {
		delete(t.routes, key)
	}
}

// forget drops every trace of a connection that has ended.
func (t *Transport) forget(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unroute(c.dialled, c)
	t.unroute(c.peer, c)
	delete(t.conns, c)
}

func (t *Transport) sweepUntilClosed() {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
			t.sweep()
		}
	}
}

// sweep closes idle connections that were replaced or never answered, and those
// whose secret has left the file. Keep-alives end those to peers that are gone.
func (t *Transport) sweep() {
	t.reloadSecrets()
	t.mu.RLock()
	defer t.mu.RUnlock()
	for c := range t.conns {
		if idle := !c.used.Swap(false); (idle && t.routes[c.peer] != c) || (t.keys != nil && !t.keys.accepts(c.peerKey)) {
			c.socket.Close()
		}
	}
}

// warn logs a fault that an operator can mend, but not more often than a sweep.
func (t *Transport) warn(err error) {
	t.mu.Lock()
	due := time.Since(t.warned) >= sweepInterval
	if due {
		t.warned = time.Now()
	}
	t.mu.Unlock()
	if due {
		t.log.Warn("cluster connection", "error", err)
	}
}
