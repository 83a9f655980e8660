package detsim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/lab/check"
)

// With Options.Deep the pipeliners send long pipelines that share a few keys. They only append unique values and read,
// so the keys' last values show the order of every write, and the judge needs no search.

const (
	// deepKeys is as many as a digit can tell apart, which check.Transaction.Touches needs.
	deepKeys = 10
	// deepGroupCalls bounds the length of the values.
	deepGroupCalls = 600

	appendsMisplaced = "a deep pipeline's write is lost, doubled or out of order"
)

// currentDeepGroup returns one with room for another pipeline. Stories never get it, since they send other commands.
func (w *world) currentDeepGroup() *group {
	g := w.cross.groups[0]
	if g.deep && len(g.calls) <= deepGroupCalls {
		return g
	}
	g = w.drawDeepGroup()
	w.cross.groups = slices.Insert(w.cross.groups, 0, g)
	return g
}

func (w *world) drawDeepGroup() *group {
	g, tag := &group{deep: true}, 0
	for i := range pick(w, 3, 6, deepKeys, deepKeys) {
		if i == 0 || w.chance(0.9) {
			tag = w.rand.IntN(1000)
		}
		key := fmt.Sprintf("{x%d}%d-%d", tag, w.traffic.clock, i)
		g.keys = append(g.keys, key)
		g.shards = append(g.shards, w.shardOf(key))
	}
	w.traffic.clock++
	return g
}

// drawDeepPipeline mixes short pipelines and transactions with the long ones, since each kind takes another way to the shards.
func (w *world) drawDeepPipeline(g *group) (calls []*crossCall) {
	keys := g.keys
	if w.chance(0.3) {
		keys = w.someKeys(g)
	}
	reads, wrapped := pick(w, 0, 0.3, 0.7, 0.95), pick(w, 0, 0, 0.05, 0.5)
	for range pick(w, 1, 3, 8, 16, 16, 40, 100) {
		call, commands := callOf(alone), 1
		if w.chance(wrapped) {
			call.wrapping, commands = pick(w, inMulti, inMulti, inMulti, inScript), 2
		}
		if call.wrapping == inScript {
			call.undeclared = w.rand.IntN(3)
		}
		for range commands {
			words := []string{"GET", pick(w, keys...)}
			if !w.chance(reads) {
				words = []string{"APPEND", words[1], w.drawValue(g)}
			} else if w.chance(0.05) {
				words = []string{"MGET", words[1], pick(w, keys...)}
			}
			call.Commands = append(call.Commands, words)
		}
		calls = append(calls, call)
	}
	return calls
}

func (g *group) checkAppends() {
	var history []*check.Transaction
	for _, c := range g.calls {
		if c.Outcome != check.Refused {
			history = append(history, &c.Transaction)
		}
	}
	err := check.Appends(history)
	if err == nil {
		return
	}
	var lines []string
	for _, culprit := range err.Culprits {
		at := slices.IndexFunc(g.calls, func(c *crossCall) bool { return &c.Transaction == culprit })
		lines = append(lines, g.calls[at].String())
	}
	fail(appendsMisplaced, "%v in shards %v: %v\n%s", g.keys, g.shards, err, strings.Join(lines, "\n"))
}
