package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// Each script's fetch comes in the entry that commits the last one, which has deleted a key.
func TestAScriptDoesNotTakeTheLastOnesDeletionForAChange(t *testing.T) {
	scriptsInTurn(t, "if redis.call('DEL', key) == 0 then redis.call('SET', key, 1) end")
}

func TestAScriptsTrySharesAnEntryWithTheLastOnesCommit(t *testing.T) {
	if entries := scriptsInTurn(t, "redis.call('INCR', key)"); entries < 2*39 || entries > 39+65 {
		t.Errorf("39 scripts took %d entries in one shard", entries)
	}
}

// scriptsInTurn has one connection alone run a step on four keys again and again. It returns the entries of a shard that is not their home.
func scriptsInTurn(t *testing.T, step string) (entries uint64) {
	inFleet(t, 1, 7, 1, 4, func(w *world) {
		w.setup.profile = scripted
		w.foundAndSettle()
		w.startTraffic()
		w.traffic.resting = true
		w.awaitAnswers()
		source := "for _, key in ipairs(KEYS) do " + step + " end"
		g, left := w.gateways[0], 40
		w.awaitGateway(g)
		backend := coordinated{g.router, g.process}
		c := txn.New(backend, txn.Options{Session: 1, Now: g.process.clocks, After: backend.after, Hold: hold, Evaluator: command.NewEvaluator(script.NewAlone)})
		shard := w.owners.ShardOf(cluster.Hash([]byte("b")))
		before := w.ledger(shard).acked.index
		stream := c.NewStream()
		var next func([]txn.Result)
		next = func([]txn.Result) {
			if left--; left > 0 {
				stream.Run([]txn.Request{{Proto: resp.RESP2, Commands: []command.Args{command.Words("EVAL", source, "4", "a", "b", "c", "d")}}}, next)
			}
		}
		g.process.post(func() { next(nil) })
		if !w.await(time.Minute, func() bool { return left == 0 }) || c.Counts().Conflicts > 0 {
			t.Errorf("%d scripts are left, after %+v", left, c.Counts())
		}
		entries = w.ledger(shard).acked.index - before
	})
	return entries
}
