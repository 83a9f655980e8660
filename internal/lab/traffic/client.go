package traffic

import (
	"context"
	"errors"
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
}

// client is one connection, opened again whenever it is lost.
type client struct {
	g *Generator
	// home is the gateway that it tries first.
	home    int
	conn    *loadgen.Conn
	gateway *gateway
	breaks  int64
}

// connect makes sure of a connection to some gateway.
func (c *client) connect() error {
	if c.conn != nil && c.breaks == c.gateway.breaks.Load() {
		return nil
	}
	c.close()
	g := c.g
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
		breaks := gw.breaks.Load()
		ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
		conn, err := loadgen.Dial(ctx, g.cfg.Dial, gw.addr, g.cfg.Password, replyBuffer)
		cancel()
		if err == nil {
			c.conn, c.gateway, c.breaks = conn, gw, breaks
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

// exchange sends some requests together, once, and reports on each in order.
func (c *client) exchange(requests []request, report func(r request, a answer, sent, ended time.Duration)) {
	var all answer // once set, the fate of every request that is left
	err := c.connect()
	sent := c.g.now()
	if err != nil {
		all = answer{failure: Unreachable, detail: err.Error()}
	} else {
		for _, r := range requests {
			c.g.keys.encode(c.conn, r)
		}
		sent = c.g.now()
		if err := errors.Join(c.conn.SetDeadline(time.Now().Add(c.g.cfg.Timeout)), c.conn.Flush()); err != nil {
			all = lost(err)
		}
	}
	for _, r := range requests {
		a := all
		if a.failure == "" {
			if a = c.g.keys.decode(c.conn, r); a.hangUp {
				all = a
			}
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
