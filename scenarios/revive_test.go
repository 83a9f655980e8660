package scenarios

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/driver/store"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// revived is a sample cluster on its real files, with its network in memory: the
// files name ports that by now may be anyone's.
type revived struct {
	t      *testing.T
	spec   cluster.Spec
	nodes  []*node.Node
	router *router.Router
	copies atomic.Int64

	mu     sync.Mutex
	posted []func()
	wake   chan struct{}
}

func sampleNodeName(i int) string { return fmt.Sprint("node-", i) }

func sampleMachine(i, pools int) cluster.Machine {
	name := sampleNodeName(i)
	i %= pools // a further one stands in for one of those
	return cluster.Machine{Name: name, Addr: name, Pool: cluster.PoolID(fmt.Sprint("pool-", i)), Zone: cluster.ZoneID(fmt.Sprint("zone-", i%3))}
}

// openSample opens one node's data until the test ends.
func openSample(t *testing.T, disks string, i int, post func(func())) (*store.Store, disk.Contents) {
	dir, err := store.Lock(vfs.Default, filepath.Join(disks, sampleNodeName(i)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	opened, contents, err := dir.Open(store.Options{Post: post, CacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(opened.Close)
	if contents.LogDamaged {
		t.Fatalf("the log of node %d is damaged", i)
	}
	return opened, contents
}

// recordedAddr returns the address at which a sample's node last ran, or "" for an empty disk.
func recordedAddr(t *testing.T, contents disk.Contents) string {
	var identity struct{ Self cluster.Machine }
	if contents.Identity == nil {
		return ""
	}
	if err := codec.Unmarshal(contents.Identity, &identity); err != nil {
		t.Fatal(err)
	}
	return identity.Self.Addr
}

// revive starts the nodes of a sample with their clocks at a time, for which a time daemon vouches.
func revive(t *testing.T, disks string, nodes, pools int, at time.Time) *revived {
	r, started := &revived{t: t, wake: make(chan struct{}, 1)}, time.Now()
	now := func() cluster.Now {
		passed := time.Since(started)
		return cluster.Now{Mono: time.Second + passed, Wall: cluster.Millis(at.Add(passed).UnixMilli())}
	}
	for i := range nodes {
		opened, contents := openSample(t, disks, i, r.post)
		// From 0.10 on an unpacked directory is known to be a copy, so it needs what the manual asks of a cluster of those.
		options := node.Options{Machine: sampleMachine(i, pools), Memory: budget.ForNode(32 << 20), TrustCopy: contents.Seal != 0}
		options.Machine.Addr = cmp.Or(recordedAddr(t, contents), options.Machine.Addr)
		n, err := node.New(options, node.Env{
			Network: r, Disk: opened, Fetcher: fetcher{r, opened}, Evaluator: workers{command.NewEvaluator(script.New), r},
			Rand: rand.New(rand.NewPCG(1, uint64(i))), Log: slog.New(slog.DiscardHandler), Kernel: cluster.Kernel{Synchronized: true},
		}, contents, now())
		if err != nil {
			t.Fatal(err)
		}
		r.nodes, r.spec = append(r.nodes, n), n.Spec()
	}
	r.router = router.New(router.Options{Session: 1, Seeds: []string{r.nodes[0].Self().Addr}, Hold: patience}, r, rand.New(rand.NewPCG(2, 0)))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	found := make(chan struct{})
	find := sync.OnceFunc(func() { close(found) })
	running.Go(func() {
		for t.Context().Err() == nil {
			if r.step(now()); r.router.Spec().ID != 0 {
				find()
			}
			select {
			case <-r.wake:
			case <-time.After(time.Millisecond):
			}
		}
	})
	select {
	case <-found:
	case <-time.After(patience):
		t.Fatal("the nodes are in no cluster")
	}
	return r
}

func (r *revived) step(now cluster.Now) {
	r.mu.Lock()
	posted := r.posted
	r.posted = nil
	r.mu.Unlock()
	r.router.Advance(now)
	for _, n := range r.nodes {
		n.Advance(now)
	}
	for _, call := range posted {
		call()
	}
	for _, n := range r.nodes {
		n.Flush()
	}
	r.router.Flush()
}

// workers evaluates a node's jobs in a later step.
type workers struct {
	eval.Evaluator
	r *revived
}

func (w workers) Go(_ eval.Lane, work func(eval.Evaluator), done func()) {
	w.r.post(func() {
		work(w.Evaluator)
		done()
	})
}

func (r *revived) post(call func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.posted = append(r.posted, call)
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *revived) Send(to cluster.Contact, sent *wire.Frame) {
	f, err := wire.Decode(sent.Append(nil))
	if err != nil {
		r.t.Error(err)
		return
	}
	receive := r.router.Receive
	for _, n := range r.nodes {
		if self := n.Self(); to.ID == self.ID || (to.ID == 0 && to.Addr == self.Addr) {
			receive = n.Receive
		}
	}
	r.post(func() { receive(f) })
}

// fetcher takes a copy straight from another node's store into its own.
type fetcher struct {
	r     *revived
	store *store.Store
}

func (c fetcher) Fetch(source cluster.Machine, request wire.SnapshotRequest, done func(node.Fetched, error)) node.Transfer {
	c.r.copies.Add(1)
	c.r.post(func() {
		from := c.r.nodes[slices.IndexFunc(c.r.nodes, func(n *node.Node) bool { return n.Self().ID == source.ID })]
		image, err := from.OpenSnapshot(request)
		if err != nil {
			done(node.Fetched{}, err)
			return
		}
		var stream bytes.Buffer
		out, staged := store.NewOutgoing(image.Stored, image.State, image.RowBytes, image.Newer), c.store.Stage()
		sending := errors.Join(out.Send(&stream, staged.Format()), out.Close())
		state, err := staged.Receive(&stream)
		done(node.Fetched{State: state, Rows: staged}, errors.Join(sending, err))
	})
	return c
}

func (fetcher) Cancel()                        {}
func (fetcher) Least() (whole, skipped int64)  { return 0, 0 }
func (fetcher) Hurry(wire.Class, wire.Urgency) {}
func (fetcher) State() []byte                  { return nil }
func (fetcher) Arrived() int64                 { return 0 }

func (r *revived) Spec() cluster.Spec { return r.spec }

func (r *revived) Map() cluster.Map { return r.spec.FoundingMap() }

func (r *revived) Format() cluster.Format {
	format := make(chan cluster.Format, 1)
	r.post(func() { format <- r.router.Format() })
	return <-format
}

func (r *revived) Submit(calls ...router.Call) {
	for _, call := range calls {
		r.post(func() { r.router.Submit(call) })
	}
}
