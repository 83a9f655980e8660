package detsim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	fed "github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/order"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// With Options.Feed a shipper follows the cluster through all its faults, as ops/feed/ship does. It is killed at any step,
// and its place is slow. feedchecks.go reads what it writes.

const feedID fed.FeedID = 7

const (
	shipperKilled     = "hazard: a shipper is killed"
	shipperLostAnswer = "hazard: a shipper is killed between storing a segment and telling the shards"
	placeAway         = "hazard: the feed's place is away"
	partAhead         = "state: a segment has a part ahead of its shard's cursor"
)

// shipper is a host that runs a router and a Sequencer.
type shipper struct {
	host
	stream *stream
	place  mountPoint
	// interval is that of its rounds, and budget the Sequencer's.
	interval time.Duration
	budget   int
	// calm ends its own faults, and stopped its rounds.
	calm, stopped bool

	router    *router.Router
	sequencer *order.Sequencer
	chain     *feed.Chain
	writing   bool
	rounds    uint32

	reader feedReader
	// takenAway is the last segment that the place has lost, or nil.
	takenAway *feed.Header
	// wentBack means that it has lost some since this shipper began.
	wentBack bool
}

// startFeed returns once every shard keeps its changes. No key may have been written before.
func (w *world) startFeed() {
	s := &shipper{host: w.newHost("shipper"), stream: w.streamOf("shipper"), calm: true}
	defer w.drawFrom(s.stream).end()
	s.interval, s.budget = pick(w, 100*time.Millisecond, 300*time.Millisecond, time.Second), pick(w, 2<<10, 1<<20)
	w.shipper = s
	s.reader.start(&s.place.volume)
	w.bootShipper()
	if !w.await(time.Minute, func() bool { return s.chain.Next() > 1 }) {
		fail("the feed never began", "%d shards have not answered", s.sequencer.Unheard())
	}
	s.calm = false
}

// bootShipper starts a process that knows only what the place has.
func (w *world) bootShipper() {
	s, ctx := w.shipper, context.Background()
	p := w.newProcess(&s.host)
	s.router = router.New(router.Options{Session: cluster.NodeID(w.rand.Uint64()), Seeds: w.seedAddrs(), Hold: hold}, p, w.newRand())
	p.logic = s.router
	s.sequencer, s.writing = order.New(w.spec, feedID, s.budget), false
	s.wentBack = false
	s.place.bare = nil // a shipper waits until the place has its feed's id
	var err error
	s.chain, err = s.sequencer.Resume(ctx, &s.place)
	if err != nil {
		fail("a shipper cannot go on from its place", "%v", err)
	}
	p.step()
	w.shipRound(p)
}

// shipRound is repeated for as long as a process lives.
func (w *world) shipRound(p *process) {
	s := w.shipper
	defer w.drawFrom(s.stream).end()
	switch {
	case !p.alive() || s.stopped:
		return
	case !s.calm && w.chance(s.interval.Seconds()/10):
		w.reached[shipperKilled]++
		w.bootShipper()
		return
	}
	if s.router.Spec() != w.spec && w.chance(0.1) { // its seeds may be gone
		w.bootShipper()
		return
	}
	if !s.calm {
		w.troubleShipping()
	}
	w.readClocks(p)
	s.sequencer.Poll()
	w.sendAsks(p)
	w.after(w.between(0, s.interval), func() { w.cutSegment(p) })
	w.after(s.interval, func() { w.shipRound(p) })
}

func (w *world) readClocks(p *process) {
	s := w.shipper
	s.rounds++
	p.post(func() {
		asked := p.clocks().Mono
		for cell := range cluster.CellID(w.spec.Cells) {
			s.router.Submit(clock.Ask(w.spec, s.router.Format(), cell, s.rounds, func(reading clock.Reading, err error) {
				if p.alive() && err == nil {
					s.sequencer.SetClock(cell, reading, asked)
				}
			}))
		}
	})
}

