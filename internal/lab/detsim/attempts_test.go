package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// Each script's fetch comes in the entry that commits the last one, which has deleted a key. Nobody else writes.
func TestAScriptDoesNotTakeTheLastOnesDeletionForAChange(t *testing.T) {
	inFleet(t, 1, 7, 1, 4, func(w *world) {
		w.setup.profile = scripted
		w.foundAndSettle()
		w.startTraffic()
		w.traffic.resting = true
		w.awaitAnswers()
		const script = "for _, key in ipairs(KEYS) do if redis.call('DEL', key) == 0 then redis.call('SET', key, 1) end end"
		c, left := w.addCoordinator(0, hold), 40
		stream := c.NewStream()
		var next func([]txn.Result)
		next = func([]txn.Result) {
			if left--; left > 0 {
				stream.Run([]txn.Request{{Proto: resp.RESP2, Commands: []command.Args{command.Words("EVAL", script, "4", "a", "b", "c", "d")}}}, next)
			}
		}
		w.gateways[0].process.post(func() { next(nil) })
		if !w.await(time.Minute, func() bool { return left == 0 }) || c.Counts().Conflicts > 0 {
			t.Errorf("%d scripts are left, after %+v", left, c.Counts())
		}
	})
}
