package audit

import (
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// A fleet with these flags has two machines in pool-1, and one in each of its other four pools.
// Those four hold every shard throughout, whatever the planner does. The fifth voter of each shard can move between the pair.
var fleetWithAPair = cmd("--nodes", "6", "--pools", "5")

const pairsPool = "pool-1"

// fullerOfPair returns the machine of the pair that has more replicas, and how many.
func (c *cluster) fullerOfPair() (id string, replicas int) {
	held := c.holdings()
	for _, other := range c.ids(pairsPool) {
		if held[other].Replicas > replicas {
			id, replicas = other, held[other].Replicas
		}
	}
	return id, replicas
}

// beginDrain returns as soon as a machine has lost one of its replicas.
func (c *cluster) beginDrain(id string, replicas int) {
	_, _ = c.operate("drain", id, "--timeout", "100ms") // it gives up waiting, and the machine goes on draining
	await(c.t, "a replica to leave "+id, time.Minute, func() bool { return c.holdings()[id].Replicas < replicas })
}

func (c *cluster) cancelDrain(id string) {
	await(c.t, "the drain of "+id+" to be called off", time.Minute, func() bool {
		_, err := c.operate("drain", id, "--cancel")
		return err == nil
	})
}

// replicasAtLastStart is how many a machine found on its disk.
func (c *cluster) replicasAtLastStart(id string) int {
	log, err := os.ReadFile(c.machine(id).Log)
	must(c.t, err)
	starts := regexp.MustCompile(`serving.* replicas=(\d+)`).FindAllSubmatch(log, -1)
	replicas, err := strconv.Atoi(string(starts[len(starts)-1][1]))
	must(c.t, err)
	return replicas
}

// keepMoving drains the machines of the pair in turn, until it is stopped. It then returns how many drains ended.
func (c *cluster) keepMoving() (stop func() (drains int)) {
	var stopped atomic.Bool
	var mover sync.WaitGroup
	pair, drains := c.ids(pairsPool), 0
	mover.Go(func() {
		for ; !stopped.Load(); drains++ {
			for _, flag := range []string{"--timeout=80s", "--cancel"} {
				if out, err := c.operate("drain", pair[drains%2], flag); err != nil {
					c.t.Errorf("drain %s %s: %v: %s", pair[drains%2], flag, err, out)
					return
				}
			}
		}
	})
	stop = func() int {
		stopped.Store(true)
		mover.Wait()
		return drains
	}
	c.t.Cleanup(func() { stop() })
	return stop
}
