package traffic

import (
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/lab/check"
)

const maxBacklog = 1 << 18

// job is a request that has fallen due.
type job struct {
	key  keyID
	kind check.Kind
	due  time.Duration
}

// pool gives each job a connection to itself, because replies come in order and
// a request held for one shard would hold up all behind it. The connection
// freed last is used first, so a calm run keeps only a few busy.
type pool struct {
	g *Generator
	// home is its gateway, and limit its share of the connections.
	home, limit int
	running     sync.WaitGroup

	mu      sync.Mutex
	workers int
	idle    []chan job
	backlog []job
	closed  bool
}

// newPools returns a pool for each gateway, with the connections that are already open.
func newPools(g *Generator, warm []*client) []*pool {
	pools := make([]*pool, len(g.gateways))
	for i := range pools {
		pools[i] = &pool{g: g, home: i, limit: max(g.cfg.Connections/len(pools), 1)}
	}
	for _, c := range warm {
		p, inbox := pools[c.home], make(chan job, 1)
		p.workers, p.idle = p.workers+1, append(p.idle, inbox)
		p.running.Go(func() { p.work(c, inbox) })
	}
	return pools
}

// offer never waits. It reports whether there was room for the job.
func (p *pool) offer(j job) bool {
	p.mu.Lock()
	var inbox chan job
	switch last := len(p.idle) - 1; {
	case last >= 0:
		inbox, p.idle = p.idle[last], p.idle[:last]
	case p.workers < p.limit:
		p.workers++
		fresh := make(chan job, 1)
		p.running.Go(func() { p.work(&client{g: p.g, home: p.home}, fresh) })
		inbox = fresh
	default:
		defer p.mu.Unlock()
		if len(p.backlog) == maxBacklog {
			return false
		}
		p.backlog = append(p.backlog, j)
		return true
	}
	p.mu.Unlock()
	inbox <- j
	return true
}

func (p *pool) work(c *client, inbox chan job) {
	defer c.close()
	for j := range inbox {
		p.g.serve(c, j)
		p.mu.Lock()
		switch {
		case len(p.backlog) > 0:
			inbox <- p.backlog[0]
			p.backlog = p.backlog[1:]
		case p.closed:
			close(inbox)
		default:
			p.idle = append(p.idle, inbox)
		}
		p.mu.Unlock()
	}
}

// drain waits for every job that was offered.
func (p *pool) drain() {
	p.mu.Lock()
	p.closed = true
	for _, inbox := range p.idle {
		close(inbox)
	}
	p.mu.Unlock()
	p.running.Wait()
}
