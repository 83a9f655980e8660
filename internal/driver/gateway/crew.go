package gateway

import (
	"sync"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/driver/threads"
)

// roundClients is the most that one worker takes at a time.
const roundClients = 16

// crew serves the clients that have something to do, on as few goroutines as keep up. None of them ever waits for a client.
// So a command wakes no goroutine of its own, and the clients of one round share a look. See journal/crew.md.
type crew struct {
	// serve is for one round.
	serve func([]*client)

	mu  sync.Mutex
	due deque.Deque[*client]
	// working counts the workers that are not idle. Called means that one of them has yet to come for its first round.
	working int
	called  bool
	// The last of the idle workers is called first, since its stack is the warmest.
	idle      []chan struct{}
	dismissed bool
	// taken counts the clients that workers have had. Each of awaited is closed when that reaches its count.
	taken   int
	awaited []awaited
}

type awaited struct {
	taken   int
	reached chan struct{}
}

// await returns once the clients that are due now have had their turns begun.
func (w *crew) await() {
	w.mu.Lock()
	if w.due.Len() == 0 {
		w.mu.Unlock()
		return
	}
	reached := make(chan struct{})
	w.awaited = append(w.awaited, awaited{w.taken + w.due.Len(), reached})
	w.mu.Unlock()
	<-reached
}

// add has a client served in a round that begins later.
func (w *crew) add(c *client) {
	if c.due.Swap(true) {
		return
	}
	w.mu.Lock()
	w.due.PushBack(c)
	w.callAndUnlock()
}

// callAndUnlock brings in one more worker, if the others cannot take all that is due in their next rounds.
func (w *crew) callAndUnlock() {
	if w.called || w.due.Len() <= w.working || w.working >= threads.Processors() {
		w.mu.Unlock()
		return
	}
	w.working, w.called = w.working+1, true
	if len(w.idle) == 0 {
		w.mu.Unlock()
		go w.work()
		return
	}
	call := w.idle[len(w.idle)-1]
	w.idle = w.idle[:len(w.idle)-1]
	w.mu.Unlock()
	call <- struct{}{}
}

func (w *crew) work() {
	call, round := make(chan struct{}, 1), make([]*client, 0, roundClients)
	for called := true; called; _, called = <-call {
		w.mu.Lock()
		for w.called = false; w.due.Len() > 0; w.mu.Lock() {
			// Its share leaves some for every processor, since one pipeline's turn can take as long as a hundred commands'.
			for range min((w.due.Len()-1)/threads.Processors()+1, roundClients) {
				round = append(round, w.due.PopFront())
			}
			w.taken += len(round)
			for len(w.awaited) > 0 && w.awaited[0].taken <= w.taken {
				close(w.awaited[0].reached)
				w.awaited = w.awaited[1:]
			}
			w.callAndUnlock()
			for _, c := range round {
				c.due.Store(false)
			}
			w.serve(round)
			clear(round)
			round = round[:0]
		}
		if w.working--; w.dismissed {
			close(call)
		} else {
			w.idle = append(w.idle, call)
		}
		w.mu.Unlock()
	}
}

// dismiss has workers end when they are idle. Clients that are left are still served.
func (w *crew) dismiss() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, call := range w.idle {
		close(call)
	}
	w.idle, w.dismissed = nil, true
}
