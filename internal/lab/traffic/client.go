package traffic

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

const (
	dialTimeout = time.Second
	// shunFor is how long a gateway that took no connection is tried last.
	shunFor     = time.Second
	replyBuffer = 4096
)

type gateway struct {
	addr string
	// breaks counts broken connections. After one the idle connections are
	// probably dead too, and each would turn a request into an unknown outcome.
	breaks atomic.Int64
	// shunned is a time on the generator's clock.
	shunned atomic.Int64
	// restarts goes up as each planned restart begins, and again as it ends.
	restarts atomic.Int64
}

// restartedSince reports whether a planned restart has been under way since restarts had some value.
func (gw *gateway) restartedSince(restarts int64) bool {
	return restarts%2 == 1 || gw.restarts.Load() != restarts
}

// Restarting says that a gateway is being restarted on purpose, until done is called.
// The requests that lose their connections to it are then counted apart from errors.
func (g *Generator) Restarting(addr string) (done func()) {
	gw := g.gateways[slices.Index(g.cfg.Gateways, addr)]
	gw.restarts.Add(1)
	return func() {
		gw.shunned.Store(0)
		gw.restarts.Add(1)
	}
}

// client is one connection, opened again whenever it is lost.
type client struct {
	g *Generator
	// home is the gateway that it tries first.
	home    int
	conn    *loadgen.Conn
	gateway *gateway
	// These are the gateway's counts when the connection was opened.
	breaks, restarts int64
	// unordered means that its requests need no order among them.
	unordered bool
}

// connect makes sure of a connection to some gateway. It goes home when it can, so that
// the first gateway to come back does not keep the others' share.
func (c *client) connect() error {
	g, home := c.g, c.g.gateways[c.home]
	if c.conn != nil && c.breaks == c.gateway.breaks.Load() && (c.gateway == home || g.now() < time.Duration(home.shunned.Load())) {
		return nil
	}
	c.close()
	var preferred, shunned []*gateway
	for i := range g.gateways {
		if gw := g.gateways[(c.home+i)%len(g.gateways)]; g.now() < time.Duration(gw.shunned.Load()) {
			shunned = append(shunned, gw)
		} else {
			preferred = append(preferred, gw)
		}
	}
	var failures error
	for _, gw := range append(preferred, shunned...) {
		breaks, restarts := gw.breaks.Load(), gw.restarts.Load()
		ctx, cancel := context.WithTimeout(context.Background(), g.dialTimeout)
		conn, err := loadgen.Dial(ctx, g.cfg.Dial, gw.addr, g.cfg.Password, replyBuffer)
		if err == nil {
			err = conn.Name(ctx, c.unordered)
		}
		cancel()
		if err == nil {
			c.conn, c.gateway, c.breaks, c.restarts = conn, gw, breaks, restarts
			return nil
		}
		gw.shunned.Store(int64(g.now() + shunFor))
		failures = errors.Join(failures, err)
	}
	return failures
}

func (c *client) close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// exchange sends some requests together, once, and reports on each in order. Atomic ones go in a MULTI.
func (c *client) exchange(requests []request, atomic bool, report func(r request, a answer, sent, ended time.Duration)) {
	var all answer // once set, the fate of every request that is left
	home := c.g.gateways[c.home]
	restarts := home.restarts.Load()
	err := c.connect()
	sent := c.g.now()
	if err != nil {
		all = answer{failure: Unreachable, detail: err.Error(), restarted: home.restartedSince(restarts)}
	} else {
		c.g.keys.encodeAll(c.conn, requests, atomic)
		sent = c.g.now()
		if err := errors.Join(c.conn.SetDeadline(time.Now().Add(c.g.cfg.Timeout)), c.conn.Flush()); err != nil {
			all = lost(err)
		} else if atomic {
			all = decodeTransaction(c.conn, len(requests))
		}
	}
	for _, r := range requests {
		a := all
		if a.failure == "" {
			if a = c.g.keys.decode(c.conn, r); a.hangUp {
				all = a
			}
		}
		if a.failure == Broken {
			a.restarted = c.gateway.restartedSince(c.restarts)
		}
		report(r, a, sent, c.g.now())
	}
	if all.failure == Broken {
		c.gateway.breaks.CompareAndSwap(c.breaks, c.breaks+1)
	}
	if all.hangUp {
		c.close()
	}
}
