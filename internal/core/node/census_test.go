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

func TestANodeThatWakesAloneAnswersOnlyAsAShardsLastVoter(t *testing.T) {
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
	w.pass(20 * time.Second)
	sleeper.host.Found(0, cluster.NewConfig(machines))
	sleeper.host.Found(1, cluster.NewConfig(machines[:1]))
	w.pass(time.Second)
	w.endCheckpoint()
	answers := func(shard cluster.ShardID) bool {
		return !sleeper.census.awaited() && !sleeper.leavesReadsToOthers(shard)
	}
	if answers(0) {
		t.Error("it answers beside other voters, by a time that lacks its pause")
	}
	if !answers(1) {
		t.Error("it does not answer for a shard that has no other voter")
	}
	w.nodes = all
	if w.pass(20 * time.Second); !answers(0) {
		t.Error("it does not answer, though it hears its peers")
	}
}
