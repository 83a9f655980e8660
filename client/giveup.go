package client

import (
	"context"
	"fmt"
	"sync"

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
	mu    sync.Mutex
	byTag map[uint64]map[*request]struct{}
}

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
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	if r.tag == anyTag {
		for tag := range ws.byTag {
			ws.giveUpEnded(tag)
		}
	} else {
		ws.giveUpEnded(anyTag)
		ws.giveUpEnded(r.tag)
	}
	if start(); r.write {
		if ws.byTag[r.tag] == nil {
			ws.byTag[r.tag] = map[*request]struct{}{}
		}
		ws.byTag[r.tag][r] = struct{}{}
	}
	return true
}

func (ws *writes) giveUpEnded(tag uint64) {
	for r := range ws.byTag[tag] {
		if r.ctx.Err() != nil {
			r.giveUp()
			delete(ws.byTag[tag], r)
		}
	}
}

func (ws *writes) end(r *request) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if delete(ws.byTag[r.tag], r); len(ws.byTag[r.tag]) == 0 {
		delete(ws.byTag, r.tag)
	}
}
