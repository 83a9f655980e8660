package node

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// endless is a disk and workers that finish nothing.
type endless struct {
	seedWorld
	eval.Pool
}

type anyRows struct{ disk.Snapshot }

func (anyRows) Limit(int, func())                              {}
func (*endless) Snapshot(rows.Span) disk.Snapshot              { return anyRows{} }
func (*endless) Append([]disk.LogRecord, func())               {}
func (*endless) Go(eval.Lane, func(eval.Evaluator), func())    {}
func (*endless) Evaluate(call *eval.Call, _ []byte) (_ []byte) { call.Defer(eval.Light); return }

func TestOnlyASingleLongCallMakesADiskHung(t *testing.T) {
	const quick, long = time.Millisecond, 2 * hungAfter
	for _, c := range []struct{ read, write time.Duration }{{quick, quick}, {long, quick}, {quick, long}} {
		contents := stoppedDisk()
		state, _ := replica.DecodeState(contents.States[0])
		state.Config = cluster.NewConfig([]cluster.Machine{{ID: 1, Pool: "1"}, {ID: 2, Pool: "2"}, {ID: 3, Pool: "3"}, {ID: 4, Pool: "4"}, {ID: 5, Pool: "5"}})
		contents.States[0] = codec.Marshal(&state)
		w := &endless{}
		env := Env{Network: w, Disk: w, Evaluator: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
		env.LongestRead, env.LongestLogWrite = func() time.Duration { return c.read }, func() time.Duration { return c.write }
		n, err := New(Options{Machine: cluster.Machine{Pool: "1"}, Memory: budget.ForNode(32 << 20)}, env, contents, cluster.Now{Mono: time.Second, Wall: epoch})
		if err != nil {
			t.Fatal(err)
		}
		n.host.Resume(n.inquiry.stop.Mark)
		n.host.Inquiry = replica.Inquiry{}
		read := wire.Request{Body: []byte("a read of many cold rows")}
		read.Poll.Want = wire.WantValue
		n.host.Serving.Serve(9, &read)
		n.host.Flush()
		n.Advance(cluster.Now{Mono: time.Second + long, Wall: epoch})
		if n.host.Serving.ReadWait() != long || n.host.DiskWait() != long {
			t.Fatalf("a job has run for %v, and a batch has waited for %v", n.host.Serving.ReadWait(), n.host.DiskWait())
		}
		if n.tickHealth(); n.Self().Ailing != (max(c.read, c.write) == long) {
			t.Errorf("with single calls of %+v, ailing is %t", c, n.Self().Ailing)
		}
	}
}

func TestAHungWriteOfATableMakesAMachineAilingAndAPauseDoesNot(t *testing.T) {
	w := newTown(t)
	w.startCells(1, cluster.Format8)
	n, began := w.nodes[0], time.Duration(0)
	n.env.LongestTableWrite = func() time.Duration {
		if began == 0 {
			return 0
		}
		return w.now.Mono - began
	}
	want := func(ailing bool) func() {
		return func() {
			if n.Self().Ailing != ailing {
				t.Fatalf("with a write that has taken %v, ailing is %t", n.env.LongestTableWrite(), !ailing)
			}
		}
	}
	began = w.now.Mono - time.Minute // it spans a pause, and ends just after it
	w.pass(100*time.Millisecond, want(false))
	began = w.now.Mono
	w.pass(tablesHungAfter, want(false))
	w.pass(100 * time.Millisecond)
	w.pass(time.Minute, want(true))
	began = 0
	w.pass(time.Second, want(false))
}
