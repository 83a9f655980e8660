package detsim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// watchDates makes each frame between nodes late by up to some time. It fails the run if a node
// that is sure of the time is wrong about it, or has a lead, which would move every stored date.
func (w *world) watchDates(seed uint64, lateBy time.Duration) {
	const rounding = 2 * time.Millisecond
	random := rand.New(rand.NewPCG(seed, 1))
	late := &snare{}
	late.match = func(from, to *host, f *wire.Frame) bool {
		if w.machineAt(from) == nil || w.machineAt(to) == nil {
			return false
		}
		if off := f.Header.Wall.Sub(epoch.Add(w.now)); f.Header.Wall != 0 && !f.Header.Unsure && off.Abs() > rounding {
			fail("a node is sure of a wrong time", "%s is off by %v at %v", from.name, off, w.now)
		}
		for _, c := range f.Control {
			if ping, ok := c.(*wire.Ping); ok && ping.Lead != 0 {
				fail("the date has moved", "%s has a lead of %d at %v", from.name, ping.Lead, w.now)
			}
		}
		place := len(late.held)
		w.after(time.Duration(random.Int64N(int64(lateBy))), func() { late.held[place]() })
		return true
	}
	w.network.snares = append(w.network.snares, late)
}

// Busy processors delay the answers by which nodes set their clocks.
func TestLateFramesMoveNoDateWhileClocksAreRight(t *testing.T) {
	for seed := range uint64(12) {
		lateBy := []time.Duration{20 * time.Millisecond, 120 * time.Millisecond, 400 * time.Millisecond}[seed%3]
		t.Run(fmt.Sprint(seed, " ", lateBy), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 6*(1+int(seed%2)), 1+int(seed%2), 4, func(w *world) {
				w.setup.exactClocks = true
				w.watchDates(seed, lateBy)
				w.foundAndSettle()

				w.addThrough(w.running()[0], 3, anySpot)
				w.pass(5 * time.Second)

				all := w.running()
				for _, some := range [][]*machine{all[:2], all} {
					for _, m := range some {
						w.crash(m)
					}
					w.pass(3 * time.Second)
					for _, m := range some {
						w.boot(m)
					}
					w.pass(5 * time.Second)

					var resumes []func()
					for _, m := range some {
						resumes = append(resumes, m.process.pause(false))
					}
					w.pass(2 * time.Second)
					for _, resume := range resumes {
						resume()
					}
					w.pass(5 * time.Second)
				}
				w.wantDates(t, 0)
			})
		})
	}
}
