package router

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestTally(t *testing.T) {
	attest := func(from cluster.NodeID, changes ...func(*answer)) answer {
		a := answer{from: from, term: 3, Attestation: wire.Attestation{Epoch: wire.Epoch{Version: 2, Token: 5}, Voters: 5, Written: 10, Time: 100}}
		for _, change := range changes {
			change(&a)
		}
		return a
	}
	value := func(a *answer) { a.value, a.index, a.Unexpired = []byte("v"), 10, 200 }
	leads := func(a *answer) { a.Leads = true }
	laterWrite := func(a *answer) { a.Written = 11 }
	laterTerm := func(a *answer) { a.term = 4 }
	pastExpiry := func(a *answer) { a.Time = 200 }
	for name, c := range map[string]struct {
		answers []answer
		settled bool
	}{
		"three agree":                        {[]answer{attest(1), attest(2, value), attest(3)}, true},
		"two are no majority":                {[]answer{attest(1, value, leads), attest(2)}, false},
		"one voter counts once":              {[]answer{attest(1, value), attest(2), attest(2)}, false},
		"no value":                           {[]answer{attest(1), attest(2), attest(3)}, false},
		"a write that the value lacks":       {[]answer{attest(1, value), attest(2), attest(3, laterWrite)}, false},
		"which a majority does not have":     {[]answer{attest(1, value), attest(2), attest(3, laterWrite), attest(4)}, true},
		"a log that is past the expiry":      {[]answer{attest(1, value), attest(2), attest(3, pastExpiry)}, false},
		"a later term without a write":       {[]answer{attest(1, value), attest(2), attest(3, laterTerm)}, true},
		"a leader of a hot key":              {[]answer{attest(1, value, leads, laterWrite), attest(2, laterWrite), attest(3, laterWrite)}, true},
		"a value as new as its leader":       {[]answer{attest(1, value), attest(2, leads, laterWrite, func(a *answer) { a.index = 10 }), attest(3, laterWrite)}, true},
		"a value behind its leader":          {[]answer{attest(1, value), attest(2, leads, laterWrite, func(a *answer) { a.index = 11 }), attest(3, laterWrite)}, false},
		"a deposed leader":                   {[]answer{attest(1, value, leads), attest(2), attest(3, laterWrite, laterTerm)}, false},
		"another configuration":              {[]answer{attest(1, value, leads), attest(2), attest(3, func(a *answer) { a.Epoch.Version++ })}, false},
		"a voter from before an admission":   {[]answer{attest(1, value, leads), attest(2), attest(3, func(a *answer) { a.Epoch.Token-- })}, false},
		"half of four voters is no majority": {[]answer{attest(1, value, func(a *answer) { a.Voters = 4 }), attest(2)}, false},
	} {
		var votes tally
		var settled bool
		for _, a := range c.answers {
			settled = votes.add(a) != nil
		}
		if settled != c.settled {
			t.Errorf("%s: settled %t, want %t", name, settled, c.settled)
		}
	}
}

// pollWorld has voters 1 and 2 in zone a, 3 and 4 in b, and 5 in c. The gateway is in b.
func pollWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	for i := range w.machines {
		w.machines[i].Zone = cluster.ZoneID("aabbcc"[i : i+1])
	}
	w.router.options.Zone = "b"
	w.run(time.Second)
	return w
}

// attest is a model voter's answer to a poll. Its value is its own id.
func (w *world) attest(id cluster.NodeID, q *wire.Request) *wire.Reply {
	reply := &wire.Reply{Status: wire.Attested, Term: w.term, Attestation: wire.Attestation{Voters: 5, Written: 9, Leads: id == w.leader}}
	if reply.Index = 9; slices.Contains(w.lagging, id) {
		reply.Index, reply.Attestation.Written = 8, 8
	}
	if q.Poll.Want == wire.WantValue {
		reply.Body = []byte{byte(id)}
	}
	return reply
}

func (w *world) poll() (server cluster.NodeID, e *ended) {
	e, start := &ended{}, w.now
	w.step(func() {
		w.router.Submit(Call{Body: []byte("body"), Done: func(r Result) { *e = ended{r, true, w.now - start} }})
	})
	for !e.done {
		w.run(ms)
	}
	if len(e.Body) == 1 {
		server = cluster.NodeID(e.Body[0])
	}
	return server, e
}

func TestAReadIsServedInTheGatewaysZoneInOneRoundTrip(t *testing.T) {
	w := pollWorld(t)
	if server, e := w.poll(); (server != 3 && server != 4) || e.took != w.delay || len(w.requests) != 3 {
		t.Errorf("node %d served after %v and %d requests; want 3 or 4 after %v and 3", server, e.took, len(w.requests), w.delay)
	}
}

func TestNoReadWaitsForOneMachine(t *testing.T) {
	const leastHedge = 2 * ms
	for dead := cluster.NodeID(1); dead <= 5; dead++ {
		w := pollWorld(t)
		w.dead[dead] = true
		if server, e := w.poll(); server == 0 || e.took > leastHedge+w.delay {
			t.Errorf("with node %d dead, node %d served after %v; want a voter within %v", dead, server, e.took, leastHedge+w.delay)
		}
	}
}

func TestAnUnansweredQuorumReadFailsWithinTheHold(t *testing.T) {
	w := pollWorld(t)
	for _, m := range w.machines {
		w.dead[m.ID] = true
	}
	_, e := w.poll()
	e.want(t, ErrNotApplied, DefaultHold)
}

func TestALaggingZoneReadsAtTheLeader(t *testing.T) {
	w := pollWorld(t)
	w.lagging = []cluster.NodeID{3, 4}
	w.dead[2], w.dead[5] = true, true
	if server, e := w.poll(); server != w.leader || e.took != 2*w.delay {
		t.Errorf("node %d served after %v; want the leader after two round trips", server, e.took)
	}
}

func TestTheNearestZoneIsFoundAndKept(t *testing.T) {
	var z zones
	for i := range 500 {
		z.observe("far", 2*ms)
		z.observe("near", ms+time.Duration(i%3)*ms/10)
		z.observe("as near", ms)
		if i > 0 && z.nearest != "near" {
			t.Fatalf("after %d rounds the nearest zone is %q", i, z.nearest)
		}
	}
}

func TestNoPollIsSettledByAnEarlierConfigurationThanTheRouterKnows(t *testing.T) {
	w := pollWorld(t)
	w.router.routes.shards[0].epoch++
	if w.poll(); w.router.counts.Polled != 0 || w.router.counts.AtLeader != 1 {
		t.Errorf("the read did not go on to the leader: %+v", w.router.counts)
	}
}

func TestOneSecondTryPassesOverTwoLateVoters(t *testing.T) {
	w := pollWorld(t)
	w.poll()
	w.router.fleet.cells[0].reactions.spend(100 * baseReactions)
	w.dead[2], w.dead[3] = true, true
	for range 5 {
		if server, e := w.poll(); server == 0 || e.took > 7*w.delay {
			t.Fatalf("node %d served after %v, with round trips of %v", server, e.took, w.delay)
		}
	}
}
