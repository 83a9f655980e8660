package monitor

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// places keeps room for one more connection, by closing the one that has gone longest without being served.
// Connections that are idle or never finish a request need no password, and would otherwise keep probes out.
type places struct {
	mu sync.Mutex
	// waiting are the connections that are in no handler, and served counts the others.
	waiting []net.Conn
	served  int
}

type connKey struct{}

// guard has a server keep to the places.
func (p *places) guard(server *http.Server) {
	handler, note := server.Handler, server.ConnState
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		p.arrive(conn)
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := r.Context().Value(connKey{}).(net.Conn)
		p.update(func() { p.remove(conn); p.served++ })
		defer p.update(func() { p.waiting, p.served = append(p.waiting, conn), p.served-1 })
		handler.ServeHTTP(w, r)
	})
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			p.update(func() { p.remove(conn) })
		}
		if note != nil {
			note(conn, state)
		}
	}
}

func (p *places) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

func (p *places) remove(conn net.Conn) {
	p.waiting = slices.DeleteFunc(p.waiting, func(c net.Conn) bool { return c == conn })
}

func (p *places) arrive(conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) > 0 && len(p.waiting)+p.served+1 >= maxConnections {
		oldest := p.waiting[0]
		p.remove(oldest)
		if secure, ok := oldest.(*tls.Conn); ok {
			oldest = secure.NetConn() // whose Close writes nothing, and so cannot block
		}
		oldest.Close()
	}
	p.waiting = append(p.waiting, conn)
}
