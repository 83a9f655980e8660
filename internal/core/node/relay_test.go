package node

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAnyMachinePassesOnADrain(t *testing.T) {
	w := newTown(t)
	w.startCells(1, cluster.Format8)
	via, target := w.nodes[0], w.nodes[1]
	for _, cancel := range []bool{false, true} {
		w.order(via, &wire.Relay{From: 99, To: target.Self().ID, Drain: &wire.Drain{Cancel: cancel}})
		if w.pass(time.Second); target.Self().Draining == cancel || via.Self().Draining {
			t.Errorf("cancel %t: it drains: %t, and the other: %t", cancel, target.Self().Draining, via.Self().Draining)
		}
	}
}

func TestALateDrainDoesNotUndoItsCancel(t *testing.T) {
	for _, arrivedOnce := range []bool{false, true} {
		w := newTown(t)
		w.startCells(1, cluster.Format8)
		via, target := w.nodes[0], w.nodes[1]
		drain := &wire.Relay{From: 99, To: target.Self().ID, Drain: &wire.Drain{After: target.Self().Version}}
		if arrivedOnce {
			w.order(via, drain)
			if w.pass(time.Second); !target.Self().Draining {
				t.Error("it does not drain")
			}
		}
		w.order(target, &wire.Drain{Cancel: true, After: target.Self().Version})
		w.order(via, drain)
		if w.pass(time.Second); target.Self().Draining {
			t.Errorf("it drains after the cancel; it had done so before: %t", arrivedOnce)
		}
	}
}

type promptDisk struct{ *town }

func (promptDisk) SaveIdentity(_ []byte, done func()) { done() }

func TestAnOperatorsQuestionsToThePlannerGoThroughAnotherMachineAndBack(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0)}
	atlas := atlasOf(cluster.Format8, table)
	w.start(table[0], table, atlas).env.Disk = promptDisk{w}
	other := w.start(table[1], table, atlas)
	w.pass(time.Second)
	w.order(other, &wire.Relay{From: 99, To: 1, MapQuery: &wire.MapQuery{}})
	w.order(other, &wire.Relay{From: 99, To: 1, SetStandbys: &wire.SetStandbys{}})
	var page, done bool
	w.pass(time.Second, func() {
		for _, l := range w.mail {
			for _, c := range l.frame.Control {
				if relay, ok := c.(*wire.Relay); ok && l.to.ID == 99 && l.frame.From == 2 && relay.From == 1 {
					page, done = page || relay.MapReply != nil, done || relay.Done != nil
				}
			}
		}
	})
	if !page || !done {
		t.Errorf("the operator has the map: %t, and the order's answer: %t", page, done)
	}
}
