package detsim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// group is a few keys, mostly of different tags, that clients use together for a while.
// No call has keys of two groups, so each group's history is judged alone.
type group struct {
	keys   []string
	shards []cluster.ShardID
	db     command.DB
	// lists says that its keys are lists, and not strings.
	lists bool
	// deep says that its calls are those of deep.go.
	deep  bool
	calls []*crossCall
	// earlyBy is the world's.
	earlyBy time.Duration
}

func (w *world) drawGroup() *group {
	g, tag := &group{db: pick[command.DB](w, 0, 0, 3), lists: w.chance(0.4)}, 0
	for i := range pick(w, 2, 3, check.MaxKeys, check.MaxKeys) {
		if i == 0 || w.chance(0.8) {
			tag = w.rand.IntN(1000)
		}
		key := fmt.Sprintf("{x%d}%d-%d", tag, w.traffic.clock, i)
		g.keys, g.shards = append(g.keys, key), append(g.shards, w.shardOf(key))
	}
	w.traffic.clock++
	return g
}

func (g *group) shardOf(key string) cluster.ShardID { return g.shards[slices.Index(g.keys, key)] }

// wrapping is how a call's commands are made one.
type wrapping string

const (
	alone    wrapping = ""
	inMulti  wrapping = "MULTI "
	inScript wrapping = "EVAL "
)

// runAll makes the calls in ARGV, each behind its number of words.
const runAll = `local replies, at = {}, 1
while at <= #ARGV do
	local words = tonumber(ARGV[at])
	replies[#replies + 1] = redis.pcall(unpack(ARGV, at + 1, at + words))
	at = at + words + 1
end
return replies`

// crossCall is one request on a group's keys, as its client saw it.
type crossCall struct {
	check.Transaction
	wrapping wrapping
	// undeclared is how many of its last keys a script leaves out of KEYS.
	undeclared int
	// token is what its WATCH returned.
	token   []byte
	gateway string
	session cluster.NodeID
	start   time.Duration
	err     error
}

func (c *crossCall) writes() bool {
	return slices.ContainsFunc(c.Commands, func(words []string) bool {
		return !slices.Contains([]string{"GET", "MGET", "EXISTS", "LRANGE", "WATCH"}, words[0])
	})
}

func (c *crossCall) String() string {
	outcome, watched := strings.Join(c.Reply, " "), ""
	if c.err != nil {
		outcome = "error: " + c.err.Error()
	}
	if c.Watch != nil {
		watched = fmt.Sprint("after ", c.Watch.Commands[0], " ")
	}
	text := fmt.Sprintf("[%.6f, %.6f] %s %s%s%v -> %s", c.start.Seconds(), c.End.Seconds(), c.gateway, watched, c.wrapping, c.Commands, outcome)
	return strings.ReplaceAll(text, padding, "~")
}

func argsOf(words []string) (args command.Args) {
	for _, word := range words {
		args = append(args, []byte(word))
	}
	return args
}

// request returns the call as a gateway hands it to its coordinator.
func (c *crossCall) request(g *group) txn.Request {
	r := txn.Request{Proto: resp.RESP2, DB: g.db, Exec: c.wrapping == inMulti, Watches: c.token}
	if c.wrapping != inScript {
		for _, words := range c.Commands {
			r.Commands = append(r.Commands, argsOf(words))
		}
		return r
	}
	var keys, calls []string
	for _, words := range c.Commands {
		calls = append(append(calls, fmt.Sprint(len(words))), words...)
	}
	for _, key := range g.keys {
		if slices.Contains(calls, key) {
			keys = append(keys, key)
		}
	}
	keys = keys[:max(len(keys)-c.undeclared, 0)]
	r.Commands = []command.Args{argsOf(slices.Concat([]string{"EVAL", runAll, fmt.Sprint(len(keys))}, keys, calls))}
	return r
}

// watchCall returns the router's call for a WATCH of one key.
func (g *group) watchCall(key string, done func(router.Result)) router.Call {
	return router.Call{Write: true, Tag: cluster.Hash([]byte(key)), Body: command.Body(g.db.In(command.Words("_watch", key))), Done: done}
}

