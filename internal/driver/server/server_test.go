package server

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/core/node"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// watched is a real node whose test hears of its notices, and can overrule it.
type watched struct {
	machine
	*harness
	fenced bool
}

func (w *watched) Notify(n node.Notice) {
	w.notices <- n
	w.machine.Notify(n)
}

func (w *watched) Empty() bool {
	if w.empty != nil {
		return w.empty()
	}
	return !w.holding
}

func (w *watched) Flush() time.Duration {
	select {
	case <-w.fence:
		w.fenced = true
	default:
	}
	return w.machine.Flush()
}

func (w *watched) Stop(done func()) {
	if w.slowStop == nil {
		w.machine.Stop(done)
	} else {
		close(w.slowStop)
	}
}

func (w *watched) Err() error {
	if w.fenced {
		return node.ErrFenced
	}
	return w.machine.Err()
}

type harness struct {
	*Server
	holding bool
	started chan cluster.NodeID
	notices chan node.Notice
	fence   chan struct{}
	ended   chan error
	cancel  func()
	// slowStop, if set, is closed by a Stop, which then never ends.
	slowStop chan struct{}
	// empty, if set, overrules holding.
	empty func() bool
}

func start(t *testing.T, dir string, holding bool, seeds ...string) *harness {
	h := &harness{holding: holding, started: make(chan cluster.NodeID, 9), notices: make(chan node.Notice, 99), fence: make(chan struct{}, 1), ended: make(chan error, 1)}
	h.Server = New(Config{
		Dir: dir, Listen: "127.0.0.1:0", NewEvaluator: command.Evaluators(script.New), Log: slog.New(slog.DiscardHandler),
		Node: node.Options{Seeds: seeds, Machine: cluster.Machine{Pool: "p", Zone: "z"}, Memory: budget.ForNode(32 << 20)},
	})
	newNode := h.newNode
	h.newNode = func(o node.Options, env node.Env, c disk.Contents, now cluster.Now) (machine, error) {
		m, err := newNode(o, env, c, now)
		if err == nil {
			// This is done after any identity that the node asked to save.
			env.Disk.Drop(0, cluster.AllHashes.Span(), func() { h.started <- m.Self().ID })
		}
		return &watched{machine: m, harness: h}, err
	}
	ctx, cancel := context.WithCancel(t.Context())
	h.cancel = cancel
	go func() { h.ended <- h.Run(ctx) }()
	return h
}

func next[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(time.Minute):
		t.Fatal("nothing happened")
		panic("unreachable")
	}
}

func (h *harness) stop(t *testing.T) {
	t.Helper()
	if h.cancel(); next(t, h.ended) != nil {
		t.Fatal("it stopped with an error")
	}
}

func TestFencedNodeStartsAfreshAndKeepsItsNotice(t *testing.T) {
	dir := t.TempDir()
	h := start(t, dir, true)
	defer h.stop(t)
	first := next(t, h.started)
	next(t, h.notices)
	h.fence <- struct{}{}
	h.Notify(node.Notice{Doomed: true, Left: time.Hour})
	if next(t, h.started) == first {
		t.Error("the new node has the old id")
	}
	var latest node.Notice
	for len(h.notices) > 0 {
		latest = <-h.notices
	}
	if !latest.Doomed || !latest.Reclaimed {
		t.Error("the new node was not told of the notice")
	}
	if _, err := os.Stat(filepath.Join(dir, "replicas.aside", "FORMAT")); err != nil {
		t.Error(err)
	}
}

func TestDamagedDataIsSetAside(t *testing.T) {
	dir := t.TempDir()
	for range 3 {
		h := start(t, dir, true)
		next(t, h.started)
		h.stop(t)
		if err := os.WriteFile(filepath.Join(dir, "replicas", "FORMAT"), []byte("garbage"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if kept, _ := filepath.Glob(filepath.Join(dir, "*aside*")); len(kept) != 1 {
		t.Fatalf("set aside: %v", kept)
	}
}

func TestTerminate(t *testing.T) {
	for holding, left := range map[bool]time.Duration{false: time.Hour, true: time.Second} {
		h := start(t, t.TempDir(), holding)
		next(t, h.started)
		began := time.Now()
		h.Terminate(left)
		h.Notify(node.Notice{})
		if err := next(t, h.ended); err != nil || (holding && time.Since(began) < left) {
			t.Fatalf("holding %v: stopped after %v with %v", holding, time.Since(began), err)
		}
		if notice, _ := h.Server.notices.current(); !notice.Doomed || !notice.Final || notice.Reclaimed {
			t.Fatalf("a termination can be withdrawn or outlived: %+v", notice)
		}
	}
}

// A planner that hears of the notice late may send a copy to a node that has just emptied.
func TestAReplicaGainedWhileLingeringDelaysTheStop(t *testing.T) {
	h := start(t, t.TempDir(), false)
	defer h.stop(t)
	next(t, h.started)
	var gained, handedOver atomic.Bool
	h.empty = func() bool { return !gained.Swap(true) || handedOver.Load() } // the copy comes after the first look
	h.Terminate(time.Hour)
	select {
	case err := <-h.ended:
		h.ended <- err
		t.Fatal("it stopped with a replica, long before its deadline")
	case <-time.After(4 * linger):
	}
	handedOver.Store(true)
	h.ended <- next(t, h.ended)
}

// By then the mark is erased, so a stop that gave up on its record would count as a power loss.
func TestAStopWaitsForASlowDisk(t *testing.T) {
	h := start(t, t.TempDir(), false)
	defer h.stop(t)
	next(t, h.started)
	h.slowStop = make(chan struct{})
	h.Terminate(time.Hour)
	next(t, h.slowStop)
	select {
	case err := <-h.ended:
		t.Error("it ended without its stop record")
		h.ended <- err
	case <-time.After(2 * time.Second):
	}
}

func TestBadAddressIsNotDamage(t *testing.T) {
	err := New(Config{Dir: t.TempDir(), Listen: "127.0.0.1:x", Log: slog.New(slog.DiscardHandler)}).Run(t.Context())
	if err == nil || errors.Is(err, disk.ErrDamaged) {
		t.Fatal(err)
	}
}
