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
)

func TestTheReplacementsOfAPoolJoinDifferentCells(t *testing.T) {
	for seed := range uint64(20) {
		w := newTown(t)
		w.startCells(2, cluster.Format3)
		w.pass(20 * time.Second)
		seedAddr, lost := w.nodes[1].Self().Addr, []*Node{w.nodes[3], w.nodes[8]}
		for _, n := range lost {
			w.stop(n)
		}
		var fresh []*Node
		for i, dead := range lost {
			env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(seed, uint64(i))), Log: slog.New(slog.DiscardHandler)}
			options := Options{Machine: cluster.Machine{Addr: fmt.Sprint("new", i), Pool: dead.Self().Pool}, Seeds: []string{seedAddr}, Memory: budget.ForNode(32 << 20)}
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
