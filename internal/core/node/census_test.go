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
