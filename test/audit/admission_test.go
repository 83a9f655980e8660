package audit

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// What the manual lets a lone command and a pipeline of writes wait before a refusal, less a timer's error.
const loneWait, pipelineWait = 140 * time.Millisecond, 2500*time.Millisecond*3/4 - 10*time.Millisecond

// A node has this share of a processor. With the second, a cell cannot serve thousands of callers within a second.
const slowShare, overloadedShare = "0.25", "0.05"

// throttle makes machines' packets late, which a gateway cannot tell from queues, and takes most of their processors.
func (c *cluster) throttle(share string, ids []string) (undo func()) {
	c.t.Logf("%5.1fs throttle %v", c.now().Seconds(), ids)
	for _, id := range ids {
		c.sim("slow", "--machine", id, "--cpu", share, "--delay", "50ms")
	}
	return func() {
		left := c.ids("spot")
		c.do("slow", slices.DeleteFunc(ids, func(id string) bool { return !slices.Contains(left, id) })...)
	}
}

// overload has lone commands offer far more than a throttled cell answers, beside pipelines, while something happens.
func (c *cluster) overload(meanwhile func()) {
	many, few := c.newLists("many", 2048), c.newLists("few", 512)
	undo := c.throttle(overloadedShare, c.ids("spot"))
	lone, pipelines := c.startCrowd(c.addr, "lone commands", many, 8000, 1), c.startCrowd(c.addr, "pipelines", few, 16, 8)
	time.Sleep(5 * time.Second)
	meanwhile()
	await(c.t, "writes to be saved under overload", 30*time.Second, lone.gains(1000))
	lone.end(c.t, loneWait)
	pipelines.end(c.t, pipelineWait)
	if len(pipelines.refusals) > int(pipelines.saved.Load()) {
		c.t.Error("pipelines were refused more than served")
	}
	if len(lone.refusals) < 1000 {
		c.t.Error("unfinished: the cell was not overloaded")
	}
	undo()
}

// A refused write never shows, and only lone commands are refused soon.
func TestOverloadRefusesCleanly(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--nodes", "6")
	c.overload(func() { time.Sleep(5 * time.Second) })
	c.judge(nil)
}

// The cell must elect and promote while the overload lasts.
func TestOverloadDuringASilentLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.overload(func() {
		c.reclaim("0s", "pool-1")
		c.heal()
	})
	c.judge(nil)
}

// Clients that wait for each answer offer no more than the cell serves, so they are only slowed.
func TestClosedLoopsAreSlowedNotRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--nodes", "6")
	few, many := c.newLists("few", 512), c.newLists("many", 4096)
	var tagged []string
	for tag := range tags {
		tagged = append(tagged, c.newLists(key(tag, "pairs"), 64)...)
	}
	undo := c.throttle(slowShare, c.ids("spot"))
	serve := func(crowds ...*crowd) {
		time.Sleep(15 * time.Second)
		for _, w := range crowds {
			w.end(t, replyTimeout)
			if w.saved.Load() < 500 {
				t.Errorf("%s were hardly served", w.name)
			}
		}
	}
	serve(c.startCrowd(c.addr, "lone commands", few, 50, 1), c.startCrowd(c.addr, "pipelines", many, 4, 500))
	// Only these have more calls in flight than the cell's window holds.
	serve(c.startCrowd(c.addr, "short pipelines", tagged, 2000, 2))
	undo()
	c.judge(nil)
}

// One of three cells is overloaded. No request to the others may fail.
func TestOverloadStaysInItsCell(t *testing.T) {
	t.Parallel()
	c := startCells(t)
	// Any two shards of a cell of six machines share a voter.
	first, inCell := c.locate(0).Voters, map[int]bool{}
	var lists, machines []string
	for tag := range tags {
		if voters := c.locate(tag).Voters; len(without(voters, first...)) < len(voters) {
			inCell[tag], machines = true, append(machines, voters...)
			lists = append(lists, c.newLists(key(tag, "many"), 32)...)
		}
	}
	undo, began := c.throttle(overloadedShare, slices.Compact(slices.Sorted(slices.Values(machines)))), c.now()
	w := c.startCrowd(c.addr, "lone commands", lists, 4000, 1)
	time.Sleep(10 * time.Second)
	w.end(t, loneWait)
	undo()
	c.judge(nil)
	others := &traffic{t: t, history: slices.DeleteFunc(slices.Clone(c.history), func(o op) bool { return inCell[o.tag] || strings.Contains(o.key, "many") })}
	p99, _, failed := others.between(began, began+10*time.Second)
	if t.Logf("the other cells had a p99 of %v", p99); len(failed) > 0 {
		t.Errorf("%d of their requests failed: %v", len(failed), failed[:min(5, len(failed))])
	}
	if len(w.refusals) < 1000 {
		t.Error("unfinished: the cell was not overloaded")
	}
}
