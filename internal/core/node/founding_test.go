package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// seedWorld is a seed's disk and network. It keeps each identity that is saved,
// and counts the Welcomes to a founding.
type seedWorld struct {
	disk.Disk
	identities [][]byte
	welcomed   int
}

func (*seedWorld) Shortage() error        { return nil }
func (*seedWorld) Damaged(rows.Span) bool { return false }
func (w *seedWorld) Free() int64          { return 1 << 40 }
func (w *seedWorld) SaveIdentity(identity []byte, _ func()) {
	w.identities = append(w.identities, identity)
}

func (w *seedWorld) Send(_ cluster.Contact, f *wire.Frame) {
	for _, c := range f.Control {
		if welcome, ok := c.(*wire.Welcome); ok && welcome.Founding {
			w.welcomed++
		}
	}
}

func TestASeedThatCrashesWhileFoundingWelcomesEveryCell(t *testing.T) {
	const applicants = 11
	start := func(w *seedWorld, identity []byte) *Node {
		env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
		options := Options{Machine: cluster.Machine{Addr: "seed", Pool: "0"}, Memory: budget.ForNode(32 << 20)}
		n, err := New(options, env, disk.Contents{Identity: identity}, cluster.Now{Mono: time.Second, Wall: epoch})
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	apply := func(n *Node) {
		for id := cluster.NodeID(1); id <= applicants; id++ {
			m := cluster.Machine{ID: id, Addr: id.String(), Pool: cluster.PoolID(fmt.Sprint(int(id) % 6)), Formats: cluster.BuildFormats}
			n.Receive(&wire.Frame{Header: wire.Header{From: id}, Control: []wire.Control{&wire.Join{Machines: []cluster.Machine{m}}}})
		}
	}
	before := &seedWorld{}
	seed := start(before, nil)
	apply(seed)
	if seed.onCreate(99, &wire.Create{Spec: cluster.Spec{ID: 7, Shards: 8, Cells: 2}}); len(before.identities) == 0 {
		t.Fatal("no cluster was founded")
	}
	for i, identity := range before.identities {
		after := &seedWorld{}
		seed = start(after, identity)
		seed.Advance(cluster.Now{Mono: 2 * time.Second, Wall: epoch})
		apply(seed)
		if seed.Flush(); after.welcomed != applicants {
			t.Errorf("after a crash at save %d, %d founders of %d were told of their shards", i+1, after.welcomed, applicants)
		}
	}
}

func TestAWaitingMachineIsKeptForOneFoundingAtATime(t *testing.T) {
	w := newTown(t)
	n := w.startOn(disk.Contents{})
	ask := func(c wire.Control) cluster.ID {
		n.Receive(&wire.Frame{Header: wire.Header{From: 99}, Control: []wire.Control{c}})
		return n.describe().Pledged
	}
	wait := func(d time.Duration) {
		w.now.Mono += d
		n.Advance(w.now)
	}
	if ask(&wire.Describe{Pledge: 7}) != 7 || ask(&wire.Describe{Pledge: 9}) != 7 || ask(&wire.Describe{Pledge: 9, Release: true}) != 7 {
		t.Fatal("it is not kept for the first that asked")
	}
	if n.founding.checkPledge(7) != nil || n.founding.checkPledge(9) == nil {
		t.Error("it would found another cluster than that")
	}
	if ask(&wire.Describe{Pledge: 7, Release: true}) != 0 || ask(&wire.Describe{Pledge: 9}) != 9 {
		t.Fatal("it is not released")
	}
	if wait(pledgeFor / 2); n.founding.checkPledge(9) == nil {
		t.Error("it would found a cluster on pledges that are about to lapse")
	}
	if wait(pledgeFor / 2); ask(&wire.Describe{Pledge: 7}) != 7 {
		t.Error("it is kept for good")
	}
}

const epoch = cluster.Millis(1_000_000)
