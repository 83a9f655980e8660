package transport

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// An address says only where to dial. Who listens there is known from the frames
// that come back, so a route to a node is proven only once that node has spoken
// on it. An unproven route gives way to a new address, and to any proven one.

// crossedDials is the age up to which two connections between the same
// processes are taken to have been opened at the same moment.
const crossedDials = time.Second

// routeKey names a peer by its id, or a seed by its address.
func routeKey(to cluster.Contact) cluster.Contact {
	if to.ID != 0 {
		to.Addr = ""
	}
	return to
}

// route returns the connection for a contact, or nil if there is none and no dial
// is due. A new one queues frames while it is being dialled.
func (t *Transport) route(to cluster.Contact, news uint64) *conn {
	key := routeKey(to)
	t.mu.RLock()
	c := t.routes[key]
	usable := to.Addr == "" || c.leadsTo(to)
	t.mu.RUnlock()
	if usable {
		return c
	}
	wait := t.outages.wait(to, news, time.Now())
	if wait > redialPause {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.routes[key].leadsTo(to) && t.ctx.Err() == nil {
		c = &conn{dialled: key, addr: to.Addr, opened: time.Now()}
		t.routes[key] = c
		go t.dialAndServe(c, to, news, wait)
	}
	return t.routes[key]
}

// leadsTo reports whether c is proven for a contact, or is as good as dialling
// it again. The caller holds Transport.mu.
func (c *conn) leadsTo(to cluster.Contact) bool {
	return c != nil && (c.peer == routeKey(to) || c.addr == to.Addr)
}

// adopt makes c the way to the sender of a frame, unless there is a better one.
func (t *Transport) adopt(c *conn, h wire.Header) {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := cluster.Contact{ID: h.From}
	if key != c.peer {
		t.unroute(c.peer, c)
		c.peer = key
		t.outages.end(key, time.Now())
	}
	if old := t.routes[key]; old != nil && old != c && old.peer == key {
		if !c.supersedes(old, h) {
			return
		}
		old.adopted.Store(false)
	}
	t.routes[key] = c
	c.adopted.Store(true)
}

// supersedes reports whether c, on which a frame came, is a better way to its
// sender than old, which is proven too. Of two that crossed, both ends keep the lower id's.
func (c *conn) supersedes(old *conn, h wire.Header) bool {
	ours, oldOurs := c.dialled != cluster.Contact{}, old.dialled != cluster.Contact{}
	if ours != oldOurs && h.To != 0 && c.opened.Sub(old.opened).Abs() < crossedDials {
		return ours == (h.To < h.From)
	}
	return c.opened.After(old.opened)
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