func callOf(how wrapping, commands ...[]string) *crossCall {
	return &crossCall{Transaction: check.Transaction{Commands: commands}, wrapping: how}
}

// read returns the command for all that a key holds.
func (g *group) read(key string) []string {
	if g.lists {
		return []string{"LRANGE", key, "0", "-1"}
	}
	return []string{"GET", key}
}

func (g *group) readAll() *crossCall {
	c := callOf(inMulti)
	for _, key := range g.keys {
		c.Commands = append(c.Commands, g.read(key))
	}
	return c
}

// someKeys returns two or more of the keys, in any order.
func (w *world) someKeys(g *group) []string {
	keys := slices.Clone(g.keys)
	w.rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:2+w.rand.IntN(len(keys)-1)]
}

// drawValue returns one that is written only once. Two long ones make a list too large for its key's row.
func (w *world) drawValue(g *group) string {
	if w.traffic.clock++; g.lists && w.chance(0.5) {
		return fmt.Sprint("v", w.traffic.clock, padding, check.Separator)
	}
	return fmt.Sprint("v", w.traffic.clock, check.Separator)
}

func (w *world) drawCrossRead(g *group) []string {
	keys := w.someKeys(g)
	if !g.lists && w.chance(0.4) {
		return append([]string{"MGET"}, keys...)
	}
	return pick(w, g.read(keys[0]), g.read(keys[0]), g.read(keys[0]), append([]string{"EXISTS"}, keys...))
}

func (w *world) drawCrossWrite(g *group) []string {
	keys, value := w.someKeys(g), w.drawValue(g)
	if w.chance(0.2) {
		return pick(w, []string{"DEL", keys[0]}, append([]string{"DEL"}, keys...), []string{"RENAME", keys[0], keys[1]},
			[]string{"COPY", keys[0], keys[1], "REPLACE"}, []string{"LSET", keys[0], "1000000", value})
	}
	if g.lists {
		return pick(w, []string{"RPUSH", keys[0], value}, []string{"RPUSH", keys[0], value}, []string{"LMOVE", keys[0], keys[1], "LEFT", "RIGHT"})
	}
	set := []string{pick(w, "MSET", "MSET", "MSET", "MSETNX")}
	for _, key := range keys {
		set = append(set, key, value)
	}
	return pick(w, set, set, []string{"APPEND", keys[0], value}, []string{"APPEND", keys[0], value}, []string{"SET", keys[0], value}, []string{"PERSIST", keys[0]})
}

func (w *world) drawCrossCall(g *group, how wrapping) *crossCall {
	c, reads, commands := callOf(how), pick(w, 0, 0.4, 1), 1
	if how != alone {
		commands = 2 + w.rand.IntN(3)
	}
	if how == inScript {
		c.undeclared = int(w.traffic.clock % 4)
	}
	for range commands {
		if w.chance(reads) {
			c.Commands = append(c.Commands, w.drawCrossRead(g))
		} else {
			c.Commands = append(c.Commands, w.drawCrossWrite(g))
		}
	}
	// It comes last, since the model lets a key expire only between calls.
	if !g.lists && reads < 1 && w.chance(0.1) {
		expires := w.now + w.between(time.Millisecond, time.Second)
		c.Commands[commands-1] = []string{"SET", pick(w, g.keys...), w.drawValue(g), "PXAT", fmt.Sprint(epoch.Add(expires))}
		c.Mortal = max((&operation{request: request{expires: expires}}).expiry().Earliest, 1)
	}
	return c
}

// drawPipeline returns calls to send together. Half the time that is only one.
func (w *world) drawPipeline(g *group) (calls []*crossCall) {
	if g.deep {
		return w.drawDeepPipeline(g)
	}
	if w.chance(0.5) {
		return []*crossCall{w.drawCrossCall(g, pick(w, alone, alone, inMulti, inMulti, inScript))}
	}
	// A script ends a batch, so only without them does a long pipeline become one transaction.
	rare := pick(w, alone, inMulti, inScript)
	for range 2 + w.rand.IntN(longestPipeline-1) {
		calls = append(calls, w.drawCrossCall(g, pick(w, alone, alone, alone, rare)))
	}
	return calls
}
