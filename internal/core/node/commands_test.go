package node

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestANewcomerToALostCellNamesAllItsMachinesAtOnce(t *testing.T) {
	var lost []cluster.Machine
	for id := range cluster.NodeID(2 * cluster.BriefContacts) {
		lost = append(lost, citizen(id+2, 0))
	}
	if d := newTown(t).start(citizen(1, 0), nil, atlasOf(cluster.Format8, lost)).describe(); len(d.Silent) != len(lost) {
		t.Errorf("it names %d of %d", len(d.Silent), len(lost))
	}
}

func TestANodeFetchesTheStatusForOneWhoCannotReachThePlanner(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0)}
	atlas := atlasOf(cluster.Format8, table)
	w.start(table[0], table, atlas)
	other := w.start(table[1], table, atlas)
	w.pass(time.Second)
	w.order(other, &wire.StatusQuery{Relay: true})
	var planner cluster.NodeID
	w.pass(time.Second, func() {
		for _, l := range w.mail {
			for _, c := range l.frame.Control {
				if status, ok := c.(*wire.CellStatus); ok && l.to.ID == 99 {
					planner = status.Planner
				}
			}
		}
	})
	if planner != 1 {
		t.Errorf("the operator has the status of planner %v", planner)
	}
}

func (w *town) startOn(contents disk.Contents) *Node {
	env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
	n, err := New(Options{Machine: cluster.Machine{Pool: "1"}, Memory: budget.ForNode(32 << 20)}, env, contents, w.now)
	if err != nil {
		w.t.Fatal(err)
	}
	return n
}

func TestAReplicaSaysThatItHasHadNoLeaderSinceItsStart(t *testing.T) {
	if !newTown(t).startOn(stoppedDisk()).Replicas()[0].Facts().Unled {
		t.Error("it passes for one that has run throughout")
	}
}

func TestAShardWithTwoHistoriesTakesNoRequest(t *testing.T) {
	for _, halted := range [][]cluster.ShardID{nil, {0}} {
		w := newTown(t)
		n := w.startOn(stoppedDisk())
		w.order(n, &wire.ReportAck{Halted: halted})
		n.Receive(&wire.Frame{Header: wire.Header{Cluster: 7, From: 99, To: 1}, Requests: []wire.Request{{Seq: 1, Inquiry: true}}})
		n.out.Flush()
		if answered := slices.ContainsFunc(w.mail, func(l letter) bool { return l.to.ID == 99 }); answered != (halted == nil) {
			t.Errorf("with %v halted, answered: %t", halted, answered)
		}
	}
}

func TestAHaltEndsOnThePlannersWord(t *testing.T) {
	w := newTown(t)
	n := w.startOn(stoppedDisk())
	w.order(n, &wire.ReportAck{Halted: []cluster.ShardID{0, 1}})
	if w.order(n, &wire.ReportAck{Resumed: []cluster.ShardID{0}}); n.halts(0) || !n.halts(1) {
		t.Errorf("it halts %v", n.reporting.halted)
	}
}

func TestASurvivorThatWasPausedVouchesOnlyOnceItHasHeardAMajority(t *testing.T) {
	w := newTown(t)
	n := w.startOn(stoppedDisk())
	hear := func(after time.Duration) {
		w.now = cluster.Now{Mono: w.now.Mono + after, Wall: w.now.Wall.Add(after)}
		n.Advance(w.now)
		heartbeat := wire.ShardMessage{Kind: wire.Heartbeat, From: 2, To: 1, Term: 2}
		n.Receive(&wire.Frame{Header: wire.Header{Cluster: 7, From: 2, To: 1, Wall: w.now.Wall}, Shard: []wire.ShardMessage{heartbeat}})
	}
	for _, step := range []struct {
		what    string
		after   time.Duration
		vouches bool
	}{
		{"with a leader", time.Second, true},
		{"on a frame that waited out a pause", 3 * time.Second, false},
		{"on a later one", 1500 * time.Millisecond, true},
	} {
		hear(step.after)
		w.order(n, &wire.Inspect{Shards: []cluster.ShardID{0}})
		n.out.Flush()
		i := slices.IndexFunc(w.mail, func(l letter) bool { return l.to.ID == 99 })
		if got := w.mail[i].frame.Control[0].(*wire.Inspection); got.Replicas[0].Unled == step.vouches {
			t.Errorf("%s it answers %+v", step.what, got)
		}
		w.mail = nil
	}
}
