package node

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// A seed of another cell welcomes it with a table of one, so it has nobody to ask at first.
func TestANewNodeSoonKnowsByWhatTimeKeysExpire(t *testing.T) {
	for seed := range uint64(8) {
		w := newTown(t)
		w.startCells(2, cluster.Format8)
		w.pass(20 * time.Second)
		env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(seed, 0)), Log: slog.New(slog.DiscardHandler)}
		options := Options{Machine: cluster.Machine{Addr: "new", Pool: "z"}, Seeds: []string{w.nodes[1].Self().Addr}, Memory: budget.ForNode(32 << 20)}
		n, err := New(options, env, disk.Contents{}, w.now)
		if err != nil {
			t.Fatal(err)
		}
		w.nodes = append(w.nodes, n)
		if w.pass(time.Second); n.host == nil || !n.clock.Sure() || n.time.Sub(w.now.Wall).Abs() > time.Second {
			t.Errorf("seed %d: a second after its start it expires keys by %d, at %d", seed, n.time, w.now.Wall)
		}
	}
}

func TestANodeThatWakesAloneServesNoReadUntilItHearsTheTime(t *testing.T) {
	w := newTown(t)
	machines := []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0), citizen(4, 0), citizen(5, 0)}
	for _, m := range machines {
		w.start(m, machines, atlasOf(cluster.Format9, machines))
	}
	w.pass(10 * time.Second)
	all, sleeper := w.nodes, w.nodes[0]
	w.nodes = all[1:]
	w.pass(9 * time.Second)
	w.nodes = all[:1]
	w.pass(20*time.Second, func() {
		if !sleeper.census.awaited() {
			t.Fatalf("it serves reads by a time that is %v behind", all[1].time.Sub(sleeper.time))
		}
	})
	w.nodes = all
	if w.pass(20 * time.Second); sleeper.census.awaited() {
		t.Error("it serves no read, though it hears its peers")
	}
}
