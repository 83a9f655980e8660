package autoscale

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// addSeeds starts on-demand machines in a pool, which need not be a group, and tells the loops of them.
func (w *world) addSeeds(pool string, count int, loops []*Loop) (seeds []*machine) {
	for i := range count {
		addr := fmt.Sprintf("127.0.0.%d:7000", i+1)
		node := cluster.Machine{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("seed", i), Addr: addr, Pool: cluster.PoolID(pool), OnDemand: true}
		seeds = append(seeds, &machine{MachineStatus: wire.MachineStatus{Machine: node, Replicas: 9}, joins: time.Now()})
		for _, loop := range loops {
			loop.Seeds = append(loop.Seeds, addr, addr) // a repeat is no further seed
		}
	}
	w.machines = append(w.machines, seeds...)
	return seeds
}

func TestOnDemandMachinesStandInForLostSeedsUntilTheyReturn(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		seeds := w.addSeeds("seeds", 5, loops)
		w.run(time.Hour, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 0)

		seeds[0].Silent = true
		seeds[1].ends = time.Now() // and the cluster has forgotten it
		w.run(20*time.Second, loops...)
		w.want(4, 4, 4, 4, 4, 4, 1, 1, 0)
		plan := w.run(2*time.Hour, append(loops, &Loop{Policy: w.newLoop().Policy, Cluster: w, Cloud: w, Seeds: loops[0].Seeds, Tell: func(Step) {}})...)
		w.want(4, 4, 4, 4, 4, 4, 1, 1, 0)
		if plan.LostSeeds != 2 || w.bought != 2 {
			t.Errorf("%d seeds count as lost, and %d machines were bought, for 2", plan.LostSeeds, w.bought)
		}

		seeds[0].Silent = false
		w.run(20*time.Minute, loops...)
		w.want(4, 4, 4, 4, 4, 4, 1, 0, 0)
	})
}

func TestASeedThatItsGroupReplacesGetsNoSecondStandIn(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.group("steady2").Size, w.group("steady2").Min = 2, 2
		seeds := w.addSeeds("steady2", 2, loops)
		seeds[0].ends = time.Now()
		w.run(time.Hour, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 2)
	})
}

func TestASeedThatIsReachedAtAnotherAddressIsNotLost(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.addSeeds("seeds", 2, loops)[0].Addr = "127.0.1.1:7000"
		w.run(time.Hour, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 0)
	})
}

func TestNoMachineIsDrainedWhileASeedsNameDoesNotResolve(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.group("steady0").Size = 2
		loops[0].Seeds = []string{"no..name:7000"} // which is refused before any server is asked
		_, err := w.runDespiteErrors(2*time.Hour, loops[0])
		w.want(4, 4, 4, 4, 4, 4, 2, 0, 0)
		if err == nil || !strings.Contains(err.Error(), "no..name") {
			t.Errorf("a round gives %v", err)
		}
	})
}

func TestASeedThatRestartsIsNotEnded(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.group("steady2").Size = 1
		seed := w.addSeeds("steady2", 1, loops)[0]
		seed.Deadline, seed.Replicas = 1, 0
		w.run(time.Minute, loops...)
		seed.Deadline, seed.Silent, seed.Gone = 0, true, true
		w.run(10*time.Minute, loops...)
		if !slices.Contains(w.machines, seed) || seed.Retired {
			t.Error("the seed was retired or ended")
		}
	})
}
