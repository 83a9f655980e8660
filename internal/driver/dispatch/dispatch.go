// Package dispatch drives a router with real sockets and clocks, for any number
// of goroutines. Calls that arrive during one step share the next step's frames.
package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/driver/stepper"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// defaultMemory is the memory of a process whose Options give none.
const defaultMemory = 1 << 30

var (
	errClosed = &router.Error{Outcome: router.ErrNotApplied, Reason: "the connection to the cluster is closed"}
	errBehind = &router.Error{Outcome: router.ErrNotApplied, Reason: "too many requests are waiting to be routed"}
)

// Options says which cluster to use, and how.
type Options struct {
	// Seeds are addresses of nodes. One that answers is enough.
	Seeds      []string
	SecretFile string
	// Hold is how long a call is tried. Zero means router.DefaultHold.
	Hold time.Duration
	// Memory bounds the frames that it holds. It may be zero.
	Memory budget.Network
	// Log may be nil.
	Log *slog.Logger
}

// Dispatcher is one session with a cluster. It is safe for concurrent use.
type Dispatcher struct {
	network *transport.Transport
	started time.Time
	spec    cluster.Spec
	found   chan struct{} // closed once spec is set
	stepper *stepper.Stepper
	reach   reachWatch
	memory  budget.Network

	mu      sync.Mutex
	drained sync.Cond
	inbox   inbox
	closed  bool

	// These belong to the goroutine that is stepping.
	router *router.Router
	taken  inbox
	timer  *time.Timer
	armed  time.Duration
}

type inbox struct {
	calls  []router.Call
	frames []*wire.Frame
	bytes  int // of the frames
}

// Dial waits until a seed has described the cluster, or ctx ends.
func Dial(ctx context.Context, options Options) (*Dispatcher, error) {
	var err error
	if options.Seeds, err = transport.ParseSeeds(options.Seeds); err != nil {
		return nil, err
	}
	if options.Hold < 0 {
		return nil, fmt.Errorf("the hold is negative: %v", options.Hold)
	}
	d := &Dispatcher{started: time.Now(), found: make(chan struct{})}
	d.memory = cmp.Or(options.Memory, budget.ForGateway(defaultMemory).Network)
	d.stepper = stepper.New(d.step)
	d.drained.L = &d.mu
	d.reach.log = cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	network := transport.Options{SecretFile: options.SecretFile, Log: options.Log, SendBytes: d.memory.Send, ReceiveBytes: d.memory.Receive}
	if d.network, err = transport.New(network, d.receive); err != nil {
		return nil, err
	}
	d.router = router.New(router.Options{Session: cluster.NodeID(rand.Uint64() | 1), Seeds: options.Seeds, Hold: options.Hold},
		d.network, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	d.timer = time.AfterFunc(time.Hour, d.stepper.Now)
	go d.stepper.Run()
	if err := d.awaitSpec(ctx); err != nil {
		d.Close()
		return nil, fmt.Errorf("find a cluster at %s: %w", strings.Join(options.Seeds, ", "), err)
	}
	return d, nil
}

func (d *Dispatcher) awaitSpec(ctx context.Context) error {
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-d.found:
			return nil
		case <-ctx.Done():
			if trouble := d.network.Trouble(); trouble != nil {
				return fmt.Errorf("%w: %w", ctx.Err(), trouble)
			}
			return fmt.Errorf("%w: has `spotkv init` been run?", ctx.Err())
		case <-ticker.C:
			if trouble := d.network.Trouble(); errors.Is(trouble, transport.ErrNeedsSecret) {
				return trouble
			}
		}
	}
}

// Spec returns what is fixed about the cluster.
func (d *Dispatcher) Spec() cluster.Spec { return d.spec }

// Submit starts calls and never blocks. Each Done runs on one of the
// dispatcher's goroutines, never on the caller's. It must not block or call Close.
func (d *Dispatcher) Submit(calls ...router.Call) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.closed:
		go refuse(slices.Clone(calls), errClosed)
	case len(d.inbox.calls) >= router.MaxCalls:
		go refuse(slices.Clone(calls), errBehind)
	default:
		d.inbox.calls = append(d.inbox.calls, calls...)
		d.stepper.Later()
	}
}

func refuse(calls []router.Call, err error) {
	for _, c := range calls {
		c.Done(router.Result{Err: err})
	}
}

// Close fails the unfinished calls, and returns once each has been told.
func (d *Dispatcher) Close() error {
	d.mu.Lock()
	d.closed = true
	d.stepper.Later()
	d.drained.Broadcast()
	d.mu.Unlock()
	<-d.stepper.Done()
	return d.network.Close()
}

func (d *Dispatcher) receive(f *wire.Frame) {
	d.mu.Lock()
	for d.inbox.bytes >= d.memory.Inbox && !d.closed {
		d.drained.Wait()
	}
	if !d.closed {
		d.inbox.frames, d.inbox.bytes = append(d.inbox.frames, f), d.inbox.bytes+f.Size()
	}
	d.mu.Unlock()
	d.stepper.Now()
}

// step gives the router the inbox, and reports whether the dispatcher has closed.
func (d *Dispatcher) step() (done bool) {
	in := &d.taken
	d.mu.Lock()
	d.inbox, *in = *in, d.inbox
	closed := d.closed
	d.drained.Broadcast()
	d.mu.Unlock()
	if closed {
		d.timer.Stop()
		d.router.Close()
		refuse(in.calls, errClosed)
		return true
	}

	now := time.Now()
	mono := now.Sub(d.started) + time.Second
	d.router.Advance(cluster.Now{Mono: mono, Wall: cluster.Millis(now.UnixMilli())})
	for _, f := range in.frames {
		d.router.Receive(f)
	}
	for _, c := range in.calls {
		d.router.Submit(c)
	}
	if wake := d.router.Flush(); wake < d.armed || d.armed <= mono {
		d.armed = wake
		d.timer.Reset(wake - mono)
	}
	d.watchReach(now, in.frames)
	if d.spec.ID == 0 && d.router.Spec().ID != 0 {
		d.spec = d.router.Spec()
		close(d.found)
	}
	clear(in.calls)
	clear(in.frames)
	*in = inbox{calls: in.calls[:0], frames: in.frames[:0]}
	return false
}
