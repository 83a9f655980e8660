package detsim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

const (
	miscounted = "no order explains what connections have counted"

	counterClients = 8
)

// counting is connections that send pipelines on counters without a pause. A group's history is searched, and so must be short. Theirs need not.
type counting struct {
	*world
	prefix string
	keys   int
	// adds is the share of commands that write, and longer the chance that a pipeline has one more.
	adds, longer float64
	history      []*check.Counting
	stopped      bool
}

// countTogether has them count through both gateways, or only write through one, while transactions are upset.
func (s *stage) countTogether() {
	s.rest()
	c := &counting{world: s.world, prefix: fmt.Sprint("count:", s.traffic.clock, ":"), keys: pick(s.world, 4, 12, 100), adds: pick(s.world, 0.1, 0.5), longer: pick(s.world, 0.7, 0.95)}
	s.traffic.clock++
	quiet := s.chance(0.4) // the other gateway then sends no transactions
	for i := range counterClients {
		g := s.gateways[i%gateways]
		c.connect(g, i >= counterClients-gateways || (quiet && g != s.near))
	}
	for range 3 {
		s.pass(s.between(0, min(10*s.roundTrip(), time.Second)))
		if length := s.between(0, 2*time.Second); s.chance(0.7) {
			pick(s.world, s.upset, s.holdUpTrains, s.holdUpTrains)(s.drawGroup(), length)
			s.pass(length)
			s.stopFaults()
		}
	}
	c.stopped = true
	s.pass(2 * hold)
	if err := check.Counters(c.history); err != nil {
		fail(miscounted, "%s: %v", c.prefix, err)
	}
}

// holdUpTrains delays some kinds of the near gateway's requests, so that the shards settle trains which it is still driving or recalling.
func (s *stage) holdUpTrains(g *group, length time.Duration) {
	s.note("fault: frames held back", "some of the trains of %s", s.near.name)
	for _, match := range []func(wire.Request) bool{
		func(q wire.Request) bool { return !q.Write && q.Shard == g.shards[0] },
		func(q wire.Request) bool { return bytes.Contains(q.Body, []byte("_peek")) },
		func(q wire.Request) bool { return isStep(q.Body, wire.Try) && q.Shard == g.shards[1] },
		func(q wire.Request) bool { return isStep(q.Body, wire.Decide) },
		func(q wire.Request) bool { return isStep(q.Body, wire.Recall) },
		func(q wire.Request) bool {
			return isStep(q.Body, wire.Recall) && wire.DecodeStep(q.Body).Home == q.Shard
		},
	} {
		s.holdBack("requests", length, func(from, _ *host, f *wire.Frame) bool {
			return from == &s.near.host && slices.ContainsFunc(f.Requests, match)
		})
	}
}

// connect starts a client, and another whenever its gateway has restarted. A lone one sends one command at a time.
func (c *counting) connect(g *gateway, lone bool) {
	var session *txn.Coordinator
	var watch func()
	watch = func() {
		if session != g.coordinator && g.listens() {
			session = g.coordinator
			c.keepSending(g.process, session.NewStream(), nil, lone)
		}
		if !c.stopped {
			c.after(pollInterval, watch)
		}
	}
	watch()
}

// keepSending goes on after a connection's last request. Once the history is long, it does so slowly.
func (c *counting) keepSending(p *process, stream *txn.Stream, last *check.Counting, lone bool) {
	c.after(c.between(0, c.roundTrip()*time.Duration(1+len(c.history)/300)), func() {
		if c.stopped {
			return
		}
		var batch []*check.Counting
		for len(batch) == 0 || (!lone && c.chance(c.longer)) {
			last = &check.Counting{Outcome: check.Unknown, Start: c.now, Follows: last}
			for len(last.Counts) == 0 || (!lone && c.chance(0.2)) {
				last.Counts = append(last.Counts, check.Count{Key: c.rand.IntN(1 + c.rand.IntN(c.keys)), Adds: c.chance(c.adds)})
			}
			batch = append(batch, last)
		}
		c.history = append(c.history, batch...)
		p.post(func() { c.run(stream, batch, func() { c.keepSending(p, stream, last, lone) }) })
	})
}

func (c *counting) run(stream *txn.Stream, batch []*check.Counting, then func()) {
	if len(batch) == 0 {
		then()
		return
	}
	requests := make([]txn.Request, len(batch))
	for i, request := range batch {
		requests[i] = txn.Request{Proto: resp.RESP2, Exec: len(request.Counts) > 1}
		for _, count := range request.Counts {
			name := map[bool]string{true: "INCR", false: "GET"}[count.Adds]
			requests[i].Commands = append(requests[i].Commands, command.Words(name, fmt.Sprint(c.prefix, count.Key)))
		}
	}
	stream.Run(requests, func(results []txn.Result) {
		for i, r := range results {
			c.take(batch[i], r)
		}
		c.run(stream, batch[len(results):], then)
	})
}

func (c *counting) take(request *check.Counting, r txn.Result) {
	if errors.Is(r.Err, router.ErrNotApplied) {
		request.Outcome = check.Refused
	}
	if request.End = c.now; r.Err != nil {
		return
	}
	reply, err := command.Reply(r.Reply)
	words := appendWords(nil, reply)
	if err != nil || len(words) != len(request.Counts) {
		fail("a reply does not parse", "%+v: %q", *request, r.Reply)
	}
	request.Outcome = check.Done
	for i, word := range words {
		request.Counts[i].Value, _ = strconv.Atoi(word) // a nil is zero
	}
}
