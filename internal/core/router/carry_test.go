package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestACarriedPollMayQueueOnBothItsRoundTrips(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		trip               time.Duration
		carried, congested bool
	}{{80 * ms, false, true}, {80 * ms, true, false}, {150 * ms, true, true}} {
		fl := &fleet{cells: []*cell{{}}, now: cluster.Now{Mono: time.Minute}}
		p := &peer{Machine: cluster.Machine{ID: 1}, heard: time.Second, tick: 5 * ms, path: path{ms, time.Minute}}
		f := &wire.Frame{Replies: []wire.Reply{{Seq: 1, Stamp: wire.StampAt(time.Minute - c.trip)}}}
		if c.carried {
			f.Replies = append(f.Replies, wire.Reply{Seq: 1, From: 2})
		}
		if fl.timeAnswers(p, f); fl.cells[0].delays.congested() != c.congested {
			t.Errorf("%+v: the queueing is %v", c, fl.cells[0].delays.queueing)
		}
	}
}
