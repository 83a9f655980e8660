package traffic

import (
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/check"
)

const (
	// warmConnections are opened before the first request falls due.
	warmConnections = 128
	maxBacklog      = 1 << 18
)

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
	g       *Generator
	running sync.WaitGroup

	mu      sync.Mutex
	workers int
	idle    []chan job
	backlog []job
	closed  bool
}

func newPool(g *Generator) *pool {
	p := &pool{g: g, workers: min(warmConnections, g.cfg.Connections)}
	var warm sync.WaitGroup
	for range p.workers {
		inbox := make(chan job, 1)
		p.idle = append(p.idle, inbox)
		warm.Add(1)
		p.running.Go(func() {
			c := &client{g: g}
			_ = c.connect() // the first job tries again, and reports the failure
			warm.Done()
			p.work(c, inbox)
		})
	}
	warm.Wait()
	return p
}

// offer never waits. It reports whether there was room for the job.
func (p *pool) offer(j job) bool {
	p.mu.Lock()
	var inbox chan job
	switch last := len(p.idle) - 1; {
	case last >= 0:
		inbox, p.idle = p.idle[last], p.idle[:last]
	case p.workers < p.g.cfg.Connections:
		p.workers++
		fresh := make(chan job, 1)
		p.running.Go(func() { p.work(&client{g: p.g}, fresh) })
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
