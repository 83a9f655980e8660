package transport

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func machine(i int) cluster.Contact {
	return cluster.Contact{ID: cluster.NodeID(1 + i), Addr: fmt.Sprintf("127.0.0.1:%d", 1+i)}
}

// outlast has a frame for each of some dead machines every 100 ms, and returns the dials that this causes.
func outlast(o *outages, dead int, from time.Time, lasting time.Duration) (dials int) {
	dialling := make([]time.Time, dead)
	for now := from; now.Sub(from) < lasting; now = now.Add(100 * time.Millisecond) {
		for i := range dead {
			if !now.Before(dialling[i]) && o.wait(machine(i), 0, now) == 0 {
				dials, dialling[i] = dials+1, now.Add(dialTimeout)
				o.fail(machine(i), 0, now, dialling[i])
			}
		}
	}
	return dials
}

func TestDeadMachinesSoonCostFewDials(t *testing.T) {
	for _, dead := range []int{1, 31, 200} {
		var o outages
		start := time.Now()
		first := outlast(&o, dead, start, 10*time.Minute)
		later := outlast(&o, dead, start.Add(10*time.Minute), time.Minute)
		if t.Logf("%d dead: %d dials in ten minutes, then %d in one", dead, first, later); later == 0 || later > 3*60 {
			t.Errorf("want some, and under three a second")
		}
	}
}

func TestWhatEndsTheWaitForADial(t *testing.T) {
	start := time.Now()
	now := start.Add(time.Minute)
	const dead, slow = 31, 40
	for name, c := range map[string]struct {
		event func(*outages)
		to    cluster.Contact
		news  uint64
		waits bool
	}{
		"nothing":                    {to: machine(0), waits: true},
		"news":                       {to: machine(0), news: 1},
		"a new address":              {to: cluster.Contact{ID: machine(0).ID, Addr: machine(slow).Addr}},
		"a new node at that address": {to: cluster.Contact{ID: machine(slow).ID, Addr: machine(0).Addr}},
		"it speaks":                  {to: machine(0), event: func(o *outages) { o.end(routeKey(machine(0)), now) }},
		"a partition heals":          {to: machine(0), event: func(o *outages) { o.end(routeKey(machine(1)), now) }},
		"another's hiccup ends": {to: machine(0), waits: true, event: func(o *outages) {
			o.fail(machine(slow), 0, now.Add(-dialTimeout), now)
			o.end(routeKey(machine(slow)), now)
		}},
	} {
		var o outages
		for i := range dead {
			o.fail(machine(dead-1-i), 0, start, now)
		}
		if c.event != nil {
			c.event(&o)
		}
		if wait := o.wait(c.to, c.news, now.Add(redialPause)); (wait > 0) != c.waits {
			t.Errorf("after %s it waits %v", name, wait)
		}
	}
}

func TestAPeerThatIsOutIsDialledOnlyOnNews(t *testing.T) {
	node, gateway := newEnd(t, 100, "127.0.0.1:0", ""), newEnd(t, 200, "", "")
	now := time.Now()
	gateway.outages.byPeer = map[cluster.Contact]outage{routeKey(node.contact): {addr: node.contact.Addr, failed: now, due: now.Add(time.Hour)}}
	gateway.say(node.contact, 1, nil)
	gateway.Send(node.contact, &wire.Frame{Header: wire.Header{From: 200, To: 100}, ToNews: 1, Replies: []wire.Reply{{Seq: 2}}})
	if got := node.hear(t); got.Seq != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestHandshakesTakeTurns(t *testing.T) {
	// It accepts connections, and greets none.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var accepting sync.WaitGroup
	defer accepting.Wait()
	defer listener.Close()
	accepted := make(chan net.Conn, 2*maxDials)
	accepting.Go(func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			accepted <- c
		}
	})
	gateway := newEnd(t, 1000, "", "")
	for i := range cap(accepted) {
		gateway.say(cluster.Contact{ID: machine(i).ID, Addr: listener.Addr().String()}, 0, nil)
	}
	eventually(t, "every turn is taken", func() bool { return len(gateway.dialTurns) == maxDials })
	for range cap(accepted) {
		(<-accepted).Close() // which lets the next one in
	}
	eventually(t, "every turn is given back", func() bool { return len(gateway.dialTurns) == 0 })
}

func TestOnlyAConnectionThatIsStuckAloneIsBypassed(t *testing.T) {
	var w stuckWatch
	a, b, now := new(conn), new(conn), time.Now()
	if !w.alone(a, now) {
		t.Error("the first is not alone")
	}
	for i := range 100 {
		if now = now.Add(stuckCheck); w.alone([]*conn{b, a, a}[i%3], now) {
			t.Fatal("one of two is alone")
		}
	}
	if !w.alone(b, now.Add(stuckTimeout)) {
		t.Error("the one that is left is not alone")
	}
}
