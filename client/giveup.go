package client

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/redis/txn"
)

// anyTag is the tag of a request that may concern any key, as in router.Call.
const anyTag = 0

// request is a call that its context can end.
type request struct {
	ctx    context.Context //nolint:containedctx // other calls must see its end
	tag    uint64
	write  bool
	giveUp func()
}

// writes are a session's writes in flight. A write's own goroutine may wake long after its context has ended,
// so each new request first gives up those that it could overtake.
type writes struct {
	// arrivals numbers the requests, and inFlight counts the writes. They need no lock.
	arrivals, inFlight atomic.Int64

	mu    sync.Mutex
	byTag map[uint64]*tagWrites
	// allLookedFor is no later than any tag's lookedFor, but for the writes that have begun since.
	allLookedFor int64
}

type tagWrites struct {
	all map[*request]struct{}
	// lookedFor is the last request that had arrived when they were last looked at. A look takes
	// as long as there are writes, so all the requests that wait for the lock share one.
	lookedFor int64
}

// crowd is how many writes in flight make it worth letting other goroutines arrive first.
const crowd = 256

func newWrites() *writes { return &writes{byTag: map[uint64]*tagWrites{}} }

// await starts a request and waits for its reply. If the context ends first, the request is given up.
func (ws *writes) await(r *request, start func(done func([]byte, error))) ([]byte, error) {
	done := make(chan txn.Result, 1)
	if !ws.begin(r, func() { start(func(reply []byte, err error) { done <- txn.Result{Reply: reply, Err: err} }) }) {
		return nil, fmt.Errorf("%w: %w", ErrNotApplied, r.ctx.Err())
	}
	if r.write {
		defer ws.end(r)
	}
	select {
	case result := <-done:
		// Another request may have given it up, and its error should name the context then too.
		if result.Err == nil || r.ctx.Err() == nil {
			return result.Reply, result.Err
		}
	case <-r.ctx.Done():
		r.giveUp()
	}
	if r.write {
		return nil, fmt.Errorf("%w: %w", ErrUnknown, r.ctx.Err())
	}
	return nil, fmt.Errorf("%w: %w", ErrNotApplied, r.ctx.Err())
}

// begin starts a request, unless its context has ended.
func (ws *writes) begin(r *request, start func()) bool {
	arrival := ws.arrivals.Add(1)
	if ws.inFlight.Load() >= crowd {
		runtime.Gosched()
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	if r.tag != anyTag {
		ws.giveUpEnded(ws.byTag[anyTag], arrival)
		ws.giveUpEnded(ws.byTag[r.tag], arrival)
	} else if arrival > ws.allLookedFor {
		ws.allLookedFor = ws.arrivals.Load()
		for _, of := range ws.byTag {
			ws.giveUpEnded(of, ws.allLookedFor)
		}
	}
	if start(); r.write {
		if ws.byTag[r.tag] == nil {
			ws.byTag[r.tag] = &tagWrites{all: map[*request]struct{}{}}
		}
		ws.byTag[r.tag].all[r] = struct{}{}
		ws.inFlight.Add(1)
	}
	return true
}

func (ws *writes) giveUpEnded(of *tagWrites, arrival int64) {
	if of == nil || arrival <= of.lookedFor {
		return
	}
	of.lookedFor = ws.arrivals.Load()
	for r := range of.all {
		if r.ctx.Err() != nil {
			r.giveUp()
			delete(of.all, r)
		}
	}
}

func (ws *writes) end(r *request) {
	ws.inFlight.Add(-1)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if of := ws.byTag[r.tag]; of != nil {
		if delete(of.all, r); len(of.all) == 0 {
			delete(ws.byTag, r.tag)
		}
	}
}
