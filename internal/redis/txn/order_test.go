package txn

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// A synctest bubble fixes the time of each event, but not the order of those at one instant. A test that
// bounds a count or a duration under contention needs that too, or its figures differ from run to run.

// fixedOrder lets the goroutines of a bubble go on one at a time, in an order that depends only on its seed and their names.
// Nobody else may call synctest.Wait meanwhile. A nil fixedOrder holds nobody up.
type fixedOrder struct {
	seed int

	mu      sync.Mutex
	waiting []waiter
	// admitting means that a goroutine runs admit.
	admitting bool
}

type waiter struct {
	rank     uint64
	admitted chan struct{}
}

// await returns once all other goroutines are blocked, and none that waits here comes before this one.
func (o *fixedOrder) await(name ...any) {
	if o == nil {
		return
	}
	own := waiter{xxhash.Sum64(fmt.Appendln(nil, o.seed, time.Now().UnixNano(), name)), make(chan struct{})}
	o.mu.Lock()
	o.waiting = append(o.waiting, own)
	if !o.admitting {
		o.admitting = true
		go o.admit()
	}
	o.mu.Unlock()
	<-own.admitted
}

func (o *fixedOrder) admit() {
	for more := true; more; {
		synctest.Wait()
		o.mu.Lock()
		more = len(o.waiting) > 0
		o.admitting = more
		if more {
			first := slices.MinFunc(o.waiting, func(a, b waiter) int { return cmp.Compare(a.rank, b.rank) })
			o.waiting = slices.DeleteFunc(o.waiting, func(other waiter) bool { return other == first })
			close(first.admitted)
		}
		o.mu.Unlock()
	}
}

var otherOrder = flag.Int("order", 0, "play every test of a fixed order of goroutines in another")

// fixOrder puts a world's requests, calls, answers and timers in a fixed order. It comes after any change of Intercept.
func (w *world) fixOrder(seed int) {
	order, intercept := &fixedOrder{seed: seed + *otherOrder}, w.cluster.Intercept
	w.order = order
	w.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		name := fmt.Sprint(call.Hashes(), xxhash.Sum64(call.Body))
		order.await("call", name)
		result := intercept(call, func() router.Result {
			order.await("arrival", name)
			return apply()
		})
		order.await("answer", name)
		return result
	}
	w.cluster.Carry = func(errand wire.Errand, run func()) {
		go func() {
			order.await("errand", errand)
			run()
		}()
	}
	w.options.After = w.afterInOrder(w.options.Session)
}

func (w *world) afterInOrder(session uint64) func(time.Duration, func()) {
	return func(d time.Duration, do func()) {
		time.AfterFunc(d, func() {
			w.order.await("timer", session, d)
			do()
		})
	}
}

// anotherGateway returns a world with the same shards and order, and a coordinator of its own.
func (w *world) anotherGateway(session int) *world {
	options := w.options
	options.Session, options.After = uint64(session), w.afterInOrder(uint64(session))
	return &world{T: w.T, order: w.order, Coordinator: New(w.cluster, options)}
}