func (w *world) sendAsks(p *process) {
	s := w.shipper
	p.post(func() {
		for _, ask := range s.sequencer.Asks(p.clocks().Mono) {
			s.router.Submit(router.Call{To: cluster.Point(ask.Hash), AtLeader: true, Operator: true, Body: ask.Encode(), Done: func(r router.Result) {
				if p.alive() && !s.stopped {
					w.takePage(p, &ask, r)
					w.cutIfFull(p)
				}
			}})
		}
	})
}

func (w *world) takePage(p *process, ask *order.Ask, r router.Result) {
	s := w.shipper
	if r.Err != nil {
		s.sequencer.Failed(ask, p.clocks().Mono)
		return
	}
	page, err := fed.DecodePage(slices.Clone(r.Body))
	if err == nil {
		w.tracef(&s.host, ask.Shard, "has %d changes after %d; shard %d, more %t", len(page.Changes), page.From, page.Shard, page.More)
		err = s.sequencer.Take(ask, &page, p.clocks().Mono)
	}
	if errors.Is(err, order.ErrOff) {
		w.switchFeed(ask.Hash, feedID, func(error) {})
	} else if err != nil {
		fail("a shipper cannot use a page", "shard %d: %v", ask.Shard, err)
	}
}

func (w *world) switchFeed(hash uint64, id fed.FeedID, done func(error)) {
	s := w.shipper
	s.process.post(func() {
		s.router.Submit(router.Call{
			To: cluster.Point(hash), Write: true, Operator: true, Body: command.Body(command.FeedArgs(id)),
			Done: func(r router.Result) { done(r.Err) },
		})
	})
}

func (w *world) cutIfFull(p *process) {
	if s := w.shipper; s.sequencer.Ready() >= s.budget/2 {
		w.cutSegment(p)
	}
	w.sendAsks(p)
}

// cutSegment writes the next one, which takes a while.
func (w *world) cutSegment(p *process) {
	s := w.shipper
	defer w.drawFrom(s.stream).end()
	if !p.alive() || s.writing || (s.chain.Next() > 1 && !s.sequencer.HasNews()) {
		return
	}
	segment := s.sequencer.Cut(p.clocks().Mono)
	if segment == nil {
		return
	}
	delay := w.between(0, 20*time.Millisecond)
	if !s.calm && w.chance(s.interval.Seconds()/30) {
		delay = w.between(time.Second, 10*time.Second)
		w.reached[placeAway]++
	}
	s.writing = true
	w.after(delay, func() {
		defer w.drawFrom(s.stream).end()
		if !p.alive() {
			return
		}
		err := s.chain.Write(context.Background(), segment)
		if errors.Is(err, feed.ErrForked) && (s.place.bare != nil || s.wentBack) {
			w.bootShipper()
			return
		}
		if err != nil {
			fail("a segment cannot be written", "%v", err)
		}
		for _, c := range segment.Cursors {
			w.reachedIf(len(c.Ahead) > 0, partAhead)
		}
		w.readSegment()
		if !s.calm && w.chance(s.interval.Seconds()/20) {
			w.reached[shipperLostAnswer]++
			w.bootShipper()
			return
		}
		s.sequencer.Stored()
		s.writing = false
		w.cutIfFull(p)
	})
}

// endFeed requires the feed to have every key, and then turns it off. The checks that follow require all its rows to go.
func (w *world) endFeed() {
	s := w.shipper
	s.calm = true
	w.bootShipper() // which may have lost the cluster with its seeds
	w.pass(2 * hold)
	w.awaitMirror()
	w.checkConfirmedStates()
	w.checkRecoveriesNamed()
	s.stopped = true
	for _, shard := range w.shards() {
		failure := errors.New("no answer")
		for deadline := w.now + time.Minute; failure != nil; {
			if w.now > deadline {
				fail("a shard's feed cannot be turned off", "shard %d: %v", shard, failure)
			}
			answered := false
			w.switchFeed(w.spec.Hashes(shard, w.spec.BornAt(shard)).First, 0, func(err error) { answered, failure = true, err })
			w.await(2*hold, func() bool { return answered })
		}
	}
	s.process = nil
	w.note("the feed has ended", "%s", fmt.Sprint(s.chain.Next()-1, " segments"))
}
