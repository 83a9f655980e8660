package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestTheReplacementsOfAPoolJoinDifferentCells(t *testing.T) {
	const mostSeeds = 2
	for seed := range uint64(20 * mostSeeds) {
		w := newTown(t)
		w.startCells(2, cluster.Format8)
		w.pass(20 * time.Second)
		seeds := []string{w.nodes[1].Self().Addr, w.nodes[1+seed/4%mostSeeds].Self().Addr}
		lost := []*Node{w.nodes[3], w.nodes[8]}
		for _, n := range lost {
			w.stop(n)
		}
		var fresh []*Node
		for i, dead := range lost {
			env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(seed, uint64(i))), Log: slog.New(slog.DiscardHandler)}
			options := Options{Machine: cluster.Machine{Addr: fmt.Sprint("new", i), Pool: dead.Self().Pool, Formats: dead.Self().Formats}, Seeds: seeds[i:][:1], Memory: budget.ForNode(32 << 20)}
			n, err := New(options, env, disk.Contents{}, w.now)
			if err != nil {
				t.Fatal(err)
			}
			w.nodes, fresh = append(w.nodes, n), append(fresh, n)
			w.pass(time.Duration(seed%4) * time.Second)
		}
		if w.pass(20 * time.Second); fresh[0].host == nil || fresh[1].host == nil || fresh[0].Self().Cell == fresh[1].Self().Cell {
			t.Errorf("seed %d: they are in cells %d and %d", seed, fresh[0].Self().Cell, fresh[1].Self().Cell)
		}
	}
}

func TestASeedChoosesTheCellItselfIfItsReferralsGoUnanswered(t *testing.T) {
	w := newTown(t)
	w.startCells(2, cluster.Format8)
	w.pass(20 * time.Second)
	env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
	options := Options{Machine: cluster.Machine{Addr: "new", Pool: "a", Formats: cluster.BuildFormats}, Seeds: []string{w.nodes[6].Self().Addr}, Memory: budget.ForNode(32 << 20)}
	n, err := New(options, env, disk.Contents{}, w.now)
	if err != nil {
		t.Fatal(err)
	}
	w.nodes = append(w.nodes, n)
	w.pass(30*time.Second, func() {
		w.mail = slices.DeleteFunc(w.mail, func(l letter) bool {
			return slices.ContainsFunc(l.frame.Control, func(c wire.Control) bool { _, referral := c.(*wire.Relay); return referral })
		})
	})
	if n.host == nil {
		t.Error("it has not joined")
	}
}

func TestAMachineThatWaitsForItsCellSaysSoAndOutlivesItsSeeds(t *testing.T) {
	w := newTown(t)
	w.startCells(2, cluster.Format8)
	w.pass(20 * time.Second)
	seed := w.nodes[6]
	env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
	options := Options{Machine: cluster.Machine{Addr: "new", Pool: seed.Self().Pool, Formats: cluster.BuildFormats}, Seeds: []string{seed.Self().Addr}, Memory: budget.ForNode(32 << 20)}
	n, err := New(options, env, disk.Contents{}, w.now)
	if err != nil {
		t.Fatal(err)
	}
	w.nodes = append(w.nodes, n)
	if w.pass(2 * time.Second); !strings.Contains(fmt.Sprint(n.joining.trouble()), "choosing its cell") {
		t.Errorf("it says: %v", n.joining.trouble())
	}
	w.stop(seed)
	if w.pass(30 * time.Second); n.host == nil {
		t.Error("it has not joined")
	}
}

// No machine has died, so no cell needs this one more than another.
func TestOpenBugANewMachineWaitsLongForItsCell(t *testing.T) {
	w := newTown(t)
	w.startCells(2, cluster.Format8)
	w.pass(20 * time.Second)
	seed := w.nodes[6].Self()
	env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
	options := Options{Machine: cluster.Machine{Addr: "new", Pool: seed.Pool, Formats: cluster.BuildFormats}, Seeds: []string{seed.Addr}, Memory: budget.ForNode(32 << 20)}
	n, err := New(options, env, disk.Contents{}, w.now)
	if err != nil {
		t.Fatal(err)
	}
	w.nodes = append(w.nodes, n)
	if w.pass(10 * time.Second); n.host == nil {
		t.Skip("expected to fail: it has no cell after 10 s (journal/bugs/newcomer-waits-for-its-cell.md)")
	}
}
