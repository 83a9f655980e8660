package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/node"
)

func TestClocksThatJumpedBeforeANoticeDoNotOutliveIt(t *testing.T) {
	const notice, jump = 30 * time.Second, 20 * time.Second
	inFleet(t, 1, 5, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.pools = 0, 5
		w.foundAndSettle()
		w.setAllClocks(jump)
		w.pass(10 * time.Second)
		for _, m := range w.voters(0)[:3] {
			at := m.process.clocks().Wall.Add(notice - jump)
			m.process.post(func() { m.node.Notify(node.Notice{Doomed: true, Left: notice - jump, At: at}) })
		}
		if w.pass(notice - time.Second); !w.ledger(0).newest().Parked() {
			t.Error("a second before the deadline the shard is not parked")
		}
		standsUntilWithdrawn(t, w)
	})
}

func TestANoticeThatComesWhileTheClocksAreBackIsHeededInTime(t *testing.T) {
	const notice, step = node.LongestNotice, time.Minute
	inFleet(t, 1, 5, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.pools = 0, 5
		w.foundAndSettle()
		w.setAllClocks(-step)
		w.pass(10 * time.Second)
		doomed := w.voters(0)[:3]
		notifyDated(doomed, doomed[0].process.clocks().Wall.Add(step+notice), false)
		if w.pass(notice - time.Second); !w.ledger(0).newest().Parked() {
			t.Error("a second before the deadline the shard is not parked")
		}
		w.setAllClocks(0)
		standsUntilWithdrawn(t, w)
	})
}

func TestANoticeAfterATrueCorrectionIsNotDueEarly(t *testing.T) {
	inFleet(t, 1, 5, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.pools = 0, 5
		w.foundAndSettle()
		w.setAllClocks(-5 * time.Minute)
		w.pass(10 * time.Second)
		doomed := w.voters(0)[:3]
		notifyDated(doomed, doomed[0].process.clocks().Wall.Add(node.LongestNotice), false)
		if w.pass(node.LongestNotice - 4*time.Second); w.ledger(0).newest().Parked() {
			t.Error("the shard has parked early")
		}
	})
}
