package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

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
	// arrivals numbers the requests. It needs no lock.
	arrivals atomic.Int64

	mu    sync.Mutex
	byTag map[uint64]*tagWrites
	// looks are those at the writes of all tags.
	looks looks
}

type tagWrites struct {
	all   map[*request]struct{}
	looks looks
}

// looks spaces the looks at some writes. Each takes as long as there are writes, so the requests that arrive meanwhile share one.
type looks struct {
	// through is the last request that had arrived when the latest began, and next is when another may.
	through int64
	next    time.Time
}

// A look at crowd writes or more is followed by restPerWrite for each, which is several times what it took.
const crowd, restPerWrite = 256, 300 * time.Nanosecond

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
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for wait := ws.clearWay(r.tag, arrival); wait > 0; wait = ws.clearWay(r.tag, arrival) {
		ws.mu.Unlock()
		time.Sleep(wait)
		ws.mu.Lock()
	}
	if r.ctx.Err() != nil {
		return false
	}
	if start(); r.write {
		if ws.byTag[r.tag] == nil {
			ws.byTag[r.tag] = &tagWrites{all: map[*request]struct{}{}}
		}
		ws.byTag[r.tag].all[r] = struct{}{}
	}
	return true
}

// clearWay gives up the ended writes that a request could overtake, or returns how long it must wait for that.
func (ws *writes) clearWay(tag uint64, arrival int64) (wait time.Duration) {
	if tag == anyTag {
		return ws.look(&ws.looks, arrival, func() (n int) {
			for _, of := range ws.byTag {
				n += of.giveUpEnded()
			}
			return n
		})
	}
	for _, of := range [...]*tagWrites{ws.byTag[anyTag], ws.byTag[tag]} {
		if of != nil {
			wait = max(wait, ws.look(&of.looks, arrival, of.giveUpEnded))
		}
	}
	return wait
}

// look makes one, unless one has begun since a request arrived. If it is too soon, it returns the wait.
func (ws *writes) look(l *looks, arrival int64, at func() (writes int)) time.Duration {
	if arrival <= l.through {
		return 0
	}
	if wait := time.Until(l.next); wait > 0 {
		return wait
	}
	l.through = ws.arrivals.Load()
	if n := at(); n >= crowd {
		l.next = time.Now().Add(time.Duration(n) * restPerWrite)
	}
	return 0
}

// giveUpEnded returns how many writes are left.
func (of *tagWrites) giveUpEnded() int {
	for r := range of.all {
		if r.ctx.Err() != nil {
			r.giveUp()
			delete(of.all, r)
		}
	}
	return len(of.all)
}

func (ws *writes) end(r *request) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if of := ws.byTag[r.tag]; of != nil {
		if delete(of.all, r); len(of.all) == 0 {
			delete(ws.byTag, r.tag)
		}
	}
}
