package router

import (
	"errors"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router/admission"
)

func TestANodeThatIsBehindIsSentOnlyWhatItCanAnswer(t *testing.T) {
	for _, gateways := range []int{1, 20} {
		w := newCrowd(gateways, 10*crowdMessages)
		w.hotService = ms
		others := w.openLoop(2000, func() cluster.ShardID { return cluster.ShardID(2 * (1 + w.random.IntN(10))) })
		load := func(r *Router) {
			others(r)
			for due := 3 / float64(gateways); w.random.Float64() < due; due-- { // three times what node 1 can take
				w.submit(r, Call{Write: true, Patience: Impatient, Newcomer: true}, func() {})
			}
		}
		w.run(4*time.Second, load)
		calls := w.run(4*time.Second, load)
		served, p99, refused := summarize(t, calls, func(s cluster.ShardID) bool { return s == 0 })
		if served < 0.8*4000 || p99 > time.Second || refused == 0 {
			t.Errorf("with %d gateways the hot shard served %d with a p99 of %v, and refused %d", gateways, served, p99, refused)
		}
		if _, p99, refused := summarize(t, calls, func(s cluster.ShardID) bool { return s != 0 }); p99 > 10*ms || refused > 0 {
			t.Errorf("with %d gateways the other shards had a p99 of %v, and refused %d", gateways, p99, refused)
		}
		w.run(2*admission.OverloadMemory, others)
		if behind := len(w.routers[0].routes.cellOf(0).behind); behind > 0 {
			t.Errorf("%d nodes still have windows", behind)
		}
	}
}

func TestANodeThatIsOnlyLateIsNotHeldBack(t *testing.T) {
	w := newCrowd(1, 10*crowdMessages)
	load := w.openLoop(20_000, w.inCell(0))
	w.run(2*time.Second, load)
	w.late = map[cluster.NodeID]time.Duration{1: 150 * ms}
	if _, p99, refused := summarize(t, w.run(5*time.Second, load), nil); p99 > 300*ms || refused > 0 {
		t.Errorf("a p99 of %v, and %d refused", p99, refused)
	}
}

// The leader keeps each attempt waiting for a worker, and then refuses it.
func TestAWriteIsNotSentAgainWithLessTimeThanItsRefusalTook(t *testing.T) {
	w := newWorld(t, 1)
	w.call(true)
	w.script(wire.Busy)
	w.delay = 250 * ms
	var err error
	w.step(func() {
		w.router.Submit(Call{Write: true, Deadline: w.clock().Mono + 650*ms, Body: []byte("body"), Done: func(r Result) { err = r.Err }})
	})
	if w.run(2 * time.Second); !errors.Is(err, ErrNotApplied) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAFewCallersAreNotRefusedHoweverLateTheirNodeIs(t *testing.T) {
	w := newCrowd(1, 10*crowdMessages)
	w.run(5*time.Second, w.openLoop(1000, w.inCell(0)))
	w.late = map[cluster.NodeID]time.Duration{1: 280 * ms}
	w.hotService = time.Microsecond // so that no other node takes its writes
	var next func(*Router)
	next = func(r *Router) { w.submit(r, Call{Write: true, Patience: Impatient}, func() { next(r) }) }
	w.run(ms, func(r *Router) {
		for range 50 {
			next(r)
		}
	})
	if served, _, refused := summarize(t, w.run(10*time.Second, nil), nil); refused > 0 || served < 1000 {
		t.Errorf("%d were served, and %d refused", served, refused)
	}
}
